package io.tidemark.replication.log.raft;

import io.tidemark.replication.log.InlineSyncs;
import io.tidemark.replication.log.store.SegmentStore;
import org.agrona.concurrent.NanoClock;

/** Decides on which thread the appended entries are synced; see {@link InlineSyncs}. */
final class SyncScheduler {
    /** A larger batch indicates a busy event loop, or a standby, which must answer while the other two are blocked. */
    private static final int MAX_INLINE_BYTES = 48 << 10;

    /** After a sync that outlasts a heartbeat interval, the disk's thread is used for this many intervals. */
    private static final int SUSPENSION_INTERVAL_COUNT = 40;

    private final RaftContext context;
    private final NanoClock clock;
    private long suspendedUntilNs = Long.MIN_VALUE;

    SyncScheduler(RaftContext context, NanoClock clock) {
        this.context = context;
        this.clock = clock;
    }

    /** Starts a sync if one is due, and returns whether it has already completed. */
    boolean syncEntries(boolean isLeader, long nowNs) {
        SegmentStore log = context.log;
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
            suspendedUntilNs = endNs + SUSPENSION_INTERVAL_COUNT * context.heartbeatIntervalNs;
        }
        return true;
    }
}
