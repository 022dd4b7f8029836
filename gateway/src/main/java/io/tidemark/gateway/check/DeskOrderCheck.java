package io.tidemark.gateway.check;

import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.request.Outcome;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.Reason;
import java.util.List;

/** What {@link NewOrderCheck} does differently for the orders of the desk's corrections. They pass a kill switch, and need no order id. */
public final class DeskOrderCheck {
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final CreditCheck credit;
    private final OrderFunding funding;
    private final EngineChannels engines;
    private final OrderLifecycle lifecycle;
    private final Requirement requirement = new Requirement();

    public DeskOrderCheck(
            Contracts contracts,
            Positions positions,
            OrderTable orders,
            CreditCheck credit,
            OrderFunding funding,
            EngineChannels engines,
            OrderLifecycle lifecycle) {
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.credit = credit;
        this.funding = funding;
        this.engines = engines;
        this.lifecycle = lifecycle;
    }

    /**
     * Validates the request and decides its effect. Returns {@code PENDING} until the closes that reserve its lots have ended. The
     * account's later orders queue behind it, so they cannot reserve those lots again.
     */
    Outcome prepareOrder(Request request, AccountState account) {
        Reason kind = DeskOrderIds.getKind(request.orderId);
        Reason violation = validateTerms(request, kind);
        if (violation != Reason.NONE || (request.isOpening && !request.isAutomaticEffect)) {
            return Outcome.of(violation);
        }
        long heldLots = positions.getHeldLots().getLots(account.index, request.contract, !request.isBuy);
        boolean isPartialClose = kind == Reason.TRADE_BUSTED && heldLots > 0;
        if (heldLots < request.quantity && !isPartialClose) {
            Outcome outcome =
                    request.isAutomaticEffect ? Outcome.ACQUIRED : Outcome.denied(Reason.INSUFFICIENT_POSITION);
            request.isOpening = request.isAutomaticEffect;
            request.isAutomaticEffect = false;
            return outcome;
        }
        long lots = Math.min(request.quantity, heldLots);
        long missingLots = lots - positions.getUnreservedLots(account.index, request.contract, !request.isBuy);
        if (missingLots <= 0) {
            request.quantity = lots;
            request.isOpening = false;
            request.isAutomaticEffect = false;
            return Outcome.ACQUIRED;
        } else if (!engines.isResponsive(request.contract)) {
            return Outcome.denied(Reason.ENGINE_UNAVAILABLE);
        }
        credit.abandonClaim(request.claim, account);
        cancelCloses(request, account, missingLots, kind);
        return Outcome.PENDING;
    }

    /** Starts the order of a bust without funds or lots, like an exempt close. Returns false for any other request. */
    boolean tryStartBust(Request request, AccountState account) {
        if (!request.isFromDesk() || DeskOrderIds.getKind(request.orderId) != Reason.TRADE_BUSTED) {
            return false;
        }
        long uncoveredLoss =
                request.isOpening ? 0 : contracts.computeUncoveredLoss(request.contract, request.isBuy, request.price);
        funding.exemptOrder(account, requirement.startNewOrder(request), uncoveredLoss);
        lifecycle.startOrder(request, account, requirement, request.price, Reason.NONE);
        return true;
    }

    /** Shard 0 has checked the terms of a trade off the book. */
    private Reason validateTerms(Request request, Reason kind) {

        Reason violation = contracts.validateTerms(request.contract, request.price, request.quantity);
        if (kind != Reason.LIQUIDATION) {
            return violation == Reason.EXPIRED ? violation : Reason.NONE;
        }
        boolean isOversized = request.quantity > contracts.getMaxOrderQuantity(request.contract);
        return violation == Reason.NONE && isOversized ? Reason.MAX_ORDER_SIZE : violation;
    }

    /** Cancels the newest closes, until those that are ending hold {@code missingLots}. */
    private void cancelCloses(Request request, AccountState account, long missingLots, Reason kind) {
        List<Order> closes = orders.listOrders(List.of(account)).stream()
                .filter(order -> !order.isOpening && order.contract == request.contract && order.isBuy == request.isBuy)
                .filter(order -> !DeskOrderIds.isDeskOrder(order.orderId))
                .toList();
        long endingLots = closes.stream()
                .filter(Order::isBeingCancelled)
                .mapToLong(order -> order.heldLots)
                .sum();
        for (int index = closes.size() - 1; index >= 0 && endingLots < missingLots; index--) {
            Order close = closes.get(index);
            endingLots += close.isBeingCancelled() ? 0 : close.heldLots;
            lifecycle.requestRemoval(close, kind);
        }
    }
}
