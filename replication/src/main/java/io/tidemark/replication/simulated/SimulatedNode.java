package io.tidemark.replication.simulated;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.Replica;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.store.WalRecovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A simulated replica: its disk, and the iterations of its event loop. A fault of its process also hits the replicas that
 * share it; see {@link SimulatedCluster#shareProcesses}.
 */
public final class SimulatedNode<S extends StateMachine> {
    /** Positive, so that a replica that always has work cannot stop the simulated clock. */
    private static final long WAKE_UP_DELAY_NS = 2_000;

    private final int id;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final SimulatedDisk disk;
    private final Function<NodeEnvironment, Replica<S>> replicaFactory;
    private SimulatedProcess process;
    private @Nullable Replica<S> replica;
    private @Nullable StorageException storageFailure;
    private boolean isIterationScheduled;
    private long maxCpuWaitNs;
    private long busyUntilNs;
    private long timerNs = Long.MAX_VALUE;

    SimulatedNode(
            int id,
            SimulatedNetwork network,
            RandomGenerator random,
            Function<NodeEnvironment, Replica<S>> replicaFactory) {
        this.id = id;
        this.random = random;
        this.replicaFactory = replicaFactory;
        scheduler = network.getScheduler();
        disk = new SimulatedDisk(scheduler, random);
        disk.setWakeUp(this::wakeUp);
        process = new SimulatedProcess(List.of(this), network, random);
    }

    public int getId() {
        return id;
    }

    /** Returns the id under which the {@link SimulatedNetwork} knows this node's process. */
    public int getAddress() {
        return process.getAddress();
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    /** Returns the disks that hold this node's data: its own, and then that of a shared log. */
    public List<SimulatedDisk> listDisks() {
        return process instanceof SharedProcess shared ? List.of(disk, shared.getLogDisk()) : List.of(disk);
    }

    /** Returns this node's directory as a restart would find it after a power loss now. */
    public SimulatedDisk recoverSyncedState() {
        return process.recoverSyncedState(this);
    }

    /** Returns a read-only view of this node's directory together with the entries in its write-ahead log. */
    public Disk openLogView() {
        try {
            return Objects.requireNonNull(WalRecovery.overlayLog(process.getLogDisk(), Map.of(id, disk))
                    .get(id));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns the running replica. Call {@link #wakeUp} after giving it work. */
    public Replica<S> getReplica() {
        return Objects.requireNonNull(replica, "node is not running");
    }

    /** Returns whether a replica exists, paused or not. */
    public boolean isRunning() {
        return replica != null;
    }

    public boolean isPaused() {
        return isRunning() && process.isPaused();
    }

    /** Returns the error with which the last replica stopped itself, or null. */
    public @Nullable StorageException getStorageFailure() {
        return storageFailure;
    }

    /** Starts a process on the disks as they are. A shared process in which this replica has stopped is killed first. */
    public void startProcess() {
        Invariant.check(replica == null, "node is stopped", id);
        if (process.isRunning()) {
            process.crash();
        }
        process.start();
    }

    /** Ends the process, if any, as {@code kill -9} does. */
    public void crashProcess() {
        process.crash();
    }

    /** Ends the process, if any, without closing its connections, and loses unsynced writes. */
    public void losePower() {
        process.losePower();
    }

    public void pauseProcess() {
        process.setPaused(true);
    }

    public void resumeProcess() {
        process.setPaused(false);
    }

    /** Makes each iteration of the event loop wait for a CPU for a random time of up to {@code maxCpuWaitNs}. */
    public void setMaxCpuWait(long maxCpuWaitNs) {
        this.maxCpuWaitNs = maxCpuWaitNs;
    }

    /** Delays the next iteration of the event loop, as work of {@code durationNs} would. */
    public void addBusyTime(long durationNs) {
        busyUntilNs = Math.max(busyUntilNs, scheduler.nanoTime()) + durationNs;
    }

    public long getWallTimeUs() {
        return process.getWallTimeUs();
    }

    /** Moves the monotonic clock forward, and the wall clock in either direction. */
    public void shiftClocks(long monotonicShiftNs, long wallShiftUs) {
        process.shiftClocks(monotonicShiftNs, wallShiftUs);
    }

    /** Schedules an iteration of the event loop. */
    public void wakeUp() {
        if (!isIterationScheduled) {
            isIterationScheduled = true;
            long cpuWaitNs = maxCpuWaitNs == 0 ? 0 : random.nextLong(maxCpuWaitNs);
            scheduler.schedule(WAKE_UP_DELAY_NS + cpuWaitNs, this::runIteration);
        }
    }

    SimulatedProcess getProcess() {
        return process;
    }

    void setProcess(SimulatedProcess process) {
        Invariant.check(!this.process.isRunning(), "node is stopped", id);
        this.process = process;
    }

    void setStorageFailure(StorageException storageFailure) {
        this.storageFailure = storageFailure;
    }

    void startReplica(NodeEnvironment environment) {
        storageFailure = null;
        try {
            replica = replicaFactory.apply(environment);
            wakeUp();
        } catch (StorageException e) {
            storageFailure = e;
            process.onReplicaFailure(this);
        }
    }

    void removeReplica() {
        replica = null;
    }

    private void runIteration() {
        if (scheduler.nanoTime() < busyUntilNs) {
            scheduler.scheduleAt(busyUntilNs, this::runIteration);
            return;
        }
        isIterationScheduled = false;
        if (!process.isRunning() || process.isPaused()) {
            return;
        }
        try {
            long deadlineNs = process.pollNode(this);
            if (deadlineNs != Long.MAX_VALUE) {
                startTimer(Math.max(deadlineNs, process.getClockOffsetNs()) - process.getClockOffsetNs());
            }
        } catch (StorageException e) {
            storageFailure = e;
            process.onReplicaFailure(this);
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
