package io.tidemark.replication.simulated;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.store.WalRecovery;
import io.tidemark.replication.log.wal.WalWriter;
import io.tidemark.replication.log.wal.WriteAheadLog;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The {@link WriteAheadLog} of one run of a simulated process, and the thread that writes it. */
final class SimulatedSharedLog {
    private static final long RETIREMENT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Scheduler scheduler;
    private final SimulatedDisk disk;
    private final WriteAheadLog log;
    private final Consumer<StorageException> failureHandler;
    private boolean isWriting;
    private boolean isStopped;

    /** Recovers the log of the previous run into {@code replicaDisks}. {@code failureHandler} must end the process. */
    SimulatedSharedLog(
            Scheduler scheduler,
            SimulatedDisk disk,
            long capacity,
            Map<Integer, Disk> replicaDisks,
            RandomGenerator random,
            Consumer<StorageException> failureHandler)
            throws IOException {
        this.scheduler = scheduler;
        this.disk = disk;
        this.failureHandler = failureHandler;
        WalRecovery.emptyLog(disk, replicaDisks);
        log = new WriteAheadLog(disk, capacity, random);
    }

    WalWriter createWriter(SimulatedNode<?> node) {
        return log.createWriter(node.getId(), node::wakeUp);
    }

    /** Starts a sync unless one is running. Frames that arrive during its latency wait for the next one. */
    void flush() {
        if (isStopped || isWriting || !log.hasPendingFrames()) {
            return;
        }
        isWriting = true;
        try {
            log.beginBatch();
        } catch (IOException error) {
            failureHandler.accept(new StorageException(disk, error));
            return;
        }
        disk.submitLogTask(Disk.Task.of(log::endBatch, () -> {
            isWriting = false;
            flush();
        }));
    }

    /** Saves the frames of a replica that has stopped, and retries until that succeeds. */
    void retireWriter(WalWriter writer, Disk replicaDisk) {
        scheduler.schedule(RETIREMENT_DELAY_NS, () -> {
            try {
                if (!isStopped) {
                    WalRecovery.retireWriter(disk, writer, replicaDisk);
                }
            } catch (IOException error) {
                retireWriter(writer, replicaDisk);
            }
        });
    }

    void stop() {
        isStopped = true;
    }
}
