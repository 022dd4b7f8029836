package io.tidemark.workload.generate;

import io.tidemark.margin.MarginMath;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;

/** Runs scheduled actions in time order, and those of one instant in the order of scheduling. */
final class Timeline {
    private record Event(long timeUs, long sequence, LongConsumer action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeUs == other.timeUs ? Long.compare(sequence, other.sequence) : Long.compare(timeUs, other.timeUs);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nextSequence;

    /** Schedules {@code action}, which receives {@code timeUs}. */
    void schedule(long timeUs, LongConsumer action) {
        events.add(new Event(timeUs, nextSequence++, action));
    }

    /** Schedules {@code count} runs of {@code action} at equal intervals from time 0 to before {@code durationUs}. */
    void scheduleEvenly(long count, long durationUs, LongConsumer action) {
        scheduleRepetition(0, count, durationUs, action);
    }

    /** Runs the actions that are due at or before {@code timeUs}. */
    void runUntil(long timeUs) {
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
