package io.tidemark.audit.ideal;

import io.tidemark.audit.promise.PositionResources;
import io.tidemark.audit.reserve.CloseCalculator;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Messages;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Contract;
import io.tidemark.workload.history.HistoryRow;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2ObjectHashMap;

/** The acceptance rule of docs/formats.md with one balance per resource: no slices, no replicas and no latency. */
public final class IdealExchange {
    private static final long DEPOSIT_DEADLINE_US = 1_000_000;
    private static final long CORRECTION_CYCLE_US = 2_000_000;

    private final ReferenceData referenceData;
    private final PortfolioCalculator calculator;
    private final PositionStore positions;
    private final IdealCloses closes;
    private final DeferredReserves deferredReserves;
    private final IdealFunds[] funds;
    private final IdealFunds.Account[] accounts;
    private final Long2ObjectHashMap<Headroom> limits = new Long2ObjectHashMap<>();

    /** By account, the highest id that was accepted. */
    private final long[] lastOrderIds;

    private long markVersion;
    private long lastMarkChangeUs = Long.MIN_VALUE;
    private long nowUs;
    private long immediateReserveCount;

    /** Receives an amount of one resource. */
    @FunctionalInterface
    interface ResourceVisitor {
        void visit(Headroom headroom, long amount);
    }

