package io.tidemark.workload.generate;

import io.tidemark.margin.Contract;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.LimitScope;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.stream.IntStream;

/** Follows the funds and the position limits that the orders of a {@link Market} use, and records their peaks.
 * A release takes effect after a delay.
 */
final class Usage {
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
    private final Queue<FundsRelease> fundsReleases = new ArrayDeque<>();
    private final Queue<LotsRelease> lotsReleases = new ArrayDeque<>();
    private long nowUs;

    private record FundsRelease(long timeUs, int member, long cents) {}

    private record LotsRelease(long timeUs, int account, int contract, boolean longSide, long lots) {}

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

    Usage(Exchange exchange, long fundsReleaseDelayUs, long lotsReleaseDelayUs) {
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
        revaluePortfolios();
    }

    /** Returns the peak of frozen margin plus portfolio requirement plus net loss. */
    long getPeakFundsCents(int member) {
        return peakFundsCents[member];
    }

    /** Returns the peak of the weighted lots, held and on order, of the larger side. */
    long getPeakLots(LimitScope scope, int owner, int product) {
        return (scope == LimitScope.MEMBER ? memberLots : groupLots).peaks[owner][product];
    }

    void advanceTime(long timeUs) {
        nowUs = timeUs;
        while (!fundsReleases.isEmpty() && fundsReleases.element().timeUs() <= timeUs) {
            FundsRelease release = fundsReleases.remove();
            committedCents[release.member()] -= release.cents();
        }
        while (!lotsReleases.isEmpty() && lotsReleases.element().timeUs() <= timeUs) {
            LotsRelease release = lotsReleases.remove();
            addLots(release.account(), release.contract(), release.longSide(), -release.lots());
        }
    }

    /** Freezes the open lots of an opening order or a quote at its current price, in place of its earlier freeze. */
    void freezeOrder(ModelOrder order) {
        if (!order.opening && !order.isQuote) {
            return;
        }
        long freezePrice = referenceData
                .getContract(order.contract)
                .selectFreezePrice(order.price, calculator.getMark(order.contract));
        setFreeze(order, order.openLots, referenceData.computeLotMargin(order.contract, freezePrice));
        recordPeak(referenceData.getAccountMember(order.account));
    }

    void releaseOrder(ModelOrder order) {
        setFreeze(order, 0, 0);
    }

    void applyFill(ModelOrder order, long lots, long price) {
        if (order.frozenLots > 0) {
            order.frozenLots -= lots;
            addFrozenCents(order, -lots * order.lotFreezeCents);
            addFrozenLots(order, -lots);
        }
        addLots(order.account, order.contract, order.isLongSide(), order.opening ? lots : -lots);

        positions.applyFill(
                order.account,
                order.contract,
                order.buy,
                order.opening,
                lots,
                referenceData.computeLotValue(order.contract, price));
        staleAccounts.set(order.account);
    }

    void setMarks(long[] prices) {

        for (int contract = 0; contract < prices.length; contract++) {
            calculator.setMark(contract, prices[contract]);
        }
        staleAccounts.set(0, referenceData.getAccountCount());
    }

    /** Recomputes the requirement and the profit of the accounts whose positions or marks have changed. */
    void revaluePortfolios() {
        staleAccounts.stream().forEach(this::revaluePortfolio);
        staleAccounts.clear();
        IntStream.range(0, peakFundsCents.length).forEach(this::recordPeak);
    }

    private void setFreeze(ModelOrder order, long lots, long lotFreezeCents) {
        long addedCents = lots * lotFreezeCents - order.frozenLots * order.lotFreezeCents;
        long addedLots = lots - order.frozenLots;
        order.frozenLots = lots;
        order.lotFreezeCents = lotFreezeCents;
        if (addedCents >= 0) {
            addFrozenCents(order, addedCents);
        } else {
            fundsReleases.add(new FundsRelease(
                    nowUs + fundsReleaseDelayUs, referenceData.getAccountMember(order.account), -addedCents));
        }
        if (addedLots >= 0) {
            addFrozenLots(order, addedLots);
        } else if (order.opening) {
            lotsReleases.add(
                    new LotsRelease(nowUs + lotsReleaseDelayUs, order.account, order.contract, order.buy, -addedLots));
        }
    }

    private void addFrozenCents(ModelOrder order, long cents) {
        committedCents[referenceData.getAccountMember(order.account)] += cents;
    }

    private void addFrozenLots(ModelOrder order, long lots) {
        if (order.opening) {
            addLots(order.account, order.contract, order.buy, lots);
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
