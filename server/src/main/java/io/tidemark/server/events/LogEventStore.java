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
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Regenerates events by running a second gateway over the retained snapshot and log. The gateway is deterministic, so
 * they are the original events, and the order path never writes an event to disk.
 */
public final class LogEventStore implements EventStore {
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
            // Expected when the log is trimmed under the replayer. The retry then starts from a later snapshot.
            log.logWarning("cannot regenerate the events from position {}: {}", position, e.getMessage());
            replayer = null;
            return new EventChunk(List.of(), position, /* isGap= */ false);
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
        Gateway gateway = source.getStateMachine();
        if (gateway.getEventPosition() > collector.firstPosition) {
            return GapNotice.encodeGap(gateway, collector.firstPosition, collector.scope);
        }
        boolean hasRescanned = false;
        while (collector.byteCount < maxByteCount) {
            if (!source.applyNextEntry()) {
                if (hasRescanned) {
                    break;
                }
                source.rescanLog();
                hasRescanned = true;
            }
        }
        return collector.finishChunk(source.getStateMachine().getEventPosition());
    }

    private LogReplayer<Gateway> getOrOpenReplayer(long position) throws IOException {
        if (replayer == null || replayer.getStateMachine().getEventPosition() > position) {
            replayer = null;
            replayer = openAtNearestSnapshot(position);
        }
        return replayer;
    }

    /** Starts at the latest snapshot that does not exceed {@code position}, or else at the oldest retained state. */
    private LogReplayer<Gateway> openAtNearestSnapshot(long position) throws IOException {
        List<Long> snapshotIndexes = CommittedLogReader.listSnapshotIndexes(disk);
        for (int i = snapshotIndexes.size() - 1; i >= 0; i--) {
            try {
                LogReplayer<Gateway> candidate = openReplayerUpTo(snapshotIndexes.get(i), position);
                if (candidate != null) {
                    return candidate;
                }
            } catch (IOException e) {
                log.logWarning("cannot replay from snapshot {}: {}", snapshotIndexes.get(i), e.getMessage());
            }
        }
        return openReplayer(0);
    }

    /** A method of its own, so that no variable holds a rejected copy while the next one is loaded. */
    private @Nullable LogReplayer<Gateway> openReplayerUpTo(long minSnapshotIndex, long position) throws IOException {
        LogReplayer<Gateway> candidate = openReplayer(minSnapshotIndex);
        return candidate.getStateMachine().getEventPosition() <= position ? candidate : null;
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
                new CommittedLogReader(disk, minSnapshotIndex),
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

        EventCollector(long firstPosition, AccountScope scope) {
            this.firstPosition = firstPosition;
            this.scope = scope;
        }

        @Override
        public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
            if (position >= firstPosition && EventRing.isInScope(scope, member, buffer, offset)) {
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
