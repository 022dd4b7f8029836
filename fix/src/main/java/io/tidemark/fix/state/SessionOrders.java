package io.tidemark.fix.state;

import static io.tidemark.fix.state.KeyScrambler.scrambleKey;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.Object2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One session's orders by {@code ClOrdID}. An id is <em>active</em> while its request is unanswered or it is the current
 * id of a live order. Then it is <em>retired</em>: it still serves status requests and the duplicate check, until it is
 * evicted. An order returns to its pool with the last of its ids.
 */
public final class SessionOrders {
    private final SessionPools pools;

    /** The latest use of each text. */
    private final Map<ClOrdId, ClOrdId> idsByText = new Object2ObjectHashMap<>();

    private final Queue<ClOrdId> retiredIds = new ArrayDeque<>();

    /** The first and last ids of today's orders with fills, which outlast the other retired ids. */
    private final Queue<ClOrdId> filledIds = new ArrayDeque<>();

    // The gateway assigns the keys, but a client chooses which of them stay.
    private final Long2ObjectHashMap<ClOrdId> unansweredIds = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<FixOrder> liveOrders = new Long2ObjectHashMap<>();

    public SessionOrders(SessionPools pools) {
        this.pools = pools;
    }

    public @Nullable FixOrder findByClOrdId(ClOrdId text) {
        ClOrdId id = idsByText.get(text);
        return id == null ? null : id.order;
    }

    public @Nullable FixOrder findLiveOrder(long orderId) {
        return liveOrders.get(scrambleKey(orderId));
    }

    public boolean isUnanswered(ClOrdId text) {
        ClOrdId id = idsByText.get(text);
        return id != null && unansweredIds.containsKey(scrambleKey(id.requestId));
    }

    public int getLiveOrderCount() {
        return liveOrders.size();
    }

    public int getUnansweredCount() {
        return unansweredIds.size();
    }

    public int getRetiredIdCount() {
        return retiredIds.size();
    }

    /** Adds a copy of {@code receivedOrder}, and its request. */
    public void addOrder(FixOrder receivedOrder, long orderId, int tradingDay) {
        FixOrder order = pools.orders.acquire().reset(receivedOrder.account, receivedOrder.symbol, receivedOrder.side);
        order.orderId = orderId;
        order.tradingDay = tradingDay;
        order.price = receivedOrder.price;
        order.quantity = receivedOrder.quantity;
        order.clOrdId = addRequest(order, receivedOrder.getClOrdId(), orderId);
        liveOrders.put(scrambleKey(orderId), order);
    }

    public void addRejectedOrder(FixOrder receivedOrder, long orderId, int tradingDay) {
        addOrder(receivedOrder, orderId, tradingDay);
        FixOrder order = Objects.requireNonNull(takeRequest(orderId)).getOrder();
        order.status = receivedOrder.status;
        retireOrder(order);
    }

    public ClOrdId addRequest(FixOrder order, ClOrdId clOrdId, long requestId) {
        ClOrdId id = addId(order, clOrdId, requestId);
        id.routing = clOrdId.routing;
        unansweredIds.put(scrambleKey(requestId), id);
        return id;
    }

    /** Marks the request as answered and returns its id, or returns null if it is not this session's. */
    public @Nullable ClOrdId takeRequest(long requestId) {
        return unansweredIds.remove(scrambleKey(requestId));
    }

    public void retireId(ClOrdId id) {
        retiredIds.add(id);
    }

    public void retireOrder(FixOrder order) {
        liveOrders.remove(scrambleKey(order.orderId));
        retireId(order.getClOrdId());
    }

    /** Evicts the oldest retired id, unless its order has traded on {@code tradingDay}. {@code archive} gets that day's ids. */
    public void evictRetiredId(int tradingDay, Consumer<ClOrdId> archive) {
        ClOrdId id = retiredIds.remove();
        if (id.getOrder().tradingDay != tradingDay) {
            evictId(id);
        } else if (id.getOrder().filledQuantity > 0 && (isCurrentId(id) || id.requestId == id.getOrder().orderId)) {
            filledIds.add(id);
        } else {
            archive.accept(id);
            evictId(id);
        }
    }

    public int getFilledIdCount() {
        return filledIds.size();
    }

    public void evictFilledId(Consumer<ClOrdId> archive) {
        archive.accept(filledIds.element());
        evictId(filledIds.remove());
    }

    private void evictId(ClOrdId id) {
        ClOrdId latestUse = idsByText.remove(id);
        if (latestUse != null && latestUse.requestId != id.requestId) {
            // The text was used again on a later trading day.
            idsByText.put(latestUse, latestUse);
        }
        releaseId(id);
    }

    /** Repeats an order with each of its ids. {@link #readSnapshot} merges the copies. */
    void writeSnapshot(DataOutput output) throws IOException {
        List<ClOrdId> activeIds = Stream.concat(
                        unansweredIds.values().stream(),
                        liveOrders.values().stream().map(FixOrder::getClOrdId))
                .distinct()
                .sorted(Comparator.comparingLong(id -> id.requestId))
                .toList();
        writeIds(output, filledIds);
        writeIds(output, retiredIds);
        writeIds(output, activeIds);
    }

    void readSnapshot(DataInput input) throws IOException {
        Map<Long, FixOrder> restoredOrders = new HashMap<>();
        Snapshots.readEach(input, () -> filledIds.add(readId(input, restoredOrders)));
        Snapshots.readEach(input, () -> retireId(readId(input, restoredOrders)));
        Snapshots.readEach(input, () -> {
            FixOrder order = readId(input, restoredOrders).getOrder();
            if (!order.hasEnded()) {
                liveOrders.put(scrambleKey(order.orderId), order);
            }
        });
    }

    private ClOrdId addId(FixOrder order, CharSequence text, long requestId) {
        ClOrdId id = pools.ids.acquire().setText(text);
        id.order = order;
        id.requestId = requestId;
        order.idCount++;
        // A put alone would keep an earlier use as the key, which changes once it is back in the pool.
        idsByText.remove(id);
        idsByText.put(id, id);
        return id;
    }

    /** Reports name an order by its current id even after that is evicted, so the two return to their pools together. */
    private void releaseId(ClOrdId id) {
        FixOrder order = id.getOrder();
        if (!isCurrentId(id)) {
            pools.ids.release(id);
        }
        if (--order.idCount == 0) {
            pools.ids.release(order.getClOrdId());
            pools.orders.release(order);
        }
    }

    private static boolean isCurrentId(ClOrdId id) {
        return id.requestId == id.getOrder().getClOrdId().requestId;
    }

    private void writeIds(DataOutput output, Collection<ClOrdId> ids) throws IOException {
        Snapshots.writeEach(output, ids, id -> {
            id.getOrder().writeSnapshot(output);
            output.writeUTF(id.toString());
            output.writeLong(id.requestId);
            output.writeUTF(id.routing);
            output.writeBoolean(unansweredIds.containsKey(scrambleKey(id.requestId)));
        });
    }

    private ClOrdId readId(DataInput input, Map<Long, FixOrder> restoredOrders) throws IOException {
        FixOrder copy = FixOrder.readSnapshot(input);
        FixOrder order = restoredOrders.computeIfAbsent(copy.orderId, orderId -> copy);
        ClOrdId id = addId(order, input.readUTF(), input.readLong());
        id.routing = input.readUTF().intern();
        if (isCurrentId(id)) {
            order.clOrdId = id;
        }
        if (input.readBoolean()) {
            unansweredIds.put(scrambleKey(id.requestId), id);
        }
        return id;
    }
}
