package io.tidemark.engine;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import io.tidemark.replication.channel.MessageFrames;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Loads the orders that a gateway's next messages will touch into the processor's cache. Each loop follows one more
 * reference, so its cache misses overlap. It changes no state. {@code journal/hot-groups.md} has the gain.
 */
final class OrderPrefetcher {
    private static final int WINDOW_LENGTH = 64;

    private final OrderTable orders;
    private final PlaceOrderDecoder place = new PlaceOrderDecoder();
    private final RemoveOrderDecoder remove = new RemoveOrderDecoder();
    private final AmendOrderDecoder amend = new AmendOrderDecoder();
    private final long[] keys = new long[WINDOW_LENGTH];
    private final @Nullable Order[] window = new Order[WINDOW_LENGTH];

    /** The compiler would remove a load whose value is not stored. */
    @SuppressWarnings("UnusedVariable")
    private long loadedValues;

    OrderPrefetcher(OrderTable orders) {
        this.orders = orders;
    }

    /** Returns the offset of the first frame left out. */
    int prefetchOrders(int gateway, DirectBuffer frames, int startOffset, int endOffset) {
        // The keys of live orders fill the window from its start, and those of new orders from its end.
        int liveCount = 0;
        int firstNewIndex = WINDOW_LENGTH;
        int frameOffset = startOffset;
        while (liveCount < firstNewIndex && frameOffset < endOffset) {
            int offset = frameOffset + MessageFrames.HEADER_LENGTH;
            switch (Messages.getTemplateId(frames, offset)) {
                case PlaceOrderDecoder.TEMPLATE_ID ->
                    keys[--firstNewIndex] = wrapDecoder(place, frames, offset).orderKey();
                case RemoveOrderDecoder.TEMPLATE_ID ->
                    keys[liveCount++] = wrapDecoder(remove, frames, offset).orderKey();
                case AmendOrderDecoder.TEMPLATE_ID ->
                    keys[liveCount++] = wrapDecoder(amend, frames, offset).orderKey();
                default -> {}
            }
            frameOffset = offset + MessageFrames.getMessageLength(frames, frameOffset);
        }
        loadedValues += loadLiveOrders(gateway, liveCount) + loadNewOrders(gateway, firstNewIndex);
        return frameOffset;
    }

    private long loadLiveOrders(int gateway, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            window[index] = orders.getFirstInBucket(gateway, keys[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += loadOrder(window[index]);
        }
        for (int index = 0; index < count; index++) {
            Order order = window[index];
            sum += order == null ? 0 : loadLinks(order.previous) + loadLinks(order.next);
        }
        return sum;
    }

    private long loadNewOrders(int gateway, int firstIndex) {
        long sum = 0;
        for (int index = firstIndex; index < WINDOW_LENGTH; index++) {
            window[index] = orders.getFirstInBucket(gateway, keys[index]);
            sum += loadOrder(orders.peekUnusedOrder(index - firstIndex));
        }
        return sum;
    }

    private static long loadOrder(@Nullable Order order) {
        return order == null ? 0 : order.key + loadLinks(order);
    }

    private static long loadLinks(@Nullable Order order) {
        return order == null || order.previous == null ? 0 : 1;
    }
}
