package io.tidemark.client;

import io.tidemark.client.core.ClientCore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The requests to one gateway that have no request id yet, because a new order among them waits for the {@link SendWindow}. They keep
 * their order, except that a cancel or a reducing replace passes other orders. Only the I/O thread may call.
 */
final class GatewayBacklog {
    /** After this time an order is sent in any case, so that a gateway which has reported no overload sees the whole load. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(3);

    private record Entry(
            PendingRequests<?>.Request request,
            @Nullable Order newOrder,
            @Nullable OrderKey replacedOrder) {}

    private record OrderKey(String account, long orderId) {
        OrderKey(Order order) {
            this(order.account(), order.orderId());
        }
    }

    private final Queue<Entry> entries = new ArrayDeque<>();

    /** The number of new orders among the entries with each key. */
    private final Map<OrderKey, Integer> waitingOrderCounts = new HashMap<>();

    /** The number of replaces among the entries with each key. */
    private final Map<OrderKey, Integer> waitingReplaceCounts = new HashMap<>();

    private final SendWindow window = new SendWindow(System.nanoTime());
    private final ClientCore core;
    private final int gateway;
    private final int capacity;
    private final long maxWaitNs;

    // They are shared, because a stack trace for each order of a flood would delay the I/O thread.
    private final RequestNotSentException overloadError;
    private final RequestNotSentException capacityError;

    GatewayBacklog(ClientCore core, int gateway, int capacity, Duration requestTimeout) {
        this.core = core;
        this.gateway = gateway;
        this.capacity = capacity;
        maxWaitNs = Math.min(MAX_WAIT.toNanos(), requestTimeout.toNanos());
        String name = core.getLayout().getGroupName(gateway);
        overloadError = new RequestNotSentException(name + " is overloaded", null);
        capacityError = new RequestNotSentException("the queue is full for " + name, null);
    }

    SendWindow getWindow() {
        return window;
    }

    void addNewOrder(PendingRequests<?>.Request request, Order order) {
        addEntry(new Entry(request, order, /* replacedOrder= */ null));
    }

    /** A reduction passes the waiting orders as a cancel does, but no earlier replace of its own order. */
    void addReplace(PendingRequests<?>.Request request, String account, long orderId, boolean isReduction) {
        var key = new OrderKey(account, orderId);
        if (isReduction && !waitingReplaceCounts.containsKey(key)) {
            request.sendTo(core);
        } else {
            addEntry(new Entry(request, /* newOrder= */ null, key));
        }
    }

    /** The orders in the window may be waiting for credit, which a cancel must not. So it waits only behind its own order. */
    void addCancel(PendingRequests<?>.Request request, String account, long orderId) {
        if (waitingOrderCounts.containsKey(new OrderKey(account, orderId))) {
            addEntry(new Entry(request, /* newOrder= */ null, /* replacedOrder= */ null));
        } else {
            request.sendTo(core);
        }
    }

    /** A mass cancel covers the earlier orders, so it ends their wait. */
    void addMassCancel(PendingRequests<?>.Request request) {
        addEntry(new Entry(request, /* newOrder= */ null, /* replacedOrder= */ null));
        sendAllRequests();
    }

    /** Without a responsive leader, all requests wait in the core. */
    void sendDueRequests() {
        for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
            long nowNs = System.nanoTime();
            SendWindow.Decision decision = entry.newOrder() == null
                    ? SendWindow.Decision.SEND
                    : window.decideOrder(
                            entry.newOrder(), core.getNextRequestId(gateway), core.getAppliedRequestId(gateway), nowNs);
            if (decision == SendWindow.Decision.WAIT
                    && entry.request().getElapsedNs(nowNs) < maxWaitNs
                    && core.isSessionResponsive(gateway)) {
                return;
            }
            removeFirst();
            if (decision == SendWindow.Decision.REFUSE) {
                entry.request().response.completeExceptionally(overloadError);
            } else {
                entry.request().sendTo(core);
            }
        }
    }

    void sendAllRequests() {
        while (!entries.isEmpty()) {
            removeFirst().request().sendTo(core);
        }
    }

    void failAll(IOException error) {
        while (!entries.isEmpty()) {
            removeFirst().request().response.completeExceptionally(error);
        }
    }

    /** New orders leave room for the other requests. */
    private void addEntry(Entry entry) {
        long waitingCount = entries.size() + core.getNextRequestId(gateway) - core.getAppliedRequestId(gateway);
        if (!entries.isEmpty() && waitingCount >= (entry.newOrder() == null ? 2L * capacity : capacity)) {
            entry.request().response.completeExceptionally(capacityError);
        } else {
            entries.add(entry);
            updateCounts(entry, 1);
            sendDueRequests();
        }
    }

    private Entry removeFirst() {
        Entry entry = entries.remove();
        updateCounts(entry, -1);
        return entry;
    }

    private void updateCounts(Entry entry, int change) {
        if (entry.newOrder() != null) {
            waitingOrderCounts.merge(new OrderKey(entry.newOrder()), change, GatewayBacklog::addCounts);
        } else if (entry.replacedOrder() != null) {
            waitingReplaceCounts.merge(entry.replacedOrder(), change, GatewayBacklog::addCounts);
        }
    }

    /** Returns null for a sum of 0, which removes the key. */
    private static @Nullable Integer addCounts(int count, int change) {
        return count + change == 0 ? null : count + change;
    }
}
