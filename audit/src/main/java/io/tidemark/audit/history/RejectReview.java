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
        DEPOSIT_UNUSABLE
    }

    /** These reasons follow an operator's decision, which a history does not show. */
    private static final Set<Reason> OPERATOR_REASONS = EnumSet.of(
            Reason.KILL_SWITCH,
            Reason.HALTED,
            Reason.EXPIRED,
            Reason.MAX_ORDER_SIZE,
            Reason.DISCONNECTED,
            Reason.NOT_AUTHORIZED);

    private record Need(Headroom headroom, long amount, long watchStart) {}

    private final IdealExchange exchange;
    private final IdealExchange.Order order;
    private final HistoryRow request;
    private final HistoryRow rejection;
    private final List<Need> needs = new ArrayList<>();
    private boolean fittedAtStart = true;
    private boolean hasValidId;
    private long addedCents;

    RejectReview(IdealExchange exchange, IdealExchange.Order order, HistoryRow request, HistoryRow rejection) {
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
    void start(ReferenceData referenceData, long lastAcceptedOrderId) {
        hasValidId = request.type() != HistoryType.NEW || request.orderId() > lastAcceptedOrderId;
        long openLots = Math.max(0, request.quantity() - order.removedLots);
        long cents = MarginMath.multiplySaturated(
                openLots,
                exchange.computeLotFreeze(order, openLots, request.price(), selectFreezePrice(referenceData)));
        addedCents = cents - order.getOpenLots() * order.lotMarginCents;
        if (!order.opening) {
            addedCents = Math.min(Math.max(0, addedCents), Money.MAX_CENTS)
                    + Math.min(exchange.computeAddedReserve(order, openLots - order.getOpenLots()), Money.MAX_CENTS);
        }
        exchange.refreshFunds(order.account);
        exchange.visitResources(order, openLots - order.getOpenLots(), addedCents, this::addNeed);
    }

    /** Called when the ideal exchange has reached the time at which the rejection was received. */
    Verdict classifyReject() {
        exchange.refreshFunds(order.account);
        boolean fittedThroughout = true;
        for (Need need : needs) {
            fittedThroughout &= need.headroom().endWatch(need.watchStart()) >= need.amount();
        }
        if (!hasValidId) {
            return Verdict.JUSTIFIED;
        }
        if (fittedThroughout) {
            boolean deniesFunds =
                    rejection.reason() == Reason.INSUFFICIENT_FUNDS || rejection.reason() == Reason.MARGIN_CALL;
            return deniesFunds && exchange.needsOverdueDeposit(order.account, addedCents, request.timeUs())
                    ? Verdict.DEPOSIT_UNUSABLE
                    : Verdict.FALSE;
        }
        return fittedAtStart ? Verdict.CONTENDED : Verdict.JUSTIFIED;
    }

    private void addNeed(Headroom headroom, long amount) {
        if (amount > 0) {
            fittedAtStart &= headroom.get() >= amount;
            needs.add(new Need(headroom, amount, headroom.startWatch()));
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
