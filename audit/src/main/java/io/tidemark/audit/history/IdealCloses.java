package io.tidemark.audit.history;

import io.tidemark.margin.CloseCalculator;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The live closes of the {@link IdealExchange}, and the funds that they need. */
final class IdealCloses {
    private final ReferenceData referenceData;
    private final PortfolioCalculator portfolio;
    private final PositionStore positions;
    private final CloseCalculator calculator;
    private final Long2ObjectHashMap<Position> positionsByKey = new Long2ObjectHashMap<>();

    /** The lots of live closes that the positions cover. Only {@link #updateCoveredLots} brings an account up to date. */
    private final PositionStore coveredLots = new PositionStore();

    /** The lots of the live opening orders that can raise a requirement by more than their margin. */
    private final PositionStore openingLots = new PositionStore();

    /** By account, the head of the list of positions that changed since {@link #updateCoveredLots}. */
    private final @Nullable Position[] changedPositions;

    /** One side of an account's position in a contract, for which a close was sent. */
    static final class Position {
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
        this.portfolio = portfolio;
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
    }

    /** Like {@link #addClosingLots}, for an opening order that had {@code previousLots}. Returns whether the reserve counts it. */
    boolean updateOpeningLots(IdealOrder order, long previousLots) {
        order.canExceedMargin =
                previousLots == 0 ? calculator.canExceedLotMargin(order.contract) : order.canExceedMargin;
        if (order.canExceedMargin) {
            openingLots.addLots(order.account, order.contract, order.buy, order.getOpenLots() - previousLots);
        }
        return order.canExceedMargin;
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
        return calculator.computeIncrease(positions, coveredLots, openingLots, account);
    }

    /** Returns the bound that a gateway uses in place of {@link #computeReserve} between two searches. */
    long computeReserveBound(int account) {
        updateCoveredLots(account);
        return calculator.sumBounds(coveredLots, openingLots, account);
    }

    /** Returns what {@code extraLots} more lots of {@code order} add to the reserve of its account. */
    long computeAddedReserve(IdealOrder order, long extraLots) {
        long lots = order.opening
                ? extraLots
                : Math.min(extraLots, getPosition(order).closableLots.get());
        if (lots <= 0 || (order.opening && !calculator.canExceedLotMargin(order.contract))) {
            return 0;
        }
        long reserve = computeReserve(order.account);
        boolean isLong = order.buy == order.opening;
        return Math.max(
                0,
                calculator.computeIncreaseWith(
                                positions,
                                coveredLots,
                                openingLots,
                                order.account,
                                order.contract,
                                isLong,
                                order.opening,
                                lots)
                        - reserve);
    }

    /** Returns the loss that each lot secures if {@code close} has {@code openLots} at {@code price}. */
    long computeSecuredLoss(IdealOrder close, long openLots, long price) {
        long loss = OffMarketLoss.computeLoss(
                referenceData.getMarginTerms(close.contract), close.buy, price, portfolio.getMark(close.contract));
        Position position = getPosition(close);
        long lots = Math.min(openLots, position.closableLots.get() + close.getOpenLots());
        if (lots <= 0 || OffMarketLoss.computeClosingExcess(loss, portfolio.getLotMargin(close.contract)) == 0) {
            return 0;
        }
        updateCoveredLots(close.account);
        setCoveredLots(close.account, position, close.getOpenLots());
        long lotLoss = calculator.computeSecuredLoss(
                positions, coveredLots, close.account, close.contract, !close.buy, lots, price);
        setCoveredLots(close.account, position, 0);
        return lotLoss;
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
