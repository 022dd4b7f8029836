package io.tidemark.server.events;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.user.AccountScope;
import io.tidemark.server.loop.FairExecutor;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a gateway's events to its clients. A client is only a position in the stream, so a slow one holds little memory
 * and delays nobody. One that has fallen behind the ring is served from the archive, in chunks, until it is back.
 */
public final class EventStream {
    private static final int MAX_EVENTS_PER_POLL = 8_192;
    private static final int CHUNK_BUDGET_BYTES = 32 << 20;
    private static final int MIN_CHUNK_BYTES = 64 << 10;
    private static final int MAX_SAVED_BYTES = 1 << 20;
    private static final long ARCHIVE_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The archive reads segments, which are at most 2 s behind the log. A longer stall indicates damage. */
    private static final int MAX_FAILED_READ_COUNT = 60;

    /** Sees each event that a subscription sends from the ring. */
    @FunctionalInterface
    public interface EventObserver {
        void onEventSent(DirectBuffer buffer, int offset, long nowNs);
    }

    private final EventRing ring;
    private final EventStore archive;
    private final BooleanSupplier canReplay;
    private final EventStore gapArchive;
    private final Worker worker;
    private final FairExecutor archiveExecutor;
    private final LongFunction<BooleanSupplier> repairStarter;
    private final EventBatchWriter batch = new EventBatchWriter();

    /**
     * A chunk can exceed its reservation, because the state behind a {@code ResumeGap} is indivisible. One session of each user at
     * a time may hold such a chunk.
     */
    private final Map<Principal, Subscription> oversizeHolders = new HashMap<>();

    /** The one holder whose chunk is not charged to its connection, so that a gap beyond any connection's budget can be delivered. */
    private @Nullable Subscription unchargedHolder;

    private final List<Subscription> subscriptions = new ArrayList<>();
    /** Caches the subscriptions whose scope includes a member. */
    private final Int2ObjectHashMap<Subscription[]> subscriptionsByMember = new Int2ObjectHashMap<>();

    private final IntFunction<Subscription[]> subscriptionSelector = this::selectSubscriptions;
    /** No idle subscription has an unsent event before this position. */
    private long notifiedPosition;

    private int idleCount;
    private int reservedChunkBytes;
    private int archiveReaderCount;

    /** Whether {@link #archive} serves the current readers. It is decided for the first, whose copy then fills the heap. */
    private boolean isReplaying;

    /** {@code repairStarter} starts a repair of the log that {@code archive} reads, up to a snapshot index, and its result tells whether that has finished. */
    public EventStream(
            EventRing ring,
            EventStore archive,
            BooleanSupplier canReplay,
            EventStore gapArchive,
            Worker worker,
            LongFunction<BooleanSupplier> repairStarter) {
        this.canReplay = canReplay;
        this.gapArchive = gapArchive;
        this.repairStarter = repairStarter;
        this.ring = ring;
        this.archive = archive;
        this.worker = worker;
        archiveExecutor = new FairExecutor(worker.background());
    }

    /** {@code pollRequester} runs when the subscription needs a poll. The members of {@code scope} must not change. */
    public Subscription subscribe(
            long position,
            Principal user,
            AccountScope scope,
            FrameSink sink,
            Runnable pollRequester,
            EventObserver observer) {
        var subscription = new Subscription(position, user, scope, sink, pollRequester, observer);
        subscriptions.add(subscription);
        subscriptionsByMember.clear();
        return subscription;
    }

    /** Requests a poll of each idle subscription whose members have new events. The others need not read those events. */
    public void notifySubscriptions() {
        if (notifiedPosition < ring.getStartPosition()) {
            subscriptions.forEach(subscription -> subscription.resumeAt(notifiedPosition));
        }
        for (; idleCount > 0 && notifiedPosition < ring.getEndPosition(); notifiedPosition++) {
            for (Subscription subscription :
                    subscriptionsByMember.computeIfAbsent(ring.getMember(notifiedPosition), subscriptionSelector)) {
                subscription.resumeAt(notifiedPosition);
            }
        }
        notifiedPosition = ring.getEndPosition();
    }

    private Subscription[] selectSubscriptions(int member) {
        return subscriptions.stream()
                .filter(subscription -> subscription.scope.includesMember(member))
                .toArray(Subscription[]::new);
    }

    /**
     * Call this each time the ring has taken half of its capacity. The events between two polls could otherwise push a client off
     * the ring that reads as fast as it can. Nothing is sent, since the poll may find that the client's token is revoked.
     */
    public void saveUnsentEvents() {
        for (int i = 0; i < subscriptions.size(); i++) {
            subscriptions.get(i).saveEventsBefore(ring.getEndPosition() - ring.getCapacity() / 2);
        }
    }

