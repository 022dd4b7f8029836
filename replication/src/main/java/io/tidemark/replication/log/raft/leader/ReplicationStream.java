package io.tidemark.replication.log.raft.leader;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.AppendAcceptedDecoder;
import io.tidemark.replication.log.raft.wire.AppendEncoder;
import io.tidemark.replication.log.raft.wire.AppendRejectedDecoder;
import io.tidemark.replication.log.store.ReadAhead;
import io.tidemark.replication.log.store.SegmentStore;

/**
 * The leader's stream of entries to one follower. It first probes, with empty messages, for an index at which the logs
 * match. From there it sends without waiting for answers, up to a window of unsynced bytes, so a slow follower costs the
 * leader neither time nor memory.
 */
public final class ReplicationStream {
    /** The stream id in the response to a message of an earlier term. */
    public static final int NO_STREAM_ID = 0;

    /** Bounds the time for which one poll serves a follower that is catching up. */
    private static final int MAX_BATCH_LENGTH = 128 << 10;

    private static final long SEND_RETRY_DELAY_NS = 2_000_000;

    private final RaftContext context;
    private final SegmentStore log;
    private final int follower;
    private final long windowBytes;
    private final ReadAhead readAhead;
    private final RecordBatch records = new RecordBatch();
    private final AppendEncoder appendEncoder = new AppendEncoder();
    private int streamId = NO_STREAM_ID;
    private boolean isProbing;
    private boolean isHeartbeatDue;
    private long nextIndex;
    private long releasedIndex;
    private long nextSendNs = Long.MIN_VALUE;
    private long lastResponseNs;
    private long syncedIndex;
    private boolean isRecovering;
    private boolean isApplyDelayed;
    private boolean isExcluded;
    private long lastSendNs = Long.MIN_VALUE;

    ReplicationStream(RaftContext context, int follower) {
        this.context = context;
        this.follower = follower;
        log = context.log;
        readAhead = log.createReadAhead();
        windowBytes = context.config.bufferBytes() / 2;
        restartStream();
    }

    /** Forgets the follower's state, which may be that of another process by now. */
    void restartStream() {
        probeAt(log.getLastIndex() + 1);
    }

    /** An excluded follower receives only probes, learns of no snapshot, and counts toward no commit. */
    void setExcluded(boolean isExcluded) {
        this.isExcluded = isExcluded;
        restartStream();
    }

    /** Lets {@link #poll} send all entries appended so far. Otherwise they wait until they fill a batch. */
    void releaseEntries() {
        releasedIndex = log.getLastIndex();
    }

    /** Makes the next {@link #poll} send a message: the released entries, or else an empty one. */
    void requestHeartbeat() {
        isHeartbeatDue = true;
    }

    /** Like {@link #requestHeartbeat}, unless entries have left within half a heartbeat interval. */
    void requestHeartbeatIfIdle(long nowNs) {
        isHeartbeatDue |= lastSendNs < nowNs - context.heartbeatIntervalNs / 2;
    }

    /**
     * Sends at most one message, and returns the time at which there is another.
     *
     * @param isSnapshotDue whether this follower is to save the group's next snapshot
     */
    long poll(boolean isSnapshotDue, long nowNs) {
        if (nextIndex < log.getFirstIndex()) {
            probeAt(log.getFirstIndex());
        }
        if (isHeartbeatDue && isProbing && !isResponsive(nowNs) && log.countBytesAfter(nextIndex - 1) > windowBytes) {
            // Each probe would otherwise read the term of an old entry from its file.
            restartStream();
        }
        if (!isProbing && log.countBytesAfter(nextIndex - 1) >= MAX_BATCH_LENGTH) {
            releaseEntries();
        }
        if (canSendEntries() && nowNs >= nextSendNs) {
            sendEntries(isSnapshotDue, nowNs);
        } else if (isHeartbeatDue) {

            beginAppend(log.getTerm(nextIndex - 1), isSnapshotDue);
            context.sender.sendMessage(follower);
        }
        isHeartbeatDue = false;
        return canSendEntries() ? Math.max(nowNs, nextSendNs) : Long.MAX_VALUE;
    }

