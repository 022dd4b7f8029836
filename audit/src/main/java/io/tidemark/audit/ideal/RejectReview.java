package io.tidemark.audit.ideal;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares what a rejected request needed with the headroom that existed between its sending and its response. */
public final class RejectReview {
    public enum Verdict {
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
            Reason.ACCOUNT_CREDIT_LIMIT,
            Reason.ACCOUNT_POSITION_LIMIT,
            Reason.ACCOUNT_ORDER_SIZE,
            Reason.PRODUCT_NOT_ALLOWED,
            Reason.CLOSE_ONLY,
            Reason.PRICE_BAND,
            Reason.MAX_ORDER_VALUE,
            Reason.RATE_LIMIT,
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

    /** The funds that the request needs, without a {@link #deferredReserve}. */
    private long addedCents;

    private DeferredReserves.@Nullable Reserve deferredReserve;

    public RejectReview(
            IdealExchange exchange, IdealOrder order, boolean isConvertible, HistoryRow request, HistoryRow rejection) {
        this.isConvertible = isConvertible;
        this.exchange = exchange;
        this.order = order;
        this.request = request;
        this.rejection = rejection;
    }

    /** Returns whether the quantity and price of {@code request} are valid and no operator caused its rejection. */
    public static boolean isReviewable(
            ReferenceData referenceData, int contract, HistoryRow request, HistoryRow rejection) {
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
    public void start(ReferenceData referenceData) {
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
        addedCents = Math.min(Math.max(0, cents - order.getOpenLots() * order.lotMarginCents), Money.MAX_CENTS);
        long extraLots = openLots - order.getOpenLots();
        if (tryDeferReserve(extraLots)) {
            return;
        }
        addedCents += Math.min(exchange.computeAddedReserve(order, extraLots), Money.MAX_CENTS);
        if (addedCents > 0) {
            watchNeed(exchange.refreshFunds(order.account, addedCents), addedCents);
        }
    }

    /** Called when the ideal exchange has reached the time at which the rejection was received. */
    public Verdict classifyReject() {
        Verdict verdict = computeVerdict();
        if (deferredReserve != null) {
            deferredReserve.releaseCopy();
        }
        return verdict;
    }

    /**
     * Watches an upper bound of the need if the funds cover it. A request without a freeze does not qualify, because its reserve
     * decides whether the funds are valued at all, and so when their next valuation is due.
     */
    private boolean tryDeferReserve(long extraLots) {
        if (addedCents == 0 || !exchange.canDeferAddedReserve(order, extraLots)) {
            return false;
        }
        long maxCents = addedCents + Math.min(exchange.computeMaxAddedReserve(order.account), Money.MAX_CENTS);
        Headroom funds = exchange.refreshFunds(order.account, addedCents);
        if (funds.get() < maxCents) {
            return false;
        }
        deferredReserve = exchange.deferAddedReserve(order, extraLots);
        watches.add(funds.startBoundWatch(maxCents, this::computeNeededCents));
        return true;
    }

    private long computeNeededCents() {
        return addedCents + (deferredReserve == null ? 0 : Math.min(deferredReserve.computeCents(), Money.MAX_CENTS));
    }

    private Verdict computeVerdict() {
        if (fittedAtStart && addedCents > 0) {
            // A reserve that is not known yet counts through its watch.
            long reserveCents = deferredReserve == null ? 0 : deferredReserve.getKnownCents();
            exchange.refreshFunds(order.account, addedCents + Math.min(reserveCents, Money.MAX_CENTS));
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
                        && exchange.needsOverdueDeposit(order.account, this::computeNeededCents, request.timeUs())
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
