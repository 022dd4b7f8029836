package io.tidemark.gateway.fix;

import static java.util.Objects.requireNonNull;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One session's orders by {@code ClOrdID}. An id is <em>active</em> while its request is unanswered or it is the current
 * id of a live order. Then it is <em>retired</em>: it still serves status requests and the duplicate check, until it is
 * evicted.
 */
final class SessionOrders {
    private final Map<String, FixOrder> ordersByActiveId = new LinkedHashMap<>();
    private final Map<String, FixOrder> ordersByRetiredId = new LinkedHashMap<>();
    private final Long2ObjectHashMap<FixOrder> liveOrders = new Long2ObjectHashMap<>();
    private final Map<Long, FixRequest> requestsById = new LinkedHashMap<>();

    @Nullable
    FixOrder findByClOrdId(String clOrdId) {
        FixOrder order = ordersByActiveId.get(clOrdId);
        return order != null ? order : ordersByRetiredId.get(clOrdId);
    }

    @Nullable
    FixOrder findLiveOrder(long orderId) {
        return liveOrders.get(orderId);
    }

    boolean isActive(String clOrdId) {
        return ordersByActiveId.containsKey(clOrdId);
    }

    int getLiveOrderCount() {
        return liveOrders.size();
    }

    int getRetiredIdCount() {
        return ordersByRetiredId.size();
    }

    void addRequest(long requestId, FixRequest request) {
        requestsById.put(requestId, request);
        ordersByRetiredId.remove(request.clOrdId());
        ordersByActiveId.put(request.clOrdId(), request.order());
        liveOrders.put(request.order().orderId, request.order());
    }

    /** Removes and returns the request, or returns null if it is not this session's. */
    @Nullable
    FixRequest takeRequest(long requestId) {
        return requestsById.remove(requestId);
    }

    void retireId(String clOrdId) {
        ordersByRetiredId.put(clOrdId, requireNonNull(ordersByActiveId.remove(clOrdId)));
    }

    void retireOrder(FixOrder order) {
        liveOrders.remove(order.orderId);
        retireId(order.clOrdId);
    }

    void evictRetiredIds(int count) {
        Iterator<String> oldestFirst = ordersByRetiredId.keySet().iterator();
        for (int remaining = count; remaining > 0; remaining--) {
            oldestFirst.next();
            oldestFirst.remove();
        }
    }

    /** Repeats an order with each reference to it. {@link #readSnapshot} merges the copies. */
    void writeSnapshot(DataOutput output) throws IOException {
        for (Map<String, FixOrder> ordersById : List.of(ordersByActiveId, ordersByRetiredId)) {
            output.writeInt(ordersById.size());
            for (Map.Entry<String, FixOrder> entry : ordersById.entrySet()) {
                output.writeUTF(entry.getKey());
                entry.getValue().writeSnapshot(output);
            }
        }
        output.writeInt(requestsById.size());
        for (Map.Entry<Long, FixRequest> entry : requestsById.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeUTF(entry.getValue().clOrdId());
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        Map<Long, FixOrder> restoredOrders = new HashMap<>();
        for (Map<String, FixOrder> ordersById : List.of(ordersByActiveId, ordersByRetiredId)) {
            for (int remaining = input.readInt(); remaining > 0; remaining--) {
                String clOrdId = input.readUTF();
                FixOrder copy = FixOrder.readSnapshot(input);
                ordersById.put(clOrdId, restoredOrders.computeIfAbsent(copy.orderId, orderId -> copy));
            }
        }
        restoredOrders.values().removeIf(FixOrder::hasEnded);
        liveOrders.putAll(restoredOrders);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            long requestId = input.readLong();
            String clOrdId = input.readUTF();
            requestsById.put(requestId, new FixRequest(requireNonNull(ordersByActiveId.get(clOrdId)), clOrdId));
        }
    }
}
