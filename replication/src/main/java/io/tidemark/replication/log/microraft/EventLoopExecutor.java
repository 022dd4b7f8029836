package io.tidemark.replication.log.microraft;

import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Runs MicroRaft's tasks on the event loop. MicroRaft takes its heartbeat settings in whole seconds, so its clock and
 * timers run {@link #TIME_SCALE} times faster than real time.
 */
final class EventLoopExecutor implements RaftNodeExecutor {
    static final int TIME_SCALE = 10;

    /** MicroRaft represents "no heartbeat yet" as time 0, which must lie further back than any timeout. */
    private static final long START_EPOCH_SECOND = 1_000_000;

    private record Timer(long deadlineNs, Runnable task) {}

    private final NanoClock clock;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNs));

    EventLoopExecutor(NanoClock clock) {
        this.clock = clock;
    }

    Clock createScaledClock() {
        long startNs = clock.nanoTime();
        InstantSource source =
                () -> Instant.ofEpochSecond(START_EPOCH_SECOND, (clock.nanoTime() - startNs) * TIME_SCALE);
        return source.withZone(ZoneOffset.UTC);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void submit(Runnable task) {
        execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        timers.add(new Timer(clock.nanoTime() + unit.toNanos(delay) / TIME_SCALE, task));
    }

    /** Runs one task, or else one expired timer. Returns false if there is neither. */
    boolean runNextTask() {
        if (!tasks.isEmpty()) {
            tasks.remove().run();
            return true;
        }
        if (getNextDeadlineNs() > clock.nanoTime()) {
            return false;
        }
        timers.remove().task().run();
        return true;
    }

    long getNextDeadlineNs() {
        return timers.isEmpty() ? Long.MAX_VALUE : timers.element().deadlineNs();
    }
}
