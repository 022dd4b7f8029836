package io.tidemark.workload.generate.market;

import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.MarginMath;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Follows the funds and the position limits that the orders of a {@link Market} use, and records their peaks.
 * A release takes effect after a delay.
 */
public final class Usage {
    private final ReferenceData referenceData;
    private final PortfolioCalculator calculator;
    private final PositionStore positions;
    private final LotCounters memberLots;
    private final LotCounters groupLots;

    // By member.
    private final long[] committedCents;
    private final long[] profits;
    private final long[] peakFundsCents;

    // By account, as of its last revaluation.
    private final long[] accountRequirements;
    private final long[] accountProfits;
    private final BitSet staleAccounts = new BitSet();

    private final long fundsReleaseDelayUs;
    private final long lotsReleaseDelayUs;
    private final Queue<Change> fundsReleases = new ArrayDeque<>();
    private final Queue<Change> lotsReleases = new ArrayDeque<>();

    public interface Update {
        long timeUs();

        void applyTo(Usage usage);
    }

    public record Call(long timeUs, Consumer<Usage> action) implements Update {
        @Override
        public void applyTo(Usage usage) {
            action.accept(usage);
        }
    }

    /** What an order freezes more than before. A negative amount is a release. */
    record Change(long timeUs, int account, int contract, boolean buy, long cents, long lots, boolean recordsPeak)
            implements Update {
        @Override
        public void applyTo(Usage usage) {
            usage.applyChange(this);
        }
    }

    /** Weighted lots held or on order, by owner, product and side. */
    private static final class LotCounters {
        final long[][] current;
        final long[][] peaks;

        LotCounters(int ownerCount, int productCount) {
            current = new long[ownerCount][2 * productCount];
            peaks = new long[ownerCount][productCount];
        }

        void add(int owner, int product, boolean longSide, long weightedLots) {
            int index = 2 * product + (longSide ? 0 : 1);
            current[owner][index] += weightedLots;
            peaks[owner][product] = Math.max(peaks[owner][product], current[owner][index]);
        }
    }

    public Usage(Exchange exchange, long fundsReleaseDelayUs, long lotsReleaseDelayUs) {
        this.fundsReleaseDelayUs = fundsReleaseDelayUs;
        this.lotsReleaseDelayUs = lotsReleaseDelayUs;
        referenceData = exchange.referenceData();
        calculator = new PortfolioCalculator(referenceData);
        positions = exchange.createPositionStore(account -> true);
        memberLots = new LotCounters(referenceData.getMemberCount(), referenceData.getProductCount());
        groupLots = new LotCounters(referenceData.getGroupCount(), referenceData.getProductCount());
        committedCents = new long[referenceData.getMemberCount()];
        profits = new long[committedCents.length];
        peakFundsCents = new long[committedCents.length];
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
                int contract = positions.getEntryContract(account, entry);
                addLots(account, contract, true, positions.getEntryLongLots(account, entry));
                addLots(account, contract, false, positions.getEntryShortLots(account, entry));
            }
        }
        accountRequirements = new long[referenceData.getAccountCount()];
        accountProfits = new long[referenceData.getAccountCount()];
        staleAccounts.set(0, referenceData.getAccountCount());
        revaluePortfolios(0);
    }

    /** Returns the peak of frozen margin plus portfolio requirement plus net loss. */
    public long getPeakFundsCents(int member) {
        return peakFundsCents[member];
    }

    /** Returns the peak of the weighted lots, held and on order, of the larger side. */
    public long getPeakLots(LimitScope scope, int owner, int product) {
        return (scope == LimitScope.MEMBER ? memberLots : groupLots).peaks[owner][product];
    }

    /** A fill releases its {@code freeze} without delay. */
    void applyFill(Change freeze, boolean isOpening, long lots, long price) {
        advanceTime(freeze.timeUs);
        addFrozenCents(freeze);
        addFrozenLots(freeze);
        addLots(freeze.account, freeze.contract, freeze.buy == isOpening, isOpening ? lots : -lots);
        long lotValue = referenceData.computeLotValue(freeze.contract, price);
        positions.applyFill(freeze.account, freeze.contract, freeze.buy, isOpening, lots, lotValue);
        staleAccounts.set(freeze.account);
    }

    void setMarks(long[] prices) {
        for (int contract = 0; contract < prices.length; contract++) {
            calculator.setMark(contract, prices[contract]);
        }
        staleAccounts.set(0, referenceData.getAccountCount());
    }

    /** Recomputes the requirement and the profit of the accounts whose positions or marks have changed. */
    public void revaluePortfolios(long timeUs) {
        advanceTime(timeUs);
        staleAccounts.stream().forEach(this::revaluePortfolio);
        staleAccounts.clear();
        IntStream.range(0, peakFundsCents.length).forEach(this::recordPeak);
    }

    private void applyChange(Change change) {
        advanceTime(change.timeUs);
        if (change.cents >= 0) {
            addFrozenCents(change);
        } else {
            fundsReleases.add(change);
        }
        if (change.lots >= 0) {
            addFrozenLots(change);
        } else {
            lotsReleases.add(change);
        }
        if (change.recordsPeak) {
            recordPeak(referenceData.getAccountMember(change.account));
        }
    }

    private void advanceTime(long timeUs) {
        while (!fundsReleases.isEmpty() && fundsReleases.element().timeUs + fundsReleaseDelayUs <= timeUs) {
            addFrozenCents(fundsReleases.remove());
        }
        while (!lotsReleases.isEmpty() && lotsReleases.element().timeUs + lotsReleaseDelayUs <= timeUs) {
            addFrozenLots(lotsReleases.remove());
        }
    }

    private void addFrozenCents(Change change) {
        committedCents[referenceData.getAccountMember(change.account)] += change.cents;
    }

    private void addFrozenLots(Change change) {
        if (change.lots != 0) {
            addLots(change.account, change.contract, change.buy, change.lots);
        }
    }

    private void addLots(int account, int contract, boolean longSide, long lots) {
        Contract definition = referenceData.getContract(contract);
        long weightedLots = lots * definition.weight();
        memberLots.add(referenceData.getAccountMember(account), definition.product(), longSide, weightedLots);
        if (referenceData.getAccountGroup(account) != ReferenceData.NO_GROUP) {
            groupLots.add(referenceData.getAccountGroup(account), definition.product(), longSide, weightedLots);
        }
    }

    private void revaluePortfolio(int account) {
        int member = referenceData.getAccountMember(account);
        long requirement = calculator.computeRequirement(positions, account);
        long profit = calculator.computeProfit(positions, account);
        committedCents[member] += requirement - accountRequirements[account];
        profits[member] += profit - accountProfits[account];
        accountRequirements[account] = requirement;
        accountProfits[account] = profit;
    }

    private void recordPeak(int member) {
        long lossCents = Math.max(0, -MarginMath.roundDownToCents(profits[member]));
        peakFundsCents[member] = Math.max(peakFundsCents[member], committedCents[member] + lossCents);
    }
}
