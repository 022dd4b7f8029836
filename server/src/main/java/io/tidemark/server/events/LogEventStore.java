package io.tidemark.server.events;

import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.protocol.user.AccountScope;
import io.tidemark.replication.LogReplayer;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.server.loop.ThrottledLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Regenerates events by running a second gateway over the retained snapshot and log. The gateway is deterministic, so
 * they are the original events, and the order path never writes an event to disk.
 */
public final class LogEventStore implements EventStore {
    /** Bounds the log that one chunk verifies, so its time does not grow with the retention. */
    private static final int SCAN_SEGMENT_COUNT = 4;

    /** About the events between two snapshots. A replayer that is further behind a position is replaced. */
    private static final long MAX_SKIPPED_EVENT_COUNT = 1 << 20;

    private final Map<Long, Long> positionsBySnapshot = new HashMap<>();
    private final Disk disk;
    private final int groupCount;
    private final BiFunction<Outbox, GatewayListener, Gateway> gatewayFactory;
    private final Function<GatewayListener, PredecessorFactory> predecessors;
    private final ReplayerCache<LogReplayer<Gateway>> cache;
    private final ThrottledLog log = new ThrottledLog(LogEventStore.class, System::nanoTime);

    /** Stands where the previous chunk ended, which is where its client continues. Between chunks only the cache has it. */
    private @Nullable LogReplayer<Gateway> replayer;

    private GatewayListener eventSink = (position, member, buffer, offset, length) -> {};

    public LogEventStore(
            Disk disk,
            int groupCount,
            BiFunction<Outbox, GatewayListener, Gateway> gatewayFactory,
            Function<GatewayListener, PredecessorFactory> predecessors,
            ReplayerCache<LogReplayer<Gateway>> cache) {
        this.cache = cache;
        this.predecessors = predecessors;
        this.disk = disk;
        this.groupCount = groupCount;
        this.gatewayFactory = gatewayFactory;
    }

    @Override
    public EventChunk readChunk(long position, AccountScope scope, int maxByteCount) {
        GatewayListener idleSink = eventSink;
        var collector = new EventCollector(position, scope);
        eventSink = collector;
        replayer = cache.acquireReplayer(this);
        try {
            return replayChunk(collector, maxByteCount);
        } catch (IOException e) {
            log.logWarning("cannot regenerate the events from position {}: {}", position, e.getMessage());
            return skipUnreadableLog(collector);
        } finally {
            eventSink = idleSink;
            cache.releaseReplayer(this, replayer);
            replayer = null;
        }
    }

    @Override
    public void releaseCache() {
        cache.removeReplayer(this);
    }

    private EventChunk replayChunk(EventCollector collector, int maxByteCount) throws IOException {
        LogReplayer<Gateway> source = getOrOpenReplayer(collector.firstPosition);
        if (source.getStateMachine().getEventPosition() > collector.firstPosition) {
            return encodeGap(source, collector);
        }
        while (collector.byteCount < maxByteCount) {
            if (!source.applyNextEntry()) {
                if (collector.hasPassedFirstPosition) {
                    break;
                }
                source.rescanLog();
                if (!source.applyNextEntry()) {
                    break;
                }
            }
        }
        return collector.finishChunk(source.getStateMachine().getEventPosition());
    }

    /**
     * The log was trimmed under the replayer, or has damage ahead of it. Returns the events so far. Without any, the failure precedes the next
     * snapshot, so it returns a gap up to the next usable one, or else a retry.
     */
    private EventChunk skipUnreadableLog(EventCollector collector) {
        if (replayer != null && collector.hasPassedFirstPosition) {
            EventChunk chunk = collector.finishChunk(replayer.getStateMachine().getEventPosition());
            replayer = null;
            return chunk;
        }
        if (replayer != null) {
            tryOpenReplayer(replayer.getSnapshotIndex() + 1);
        }
        if (replayer != null && replayer.getStateMachine().getEventPosition() > collector.firstPosition) {
            return encodeGap(replayer, collector);
        }
        replayer = null;
        return new EventChunk(List.of(), collector.firstPosition, /* isGap= */ false);
    }

    private static EventChunk encodeGap(LogReplayer<Gateway> source, EventCollector collector) {
        return GapNotice.encodeGap(source.getStateMachine(), collector.firstPosition, collector.scope)
                .withSnapshotIndex(source.getSnapshotIndex());
    }

