package io.tidemark.workload.generate.market;

import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.MarginMath;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Runs scheduled events in time order, and those of one instant in the order of scheduling. */
public final class Timeline {
    private static final int BUCKET_BITS = 10;
    private static final int BUCKET_US = 1 << BUCKET_BITS;

    // The current bucket's events, as a linked list for each microsecond.
    private final @Nullable Event[] firstEvents = new Event[BUCKET_US];
    private final @Nullable Event[] lastEvents = new Event[BUCKET_US];

    private final Long2ObjectHashMap<List<Event>> laterBuckets = new Long2ObjectHashMap<>();
    private int bucketEventCount;
    private long nowUs;

    /** Keeps the loads of {@link Event#prefetchState} from being optimized away. */
    long prefetchSum;

    /** It can be scheduled again once it runs. */
    public abstract static class Event {
        private long timeUs;
        private @Nullable Event next;

        public abstract void run(long timeUs);

        /** Loads what {@link #run} will need. A bucket's events do this together, so that their cache misses overlap. */
        public long prefetchState() {
            return 0;
        }
    }

    /** Schedules {@code action}, which receives {@code timeUs}. */
    public void schedule(long timeUs, LongConsumer action) {
        scheduleEvent(timeUs, new Event() {
            @Override
            public void run(long eventTimeUs) {
                action.accept(eventTimeUs);
            }
        });
    }

    /** {@code timeUs} must not be before the time that {@link #runUntil} has reached. */
    public void scheduleEvent(long timeUs, Event event) {
        Bounds.checkRange("event time in microseconds", timeUs, nowUs, Long.MAX_VALUE);
        event.timeUs = timeUs;
        if (timeUs >> BUCKET_BITS == nowUs >> BUCKET_BITS) {
            appendToCurrentBucket(event);
        } else {
            laterBuckets
                    .computeIfAbsent(timeUs >> BUCKET_BITS, (long bucket) -> new ArrayList<>())
                    .add(event);
        }
    }

    /** Schedules {@code count} runs of {@code action} at equal intervals from time 0 to before {@code durationUs}. */
    public void scheduleEvenly(long count, long durationUs, LongConsumer action) {
        scheduleRepetition(0, count, durationUs, action);
    }

    /** Runs the events that are due at or before {@code timeUs}. */
    public void runUntil(long timeUs) {
        runCurrentInstant();
        while (nowUs < timeUs) {
            nowUs = bucketEventCount > 0 ? nowUs + 1 : Math.min(timeUs, (nowUs | (BUCKET_US - 1)) + 1);
            if (nowUs % BUCKET_US == 0) {
                loadBucket();
            }
            runCurrentInstant();
        }
    }

    private void loadBucket() {
        List<Event> events = laterBuckets.remove(nowUs >> BUCKET_BITS);
        if (events != null) {
            for (Event event : events) {
                prefetchSum += event.prefetchState();
            }
            events.forEach(this::appendToCurrentBucket);
        }
    }

    private void appendToCurrentBucket(Event event) {
        int slot = (int) (event.timeUs & (BUCKET_US - 1));
        Event last = lastEvents[slot];
        if (last == null) {
            firstEvents[slot] = event;
        } else {
            last.next = event;
        }
        lastEvents[slot] = event;
        bucketEventCount++;
    }

    private void runCurrentInstant() {
        int slot = (int) (nowUs & (BUCKET_US - 1));
        for (Event event = firstEvents[slot]; event != null; event = firstEvents[slot]) {
            firstEvents[slot] = event.next;
            if (event.next == null) {
                lastEvents[slot] = null;
            }
            event.next = null;
            bucketEventCount--;
            event.run(nowUs);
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