    /** One client's position. {@link #poll} sends as many of its events as the sink takes. */
    public final class Subscription implements Poller {
        private final Principal user;
        private final AccountScope scope;
        private final FrameSink sink;
        private final Runnable pollRequester;
        private final EventObserver observer;
        private final Queue<byte[]> chunkFrames = new ArrayDeque<>();
        private long position;
        private long sentPosition;
        private long earliestArchiveReadNs;
        private long sendIntervalNs;
        private long nextSendNs = Long.MIN_VALUE;
        private int chunkBytes;
        private int failedReadCount;

        /** Of the repair that was started at the current position, if any. */
        private @Nullable BooleanSupplier isRepairFinished;

        /** Whether all events are sent, so that {@link #position} follows {@link #notifiedPosition}. */
        private boolean isIdle;

        private boolean isArchiveReader;
        private boolean isAwaitingChunk;
        private boolean needsOversizeChunk;
        private volatile boolean isClosed;
        private long queuedByteCount;

        private Subscription(
                long position,
                Principal user,
                AccountScope scope,
                FrameSink sink,
                Runnable pollRequester,
                EventObserver observer) {
            this.user = user;
            this.pollRequester = pollRequester;
            this.position = position;
            this.sentPosition = position;
            this.scope = scope;
            this.sink = sink;
            this.observer = observer;
        }

        @Override
        public long poll(long nowNs) {
            skipForeignEvents();
            if (isIdle) {
                return NO_DEADLINE;
            }
            long deadlineNs = sendEvents(nowNs);
            isIdle = position == ring.getEndPosition() && chunkFrames.isEmpty() && !isArchiveReader;
            if (isIdle) {
                idleCount++;
            } else {
                pollRequester.run();
            }
            return deadlineNs;
        }

        private void skipForeignEvents() {
            notifySubscriptions();
            position = isIdle ? notifiedPosition : position;
        }

        private void resumeAt(long firstPosition) {
            if (isIdle) {
                isIdle = false;
                idleCount--;
                position = firstPosition;
                pollRequester.run();
            }
        }

        private long sendEvents(long nowNs) {
            while (!chunkFrames.isEmpty() && sink.canSend()) {
                byte[] frame = chunkFrames.remove();
                queuedByteCount -= frame.length;
                sink.send(new UnsafeBuffer(frame), 0, frame.length);
            }
            if (isAwaitingChunk || !sink.canSend()) {
                return NO_DEADLINE;
            }
            if (isBehindRing()) {
                return requestChunk(nowNs);
            }
            leaveArchive();
            if (position == ring.getEndPosition()) {
                return NO_DEADLINE;
            } else if (nowNs < nextSendNs && !isLagging()) {
                return nextSendNs;
            }
            sendFromRing(nowNs);
            if (sendIntervalNs > 0 && position == ring.getEndPosition()) {
                nextSendNs = nowNs + sendIntervalNs;
            }
            return position < ring.getEndPosition() && sink.canSend() ? nowNs : NO_DEADLINE;
        }

        /** Collects new events for {@code intervalNs}, so that the client costs fewer system calls. */
        public void setSendIntervalNs(long intervalNs) {
            sendIntervalNs = intervalNs;
        }

        /** Returns whether the sink has taken all of the client's events before {@code endPosition}. */
        public boolean hasSentEvents(long endPosition) {
            skipForeignEvents();
            return position >= endPosition && chunkFrames.isEmpty();
        }

        /** Returns the length of the saved or regenerated frames that wait for the client, or 0 for {@link #unchargedHolder}. */
        public long getQueuedByteCount() {
            return unchargedHolder == this ? 0 : queuedByteCount;
        }

        /** Returns whether the next event has left the ring, so that {@link #poll} would read the archive. */
        public boolean isBehindRing() {
            skipForeignEvents();
            return position < ring.getStartPosition();
        }

        /** Returns whether the client is so far behind that the responses to further requests could push it off the ring. */
        public boolean isLagging() {
            skipForeignEvents();
            return ring.getEndPosition() - position > ring.getCapacity() / 4;
        }

        /** Reports the progress over other members' events, so that a quiet member later resumes within the ring. */
        public void sendPosition() {
            skipForeignEvents();
            if (position > sentPosition && chunkFrames.isEmpty() && sink.canSend()) {
                sendBatch();
            }
        }

        public void close() {
            isClosed = true;
            idleCount -= isIdle ? 1 : 0;
            isIdle = false;
            subscriptions.remove(this);
            subscriptionsByMember.clear();
            if (!isAwaitingChunk) {
                leaveArchive();
            }
        }

        private void sendFromRing(long nowNs) {
            long endPosition = Math.min(ring.getEndPosition(), position + MAX_EVENTS_PER_POLL);
            while (position < endPosition && sink.canSend()) {
                fillBatch(endPosition, observer, nowNs);
                if (!batch.isEmpty()) {
                    sendBatch();
                }
            }
        }

