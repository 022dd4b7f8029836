package io.tidemark.client;

import io.tidemark.client.core.ClientCore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The requests to one gateway that have no request id yet, because a new order among them waits for the {@link SendWindow}. They keep
 * their order, except that a request which only removes risk passes the orders that it does not select, and a replace those of other accounts. Only the I/O thread may call.
 */
final class GatewayBacklog {
    /** {@code newOrder} is null for a replace. {@code cancels} follow this entry directly. */
    private record Entry(
            PendingRequests<?>.Request request,
            OrderKey key,
            @Nullable Order newOrder,
            List<PendingRequests<?>.Request> cancels) {}

    private record OrderKey(String account, long orderId) {}

    private final Queue<Entry> entries = new ArrayDeque<>();

    // The latest entry of each kind with a key.
    private final Map<OrderKey, Entry> waitingOrders = new HashMap<>();
    private final Map<OrderKey, Entry> waitingReplaces = new HashMap<>();

    private final Map<String, Integer> entryCountsByAccount = new HashMap<>();

    private final SendWindow window = new SendWindow(System.nanoTime());
    private final TimeSlice slice = new TimeSlice();
    private final ClientCore core;
    private final int gateway;
    private final int capacity;
    private final long requestTimeoutNs;
    private int waitingCancelCount;

    // They are shared, because a stack trace for each order of a flood would delay the I/O thread.
    private final RequestNotSentException overloadError;
    private final RequestNotSentException capacityError;

    /** New orders may take {@code capacity} slots. The queue of {@code core} needs as many again for the other requests. */
    GatewayBacklog(ClientCore core, int gateway, int capacity, Duration requestTimeout) {
        this.core = core;
        this.gateway = gateway;
        this.capacity = capacity;
        requestTimeoutNs = requestTimeout.toNanos();
        String name = core.getLayout().getGroupName(gateway);
        overloadError = new RequestNotSentException(name + " is overloaded", null);
        capacityError = new RequestNotSentException("the queue is full for " + name, null);
    }

    SendWindow getWindow() {
        return window;
    }

    void addNewOrder(PendingRequests<?>.Request request, Order order) {
        if (checkRoom(request, capacity)) {
            addEntry(new Entry(request, new OrderKey(order.account(), order.orderId()), order, new ArrayList<>()));
        } else if (!entries.isEmpty()) {
            long nowNs = System.nanoTime();
            window.recordOverflow(entries.element().request().getElapsedNs(nowNs), nowNs);
        }
    }

    /** A reduction passes the waiting orders as a cancel does, but no earlier replace of its own order. */
    void addReplace(PendingRequests<?>.Request request, String account, long orderId, boolean isReduction) {
        if (!checkRoom(request, 2L * capacity)) {
            return;
        }
        var key = new OrderKey(account, orderId);
        if (!entryCountsByAccount.containsKey(account) || (isReduction && !waitingReplaces.containsKey(key))) {
            request.sendTo(core);
        } else {
            addEntry(new Entry(request, key, /* newOrder= */ null, List.of()));
        }
    }

    /** The orders in the window may be waiting for credit, which a cancel must not. So it waits only for its own order. */
    void addCancel(PendingRequests<?>.Request request, String account, long orderId) {
        if (!checkRoom(request, 2L * capacity)) {
            return;
        }
        Entry order = waitingOrders.get(new OrderKey(account, orderId));
        if (order == null) {
            request.sendTo(core);
        } else {
            order.cancels().add(request);
            waitingCancelCount++;
        }
    }

    /** A mass cancel covers the earlier orders of {@code account}, so it ends their wait. */
    void addMassCancel(PendingRequests<?>.Request request, String account) {
        if (!checkRoom(request, 2L * capacity)) {
            return;
        }
        for (int count = entries.size(); count > 0; count--) {
            Entry entry = entries.remove();
            if (entry.key().account().equals(account)) {
                sendEntry(entry);
            } else {
                entries.add(entry);
            }
        }
        request.sendTo(core);
    }

    /** Sends the due requests in a new {@link TimeSlice}, which the following additions share. */
    void poll() {
        slice.reset();
        sendDueRequests();
    }

    /** Returns whether due requests may have been left for the next {@link #poll}. */
    boolean isPollDue() {
        return slice.isExhausted();
    }

    /** Without a responsive leader, all requests wait in the core. */
    private void sendDueRequests() {
        for (Entry entry = entries.peek(); entry != null && slice.tryContinue(); entry = entries.peek()) {
            long nowNs = System.nanoTime();
            SendWindow.Decision decision = entry.newOrder() == null
                    ? SendWindow.Decision.SEND
                    : window.decideOrder(
                            entry.newOrder(), core.getNextRequestId(gateway), core.getAppliedRequestId(gateway), nowNs);
            if (decision == SendWindow.Decision.WAIT
                    && entry.request().getElapsedNs(nowNs) < window.getMaxWaitNs(requestTimeoutNs)
                    && core.isSessionResponsive(gateway)) {
                return;
            }
            entries.remove();
            if (decision == SendWindow.Decision.REFUSE) {
                entry.request().response.completeExceptionally(overloadError);
                finishEntry(entry);
            } else {
                sendEntry(entry);
            }
        }
    }

    void sendAllRequests() {
        while (!entries.isEmpty()) {
            sendEntry(entries.remove());
        }
    }

    void failAll(IOException error) {
        for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
            entry.request().response.completeExceptionally(error);
            entry.cancels().forEach(cancel -> cancel.response.completeExceptionally(error));
        }
    }

    /** Fails {@code request} and returns false if {@code maxCount} requests wait here and in the core. */
    private boolean checkRoom(PendingRequests<?>.Request request, long maxCount) {
        long queuedCount = core.getNextRequestId(gateway) - core.getAppliedRequestId(gateway);
        boolean hasRoom = entries.size() + waitingCancelCount + queuedCount < maxCount;
        if (!hasRoom) {
            request.response.completeExceptionally(capacityError);
        }
        return hasRoom;
    }

    private void addEntry(Entry entry) {
        entries.add(entry);
        entryCountsByAccount.merge(entry.key().account(), 1, Integer::sum);
        getEntriesByKey(entry).put(entry.key(), entry);
        sendDueRequests();
    }

    private void sendEntry(Entry entry) {
        entry.request().sendTo(core);
        finishEntry(entry);
    }

    private void finishEntry(Entry entry) {
        getEntriesByKey(entry).remove(entry.key(), entry);
        entryCountsByAccount.computeIfPresent(entry.key().account(), (unused, count) -> count > 1 ? count - 1 : null);
        waitingCancelCount -= entry.cancels().size();
        entry.cancels().forEach(cancel -> cancel.sendTo(core));
    }

    private Map<OrderKey, Entry> getEntriesByKey(Entry entry) {
        return entry.newOrder() == null ? waitingReplaces : waitingOrders;
    }
}
