package io.tidemark.audit.log;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.gateway.Gateway;
import io.tidemark.margin.CloseCalculator;
import io.tidemark.margin.LiveOrders;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Side;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Derives what an accepted close has to freeze from the positions that the events give. It judges only the sole live close of an
 * account, because events do not show the unconfirmed replaces of others, nor the opening orders that its reserve counts.
 */
final class CloseFunding {
    /** No step out of a spread exceeds this many lots, or their margin. */
    private static final int MAX_STEP_LOTS = 10;

    private final Gateway gateway;
    private final Int2IntCounterMap liveCloseCounts = new Int2IntCounterMap(0);
    private final LiveOrders noOrders = LiveOrders.createEmpty();
    private ReferenceData referenceData;
    private PortfolioCalculator portfolio;
    private CloseCalculator calculator;

    CloseFunding(Gateway gateway) {
        this.gateway = gateway;
        referenceData = gateway.getReferenceData();
        portfolio = new PortfolioCalculator(referenceData);
        calculator = new CloseCalculator(referenceData, portfolio);
    }

    void addLiveCloses(int account, int count) {
        liveCloseCounts.addAndGet(account, count);
    }

    /**
     * Returns the cents that {@code acceptance} must show, which is its own amount wherever the rules allow that.
     *
     * @param sentPrice the worst price at which the engine lets the close trade
     */
    long computeRequiredCents(AuditedEvent acceptance, long sentPrice, PositionStore held) {
        int account = acceptance.account();
        if (liveCloseCounts.get(account) > 0
                || gateway.hasReservedOpeningLots(account)
                || gateway.isExemptFromCloseFunding(gateway.getReferenceData().getAccountMember(account))) {
            return acceptance.amount();
        }
        long maxLotMargin = copyMarks(held, account);
        int contract = acceptance.contract();
        boolean isLong = acceptance.side() == Side.SELL;
        long lots = acceptance.quantity();
        long increase = calculator.computeAddedIncrease(
                held, noOrders, account, contract, isLong, /* isOpening= */ false, lots);
        long unfrozenLotLoss =
                calculator.computeUnfrozenLoss(held, noOrders, account, contract, isLong, lots, sentPrice);
        long lotLoss = calculator.computeExcessLoss(contract, isLong, sentPrice) - unfrozenLotLoss;
        long lossCents = MarginMath.multiplySaturated(lots, lotLoss);
        if (CloseCalculator.isLargePortfolio(held, account) && acceptance.amount() >= increase + lossCents) {
            // Under price protection, the estimate has the unfrozen loss of the order's own price, below two lot
            // margins.
            boolean isProtected = sentPrice != acceptance.price();
            long minCents = computeEstimate(held, account, contract, lots, isProtected ? 0 : unfrozenLotLoss);
            long maxCents = isProtected ? computeEstimate(held, account, contract, lots, 2 * maxLotMargin) : minCents;
            if (acceptance.amount() >= minCents + lossCents && acceptance.amount() <= maxCents + lossCents) {
                return acceptance.amount();
            }
        }
        boolean mayBeStep = lotLoss == 0 && (lots <= MAX_STEP_LOTS || increase <= MAX_STEP_LOTS * maxLotMargin);
        return mayBeStep && acceptance.amount() == 0 ? 0 : increase + lossCents;
    }

    /** Returns the upper bound that the sole close of a large portfolio freezes between two searches. */
    private long computeEstimate(PositionStore held, int account, int contract, long lots, long unfrozenLotLoss) {
        return Math.min(
                calculator.computeBound(contract, lots)
                        + calculator.computeLinearIncrease(held, noOrders, account)
                        + Math.min(MarginMath.multiplySaturated(lots, unfrozenLotLoss), Money.MAX_CENTS + 1),
                calculator.computeMaxIncrease(held, noOrders, account));
    }

    /** Copies the gateway's marks of the account's contracts, and returns the largest of their lot margins. */
    private long copyMarks(PositionStore held, int account) {
        if (referenceData != gateway.getReferenceData()) {
            referenceData = gateway.getReferenceData();
            portfolio = new PortfolioCalculator(referenceData);
            calculator = new CloseCalculator(referenceData, portfolio);
        }
        // The bounds of a large portfolio depend on the marks of all linked products.
        if (CloseCalculator.isLargePortfolio(held, account)) {
            for (int contract = 0; contract < referenceData.getContractCount(); contract++) {
                portfolio.setMark(contract, gateway.getView().getMark(contract));
            }
        }
        long maxLotMargin = 0;
        for (int entry = 0; entry < held.getEntryCount(account); entry++) {
            int contract = held.getEntryContract(account, entry);
            portfolio.setMark(contract, gateway.getView().getMark(contract));
            maxLotMargin = Math.max(maxLotMargin, portfolio.getLotMargin(contract));
        }
        return maxLotMargin;
    }
}
