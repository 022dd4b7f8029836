package io.tidemark.audit.history;

import io.tidemark.margin.CloseCalculator;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;

/** The live closes of the {@link IdealExchange}, and the funds that they need. */
final class IdealCloses {
    private final PositionStore positions;
    private final CloseCalculator calculator;

    /** A close counts from its sending and a fill from its arrival, so these lots can exceed the position for a moment. */
    private final PositionStore requestedLots = new PositionStore();

    /** The part of {@link #requestedLots} that the position covers. */
    private final PositionStore coveredLots = new PositionStore();

    IdealCloses(ReferenceData referenceData, PortfolioCalculator portfolio, PositionStore positions) {
        this.positions = positions;
        calculator = new CloseCalculator(referenceData, portfolio);
    }

    /** Must also be called, with 0 {@code lots}, when the position has changed. */
    void addLots(int account, int contract, boolean isLong, long lots) {
        requestedLots.addLots(account, contract, isLong, lots);
        long covered = Math.min(
                requestedLots.getLots(account, contract, isLong), positions.getLots(account, contract, isLong));
        coveredLots.addLots(account, contract, isLong, covered - coveredLots.getLots(account, contract, isLong));
    }

    long computeReserve(int account) {
        return coveredLots.getEntryCount(account) == 0
                ? 0
                : calculator.computeIncrease(positions, coveredLots, account);
    }

    /** Returns what {@code extraLots} more lots of {@code close} add to the reserve of its account. */
    long computeAddedReserve(IdealExchange.Order close, long extraLots) {
        long lots = Math.min(extraLots, getUnreservedLots(close));
        return lots <= 0
                ? 0
                : calculator.computeAddedIncrease(
                        positions, coveredLots, close.account, close.contract, !close.buy, lots);
    }

    /** Returns the loss that each lot secures if {@code close} has {@code openLots} at {@code price}. */
    long computeSecuredLoss(IdealExchange.Order close, long openLots, long price) {
        addLots(close.account, close.contract, !close.buy, -close.getOpenLots());
        long lots = Math.min(openLots, getUnreservedLots(close));
        long lotLoss = lots <= 0
                ? 0
                : calculator.computeSecuredLoss(
                        positions, coveredLots, close.account, close.contract, !close.buy, lots, price);
        addLots(close.account, close.contract, !close.buy, close.getOpenLots());
        return lotLoss;
    }

    private long getUnreservedLots(IdealExchange.Order close) {
        return positions.getLots(close.account, close.contract, !close.buy)
                - coveredLots.getLots(close.account, close.contract, !close.buy);
    }
}
