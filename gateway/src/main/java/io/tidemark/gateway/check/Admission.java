package io.tidemark.gateway.check;

import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.lifecycle.EventWriter;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.gateway.request.Outcome;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.wire.Reason;

/**
 * Decides new orders and replaces, and rejects those that their checks deny. A request that had to wait is evaluated again from the
 * start, so it is always decided on the current marks, positions and settings.
 */
public final class Admission {
    private final NewOrderCheck newOrders;
    private final ReplaceCheck replaces;
    private final OrderTable orders;
    private final UnconfirmedRequests pendingRequests;
    private final CreditCheck credit;
    private final EngineChannels engines;
    private final OrderLifecycle lifecycle;
    private final EventWriter events;

    public Admission(
            NewOrderCheck newOrders,
            ReplaceCheck replaces,
            OrderTable orders,
            UnconfirmedRequests pendingRequests,
            CreditCheck credit,
            EngineChannels engines,
            OrderLifecycle lifecycle,
            EventWriter events) {
        this.newOrders = newOrders;
        this.replaces = replaces;
        this.orders = orders;
        this.pendingRequests = pendingRequests;
        this.credit = credit;
        this.engines = engines;
        this.lifecycle = lifecycle;
        this.events = events;
    }

    /** Passes or rejects the request. Returns false if it has to wait instead. */
    public boolean tryDecide(Request request, AccountState account) {
        Outcome outcome = checkRequest(request, account, request.claim.denial);
        if (outcome.isAcquired()) {
            if (request.claim.hasWaitedForLedger) {
                // It may have passed without the credit that it was granted, such as an auto order that became a close.
                credit.abandonClaim(request.claim, account);
            }
        } else if (outcome.isDenied()) {
            rejectRequest(request, account, outcome.getReason());
        } else {
            request.claim.denial = outcome.getReason();
            return false;
        }
        return true;
    }

    /** Decides a request whose claim has failed with {@code denial}. It can still pass with a smaller claim, or unfunded. Returns false if it waits for that. */
    boolean tryDecideWithoutCredit(Request request, AccountState account, Reason denial) {
        credit.abandonClaim(request.claim, account);
        Outcome outcome = denial == Reason.INSUFFICIENT_FUNDS || isClose(request, account)
                ? checkRequest(request, account, denial)
                : Outcome.denied(denial);
        if (outcome.isPending() && outcome.getReason() != Reason.NONE) {
            request.claim.denial = outcome.getReason();
            return false;
        }
        if (!outcome.isAcquired()) {
            rejectRequest(request, account, outcome.isPending() ? denial : outcome.getReason());
        }
        return true;
    }

    /** Prepares the credit for a request that is queued behind another one. It decides nothing. */
    void announceClaim(Request request, AccountState account) {
        if (!request.isReplace) {
            newOrders.announceClaim(request, account);
        }
    }

    /** Rejects a request for which there is no capacity. */
    void rejectForOverload(Request request, AccountState account) {
        rejectRequest(request, account, replaces.handleOverload(request, account));
    }

    void rejectRequest(Request request, AccountState account, Reason reason) {
        credit.abandonClaim(request.claim, account);
        if (!request.isReplace) {
            events.emitRejected(account, request, reason);
            if (request.isFromDesk()) {
                engines.sendRefusal(request, reason);
            }
            return;
        }
        Order order = orders.findOrder(account.index, request.orderId);
        if (order != null
                && order.isUndecided
                && pendingRequests.hasCapacity(order)
                && request.quantity == (int) request.quantity) {
            // The response to an order precedes those to its replaces.
            lifecycle.refuseReplace(request, order, reason, /* checkedQuantity= */ 0);
        } else {
            events.emitReplaceRejected(account, request, order, reason);
        }
    }

    private Outcome checkRequest(Request request, AccountState account, Reason denial) {
        return request.isReplace
                ? replaces.admitReplace(request, account, denial)
                : newOrders.admitOrder(request, account, denial);
    }

    private boolean isClose(Request request, AccountState account) {
        return request.isReplace ? replaces.isClose(request, account) : newOrders.isClose(request, account);
    }
}
