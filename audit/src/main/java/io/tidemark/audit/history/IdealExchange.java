package io.tidemark.audit.history;

import io.tidemark.audit.promise.PositionResources;
import io.tidemark.escrow.OpeningAllocation;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.Messages;
import io.tidemark.workload.history.HistoryRow;
import java.util.Arrays;
import org.agrona.collections.Long2ObjectHashMap;

/** The acceptance rule of docs/formats.md with one balance per resource: no slices, no replicas and no latency. */
final class IdealExchange {
    private static final long DEPOSIT_DEADLINE_US = 1_000_000;
    private static final long CORRECTION_CYCLE_US = 2_000_000;

    private final ReferenceData referenceData;
    private final PortfolioCalculator calculator;
    private final IdealMarks marks;
    private final PositionStore positions;
    private final IdealCloses closes;
    private final IdealFunds[] funds;
    private final Long2ObjectHashMap<Headroom> limits = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Headroom> closableLots = new Long2ObjectHashMap<>();
    private long markVersion;
    private long lastMarkChangeUs = Long.MIN_VALUE;
    private long nowUs;

    /** An order and what it holds. */
    static final class Order {
        final int account;
        final int contract;
        final boolean buy;
        final boolean opening;
        long quantity;

        /** The lots that are filled or cancelled. */
        long removedLots;

        long lotMarginCents;

        Order(int account, int contract, boolean buy, boolean opening) {
            this.account = account;
            this.contract = contract;
            this.buy = buy;
            this.opening = opening;
        }

        long getOpenLots() {
            return Math.max(0, quantity - removedLots);
        }
    }

    /** Receives an amount of one resource. */
    @FunctionalInterface
    interface ResourceVisitor {
        void visit(Headroom headroom, long amount);
    }

