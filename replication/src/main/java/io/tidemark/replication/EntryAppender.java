package io.tidemark.replication;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.channel.ChannelTransport;
import io.tidemark.replication.entry.PendingRecords;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.entry.TermAgeTrailer;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.LongArrayQueue;

/** Decides when a leader appends an entry: for input, a read barrier or a deadline. Lives for one term. */
final class EntryAppender {
    private static final int MAX_READ_BARRIER_COUNT = 4096;

    /** Waits for an entry that includes the records before {@code recordPosition}, which may fill several. */
    private record UnappendedBarrier(long recordPosition, ReadBarrier barrier) {}

    private record PendingBarrier(long entryCount, ReadBarrier barrier) {}

    private final ReplicatedLog log;
    private final NodeEnvironment environment;
    private final long startNs;
    private final PendingRecords records;
    private final int maxUnappliedInputBytes;
    private final HeapBuffer entry = new HeapBuffer(new byte[ReplicatedLog.MAX_ENTRY_LENGTH]);
    private final Queue<UnappendedBarrier> unappendedBarriers = new ArrayDeque<>();
    private final Queue<PendingBarrier> barriers = new ArrayDeque<>();
    private final LongArrayQueue appendTimesNs = new LongArrayQueue();

    /** For each unapplied entry, the position in {@link #records} at which its input starts. */
    private final LongArrayQueue unappliedPositions = new LongArrayQueue();

    private final ObjLongConsumer<EntryStage> stageRecorder;
    /** When a poll first saw the input of the next entry, or {@link Long#MAX_VALUE}. */
    private long firstInputNs = Long.MAX_VALUE;

    private long appendedCount;
    private long appliedCount;
    private boolean isEntryRequested = true;
    private long lastAppendNs = Long.MIN_VALUE;
    private long timerDeadlineNs = Long.MAX_VALUE;

    EntryAppender(
            ReplicatedLog log,
            NodeEnvironment environment,
            ReplicaConfig config,
            ObjLongConsumer<EntryStage> stageRecorder) {
        this.stageRecorder = stageRecorder;
        this.log = log;
        records = new PendingRecords(config.maxEntryInputBytes());
        maxUnappliedInputBytes = config.maxUnappliedInputBytes();
        this.environment = environment;
        startNs = environment.clock().nanoTime();
    }

    PendingRecords getRecords() {
        return records;
    }

    /** Returns whether the term's first entry has been applied, and with it all entries of the earlier terms. */
    boolean isEstablished() {
        return appliedCount > 0;
    }

    /** Records the stages of the oldest unrecorded entry, which has been applied from {@code applyStartNs} until now. */
    void recordStages(long applyStartNs) {
        stageRecorder.accept(EntryStage.COMMIT, applyStartNs - appendTimesNs.pollLong());
        stageRecorder.accept(EntryStage.APPLY, environment.clock().nanoTime() - applyStartNs);
    }

    boolean addReadBarrier(ReadBarrier barrier) {
        if (unappendedBarriers.size() + barriers.size() == MAX_READ_BARRIER_COUNT) {
            return false;
        }
        unappendedBarriers.add(new UnappendedBarrier(records.getStartPosition() + records.getByteCount(), barrier));
        isEntryRequested = true;
        return true;
    }

    /** Appends an entry if one is due, and then any further full ones. Returns whether it appended. */
    boolean tryAppendEntries(long nowNs, ChannelTransport channels) {
        if (!records.isEmpty()) {
            firstInputNs = Math.min(firstInputNs, nowNs);
        }
        if (nowNs < getDueTimeNs() || !(log.canAppend() || canAppendFullEntry())) {
            return false;
        }
        do {
            appendEntry(nowNs, channels);
        } while (canAppendFullEntry());
        return true;
    }

    private boolean canAppendFullEntry() {
        long unappliedBytes =
                unappliedPositions.isEmpty() ? 0 : records.getStartPosition() - unappliedPositions.peekLong();
        return records.fillsEntry() && unappliedBytes < maxUnappliedInputBytes && log.canAppendFullEntry();
    }

    private void appendEntry(long nowNs, ChannelTransport channels) {
        if (firstInputNs != Long.MAX_VALUE) {
            stageRecorder.accept(EntryStage.QUEUE, nowNs - firstInputNs);
            firstInputNs = Long.MAX_VALUE;
        }
        appendTimesNs.addLong(nowNs);
        unappliedPositions.addLong(records.getStartPosition());
        channels.logDeferredAcks();
        long wallTimeUs = environment.wallClock().microTime();
        int length = records.buildEntry(entry, appendedCount == 0, nowNs - startNs, wallTimeUs);
        if (appendedCount == 0 && log.getPreviousTermStartNs() != ReplicatedLog.UNKNOWN_TIME) {
            length = TermAgeTrailer.appendTrailer(entry, length, startNs - log.getPreviousTermStartNs());
        }
        log.append(entry, 0, length);
        appendedCount++;
        while (!unappendedBarriers.isEmpty()
                && unappendedBarriers.element().recordPosition() <= records.getStartPosition()) {
            barriers.add(new PendingBarrier(
                    appendedCount, unappendedBarriers.remove().barrier()));
        }
        isEntryRequested = false;
        lastAppendNs = nowNs;
    }

    /** Returns when {@link #tryAppendEntries} succeeds if nothing else happens. */
    long getDeadlineNs() {
        long dueTimeNs = getDueTimeNs();
        return dueTimeNs == Long.MAX_VALUE || canAppendFullEntry()
                ? dueTimeNs
                : Math.max(dueTimeNs, log.getNextAppendTimeNs());
    }

    /** Notes an applied entry of this term. Both arguments are log times. */
    void onEntryApplied(long termStartTimeNs, long nextDeadlineNs) {
        appliedCount++;
        unappliedPositions.removeLong();
        timerDeadlineNs = nextDeadlineNs == StateMachine.NO_DEADLINE
                ? Long.MAX_VALUE
                : startNs + (Math.max(nextDeadlineNs, termStartTimeNs) - termStartTimeNs);
    }

    void completeReadBarriers() {
        while (!barriers.isEmpty() && barriers.element().entryCount() <= appliedCount) {
            barriers.remove().barrier().onComplete(true);
        }
    }

    void failReadBarriers() {
        while (!barriers.isEmpty()) {
            barriers.remove().barrier().onComplete(false);
        }
        while (!unappendedBarriers.isEmpty()) {
            unappendedBarriers.remove().barrier().onComplete(false);
        }
    }

    private long getDueTimeNs() {
        if (isEntryRequested || !records.isEmpty()) {
            return lastAppendNs;
        }
        boolean isTimerInFlight = appendedCount > appliedCount && lastAppendNs >= timerDeadlineNs;
        return isTimerInFlight ? Long.MAX_VALUE : Math.max(timerDeadlineNs, lastAppendNs);
    }
}
