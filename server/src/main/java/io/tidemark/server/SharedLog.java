package io.tidemark.server;

import static java.util.Objects.requireNonNull;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.store.SegmentStore;
import io.tidemark.replication.log.store.WalRecovery;
import io.tidemark.replication.log.wal.WalWriter;
import io.tidemark.replication.log.wal.WriteAheadLog;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.directory.LogOwnerFile;
import io.tidemark.server.loop.CorePinning;
import io.tidemark.server.loop.LatencyHistogram;
import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** The {@link WriteAheadLog} of a process: its directory, its thread, its recovery and its end. */
final class SharedLog implements AutoCloseable {
    private static final long BYTES_PER_REPLICA = 4 << 20;
    private static final long MAX_CAPACITY = 256 << 20;
    private static final long RETRY_DELAY_SECONDS = 10;

    private final Map<Integer, Disk> replicaDisks;
    private final Map<Integer, WalWriter> writers = new ConcurrentHashMap<>();

    /** By replica id, the latest segment of which a retired writer has left frames in this generation. */
    private final Map<Integer, Long> retiredSequences = new ConcurrentHashMap<>();

    private final Set<Integer> retiredIds = ConcurrentHashMap.newKeySet();
    private final ScheduledThreadPoolExecutor retirements =
            new ScheduledThreadPoolExecutor(1, Worker.createThreadFactory("retire-replica"));
    private final LatencyHistogram syncTimes = new LatencyHistogram();
    private final FileDisk disk;
    private final WriteAheadLog log;
    private final Thread thread = Worker.createThreadFactory("write-ahead-log").newThread(this::writeBatches);
    private final Consumer<Throwable> failureHandler;
    private volatile int pendingCore = -1;
    private volatile boolean isIdle;
    private volatile boolean isStopped;
    private volatile boolean hasFailed;

    /** Recovers the log of an earlier process. The caller holds the locks of all directories, and has opened no replica. */
    SharedLog(ProcessConfig process, List<ReplicaDefinition> replicas, Consumer<Throwable> failureHandler)
            throws IOException {
        this.failureHandler = failureHandler;
        disk = new FileDisk(process.dataDirectory(), () -> {});
        replicaDisks = openDisks(replicas);
        retirements.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        WalRecovery.emptyLog(disk, replicaDisks);
        for (Disk replicaDisk : replicaDisks.values()) {
            LogOwnerFile.writeOwner(replicaDisk, process.name());
        }
        log = new WriteAheadLog(disk, Math.min(MAX_CAPACITY, BYTES_PER_REPLICA * replicas.size()), new SecureRandom());
        thread.start();
    }

    /** The log's thread records them without a lock, so a reader may miss the latest. */
    LatencyHistogram getSyncTimes() {
        return syncTimes;
    }

    WalWriter createWriter(int replicaId, Runnable onSynced) {
        return writers.computeIfAbsent(replicaId, id -> log.createWriter(id, onSynced));
    }

    void pinThread(int core) {
        pendingCore = core;
        LockSupport.unpark(thread);
    }

    /** Starts a sync unless one is running. A loop calls it after all its replicas have appended. */
    void flush() {
        if (isIdle && log.hasPendingFrames()) {
            LockSupport.unpark(thread);
        }
    }

    /**
     * Saves the last entries of a replica that has failed, in the background, so that it does not hold the log's space. Until
     * that succeeds, as on a full disk, the log may fill up, and the other replicas then sync their own segments.
     *
     * @param replicaResources is closed first, because a running task could rename the file that receives the entries
     * @param restart runs in the background, {@code restartDelaySeconds} after the entries are saved
     */
    void retireReplica(
            ReplicaDefinition replica, Resources replicaResources, Runnable restart, long restartDelaySeconds) {
        retiredIds.add(replica.id());
        if (retiredIds.size() == replicaDisks.size()) {
            failureHandler.accept(
                    new StorageException(disk, new IOException("all replicas of the process have stopped")));
        }
        retirements.execute(() -> {
            replicaResources.close();
            saveFrames(replica, () -> scheduleTask(restart, restartDelaySeconds));
        });
    }

