package io.tidemark.audit.ideal;

import io.tidemark.audit.reserve.CloseCalculator;
import io.tidemark.audit.reserve.LiveOrders;
import io.tidemark.audit.reserve.UnfrozenLosses;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The live closes of the {@link IdealExchange}, and the funds that they need. */
public final class IdealCloses {
    private final ReferenceData referenceData;
    private final PositionStore positions;
    private final CloseCalculator calculator;
    private final Long2ObjectHashMap<Position> positionsByKey = new Long2ObjectHashMap<>();

    /** The lots of live closes that the positions cover. Only {@link #updateCoveredLots} brings an account up to date. */
    private final PositionStore coveredLots = new PositionStore();

    private final LiveOrders liveOrders = new LiveOrders(coveredLots, new PositionStore(), new UnfrozenLosses());

    /** By account, the head of the list of positions that changed since {@link #updateCoveredLots}. */
    private final @Nullable Position[] changedPositions;

    /** One side of an account's position in a contract, for which a close was sent. */
    public static final class Position {
        final int contract;
        final boolean isLong;

        /** A close counts from its sending and a fill from its arrival, so this can be negative for a moment. */
        final Headroom closableLots;

        private boolean isChanged;
        private @Nullable Position nextChanged;

        private Position(int contract, boolean isLong, long lots) {
            this.contract = contract;
            this.isLong = isLong;
            closableLots = new Headroom(lots);
        }
    }

    IdealCloses(ReferenceData referenceData, PortfolioCalculator portfolio, PositionStore positions) {
        this.referenceData = referenceData;
        this.positions = positions;
        calculator = new CloseCalculator(referenceData, portfolio);
        changedPositions = new Position[referenceData.getAccountCount()];
    }

    Position getPosition(IdealOrder close) {
        if (close.closedPosition == null) {
            close.closedPosition = positionsByKey.computeIfAbsent(
                    toKey(close.account, close.contract, !close.buy),
                    (long key) -> new Position(
                            close.contract, !close.buy, positions.getLots(close.account, close.contract, !close.buy)));
        }
        return close.closedPosition;
    }

    /** Records that the open lots of {@code close} grew by {@code lots}, which may be negative. */
    void addClosingLots(IdealOrder close, long lots) {
        addClosableLots(close.account, getPosition(close), -lots);
        addUnfrozenLoss(close, lots);
    }

    /** Like {@link #addClosingLots}, for an opening order. */
    void addOpeningLots(IdealOrder order, long lots) {
        liveOrders.opening().addLots(order.account, order.contract, order.buy, lots);
    }

    /** Must be called before {@code close} gets a version of {@code openLots} at {@code price}, which each freeze {@code lotFreeze}. */
    void setUnfrozenLoss(IdealOrder close, long openLots, long price, long lotFreeze) {
        long excess = calculator.computeExcessLoss(close.contract, !close.buy, price);
        long lotLoss = Math.max(0, Math.min(excess - lotFreeze, computeUnfrozenLoss(close, openLots, price)));
        addUnfrozenLoss(close, -close.getOpenLots());
        close.unfrozenLotLoss = lotLoss;
        addUnfrozenLoss(close, close.getOpenLots());
    }

    /** Records that a fill added {@code lots}, which may be negative, to a position. */
    void addHeldLots(int account, int contract, boolean isLong, long lots) {
        Position position = positionsByKey.get(toKey(account, contract, isLong));
        if (position != null) {
            addClosableLots(account, position, lots);
        }
    }

    long computeReserve(int account) {
        updateCoveredLots(account);
        return calculator.computeIncrease(positions, liveOrders, account);
    }

    /** Returns the bound that a gateway uses in place of {@link #computeReserve} between two searches. */
    long computeReserveBound(int account) {
        updateCoveredLots(account);
        return calculator.sumBounds(liveOrders, account);
    }

    /** Returns what {@code extraLots} more lots of {@code order} add to the reserve of its account. */
    long computeAddedReserve(IdealOrder order, long extraLots) {
        long lots = countAddedLots(order, extraLots);
        if (lots <= 0) {
            return 0;
        }
        updateCoveredLots(order.account);
        boolean isLong = order.buy == order.opening;
        return calculator.computeAddedIncrease(
                positions, liveOrders, order.account, order.contract, isLong, order.opening, lots);
    }

    /** Like {@link #computeAddedReserve}, with the computation left to the result. {@link #countAddedLots} must be positive. */
    DeferredReserves.Reserve deferAddedReserve(IdealOrder order, long extraLots, DeferredReserves reserves) {
        updateCoveredLots(order.account);
        return reserves.deferReserve(positions, liveOrders, order, countAddedLots(order, extraLots));
    }

    /** Returns how many of {@code extraLots} more lots of {@code order} count for the reserve. */
    long countAddedLots(IdealOrder order, long extraLots) {
        return order.opening
                ? extraLots
                : Math.min(extraLots, getPosition(order).closableLots.get());
    }

    /** Returns the loss that each lot secures if {@code close} has {@code openLots} at {@code price}. */
    long computeSecuredLoss(IdealOrder close, long openLots, long price) {
        return countCoveredLots(close, openLots) <= 0
                ? 0
                : calculator.computeExcessLoss(close.contract, !close.buy, price)
                        - computeUnfrozenLoss(close, openLots, price);
    }

    private long computeUnfrozenLoss(IdealOrder close, long openLots, long price) {
        long lots = countCoveredLots(close, openLots);
        if (lots <= 0 || calculator.computeExcessLoss(close.contract, !close.buy, price) == 0) {
            return 0;
        }
        Position position = getPosition(close);
        updateCoveredLots(close.account);
        setCoveredLots(close.account, position, close.getOpenLots());
        addUnfrozenLoss(close, -close.getOpenLots());
        long lotLoss = calculator.computeUnfrozenLoss(
                positions, liveOrders, close.account, close.contract, !close.buy, lots, price);
        addUnfrozenLoss(close, close.getOpenLots());
        setCoveredLots(close.account, position, 0);
        return lotLoss;
    }

    private long countCoveredLots(IdealOrder close, long openLots) {
        return Math.min(openLots, getPosition(close).closableLots.get() + close.getOpenLots());
    }

    private void addUnfrozenLoss(IdealOrder close, long lots) {
        liveOrders.losses().addLots(close.account, close.contract, !close.buy, close.unfrozenLotLoss, lots);
    }

    private void addClosableLots(int account, Position position, long lots) {
        position.closableLots.add(lots);
        if (!position.isChanged) {
            position.isChanged = true;
            position.nextChanged = changedPositions[account];
            changedPositions[account] = position;
        }
    }

    private void updateCoveredLots(int account) {
        for (Position position = changedPositions[account]; position != null; position = position.nextChanged) {
            position.isChanged = false;
            setCoveredLots(account, position, 0);
        }
        changedPositions[account] = null;
    }

    private void setCoveredLots(int account, Position position, long excludedLots) {
        long lots = positions.getLots(account, position.contract, position.isLong)
                - Math.max(0, position.closableLots.get() + excludedLots);
        coveredLots.addLots(
                account,
                position.contract,
                position.isLong,
                lots - coveredLots.getLots(account, position.contract, position.isLong));
    }

    private long toKey(int account, int contract, boolean isLong) {
        return ((long) account * referenceData.getContractCount() + contract) * 2 + (isLong ? 1 : 0);
    }
}
