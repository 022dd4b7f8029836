package io.tidemark.engine;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkSyncDecoder;
import io.tidemark.protocol.wire.MarkSyncEncoder;
import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Delays the response to a gateway's request for all marks until this engine has the trades of the other engines of its products. A
 * gateway asks after an outage, during which those engines may have skipped this one.
 */
final class MarkSync {
    /** After this delay, the shards are asked for the trades of an engine that may have stopped. Orders wait for 250 ms. */
    private static final long RELAY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An engine that reaches neither that engine nor a shard responds with the marks that it has. */
    private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private final GroupLayout layout;
    private final MarkFeed feed;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final BitSet waitingGateways = new BitSet();
    private final BitSet awaitedEngineGroups = new BitSet();
    private final BitSet awaitedShardGroups = new BitSet();
    private long syncId;
    private long startNs;
    private boolean hasAskedShards;

    /** Of the current entry. */
    private boolean hasNewRequest;

    MarkSync(GroupLayout layout, MarkFeed feed, Outbox outbox, MessageWriter writer) {
        this.layout = layout;
        this.feed = feed;
        this.outbox = outbox;
        this.writer = writer;
    }

    void onGatewayRequest(int gateway) {
        waitingGateways.set(gateway);
        hasNewRequest = true;
    }

    void onMessage(int sourceGroup, MarkSyncDecoder message) {
        if (message.isResponse() != Flag.TRUE) {
            feed.updateGroup(sourceGroup, /* isProbeResponse= */ false);
            writer.send(
                    sourceGroup,
                    writer.begin(new MarkSyncEncoder()).syncId(message.syncId()).isResponse(Flag.TRUE));
        } else if (message.syncId() == syncId) {
            awaitedEngineGroups.clear(sourceGroup);
            awaitedShardGroups.clear(sourceGroup);
        }
    }

    /** Passes the waiting gateways to {@code responder} once the marks are current. A new request restarts the wait. */
    void endEntry(long nowNs, IntConsumer responder) {
        if (waitingGateways.isEmpty()) {
            return;
        }
        if (hasNewRequest) {
            hasNewRequest = false;
            hasAskedShards = false;
            startNs = nowNs;
            syncId++;
            sendRequests(feed.listPeerGroups(), awaitedEngineGroups);
        }
        if (awaitedEngineGroups.isEmpty() || haveShardsResponded() || nowNs - startNs >= TIMEOUT_NS) {
            waitingGateways.stream().forEach(responder);
            waitingGateways.clear();
        } else if (!hasAskedShards && nowNs - startNs >= RELAY_DELAY_NS) {
            hasAskedShards = true;
            sendRequests(layout.listGroups(Role.LEDGER), awaitedShardGroups);
        }
    }

    long getNextDeadlineNs() {
        return waitingGateways.isEmpty()
                ? StateMachine.NO_DEADLINE
                : startNs + (hasAskedShards ? TIMEOUT_NS : RELAY_DELAY_NS);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (BitSet groups : List.of(waitingGateways, awaitedEngineGroups, awaitedShardGroups)) {
            Snapshots.writeBits(output, groups);
        }
        Snapshots.writeLongs(output, syncId, startNs);
        output.writeBoolean(hasAskedShards);
    }

    void readSnapshot(DataInput input) throws IOException {
        if (Snapshots.getVersion(input) >= 4) {
            for (BitSet groups : List.of(waitingGateways, awaitedEngineGroups, awaitedShardGroups)) {
                Snapshots.readBits(input, groups);
            }
            syncId = input.readLong();
            startNs = input.readLong();
            hasAskedShards = input.readBoolean();
        }
    }

    /** Returns whether a shard has responded, and so has each responsive one, because some may have missed the trades too. */
    private boolean haveShardsResponded() {
        return hasAskedShards
                && awaitedShardGroups.cardinality() < layout.shardCount()
                && awaitedShardGroups.stream().noneMatch(outbox::isResponsive);
    }

    private void sendRequests(IntStream groups, BitSet awaitedGroups) {
        MarkSyncEncoder request =
                writer.begin(new MarkSyncEncoder()).syncId(syncId).isResponse(Flag.FALSE);
        awaitedGroups.clear();
        groups.forEach(group -> {
            awaitedGroups.set(group);
            writer.send(group, request);
        });
    }
}