    /** Closes the resources of a replica that will not restart, in the background. Its frames stay until the log is emptied. */
    void closeReplica(Resources replicaResources) {
        retirements.execute(replicaResources::close);
    }

    /** Refuses a restart that would use a segment's name again: the next recovery would copy the old frames into that file. */
    void checkCanRestart(ReplicaDefinition replica) throws IOException {
        Long sequence = retiredSequences.get(replica.id());
        if (sequence != null
                && !SegmentStore.hasSegmentFrom(requireNonNull(replicaDisks.get(replica.id())), sequence)) {
            throw new IOException(replica.dataDirectory() + " lacks its latest segment, "
                    + SegmentStore.formatSegmentName(sequence) + "; restart the node to rebuild the replica");
        }
    }

    void markRestarted(ReplicaDefinition replica) {
        retiredIds.remove(replica.id());
    }

    /** Completes the directories of a process that is not running, so that other processes may use them. Blocks. */
    static void releaseReplicas(ProcessConfig process, List<ReplicaDefinition> replicas) throws IOException {
        try (var disk = new FileDisk(process.dataDirectory(), () -> {})) {
            releaseReplicas(disk, openDisks(replicas));
        }
    }

    /** Leaves every replica's directory complete by itself. The loops must have stopped. */
    @Override
    public void close() throws IOException {
        isStopped = true;
        retirements.shutdown();
        LockSupport.unpark(thread);
        try (disk) {
            thread.join();
            if (!hasFailed) {
                releaseReplicas(disk, replicaDisks);
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
        }
    }

    private static Map<Integer, Disk> openDisks(List<ReplicaDefinition> replicas) {
        return replicas.stream()
                .collect(Collectors.toMap(
                        ReplicaDefinition::id, replica -> new FileDisk(replica.dataDirectory(), () -> {})));
    }

    private static void releaseReplicas(Disk disk, Map<Integer, Disk> replicaDisks) throws IOException {
        WalRecovery.emptyLog(disk, replicaDisks);
        for (Disk replicaDisk : replicaDisks.values()) {
            replicaDisk.deleteFile(LogOwnerFile.FILE_NAME);
            replicaDisk.syncDirectory();
        }
    }

    private void saveFrames(ReplicaDefinition replica, Runnable completion) {
        WalWriter writer = writers.get(replica.id());
        try {
            if (writer != null) {
                WalRecovery.retireWriter(disk, writer, requireNonNull(replicaDisks.get(replica.id())));
                if (writer.getLastSegmentSequence() >= 0) {
                    retiredSequences.merge(replica.id(), writer.getLastSegmentSequence(), Math::max);
                }
                log.removeWriter(writer);
                writers.remove(replica.id());
            }
            completion.run();
        } catch (IOException error) {
            LoggerFactory.getLogger(SharedLog.class)
                    .error(
                            "cannot save the last entries of {}, retrying in {} s: {}",
                            replica.name(),
                            RETRY_DELAY_SECONDS,
                            error.toString());
            scheduleTask(() -> saveFrames(replica, completion), RETRY_DELAY_SECONDS);
        }
    }

    private void scheduleTask(Runnable task, long delaySeconds) {
        var unused = retirements.schedule(task, delaySeconds, TimeUnit.SECONDS);
    }

    /** A loop that appends after the check sees {@link #isIdle}, because both variables are volatile. */
    private void awaitFrames() {
        isIdle = true;
        if (!log.hasPendingFrames()) {
            LockSupport.park(this);
        }
        isIdle = false;
    }

    private void writeBatches() {
        try {
            while (!isStopped) {
                if (pendingCore >= 0) {
                    CorePinning.pinCurrentThread(pendingCore);
                    pendingCore = -1;
                }
                long startNs = System.nanoTime();
                if (log.writeBatch()) {
                    syncTimes.recordLatency(System.nanoTime() - startNs);
                } else {
                    awaitFrames();
                }
            }
        } catch (IOException | RuntimeException | Error error) {
            hasFailed = true;
            failureHandler.accept(error instanceof IOException cause ? new StorageException(disk, cause) : error);
        }
    }
}
