package io.tidemark.client;

import io.tidemark.client.core.ResumePoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which events the listener has received. Only the end of a batch has a position, so the sequence numbers identify the delivered part of
 * a batch that an exception has interrupted. Any thread may call {@link #createResumePoint}, and only the I/O thread the other methods.
 */
final class EventProgress {
    private final Map<Integer, Long> positions = new ConcurrentHashMap<>();
    private final Map<String, Long> deliveredSequences = new ConcurrentHashMap<>();
    private final List<OrderEvent> batchEvents = new ArrayList<>();

    EventProgress(@Nullable ResumePoint start) {
        if (start != null) {
            positions.putAll(start.positions());
            deliveredSequences.putAll(start.deliveredSequences());
        }
    }

    /** Passes {@code event} to {@code listener}, unless the client of the resume point has delivered it. */
    void deliverEvent(OrderEvent event, EventListener listener) {
        Long deliveredSequence = deliveredSequences.isEmpty() ? null : deliveredSequences.get(event.account());
        if (deliveredSequence != null && event.sequence() >= deliveredSequence) {
            deliveredSequences.remove(event.account());
        }
        if (deliveredSequence == null || event.sequence() > deliveredSequence) {
            listener.onEvent(event);
        }
        batchEvents.add(event);
    }

    void advancePosition(int gateway, long position) {
        positions.put(gateway, position);
        batchEvents.clear();
    }

    /** Returns whether the client of the resume point has delivered the event. */
    boolean hasDelivered(String account, long sequence) {
        return deliveredSequences.getOrDefault(account, 0L) >= sequence;
    }

    /** Follows the delivery of events whose gateway's position cannot advance. */
    void recordInterruptedBatch() {
        batchEvents.forEach(event -> deliveredSequences.merge(event.account(), event.sequence(), Math::max));
        batchEvents.clear();
    }

    ResumePoint createResumePoint(long clusterId) {
        return new ResumePoint(clusterId, positions, deliveredSequences);
    }
}
