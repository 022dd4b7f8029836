package io.tidemark.workload.generate;

import io.tidemark.margin.MarginMath;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/** Runs scheduled actions in time order, and those of one instant in the order of scheduling. */
final class Timeline {
    private static final long BUCKET_US = 1_000;

    private record Event(long timeUs, long sequence, LongConsumer action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeUs == other.timeUs ? Long.compare(sequence, other.sequence) : Long.compare(timeUs, other.timeUs);
        }
    }

    /** Only the current bucket's events are kept sorted, so that the heap fits in the processor's cache. */
    private final PriorityQueue<Event> events = new PriorityQueue<>();

    private final Long2ObjectHashMap<List<Event>> laterBuckets = new Long2ObjectHashMap<>();
    private long currentBucket;
    private long nextSequence;

    /** Schedules {@code action}, which receives {@code timeUs}. */
    void schedule(long timeUs, LongConsumer action) {
        Event event = new Event(timeUs, nextSequence++, action);
        if (timeUs / BUCKET_US <= currentBucket) {
            events.add(event);
        } else {
            laterBuckets
                    .computeIfAbsent(timeUs / BUCKET_US, (long bucket) -> new ArrayList<>())
                    .add(event);
        }
    }

    /** Schedules {@code count} runs of {@code action} at equal intervals from time 0 to before {@code durationUs}. */
    void scheduleEvenly(long count, long durationUs, LongConsumer action) {
        scheduleRepetition(0, count, durationUs, action);
    }

    /** Runs the actions that are due at or before {@code timeUs}. */
    void runUntil(long timeUs) {
        runCurrentBucket(timeUs);
        while (currentBucket < timeUs / BUCKET_US) {
            events.addAll(Objects.requireNonNullElse(laterBuckets.remove(++currentBucket), List.of()));
            runCurrentBucket(timeUs);
        }
    }

    private void runCurrentBucket(long timeUs) {
        while (!events.isEmpty() && events.element().timeUs() <= timeUs) {
            Event event = events.remove();
            event.action().accept(event.timeUs());
        }
    }

    private void scheduleRepetition(long index, long count, long durationUs, LongConsumer action) {
        if (index < count) {
            schedule(MarginMath.multiplyDivide(index, durationUs, count), timeUs -> {
                action.accept(timeUs);
                scheduleRepetition(index + 1, count, durationUs, action);
            });
        }
    }
}