    IdealExchange(Exchange exchange) {
        referenceData = exchange.referenceData();
        calculator = new PortfolioCalculator(referenceData);
        marks = new IdealMarks(exchange, this::setMark);
        positions = exchange.createPositionStore(account -> true);
        closes = new IdealCloses(referenceData, calculator, positions);
        funds = referenceData.getMembers().stream()
                .map(member -> new IdealFunds(member.equityCents()))
                .toArray(IdealFunds[]::new);
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            getFunds(account).invalidateAccount(account);
            for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
                int contract = positions.getEntryContract(account, entry);
                visitLimits(account, contract, true, -positions.getEntryLongLots(account, entry), Headroom::add);
                visitLimits(account, contract, false, -positions.getEntryShortLots(account, entry), Headroom::add);
            }
        }
    }

    void setTime(long timeUs) {
        nowUs = timeUs;
    }

    long getMark(int contract) {
        return calculator.getMark(contract);
    }

    void setOperatorMark(int contract, long price) {
        marks.addOperatorMark(contract, price);
        Arrays.stream(funds).forEach(IdealFunds::expireValuation);
    }

    void addCash(int member, long cents) {
        funds[member].addCash(cents);
        funds[member].recordChange(nowUs, Math.max(0, cents));
        refreshIfWatched(funds[member]);
    }

    /** Makes the available funds of the account's member current. */
    void refreshFunds(int account) {
        getFunds(account).refreshAvailable(calculator, positions, closes, markVersion, nowUs);
    }

    /**
     * Returns whether {@code cents} fit only because of a deposit that was due to be usable at {@code sentUs}, with no
     * change of the member or of a mark since then that could justify a rejection.
     */
    boolean needsOverdueDeposit(int account, long cents, long sentUs) {
        IdealFunds memberFunds = getFunds(account);
        return cents > memberFunds.available.get() - memberFunds.lastDepositCents
                && sentUs >= memberFunds.lastChangeUs + DEPOSIT_DEADLINE_US
                && sentUs >= lastMarkChangeUs + CORRECTION_CYCLE_US;
    }

    /** Returns the cents that each of {@code openLots} freezes. {@code freezePrice} matters only if the order opens. */
    long computeLotFreeze(Order order, long openLots, long rowPrice, long freezePrice) {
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
    long computeAddedReserve(Order order, long extraLots) {
        return order.opening ? 0 : closes.computeAddedReserve(order, extraLots);
    }

    /** Gives an order new terms, and takes or releases the difference. */
    void updateOrder(Order order, long quantity, long removedLots, long lotMarginCents) {
        long previousLots = order.getOpenLots();
        long previousCents = previousLots * order.lotMarginCents;
        getFunds(order.account).recordChange(nowUs, 0);
        order.quantity = quantity;
        order.removedLots = removedLots;
        order.lotMarginCents = lotMarginCents;
        visitResources(
                order,
                previousLots - order.getOpenLots(),
                previousCents - order.getOpenLots() * lotMarginCents,
                Headroom::add);
        if (!order.opening) {
            closes.addLots(order.account, order.contract, !order.buy, order.getOpenLots() - previousLots);
            getFunds(order.account).invalidateAccount(order.account);
            refreshIfWatched(getFunds(order.account));
        }
    }

    void removeLots(Order order, long lots) {
        updateOrder(order, order.quantity, order.removedLots + lots, order.lotMarginCents);
    }

    void applyFill(Order order, long tradeId, long lots, long price) {
        boolean longSide = order.buy == order.opening;
        long addedLots = order.opening ? lots : -lots;
        removeLots(order, lots);
        visitLimits(order.account, order.contract, longSide, -addedLots, Headroom::add);
        getClosableLots(order.account, order.contract, longSide).add(addedLots);
        positions.applyFill(
                order.account,
                order.contract,
                order.buy,
                order.opening,
                lots,
                referenceData.computeLotValue(order.contract, price));
        closes.addLots(order.account, order.contract, longSide, 0);
        marks.addFill(tradeId, order.account, order.contract, order.opening, price, lots);
        getFunds(order.account).invalidateAccount(order.account);
        refreshIfWatched(getFunds(order.account));
    }

    /** Passes each resource that {@code order} uses to {@code visitor}, with its share of {@code lots} or {@code cents}. */
    void visitResources(Order order, long lots, long cents, ResourceVisitor visitor) {
        visitor.visit(getFunds(order.account).available, cents);
        if (order.opening) {
            visitLimits(order.account, order.contract, order.buy, lots, visitor);
        } else {
            visitor.visit(getClosableLots(order.account, order.contract, !order.buy), lots);
        }
    }

    private void visitLimits(int account, int contract, boolean longSide, long lots, ResourceVisitor visitor) {
        PositionResources.visitLimits(
                referenceData,
                account,
                contract,
                longSide,
                (resource, weight) -> visitor.visit(getLimit(resource), lots * weight));
    }

    private Headroom getLimit(long resource) {
        return limits.computeIfAbsent(
                resource, (long key) -> new Headroom(OpeningAllocation.getPositionLimit(referenceData, key)));
    }

    private Headroom getClosableLots(int account, int contract, boolean longSide) {
        long positionKey = ((long) account * referenceData.getContractCount() + contract) * 2 + (longSide ? 1 : 0);
        return closableLots.computeIfAbsent(
                positionKey, (long key) -> new Headroom(positions.getLots(account, contract, longSide)));
    }

    private IdealFunds getFunds(int account) {
        return funds[referenceData.getAccountMember(account)];
    }

    private void refreshIfWatched(IdealFunds memberFunds) {
        if (memberFunds.available.isWatched()) {
            memberFunds.refreshAvailable(calculator, positions, closes, markVersion, nowUs);
        }
    }

    private void setMark(int contract, long price) {
        if (calculator.getMark(contract) != price) {
            calculator.setMark(contract, price);
            markVersion++;
            lastMarkChangeUs = nowUs;
        }
    }
}
