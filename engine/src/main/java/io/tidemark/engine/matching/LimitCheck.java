package io.tidemark.engine.matching;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.feed.Reporter;
import io.tidemark.engine.limits.DeferredOrders;
import io.tidemark.engine.limits.EngineLots;
import io.tidemark.engine.limits.LotWait;
import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.protocol.wire.Reason;

/**
 * Decides the orders and replaces that lacked lots of a position limit at their gateway, before they touch the book. One
 * that lacks them here too waits for the ledger, and the later replaces of the same order wait behind it. The
 * account's other orders in that contract are decided meanwhile, and become {@link DeferredOrders}.
 */
public final class LimitCheck {
    /** The ledger may have to sweep the gateways and then the other engines. */
    private static final int PARK_TIMEOUTS_PER_WAIT = 4;

    private final EngineLots lots;
    private final DeferredOrders deferredOrders;
    private final Holder holder;
    private final Matcher matcher;
    private final Reporter reporter;

    public LimitCheck(
            EngineLots lots, DeferredOrders deferredOrders, Holder holder, Matcher matcher, Reporter reporter) {
        this.lots = lots;
        this.deferredOrders = deferredOrders;
        this.holder = holder;
        this.matcher = matcher;
        this.reporter = reporter;
    }

    public void placeOrder(BookOrder order, Reason refusal) {
        if (order.isUndecided()) {
            submitVersion(
                    order,
                    order.getSequence(),
                    order.getQuantity(),
                    order.getGatewayQuantity(),
                    order.getPrice(),
                    order.getLotMargin(),
                    order.isOpening(),
                    /* isConditional= */ false,
                    refusal);
        } else if (deferredOrders.hasEarlierRequest(order) && !deferredOrders.hasCapacity(order)) {
            matcher.endOrder(order, Reason.OVERLOADED);
        } else {
            matcher.placeOrder(order);
        }
    }

    /** Decides an undecided order, or a replace, at once unless it has to wait. */
    public void submitVersion(
            BookOrder order,
            long sequence,
            int quantity,
            int gatewayQuantity,
            long price,
            long lotMargin,
            boolean isOpening,
            boolean isConditional,
            Reason refusal) {
        LotWait wait = lots.findWait(order);
        int extraLots = computeExtraLots(order, quantity, gatewayQuantity, isOpening, refusal);
        if (wait == null && (extraLots <= 0 || lots.tryTakeLots(order, extraLots))) {
            decideVersion(
                    order, sequence, quantity, gatewayQuantity, price, lotMargin, isOpening, isConditional, refusal);
            return;
        }
        if (!deferredOrders.hasCapacity(order)) {
            if (wait == null) {
                refuseVersion(order, refusal == Reason.NONE ? Reason.OVERLOADED : refusal);
            } else {
                // A rejection would overtake the responses to the order's waiting requests.
                matcher.cancelOrder(order, Reason.OVERLOADED);
            }
            return;
        }
        var version = new LotWait.Version(
                sequence, quantity, gatewayQuantity, price, lotMargin, isOpening, isConditional, refusal);
        if (wait != null) {
            lots.addVersion(wait, version);
            return;
        }
        wait = lots.startWait(order);
        lots.addVersion(wait, version);
        wait.deadlineNs = holder.getParkDeadlineNs() + (PARK_TIMEOUTS_PER_WAIT - 1) * holder.getParkTimeoutNs();
        resumeWait(wait);
    }

    public void onClaimResolved(long claimId, ClaimResult result) {
        LotWait wait = lots.endClaim(claimId, result == ClaimResult.GRANTED);
        if (result != ClaimResult.GRANTED) {
            Reason refusal = lots.removeVersion(wait).refusal();
            if (result == ClaimResult.DENIED) {
                refusal = wait.claimedLimit == EngineLots.MEMBER_LIMIT
                        ? Reason.MEMBER_POSITION_LIMIT
                        : Reason.GROUP_POSITION_LIMIT;
                reporter.reportDeniedLots(wait.order, lots.getClaimedResource(wait));
            }
            refuseVersion(wait.order, refusal == Reason.NONE ? Reason.CREDIT_UNAVAILABLE : refusal);
        }
        if (result != ClaimResult.UNAVAILABLE) {
            wait.deadlineNs = Math.max(wait.deadlineNs, holder.getParkDeadlineNs());
        }
        resumeWait(wait);
    }

    /** Decides versions until one has to wait. The end of the order drops the rest. */
    private void resumeWait(LotWait wait) {
        while (!wait.versions.isEmpty()) {
            LotWait.Version version = wait.versions.element();
            int extraLots = computeExtraLots(
                    wait.order, version.quantity(), version.gatewayQuantity(), version.isOpening(), version.refusal());
            if (!lots.takeOrClaimLots(wait, Math.max(0, extraLots))) {
                return;
            }
            lots.removeVersion(wait);
            decideVersion(
                    wait.order,
                    version.sequence(),
                    version.quantity(),
                    version.gatewayQuantity(),
                    version.price(),
                    version.lotMargin(),
                    version.isOpening(),
                    version.isConditional(),
                    version.refusal());
        }
        lots.endWait(wait);
    }

    /** The caller has taken the extra lots, if the version needs any. */
    private void decideVersion(
            BookOrder order,
            long sequence,
            int quantity,
            int gatewayQuantity,
            long price,
            long lotMargin,
            boolean isOpening,
            boolean isConditional,
            Reason refusal) {
        int extraLots = computeExtraLots(order, quantity, gatewayQuantity, isOpening, refusal);
        // A halt may have begun while a replace waited for its lots. It must refuse the replace, and leave the order.
        Reason reason = refusal == Reason.NONE && !order.isUndecided()
                ? matcher.getReferenceData().getRefusal(order.getContract())
                : refusal;
        if (reason != Reason.NONE || quantity <= order.getFilledQuantity()) {
            lots.releaseLots(order, Math.max(0, extraLots));
            refuseVersion(order, reason == Reason.NONE ? Reason.INVALID_QUANTITY : reason);
        } else if (order.isUndecided()) {
            order.setUndecided(false);
            order.setDeadlineNs(holder.getParkDeadlineNs());
            reporter.reportAdmission(order);
            matcher.placeOrder(order);
        } else {
            lots.releaseLots(order, Math.max(0, -extraLots));
            if (isOpening && !order.isOpening()) {
                matcher.convertToOpening(order);
            }
            order.setGatewayQuantity(order.isOpening() ? gatewayQuantity : quantity);
            matcher.amendOrder(order, quantity, price, isConditional && !order.isOpening() ? 0 : lotMargin, sequence);
        }
    }

    private void refuseVersion(BookOrder order, Reason reason) {
        if (order.isUndecided()) {
            matcher.endOrder(order, reason);
        } else {
            reporter.reportAmendment(order, reason);
        }
    }

    /** A version that does not convert its order has the effect that the earlier versions have left, and a close needs no lots. */
    private static int computeExtraLots(
            BookOrder order, int quantity, int gatewayQuantity, boolean isOpening, Reason refusal) {
        if (!isOpening && !order.isOpening() && refusal == Reason.NONE) {
            return 0;
        }
        int coveredQuantity = Math.max(gatewayQuantity, order.getFilledQuantity());
        return (quantity <= coveredQuantity ? 0 : quantity - coveredQuantity) - order.getEngineLots();
    }
}
