package io.tidemark.gateway;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.KeyedHash;
import io.tidemark.protocol.wire.Reason;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;

/** Selects the orders to cancel. A cancel needs neither credit nor a lease, and never waits in a queue. */
final class Cancellations {

    /** Selects live and parked orders. */
    @FunctionalInterface
    interface OrderFilter {
        boolean matches(AccountState account, int contract, boolean isBuy);
    }

    private final AccountTable accounts;
    private final OrderTable orders;
    private final PendingRequests pendingRequests;
    private final ParkedRequests parkedRequests;
    private final OrderLifecycle lifecycle;
    private final EventWriter events;

    Cancellations(
            AccountTable accounts,
            OrderTable orders,
            PendingRequests pendingRequests,
            ParkedRequests parkedRequests,
            OrderLifecycle lifecycle,
            EventWriter events) {
        this.accounts = accounts;
        this.orders = orders;
        this.pendingRequests = pendingRequests;
        this.parkedRequests = parkedRequests;
        this.lifecycle = lifecycle;
        this.events = events;
    }

    void cancelOrder(AccountState account, long orderId, long requestId) {
        parkedRequests.rejectOrder(account, orderId, Reason.CANCEL_REQUESTED);
        Order order = orders.findOrder(account.index, orderId);
        if (order == null) {
            events.emitCancelRejected(account, orderId, null, requestId, Reason.UNKNOWN_ORDER);
        } else if (!order.isBeingCancelled()) {
            order.cancelRequestId = requestId;
            lifecycle.requestRemoval(order, Reason.CANCEL_REQUESTED);
        } else if (pendingRequests.hasCapacity(order)) {
            pendingRequests.appendRequest(order, PendingRequest.Kind.LATE_CANCEL, requestId, 0, Messages.NO_PRICE);
        } else {
            events.emitCancelRejected(account, orderId, order, requestId, Reason.OVERLOADED);
        }
    }

    /** {@code filter} selects orders of {@code member} only. */
    void cancelSelection(MemberState member, OrderFilter filter) {
        cancelMatchingOrders(orders.listOrders(member), filter, Reason.CANCEL_REQUESTED);
    }

    void cancelBlockedAccounts() {
        cancelMatchingOrders(orders.listOrders(), (account, contract, isBuy) -> account.isBlocked, Reason.KILL_SWITCH);
    }

    void rejectParkedRequests(long disconnectedClientId) {
        parkedRequests.rejectMatchingRequests(
                (account, request) -> request.clientId == disconnectedClientId, Reason.DISCONNECTED);
    }

    /** Cancels the orders that each client entered, if their keys are below that client's bound. */
    void cancelDisconnectedClients(Map<Long, Long> keyBoundsByClient) {
        Long2LongHashMap keyBounds = new Long2LongHashMap(/* missingValue= */ 0);
        keyBoundsByClient.forEach(
                (clientId, keyBound) -> keyBounds.put(KeyedHash.mixValue(clientId), keyBound.longValue()));
        for (Order order : orders.listOrders()) {
            if (order.key < keyBounds.get(KeyedHash.mixValue(order.clientId))) {
                lifecycle.requestRemoval(order, Reason.DISCONNECTED);
            }
        }
    }

    /**
     * Cancels the member's opening orders, newest first, until the others freeze at most {@code maxFrozen}, and then the
     * closes that freeze funds. An order that is being cancelled, by the gateway or by the fence of an epoch before {@code epoch}, does not count.
     */
    void reduceFrozen(int memberIndex, long maxFrozen, int epoch) {
        MemberState member = accounts.findMember(memberIndex);
        if (member == null || member.frozen <= maxFrozen) {
            return;
        }
        List<Order> liveOrders = orders.listOrders(member).stream()
                .filter(order -> !order.isBeingCancelled() && order.epoch == epoch)
                .toList();
        Map<Integer, List<Order>> closesByAccount = liveOrders.stream()
                .filter(order -> !order.isOpening && accounts.getAccount(order.account).closeReserve > 0)
                .collect(Collectors.groupingBy(order -> order.account, TreeMap::new, Collectors.toList()));
        List<Order> candidates = liveOrders.stream()
                .filter(order -> order.frozen > 0)
                .sorted(Comparator.<Order, Boolean>comparing(order -> order.isOpening)
                        .thenComparingLong(order -> order.key)
                        .reversed())
                .toList();
        long frozen = candidates.stream().mapToLong(order -> order.frozen).sum()
                + closesByAccount.keySet().stream()
                        .mapToLong(account -> accounts.getAccount(account).closeReserve)
                        .sum();
        for (int index = 0; index < candidates.size() && frozen > maxFrozen; index++) {
            lifecycle.requestRemoval(candidates.get(index), Reason.SHORTFALL);
            frozen -= candidates.get(index).frozen;
        }
        for (Map.Entry<Integer, List<Order>> closes : closesByAccount.entrySet()) {
            if (frozen > maxFrozen) {
                AccountState account = accounts.getAccount(closes.getKey());
                frozen -= account.closeReserve;
                lifecycle.cancelHedgeCloses(account, closes.getValue(), Reason.SHORTFALL);
            }
        }
    }

    /** Live orders go first, so that a parked replace that resumes meanwhile takes no credit for one of them. */
    private void cancelMatchingOrders(List<Order> candidates, OrderFilter filter, Reason reason) {
        for (Order order : candidates) {
            if (matchesOrder(filter, order)) {
                lifecycle.requestRemoval(order, reason);
            }
        }
        parkedRequests.rejectMatchingRequests((account, request) -> matchesRequest(filter, account, request), reason);
    }

    private boolean matchesOrder(OrderFilter filter, Order order) {
        return filter.matches(accounts.getAccount(order.account), order.contract, order.isBuy);
    }

    private boolean matchesRequest(OrderFilter filter, AccountState account, Request request) {
        if (!request.isReplace) {
            return filter.matches(account, request.contract, request.isBuy);
        }
        Order order = orders.findOrder(account.index, request.orderId);
        return order != null && matchesOrder(filter, order);
    }
}
