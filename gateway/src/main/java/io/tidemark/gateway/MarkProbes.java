package io.tidemark.gateway;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.EngineStatusEncoder;
import io.tidemark.protocol.wire.MarkProbeEncoder;
import io.tidemark.replication.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether the gateway has an engine's current marks. A channel turns unresponsive only if it has a message, so every engine gets a
 * periodic probe. An engine that was unresponsive counts as current again only once it has sent all of its marks.
 */
final class MarkProbes {
    /** With the channel's timeout of 1 s, this keeps a mark's age below 2 s. */
    private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(900);

    private final GroupLayout layout;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final MarkProbeEncoder encoder = new MarkProbeEncoder();

    /** The engine groups whose marks have been requested. */
    private final BitSet awaitedGroups = new BitSet();

    private long nextProbeNs = PROBE_INTERVAL_NS;

    MarkProbes(GroupLayout layout, Outbox outbox, MessageWriter writer) {
        this.layout = layout;
        this.outbox = outbox;
        this.writer = writer;
    }

    boolean isCurrent(int engineGroup) {
        return outbox.isResponsive(engineGroup) && !awaitedGroups.get(engineGroup);
    }

    boolean areAllCurrent() {
        return awaitedGroups.isEmpty();
    }

    void onResponse(int engineGroup) {
        awaitedGroups.clear(engineGroup);
        sendStatus(engineGroup, /* isReachable= */ true);
    }

    /** An engine with an outstanding request gets no probe, which bounds the backlog of its channel. */
    void sendProbes(long nowNs) {
        boolean isDue = nowNs >= nextProbeNs;
        for (int engine = 0; engine < layout.engineCount(); engine++) {
            int group = layout.getEngineGroup(engine);
            boolean isUnresponsive = !outbox.isResponsive(group);
            if ((isDue || isUnresponsive) && !awaitedGroups.get(group)) {
                awaitedGroups.set(group, isUnresponsive);
                writer.send(group, writer.begin(encoder).needsResponse(Messages.toFlag(isUnresponsive)));
                if (isUnresponsive) {
                    sendStatus(group, /* isReachable= */ false);
                }
            }
        }
        if (isDue) {
            nextProbeNs = nowNs + PROBE_INTERVAL_NS;
        }
    }

    long getNextDeadlineNs() {
        return nextProbeNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextProbeNs);
        Snapshots.writeBits(output, awaitedGroups);
    }

    void readSnapshot(DataInput input) throws IOException {
        if (Snapshots.getVersion(input) >= 4) {
            nextProbeNs = input.readLong();
            Snapshots.readBits(input, awaitedGroups);
        }
    }

    /** Tells the shards whether acknowledgements of the engine's fills can be expected. */
    private void sendStatus(int engineGroup, boolean isReachable) {
        EngineStatusEncoder status = writer.begin(new EngineStatusEncoder())
                .engine(layout.getIndexInRole(engineGroup))
                .reachable(Messages.toFlag(isReachable));
        for (int shard = 0; shard < layout.shardCount(); shard++) {
            writer.send(layout.getShardGroup(shard), status);
        }
    }
}
