package io.tidemark.audit.log;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.gateway.Gateway;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks what an accepted close freezes, by applying its fills to the positions that the events give. It uses only the formula of the
 * requirement, and none of the gateway's bounds. It judges the reserve only for the sole live close of an account, because events do
 * not show the unconfirmed replaces of others.
 */
final class CloseFunding {
    /** No step out of a spread exceeds this many lots, or their margin. */
    private static final int MAX_STEP_LOTS = 10;

    /** A larger close is checked at this many filled quantities. */
    private static final int MAX_FILL_COUNT = 16;

    private static final int SCRATCH_ACCOUNT = 0;

    private final Gateway gateway;
    private final Int2IntCounterMap liveCloseCounts = new Int2IntCounterMap(0);
    private final PositionStore scratch = new PositionStore();
    private ReferenceData referenceData;
    private PortfolioCalculator portfolio;

    CloseFunding(Gateway gateway) {
        this.gateway = gateway;
        referenceData = gateway.getReferenceData();
        portfolio = new PortfolioCalculator(referenceData);
    }

    void addLiveCloses(int account, int count) {
        liveCloseCounts.addAndGet(account, count);
    }

    /**
     * Returns what is wrong with the funds of {@code acceptance}, or null.
     *
     * @param sentPrice the worst price at which the engine lets the close trade
     * @param sentLotMargin what each lot freezes, or if negative, what the shard retains of its margin
     */
    @Nullable
    String findError(AuditedEvent acceptance, long sentPrice, long sentLotMargin, PositionStore held) {
        int account = acceptance.account();
        if (gateway.isExemptFromCloseFunding(gateway.getReferenceData().getAccountMember(account))) {
            return null;
        }
        int contract = acceptance.contract();
        long lotMargin = copyMark(contract);
        long lotLoss = OffMarketLoss.computeLoss(
                referenceData.getMarginTerms(contract),
                acceptance.side() == Side.BUY,
                sentPrice,
                portfolio.getMark(contract));
        long uncoveredLoss = OffMarketLoss.computeUncoveredLoss(lotLoss, lotMargin);
        if (sentLotMargin < uncoveredLoss || sentLotMargin > Math.max(0, uncoveredLoss)) {
            return "freezes %s a lot for an uncovered loss of %s"
                    .formatted(Money.format(sentLotMargin), Money.format(uncoveredLoss));
        }
        long addedReserve =
                acceptance.amount() - MarginMath.multiplySaturated(acceptance.quantity(), Math.max(0, sentLotMargin));
        if (addedReserve < 0) {
            return "freezes %s less than its loss".formatted(Money.format(-addedReserve));
        }
        return liveCloseCounts.get(account) > 0
                ? null
                : findReserveError(acceptance, addedReserve, Math.max(0, -sentLotMargin), held);
    }

    private @Nullable String findReserveError(
            AuditedEvent acceptance, long addedReserve, long retainedLotMargin, PositionStore held) {
        int account = acceptance.account();
        scratch.copyAccount(held, account, SCRATCH_ACCOUNT);
        scratch.visitExpiredSides(
                referenceData,
                SCRATCH_ACCOUNT,
                (contract, isLong, lots) -> scratch.addLots(SCRATCH_ACCOUNT, contract, isLong, -lots));
        long maxLotMargin = 0;
        boolean hasExactMarks = true;
        for (int entry = 0; entry < scratch.getEntryCount(SCRATCH_ACCOUNT); entry++) {
            int contract = scratch.getEntryContract(SCRATCH_ACCOUNT, entry);
            long lotMargin = copyMark(contract);
            long minMargin = gateway.getReserveMargins().getMinMargin(contract);
            long maxMargin = gateway.getReserveMargins().getMaxMargin(contract);
            if (lotMargin < minMargin || lotMargin > maxMargin) {
                // Reserves follow the marks every 100 ms.
                return null;
            }
            hasExactMarks &= minMargin == maxMargin;
            maxLotMargin = Math.max(maxLotMargin, maxMargin);
        }
        long credit = portfolio.computeOffsetMargin(scratch, SCRATCH_ACCOUNT);
        if (gateway.hasUnconfirmedFills(account)) {
            return null;
        } else if (hasExactMarks && addedReserve > Math.max(0, credit)) {
            return "reserves %s of a hedge credit of %s".formatted(Money.format(addedReserve), Money.format(credit));
        }
        long need = credit == 0 ? 0 : computeNeed(acceptance, credit, retainedLotMargin);
        boolean mayBeStep = addedReserve == 0
                && retainedLotMargin == portfolio.getLotMargin(acceptance.contract())
                && (acceptance.quantity() <= MAX_STEP_LOTS
                        || need - gateway.getCloseReserve(account) <= MAX_STEP_LOTS * maxLotMargin);
        return gateway.getCloseReserve(account) >= need || mayBeStep
                ? null
                : "has a close reserve of %s, but its fills can take %s"
                        .formatted(Money.format(gateway.getCloseReserve(account)), Money.format(need));
    }

    /** Returns the most that the fills remove of {@code credit}, beyond the margin that the shard retains. */
    private long computeNeed(AuditedEvent close, long credit, long retainedLotMargin) {
        long need = 0;
        long filledLots = 0;
        for (int fill = 0; fill < MAX_FILL_COUNT && filledLots < close.quantity(); fill++) {
            long lots = Math.max(1, (close.quantity() - filledLots) / (MAX_FILL_COUNT - fill));
            scratch.addLots(SCRATCH_ACCOUNT, close.contract(), close.side() == Side.SELL, -lots);
            filledLots += lots;
            long removedCredit = credit - portfolio.computeOffsetMargin(scratch, SCRATCH_ACCOUNT);
            need = Math.max(need, removedCredit - MarginMath.multiplySaturated(filledLots, retainedLotMargin));
        }
        return need;
    }

    /** Returns the lot margin at the gateway's mark. */
    private long copyMark(int contract) {
        if (referenceData != gateway.getReferenceData()) {
            referenceData = gateway.getReferenceData();
            portfolio = new PortfolioCalculator(referenceData);
        }
        long mark = gateway.getView().getMark(contract);
        if (mark != portfolio.getMark(contract)) {
            portfolio.setMark(contract, mark);
        }
        return portfolio.getLotMargin(contract);
    }
}