    public IdealExchange(Exchange exchange, long maxCopyBytes) {
        referenceData = exchange.referenceData();
        calculator = new PortfolioCalculator(referenceData);
        positions = exchange.createPositionStore(account -> true);
        closes = new IdealCloses(referenceData, calculator, positions);
        deferredReserves = new DeferredReserves(referenceData, calculator, maxCopyBytes);
        funds = referenceData.getMembers().stream()
                .map(member -> new IdealFunds(member.equityCents(), calculator, positions, closes))
                .toArray(IdealFunds[]::new);
        accounts = new IdealFunds.Account[referenceData.getAccountCount()];
        lastOrderIds = new long[accounts.length];
        for (int account = 0; account < accounts.length; account++) {
            accounts[account] = getFunds(account).new Account(account);
            for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
                int contract = positions.getEntryContract(account, entry);
                addHeldLots(account, contract, true, positions.getEntryLongLots(account, entry));
                addHeldLots(account, contract, false, positions.getEntryShortLots(account, entry));
            }
        }
    }

    public void setTime(long timeUs) {
        nowUs = timeUs;
    }

    long getMark(int contract) {
        return calculator.getMark(contract);
    }

    void applyOperatorMark(int contract, long price) {
        setMark(contract, price);
        Arrays.stream(funds).forEach(IdealFunds::expireValuation);
    }

    public void addCash(int member, long cents) {
        funds[member].addCash(cents, nowUs);
        refreshIfWatched(funds[member]);
    }

    long getLastOrderId(int account) {
        return lastOrderIds[account];
    }

    /** Returns the current funds of the account's member. Their value is exact if it is below {@code neededCents}. */
    Headroom refreshFunds(int account, long neededCents) {
        getFunds(account).refreshAvailable(neededCents, markVersion, nowUs);
        return getFunds(account).available;
    }

    /**
     * Returns whether {@code cents} fit only because of a deposit that was due to be usable at {@code sentUs}, with no
     * change of the member or of a mark since then that could justify a rejection.
     */
    boolean needsOverdueDeposit(int account, LongSupplier cents, long sentUs) {
        IdealFunds memberFunds = getFunds(account);
        return sentUs >= memberFunds.lastChangeUs + DEPOSIT_DEADLINE_US
                && sentUs >= lastMarkChangeUs + CORRECTION_CYCLE_US
                && cents.getAsLong() > refreshFunds(account, Long.MAX_VALUE).get() - memberFunds.lastDepositCents;
    }

    /** Returns the cents that each of {@code openLots} freezes. {@code freezePrice} matters only if the order opens. */
    long computeLotFreeze(IdealOrder order, long openLots, long rowPrice, long freezePrice) {
        long price = rowPrice == HistoryRow.ABSENT ? Messages.NO_PRICE : rowPrice;
        if (!order.opening) {
            return closes.computeSecuredLoss(order, openLots, price);
        }
        // A freeze price other than the order's own is the gateway's mark.
        long mark = freezePrice == price ? getMark(order.contract) : freezePrice;
        long loss = OffMarketLoss.computeLoss(referenceData.getMarginTerms(order.contract), order.buy, price, mark);
        long lotMargin = referenceData.computeLotMargin(order.contract, freezePrice);
        return lotMargin + OffMarketLoss.computeOpeningExcess(loss, lotMargin);
    }

    /** Returns what {@code extraLots} more lots of the order add to the close reserve of its account. */
    long computeAddedReserve(IdealOrder order, long extraLots) {
        immediateReserveCount++;
        return closes.computeAddedReserve(order, extraLots);
    }

    /** Returns how many added reserves were computed, at once or deferred. */
    public long getReserveComputationCount() {
        return immediateReserveCount + deferredReserves.getComputationCount();
    }

    /** Returns whether {@link #deferAddedReserve} is possible, and cheaper than {@link #computeAddedReserve}. */
    boolean canDeferAddedReserve(IdealOrder order, long extraLots) {
        return deferredReserves.hasCapacity()
                && CloseCalculator.isLargePortfolio(positions, order.account)
                && closes.countAddedLots(order, extraLots) > 0;
    }

    DeferredReserves.Reserve deferAddedReserve(IdealOrder order, long extraLots) {
        return closes.deferAddedReserve(order, extraLots, deferredReserves);
    }

    /** Returns an upper bound of {@link #computeAddedReserve} for any order of {@code account}. */
    long computeMaxAddedReserve(int account) {
        return calculator.computeOffsetMargin(positions, account);
    }

    /**
     * Applies the fields of an {@code accepted} or a {@code replaced} row. Its {@code amount} is exactly the freeze of a new
     * opening order. Otherwise it may also cover a close reserve or replaces in flight.
     */
    public void applyVersion(IdealOrder order, long orderId, long quantity, long amount, long price, long freezePrice) {
        boolean isNew = order.quantity == 0;
        if (isNew) {
            lastOrderIds[order.account] = Math.max(lastOrderIds[order.account], orderId);
        }
        long openLots = Math.max(1, quantity - order.removedLots);
        long lotFreezeCents = Math.max(0, amount) / openLots;
        if (lotFreezeCents > 0 && !(order.opening && isNew)) {
            lotFreezeCents = Math.min(lotFreezeCents, computeLotFreeze(order, openLots, price, freezePrice));
        }
        if (!order.opening) {
            closes.setUnfrozenLoss(
                    order, openLots, price == HistoryRow.ABSENT ? Messages.NO_PRICE : price, lotFreezeCents);
        }
        updateOrder(order, quantity, order.removedLots, lotFreezeCents);
    }

    public void removeLots(IdealOrder order, long lots) {
        updateOrder(order, order.quantity, order.removedLots + lots, order.lotMarginCents);
    }

    public void applyFill(IdealOrder order, long lots, long price) {
        boolean longSide = order.buy == order.opening;
        long addedLots = order.opening ? lots : -lots;
        removeLots(order, lots);
        addHeldLots(order.account, order.contract, longSide, addedLots);
        positions.applyFill(
                order.account,
                order.contract,
                order.buy,
                order.opening,
                lots,
                referenceData.computeLotValue(order.contract, price));
        closes.addHeldLots(order.account, order.contract, longSide, addedLots);
        accounts[order.account].invalidatePortfolio();
        refreshIfWatched(getFunds(order.account));
    }

    long getClosableLots(IdealOrder close) {
        return closes.getPosition(close).closableLots.get();
    }

    /** Passes the limits or the position that {@code order} uses to {@code visitor}, each with its share of {@code lots}. */
    void visitLotResources(IdealOrder order, long lots, ResourceVisitor visitor) {
        if (!order.opening) {
            visitor.visit(getOwnLots(order), lots);
            return;
        }
        Contract contract = referenceData.getContract(order.contract);
        visitor.visit(getOwnLots(order), lots * contract.weight());
        int group = referenceData.getAccountGroup(order.account);
        if (group != ReferenceData.NO_GROUP) {
            visitor.visit(
                    getLimit(ResourceIds.getGroupLimit(group, contract.product(), order.buy)),
                    lots * contract.weight());
        }
    }

    /** Returns the member's limit if {@code order} opens, and otherwise the closable lots of its position. */
    public Headroom getOwnLots(IdealOrder order) {
        if (!order.opening) {
            return closes.getPosition(order).closableLots;
        }
        if (order.memberLimit == null) {
            order.memberLimit = getLimit(ResourceIds.getMemberLimit(
                    referenceData.getAccountMember(order.account),
                    referenceData.getContract(order.contract).product(),
                    order.buy));
        }
        return order.memberLimit;
    }

    /** Gives an order new terms, and takes or releases the difference. */
    private void updateOrder(IdealOrder order, long quantity, long removedLots, long lotMarginCents) {
        long previousLots = order.getOpenLots();
        long previousCents = previousLots * order.lotMarginCents;
        order.quantity = quantity;
        order.removedLots = removedLots;
        order.lotMarginCents = lotMarginCents;
        IdealFunds memberFunds = getFunds(order.account);
        memberFunds.addFrozenCents(order.getOpenLots() * lotMarginCents - previousCents, nowUs);
        if (order.opening) {
            visitLotResources(order, previousLots - order.getOpenLots(), Headroom::add);
            closes.addOpeningLots(order, order.getOpenLots() - previousLots);
        } else {
            closes.addClosingLots(order, order.getOpenLots() - previousLots);
        }
        accounts[order.account].invalidateReserve();
        refreshIfWatched(memberFunds);
    }

    private void addHeldLots(int account, int contract, boolean longSide, long lots) {
        PositionResources.visitLimits(
                referenceData,
                account,
                contract,
                longSide,
                (resource, weight) -> getLimit(resource).add(-lots * weight));
    }

    private Headroom getLimit(long resource) {
        return limits.computeIfAbsent(
                resource, (long key) -> new Headroom(OpeningAllocation.getPositionLimit(referenceData, key)));
    }

    private IdealFunds getFunds(int account) {
        return funds[referenceData.getAccountMember(account)];
    }

    private void refreshIfWatched(IdealFunds memberFunds) {
        if (memberFunds.available.getMaxWatchedAmount() > 0) {
            memberFunds.refreshAvailable(/* neededCents= */ 0, markVersion, nowUs);
        }
    }

    void setMark(int contract, long price) {
        if (calculator.getMark(contract) != price) {
            calculator.setMark(contract, price);
            deferredReserves.invalidateMarks();
            markVersion++;
            lastMarkChangeUs = nowUs;
        }
    }
}
