package io.tidemark.replication.simulated;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.NanoClock;

/** A simulated clock, starting at 0, and its event queue. Events with equal times run in the order of scheduling. */
public final class Scheduler implements NanoClock {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNs;
    private long scheduledEventCount;

    @Override
    public long nanoTime() {
        return nowNs;
    }

    public void schedule(long delayNs, Runnable action) {
        scheduleAt(Math.addExact(nowNs, delayNs), action);
    }

    /** Schedules {@code action} at {@code timeNs}, or now if that time has passed. */
    public void scheduleAt(long timeNs, Runnable action) {
        events.add(new Event(Math.max(timeNs, nowNs), scheduledEventCount++, action));
    }

    /** Advances to the next event and runs it. Returns false if there is none. */
    public boolean runNext() {
        Event event = events.poll();
        if (event == null) {
            return false;
        }
        nowNs = event.timeNs();
        event.action().run();
        return true;
    }

    public void runFor(long durationNs) {
        runUntil(() -> false, durationNs);
    }

    /** Runs events until {@code condition} holds. Returns false if {@code timeoutNs} passes first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNs) {
        long deadlineNs = Math.addExact(nowNs, timeoutNs);
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNs() > deadlineNs) {
                nowNs = deadlineNs;
                return false;
            }
            runNext();
        }
        return true;
    }

    private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : Long.compare(sequence, other.sequence);
        }
    }
}
