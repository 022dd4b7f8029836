package io.tidemark.replication.simulated;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.NodeEnvironment;
import io.tidemark.replication.Replica;
import io.tidemark.replication.StateMachine;
import io.tidemark.replication.io.StorageException;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A simulated host: a disk, two clocks, and an event loop that runs one {@link Replica} at a time. */
public final class SimulatedNode<S extends StateMachine> {
    /** Positive, so that a replica that always has work cannot stop the simulated clock. */
    private static final long WAKE_UP_DELAY_NS = 2_000;

    private record RunningProcess<S extends StateMachine>(Replica<S> replica, SimulatedEndpoint endpoint) {}

    private final int id;
    private final SimulatedNetwork network;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final SimulatedDisk disk;
    private final Function<NodeEnvironment, Replica<S>> replicaFactory;
    private @Nullable RunningProcess<S> process;
    private @Nullable StorageException storageFailure;
    private boolean isPaused;
    private boolean isIterationScheduled;
    private long maxCpuWaitNs;
    private long timerNs = Long.MAX_VALUE;
    private long clockOffsetNs;
    private long wallClockOffsetUs = 1_800_000_000_000_000L;

    SimulatedNode(
            int id,
            SimulatedNetwork network,
            RandomGenerator random,
            Function<NodeEnvironment, Replica<S>> replicaFactory) {
        this.id = id;
        this.network = network;
        this.random = random;
        this.replicaFactory = replicaFactory;
        scheduler = network.getScheduler();
        disk = new SimulatedDisk(scheduler, random);
        disk.setWakeUp(this::wakeUp);
    }

    public int getId() {
        return id;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns the running replica. Call {@link #wakeUp} after giving it work. */
    public Replica<S> getReplica() {
        return Objects.requireNonNull(process, "node is not running").replica();
    }

    /** Returns whether a process exists, paused or not. */
    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return isPaused;
    }

    /** Returns the error with which the last process stopped itself, or null. */
    public @Nullable StorageException getStorageFailure() {
        return storageFailure;
    }

    /** Starts a process on the disk as it is. Its monotonic clock has a new origin. */
    public void startProcess() {
        Invariant.check(process == null, "node is stopped", id);
        storageFailure = null;
        clockOffsetNs = random.nextLong(1L << 50);
        SimulatedEndpoint endpoint = network.attachEndpoint(id, this::wakeUp);
        var environment = new NodeEnvironment(
                () -> scheduler.nanoTime() + clockOffsetNs,
                () -> scheduler.nanoTime() / 1000 + wallClockOffsetUs,
                endpoint,
                disk,
                random);
        try {
            process = new RunningProcess<>(replicaFactory.apply(environment), endpoint);
            wakeUp();
        } catch (StorageException e) {
            storageFailure = e;
            endpoint.crashProcess();
            disk.crashProcess();
        }
    }

    /** Ends the process, if any, as {@code kill -9} does. */
    public void crashProcess() {
        if (process != null) {
            process.endpoint().crashProcess();
        }
        disk.crashProcess();
        removeProcess();
    }

    /** Ends the process, if any, without closing its connections, and loses unsynced writes. */
    public void losePower() {
        if (process != null) {
            process.endpoint().losePower();
        }
        disk.losePower();
        removeProcess();
    }

    public void pauseProcess() {
        isPaused = isRunning();
    }

    public void resumeProcess() {
        isPaused = false;
        wakeUp();
    }

    /** Makes each iteration of the event loop wait for a CPU for a random time of up to {@code maxCpuWaitNs}. */
    public void setMaxCpuWait(long maxCpuWaitNs) {
        this.maxCpuWaitNs = maxCpuWaitNs;
    }

    /** Moves the monotonic clock forward, and the wall clock in either direction. */
    public void shiftClocks(long monotonicShiftNs, long wallShiftUs) {
        Invariant.check(monotonicShiftNs >= 0, "monotonic clock moves forward", monotonicShiftNs);
        clockOffsetNs += monotonicShiftNs;
        wallClockOffsetUs += wallShiftUs;
        wakeUp();
    }

    /** Schedules an iteration of the event loop. */
    public void wakeUp() {
        if (!isIterationScheduled) {
            isIterationScheduled = true;
            long cpuWaitNs = maxCpuWaitNs == 0 ? 0 : random.nextLong(maxCpuWaitNs);
            scheduler.schedule(WAKE_UP_DELAY_NS + cpuWaitNs, this::runIteration);
        }
    }

    private void removeProcess() {
        process = null;
        isPaused = false;
    }

    private void runIteration() {
        isIterationScheduled = false;
        if (process == null || isPaused) {
            return;
        }
        try {
            Replica<S> replica = process.replica();
            process.endpoint().readEvents(replica);
            long deadlineNs = replica.poll();
            replica.applySpeculatively();
            if (deadlineNs != Long.MAX_VALUE) {
                startTimer(Math.max(deadlineNs, clockOffsetNs) - clockOffsetNs);
            }
        } catch (StorageException e) {
            storageFailure = e;
            crashProcess();
        }
    }

    /** A later deadline keeps the earlier timer, whose iteration then sets it again. */
    private void startTimer(long timeNs) {
        if (timeNs < timerNs) {
            timerNs = timeNs;
            scheduler.scheduleAt(timeNs, () -> {
                if (timerNs == timeNs) {
                    timerNs = Long.MAX_VALUE;
                    wakeUp();
                }
            });
        }
    }
}
