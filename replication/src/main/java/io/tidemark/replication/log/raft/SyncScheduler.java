package io.tidemark.replication.log.raft;

import io.tidemark.replication.log.InlineSyncs;
import io.tidemark.replication.log.store.SegmentStore;
import org.agrona.concurrent.NanoClock;

/** Decides on which thread the appended entries are synced; see {@link InlineSyncs}. */
final class SyncScheduler {
    /** A larger batch indicates a busy event loop, or a standby, which must answer while the other two are blocked. */
    private static final int MAX_INLINE_BYTES = 48 << 10;

    /** After a sync that outlasts a heartbeat interval, the disk's thread is used for this long. */
    private static final long SUSPENSION_NS = 2_000_000_000;

    /** With a shared log, a replica's own files are at most this far behind, and less if it is idle: the audit reads them. */
    private static final long MAX_CHECKPOINT_INTERVAL_NS = 2_000_000_000;

    private final RaftContext context;
    private final NanoClock clock;
    private long suspendedUntilNs = Long.MIN_VALUE;
    private long nextCheckpointNs = Long.MIN_VALUE;

    SyncScheduler(RaftContext context, NanoClock clock) {
        this.context = context;
        this.clock = clock;
    }

    /** Starts a sync if one is due, and returns whether it has already completed. */
    boolean syncEntries(boolean isLeader, long nowNs) {
        SegmentStore log = context.log;
        if (context.sharesProcess) {
            scheduleCheckpoint(nowNs);
        }
        InlineSyncs mode = context.config.inlineSyncs();
        boolean isAllowed = isLeader ? mode == InlineSyncs.ALL : mode != InlineSyncs.NONE;
        if (!isAllowed || nowNs < suspendedUntilNs || log.countUnsyncedBytes() > MAX_INLINE_BYTES) {
            log.startSync();
            return false;
        }
        if (!log.runSync()) {
            return false;
        }
        long endNs = clock.nanoTime();
        if (endNs - nowNs > context.heartbeatIntervalNs) {
            suspendedUntilNs = endNs + SUSPENSION_NS;
        }
        return true;
    }

    /** An empty entry ends each period of activity. The interval is random, so that replicas do not write together. */
    private void scheduleCheckpoint(long nowNs) {
        if (nowNs >= nextCheckpointNs || context.log.endsWithEmptyEntry()) {
            nextCheckpointNs =
                    nowNs + context.random.nextLong(MAX_CHECKPOINT_INTERVAL_NS / 2, MAX_CHECKPOINT_INTERVAL_NS);
            context.log.requestCheckpoint();
        }
    }
}
