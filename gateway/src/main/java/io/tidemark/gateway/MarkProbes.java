package io.tidemark.gateway;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.EngineStatusEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkProbeDecoder;
import io.tidemark.protocol.wire.MarkProbeEncoder;
import io.tidemark.replication.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether the gateway has an engine's current marks. A channel turns unresponsive only if it has a message, so every engine gets a
 * periodic probe. An engine that was unresponsive counts as current again only once it has sent all of its marks. So does
 * every engine after an outage of this gateway, during which it sent no probe.
 */
final class MarkProbes {
    /** With the channel's timeout of 1 s, this keeps a mark's age below 2 s. */
    private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(900);

    /** Marks are outdated if a periodic probe is this late, which equals the channel's timeout. */
    private static final long MAX_LATENESS_NS = TimeUnit.SECONDS.toNanos(1);

    /** A response that takes longer may have waited in a channel. */
    private static final long MAX_AGE_NS = PROBE_INTERVAL_NS + MAX_LATENESS_NS;

    private final GroupLayout layout;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final MarkProbeEncoder encoder = new MarkProbeEncoder();

    /** The engine groups whose marks have been requested. */
    private final BitSet awaitedGroups = new BitSet();

    /** Those of them that have been unresponsive since the request, as the shards know. */
    private final BitSet unreachableGroups = new BitSet();

    /** By group, the log time of the last probe. */
    private final long[] requestTimesNs;

    /** By group, the stream position behind the last probe. */
    private final long[] probePositions;

    /** By group, the log time at which the last acknowledged probe was sent. */
    private final long[] acknowledgedTimesNs;

    private long leaderChangeNs = Long.MIN_VALUE;

    private long nextProbeNs = PROBE_INTERVAL_NS;

    private boolean hasHadLeader;

    // Of the current entry.
    private long nowNs;
    private long omittedNs;

    MarkProbes(GroupLayout layout, Outbox outbox, MessageWriter writer) {
        this.layout = layout;
        this.outbox = outbox;
        this.writer = writer;
        requestTimesNs = new long[layout.getGroupCount()];
        probePositions = new long[layout.getGroupCount()];
        acknowledgedTimesNs = new long[layout.getGroupCount()];
    }

    void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
        omittedNs = MAX_AGE_NS;
    }

    void limitOmittedTime(long maxOmittedNs) {
        omittedNs = Math.min(MAX_AGE_NS, maxOmittedNs);
    }

    /** Log time stops while the gateway has no leader, and prices do not. So probes age by the omitted time. */
    void onLeaderChange() {
        if (hasHadLeader) {
            nextProbeNs -= omittedNs;
            Arrays.setAll(requestTimesNs, group -> requestTimesNs[group] - omittedNs);
            Arrays.setAll(acknowledgedTimesNs, group -> acknowledgedTimesNs[group] - omittedNs);
            leaderChangeNs = nowNs;
        }
        hasHadLeader = true;
    }

    boolean isCurrent(int engineGroup) {
        return outbox.isResponsive(engineGroup)
                && !awaitedGroups.get(engineGroup)
                && !isOverdue()
                && !hasExpiredSinceLeaderChange(engineGroup);
    }

    /** Returns whether the marks of an engine that is not current can still arrive before {@code deadlineNs}. */
    boolean areMarksExpected(int engineGroup, long deadlineNs) {
        return nowNs < deadlineNs && outbox.isResponsive(engineGroup);
    }

    boolean areAllCurrent() {
        return unreachableGroups.isEmpty();
    }

    /** An engine sets {@code needsResponse} if it may lack trades. It withholds its response to the request until it has them. */
    void onMessage(int engineGroup, MarkProbeDecoder message) {
        if (message.needsResponse() != Flag.TRUE) {
            onResponse(engineGroup);
        } else if (!awaitedGroups.get(engineGroup)) {
            sendProbe(engineGroup, /* needsResponse= */ true);
        }
    }

    private void onResponse(int engineGroup) {
        if (nowNs - requestTimesNs[engineGroup] >= MAX_AGE_NS) {
            sendProbe(engineGroup, /* needsResponse= */ true);
            return;
        }
        awaitedGroups.clear(engineGroup);
        acknowledgedTimesNs[engineGroup] = requestTimesNs[engineGroup];
        if (unreachableGroups.get(engineGroup)) {
            sendStatus(engineGroup, /* isReachable= */ true);
        }
    }

    /** An engine with an outstanding request gets no probe, which bounds the backlog of its channel. */
    void sendProbes() {
        boolean isDue = nowNs >= nextProbeNs;
        for (int engine = 0; engine < layout.engineCount(); engine++) {
            int group = layout.getEngineGroup(engine);
            // Orders of this entry may wait for a response, so its acknowledgements count only from the next entry.
            boolean needsResponse = !isCurrent(group);
            if (acknowledgedTimesNs[group] < requestTimesNs[group]
                    && outbox.getAcknowledgedPosition(group) >= probePositions[group]) {
                acknowledgedTimesNs[group] = requestTimesNs[group];
            }
            if (!awaitedGroups.get(group) && (isDue || needsResponse)) {
                sendProbe(group, needsResponse);
            }
            if (!outbox.isResponsive(group) && !unreachableGroups.get(group)) {
                sendStatus(group, /* isReachable= */ false);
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
        Snapshots.writeBits(output, unreachableGroups);
        Snapshots.writeLongs(output, requestTimesNs);
        Snapshots.writeLongs(output, probePositions);
        Snapshots.writeLongs(output, acknowledgedTimesNs);
        output.writeLong(leaderChangeNs);
        output.writeBoolean(hasHadLeader);
    }

    void readSnapshot(DataInput input) throws IOException {
        nextProbeNs = input.readLong();
        Snapshots.readBits(input, awaitedGroups);
        Snapshots.readBits(input, unreachableGroups);
        Snapshots.readLongs(input, requestTimesNs);
        Snapshots.readLongs(input, probePositions);
        Snapshots.readLongs(input, acknowledgedTimesNs);
        leaderChangeNs = input.readLong();
        hasHadLeader = input.readBoolean();
    }

    /** Tells the shards whether acknowledgements of the engine's fills can be expected. */
    private void sendStatus(int engineGroup, boolean isReachable) {
        unreachableGroups.set(engineGroup, !isReachable);
        EngineStatusEncoder status = writer.begin(new EngineStatusEncoder())
                .engine(layout.getIndexInRole(engineGroup))
                .reachable(Messages.toFlag(isReachable));
        for (int shard = 0; shard < layout.shardCount(); shard++) {
            writer.send(layout.getShardGroup(shard), status);
        }
    }

    private boolean isOverdue() {
        return nowNs - nextProbeNs >= MAX_LATENESS_NS;
    }

    /** A new leader restarts the channel's timeout, which bounds the marks' age again only once a probe of that leader is acknowledged. */
    private boolean hasExpiredSinceLeaderChange(int engineGroup) {
        long acknowledgedNs = acknowledgedTimesNs[engineGroup];
        return acknowledgedNs < leaderChangeNs && nowNs - acknowledgedNs >= MAX_AGE_NS;
    }

    private void sendProbe(int engineGroup, boolean needsResponse) {
        awaitedGroups.set(engineGroup, needsResponse);
        requestTimesNs[engineGroup] = nowNs;
        writer.send(engineGroup, writer.begin(encoder).needsResponse(Messages.toFlag(needsResponse)));
        probePositions[engineGroup] = outbox.getSentPosition(engineGroup);
    }
}