        private void saveEventsBefore(long endPosition) {
            skipForeignEvents();
            if (isAwaitingChunk || isBehindRing() || !sink.canSend()) {
                return;
            }
            while (position < endPosition && queuedByteCount < MAX_SAVED_BYTES) {
                fillBatch(endPosition, (buffer, offset, nowNs) -> {}, /* nowNs= */ 0);
                if (!batch.isEmpty()) {
                    byte[] frame = batch.finishAndCopyFrame(position);
                    chunkFrames.add(frame);
                    queuedByteCount += frame.length;
                    sentPosition = position;
                }
            }
        }

        private void fillBatch(long endPosition, EventObserver batchObserver, long nowNs) {
            for (; position < endPosition && !batch.isFull(); position++) {
                if (ring.isInScope(scope, position)) {
                    batchObserver.onEventSent(batch.getBuffer(), batch.addEvent(ring, position), nowNs);
                }
            }
        }

        private void sendBatch() {
            sink.send(batch.getBuffer(), 0, batch.finishFrame(position));
            sentPosition = position;
        }

        private long requestChunk(long nowNs) {
            if (nowNs < earliestArchiveReadNs) {
                return earliestArchiveReadNs;
            }
            earliestArchiveReadNs = nowNs + ARCHIVE_RETRY_INTERVAL_NS;
            releaseChunk();
            if (isRepairFinished != null && !isRepairFinished.getAsBoolean()) {
                return earliestArchiveReadNs;
            }
            if (reservedChunkBytes >= 2 * CHUNK_BUDGET_BYTES || (needsOversizeChunk && !tryClaimOversizeChunk())) {
                return earliestArchiveReadNs;
            }
            // Each reader takes a part of what is left, so that clients that have stopped reading cannot exhaust it.
            reserveChunkBytes(Math.max(MIN_CHUNK_BYTES, (CHUNK_BUDGET_BYTES - reservedChunkBytes) / 4));
            isReplaying = archiveReaderCount == 0 ? canReplay.getAsBoolean() : isReplaying;
            archiveReaderCount += isArchiveReader ? 0 : 1;

            isArchiveReader = true;
            isAwaitingChunk = true;
            long firstPosition = position;
            int maxByteCount = chunkBytes;
            EventStore source = isReplaying ? archive : gapArchive;
            Worker sourceWorker = isReplaying
                    ? archiveExecutor.createWorker(user, worker.loop())
                    : new Worker(worker.loop(), worker.loop());
            sourceWorker.submit(
                    () -> isClosed
                            ? new EventChunk(List.of(), firstPosition, /* isGap= */ false)
                            : source.readChunk(firstPosition, scope, maxByteCount),
                    this::onChunk);
            return NO_DEADLINE;
        }

        private void onChunk(EventChunk chunk) {
            isAwaitingChunk = false;
            if (isClosed) {
                leaveArchive();
            } else if (chunk.isGap() && isReplaying && isRepairFinished == null) {
                // A peer may retain the events, which only a replay can use.
                isRepairFinished = repairStarter.apply(chunk.snapshotIndex());
            } else if (chunk.countBytes() > 2L * chunkBytes && !tryClaimOversizeChunk()) {
                needsOversizeChunk = true;
                releaseChunk();
            } else if (chunk.nextPosition() > position) {
                needsOversizeChunk = false;
                if (unchargedHolder == null && oversizeHolders.get(user) == this) {
                    unchargedHolder = this;
                }
                chunkFrames.addAll(chunk.frames());
                queuedByteCount += chunk.countBytes();
                position = chunk.nextPosition();
                sentPosition = position;
                earliestArchiveReadNs = 0;
                failedReadCount = 0;
                isRepairFinished = null;
            } else if (++failedReadCount % MAX_FAILED_READ_COUNT == 0) {
                isRepairFinished = repairStarter.apply(chunk.snapshotIndex());
            }
        }

        private void leaveArchive() {
            if (isArchiveReader) {
                isArchiveReader = false;
                releaseChunk();
                if (--archiveReaderCount == 0) {
                    worker.background().execute(archive::releaseCache);
                }
            }
        }

        private boolean tryClaimOversizeChunk() {
            return oversizeHolders.computeIfAbsent(user, unused -> this) == this;
        }

        private void releaseChunk() {
            reserveChunkBytes(0);
            oversizeHolders.remove(user, this);
            unchargedHolder = unchargedHolder == this ? null : unchargedHolder;
        }

        private void reserveChunkBytes(int byteCount) {
            reservedChunkBytes += byteCount - chunkBytes;
            chunkBytes = byteCount;
        }
    }
}
