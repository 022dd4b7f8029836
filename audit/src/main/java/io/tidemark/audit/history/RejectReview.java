package io.tidemark.audit.history;

import io.tidemark.margin.Contract;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Compares what a rejected request needed with the headroom that existed between its sending and its response. */
final class RejectReview {
    enum Verdict {
        JUSTIFIED,
        CONTENDED,
        FALSE,

        /** A false reject that also shows that a deposit was not usable in time. */
        DEPOSIT_UNUSABLE,

        /** The same, unless the gateway was cut off or the shard had no majority, which a history does not show. */
        DEPOSIT_UNAVAILABLE
    }

    /** These reasons follow an operator's decision, which a history does not show. */
    private static final Set<Reason> OPERATOR_REASONS = EnumSet.of(
            Reason.KILL_SWITCH,
            Reason.HALTED,
            Reason.EXPIRED,
            Reason.MAX_ORDER_SIZE,
            Reason.DISCONNECTED,
            Reason.NOT_AUTHORIZED);

    private final IdealExchange exchange;
    private IdealOrder order;

    /** Whether the request replaces an {@code auto} order, which opens if the position does not cover it. */
    private final boolean isConvertible;

    private final HistoryRow request;
    private final HistoryRow rejection;
    private final List<Headroom.Watch> watches = new ArrayList<>();
    private boolean fittedAtStart;
    private long addedCents;

    RejectReview(
            IdealExchange exchange, IdealOrder order, boolean isConvertible, HistoryRow request, HistoryRow rejection) {
        this.isConvertible = isConvertible;
        this.exchange = exchange;
        this.order = order;
        this.request = request;
        this.rejection = rejection;
    }

    /** Returns whether the quantity and price of {@code request} are valid and no operator caused its rejection. */
    static boolean isReviewable(ReferenceData referenceData, int contract, HistoryRow request, HistoryRow rejection) {
        if (contract == ReferenceData.NOT_FOUND || OPERATOR_REASONS.contains(rejection.reason())) {
            return false;
        }
        Contract definition = referenceData.getContract(contract);
        boolean isPriceValid = request.price() == HistoryRow.ABSENT
                ? request.type() == HistoryType.NEW
                : definition.isOnTick(request.price()) && definition.isWithinDailyLimits(request.price());
        return isPriceValid
                && request.quantity() > 0
                && request.quantity()
                        <= referenceData.getProduct(definition.product()).maxOrderQuantity();
    }

    /** Called when the ideal exchange has reached the time at which the request was sent. */
    void start(ReferenceData referenceData) {
        fittedAtStart = request.type() != HistoryType.NEW || request.orderId() > exchange.getLastOrderId(order.account);
        long openLots = Math.max(0, request.quantity() - order.removedLots);
        if (isConvertible && !order.opening && openLots - order.getOpenLots() > exchange.getClosableLots(order)) {
            order = order.toOpeningOrder(order.removedLots);
        }
        exchange.visitLotResources(order, openLots - order.getOpenLots(), this::watchNeed);
        // Valuing the funds is expensive, and cannot change the verdict on a request that lacks the lots.
        if (!fittedAtStart) {
            return;
        }
        long cents = MarginMath.multiplySaturated(
                openLots,
                exchange.computeLotFreeze(order, openLots, request.price(), selectFreezePrice(referenceData)));
        addedCents = Math.min(Math.max(0, cents - order.getOpenLots() * order.lotMarginCents), Money.MAX_CENTS)
                + Math.min(exchange.computeAddedReserve(order, openLots - order.getOpenLots()), Money.MAX_CENTS);
        if (addedCents > 0) {
            watchNeed(exchange.refreshFunds(order.account, addedCents), addedCents);
        }
    }

    /** Called when the ideal exchange has reached the time at which the rejection was received. */
    Verdict classifyReject() {
        if (fittedAtStart && addedCents > 0) {
            exchange.refreshFunds(order.account, addedCents);
        }
        boolean fittedThroughout = true;
        for (Headroom.Watch watch : watches) {
            fittedThroughout &= watch.end();
        }
        if (!fittedAtStart) {
            return Verdict.JUSTIFIED;
        }
        if (!fittedThroughout) {
            return Verdict.CONTENDED;
        }
        Verdict depositVerdict = switch (rejection.reason()) {
            case INSUFFICIENT_FUNDS, MARGIN_CALL -> Verdict.DEPOSIT_UNUSABLE;
            case CREDIT_UNAVAILABLE -> Verdict.DEPOSIT_UNAVAILABLE;
            default -> Verdict.FALSE;
        };
        return depositVerdict != Verdict.FALSE
                        && exchange.needsOverdueDeposit(order.account, addedCents, request.timeUs())
                ? depositVerdict
                : Verdict.FALSE;
    }

    private void watchNeed(Headroom headroom, long amount) {
        if (amount > 0) {
            fittedAtStart &= headroom.get() >= amount;
            watches.add(headroom.startWatch(amount));
        }
    }

    /** The rule uses the gateway's mark, so the freeze price that the gateway reported takes precedence. */
    private long selectFreezePrice(ReferenceData referenceData) {
        if (rejection.freezePrice() != HistoryRow.ABSENT) {
            return rejection.freezePrice();
        }
        return referenceData
                .getContract(order.contract)
                .selectFreezePrice(request.price(), exchange.getMark(order.contract));
    }
}