    private LogReplayer<Gateway> getOrOpenReplayer(long position) throws IOException {
        long distance =
                replayer == null ? -1 : position - replayer.getStateMachine().getEventPosition();
        if (replayer == null || distance < 0 || distance > MAX_SKIPPED_EVENT_COUNT) {
            replayer = null;
            replayer = openAtNearestSnapshot(position);
        }
        return replayer;
    }

    /** Starts at the latest snapshot that does not exceed {@code position}, or else at the oldest retained state. */
    private LogReplayer<Gateway> openAtNearestSnapshot(long position) throws IOException {
        List<Long> snapshotIndexes = CommittedLogReader.listSnapshotIndexes(disk);
        positionsBySnapshot.keySet().retainAll(Set.copyOf(snapshotIndexes));
        // The snapshots up to `lower` qualify, and those from `upper` on do not. Most resumes are recent, so the search
        // starts at the end.
        int lower = -1;
        int upper = snapshotIndexes.size();
        for (int step = 1; lower + 1 < upper; step *= lower < 0 ? 2 : 1) {
            int middle = Math.max(upper - step, (lower + upper) / 2);
            if (readEventPosition(snapshotIndexes.get(middle)) <= position) {
                lower = middle;
            } else {
                upper = middle;
            }
        }
        long snapshotIndex = lower < 0 ? 0 : snapshotIndexes.get(lower);
        if (replayer != null && replayer.getSnapshotIndex() == snapshotIndex) {
            return replayer;
        }
        replayer = null;
        replayer = openReplayer(snapshotIndex);
        // A snapshot that has been damaged since its position was read must not hide an earlier one.
        return replayer.getSnapshotIndex() != snapshotIndex && positionsBySnapshot.remove(snapshotIndex) != null
                ? openAtNearestSnapshot(position)
                : replayer;
    }

    /** Returns the position of the oldest usable state from {@code snapshotIndex} on. It may leave that state in {@link #replayer}. */
    private long readEventPosition(long snapshotIndex) {
        Long knownPosition = positionsBySnapshot.get(snapshotIndex);
        if (knownPosition != null) {
            return knownPosition;
        }
        tryOpenReplayer(snapshotIndex);
        if (replayer == null) {
            return Long.MAX_VALUE;
        }
        long position = replayer.getStateMachine().getEventPosition();
        positionsBySnapshot.put(replayer.getSnapshotIndex(), position);
        return position;
    }

    /** Drops {@link #replayer} first, because the heap has room for one copy. It stays null on a failure. */
    private void tryOpenReplayer(long minSnapshotIndex) {
        replayer = null;
        try {
            replayer = openReplayer(minSnapshotIndex);
        } catch (IOException e) {
            log.logWarning("cannot replay from snapshot {}: {}", minSnapshotIndex, e.getMessage());
        }
    }

    private LogReplayer<Gateway> openReplayer(long minSnapshotIndex) throws IOException {
        GatewayListener listener = new GatewayListener() {
            @Override
            public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
                eventSink.onAccountEvent(position, member, buffer, offset, length);
            }

            @Override
            public void onMoveNotice(long position, int member, DirectBuffer buffer, int offset, int length) {
                onAccountEvent(position, member, buffer, offset, length);
            }
        };
        return new LogReplayer<>(
                new CommittedLogReader(disk, minSnapshotIndex, SCAN_SEGMENT_COUNT),
                groupCount,
                outbox -> gatewayFactory.apply(outbox, listener),
                predecessors.apply(listener),
                (group, buffer, offset, length) -> {});
    }

    private static final class EventCollector implements GatewayListener {
        private final long firstPosition;
        private final AccountScope scope;
        private final EventBatchWriter batch = new EventBatchWriter();
        private final List<byte[]> frames = new ArrayList<>();
        private long byteCount;
        private boolean hasPassedFirstPosition;

        EventCollector(long firstPosition, AccountScope scope) {
            this.firstPosition = firstPosition;
            this.scope = scope;
        }

        @Override
        public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
            hasPassedFirstPosition = position >= firstPosition;
            if (hasPassedFirstPosition && EventRing.isInScope(scope, member, buffer, offset)) {
                batch.addEvent(buffer, offset);
                byteCount += length;
                if (batch.isFull()) {
                    frames.add(batch.finishAndCopyFrame(position + 1));
                }
            }
        }

        EventChunk finishChunk(long replayedPosition) {
            long nextPosition = Math.max(firstPosition, replayedPosition);
            frames.add(batch.finishAndCopyFrame(nextPosition));
            return new EventChunk(frames, nextPosition, /* isGap= */ false);
        }
    }
}