    void onAccepted(AppendAcceptedDecoder response, long nowNs) {
        if (response.streamId() == streamId && !isExcluded) {
            Invariant.check(
                    response.matchIndex() <= log.getLastIndex(),
                    "the leader has every committed entry",
                    response.matchIndex(),
                    log.getLastIndex());
            isProbing = false;
            nextIndex = Math.max(nextIndex, response.matchIndex() + 1);
            lastResponseNs = nowNs;
            syncedIndex = response.syncedIndex();
            isRecovering = response.flags().recovering();
            isApplyDelayed = response.flags().applyDelayed();
        }
    }

    void onRejected(AppendRejectedDecoder response, long nowNs) {
        if (isExcluded) {
            return;
        }
        lastResponseNs = nowNs;
        long retryIndex = Math.max(response.nextIndex(), log.getFirstIndex());
        // A follower that rejects the start of the log is fetching the snapshot. The heartbeats repeat that probe.
        if (response.streamId() == streamId && (!isProbing || retryIndex != nextIndex)) {
            probeAt(retryIndex);
            requestHeartbeat();
        }
    }

    int getFollower() {
        return follower;
    }

    /** Returns the index up to which this follower counts toward a commit. */
    long getCountedIndex() {
        return isRecovering ? 0 : syncedIndex;
    }

    /** Returns whether the follower has recovered, answers, and is less than a window behind. */
    boolean isHealthy(long nowNs) {
        return !isProbing && !isRecovering && isResponsive(nowNs) && log.countBytesAfter(syncedIndex) < windowBytes;
    }

    boolean isCatchingUp(long nowNs) {
        return isResponsive(nowNs) && !isHealthy(nowNs);
    }

    /** Returns whether the follower could serve clients as soon as it is elected. */
    boolean isReadyToLead(long nowNs) {
        return isHealthy(nowNs) && !isApplyDelayed;
    }

    private boolean isResponsive(long nowNs) {
        return nowNs - lastResponseNs < context.responseTimeoutNs;
    }

    private void probeAt(long index) {
        releaseEntries();
        streamId++;
        isProbing = true;
        nextIndex = index;
        syncedIndex = 0;
    }

    private boolean canSendEntries() {
        return !isProbing
                && nextIndex <= releasedIndex
                && log.countBytesAfter(syncedIndex) - log.countBytesAfter(nextIndex - 1) < windowBytes
                && readAhead.prepareRead(nextIndex);
    }

    private void sendEntries(boolean isSnapshotDue, long nowNs) {
        long lastSentIndex = log.readRecords(nextIndex, log.getLastIndex(), MAX_BATCH_LENGTH, records);
        Invariant.check(records.nextRecord(), "a buffered record is intact", nextIndex);
        beginAppend(records.getPreviousTerm(), isSnapshotDue);
        if (context.sender.sendMessage(follower, records.getBuffer(), records.getLength())) {
            nextIndex = lastSentIndex + 1;
            lastSendNs = nowNs;
        } else {
            nextSendNs = nowNs + SEND_RETRY_DELAY_NS;
        }
    }

    private void beginAppend(long previousTerm, boolean isSnapshotDue) {
        context.sender
                .beginMessage(appendEncoder)
                .term(context.getTerm())
                .previousIndex(nextIndex - 1)
                .previousTerm(previousTerm)
                .commitIndex(context.getCommitIndex())
                .lastIndex(log.getLastIndex())
                .snapshotIndex(isExcluded ? 0 : context.getSnapshotIndex())
                .streamId(streamId)
                .flags()
                .clear()
                .logStart(nextIndex == log.getFirstIndex())
                .snapshotDue(isSnapshotDue && !isExcluded);
    }
}
