package io.tidemark.engine;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkProbeEncoder;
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
 * Fetches the trades of the other engines of this engine's products, in rounds. A gateway's request for all marks starts a round, and gets
 * its response at the end. The loss of such an engine starts one that asks only the shards. A round that times out makes every gateway
 * request all marks, so that none accepts an order until a round completes.
 */
final class MarkSync {
    /** The id of a request with which another engine says that it skips this one. No round has it. */
    static final long SKIP_NOTICE_ID = -1;

    /** A peer that skips this engine counts as lost at this interval, like a silent one. */
    private static final long SKIP_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(800);

    /** After this delay, the shards are asked for the trades of an engine that may have stopped. Orders wait for 250 ms. */
    private static final long RELAY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A peer's loss is reported every 0.8 s, so this keeps a mark's age below 2 s. */
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final GroupLayout layout;
    private final MarkFeed feed;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final BitSet waitingGateways = new BitSet();
    private final BitSet awaitedEngineGroups = new BitSet();
    private final BitSet awaitedShardGroups = new BitSet();
    private long syncId;
    private long relayTimeNs;
    private boolean hasAskedShards;
    private boolean isInProgress;
    private boolean hasLostPeer;

    /** A restart of the round does not postpone it. {@code NO_DEADLINE} once the gateways have been notified. */
    private long expiryNs = StateMachine.NO_DEADLINE;

    private long skipCheckNs = StateMachine.NO_DEADLINE;

    /** Whether the response to a skip notice is too recent for its channel to be unresponsive at the next check. */
    private boolean hasRecentSkipNotice;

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

    /** Starts a round if no shard is responsive, because the shards then relay nothing, and the other engines may skip this one too. */
    void checkShards() {
        hasNewRequest |= !isInProgress && layout.listGroups(Role.LEDGER).noneMatch(outbox::isResponsive);
    }

    void onPeerLoss() {
        hasLostPeer = true;
    }

    void onMessage(int sourceGroup, MarkSyncDecoder message) {
        if (message.isResponse() != Flag.TRUE) {
            if (message.syncId() == SKIP_NOTICE_ID) {
                hasLostPeer = true;
                hasRecentSkipNotice = true;
                skipCheckNs = StateMachine.NO_DEADLINE;
            }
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
        checkSkippingPeers(nowNs);
        if (hasNewRequest) {
            hasNewRequest = false;
            startRound(nowNs, /* asksPeers= */ true);
        }
        advanceRound(nowNs, responder);
        if (hasLostPeer && !isInProgress) {
            hasLostPeer = false;
            startRound(nowNs, /* asksPeers= */ false);
            advanceRound(nowNs, responder);
        }
    }

    long getNextDeadlineNs() {
        return Math.min(skipCheckNs, isInProgress && !hasAskedShards ? Math.min(expiryNs, relayTimeNs) : expiryNs);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (BitSet groups : List.of(waitingGateways, awaitedEngineGroups, awaitedShardGroups)) {
            Snapshots.writeBits(output, groups);
        }
        Snapshots.writeLongs(output, syncId, relayTimeNs, expiryNs);
        output.writeBoolean(hasAskedShards);
        output.writeBoolean(isInProgress);
        output.writeBoolean(hasLostPeer);
        output.writeLong(skipCheckNs);
        output.writeBoolean(hasRecentSkipNotice);
    }

    void readSnapshot(DataInput input) throws IOException {
        for (BitSet groups : List.of(waitingGateways, awaitedEngineGroups, awaitedShardGroups)) {
            Snapshots.readBits(input, groups);
        }
        syncId = input.readLong();
        relayTimeNs = input.readLong();
        expiryNs = input.readLong();
        hasAskedShards = input.readBoolean();
        isInProgress = input.readBoolean();
        hasLostPeer = input.readBoolean();
        skipCheckNs = input.readLong();
        hasRecentSkipNotice = input.readBoolean();
    }

    /** A peer skips this engine for as long as it hears nothing from it, so the response to its notice stays unacknowledged. */
    private void checkSkippingPeers(long nowNs) {
        if (skipCheckNs == StateMachine.NO_DEADLINE) {
            if (hasRecentSkipNotice) {
                skipCheckNs = nowNs + SKIP_CHECK_INTERVAL_NS;
            }
        } else if (nowNs >= skipCheckNs) {
            boolean mayBeSkipped = hasRecentSkipNotice || !feed.listPeerGroups().allMatch(outbox::isResponsive);
            hasRecentSkipNotice = false;
            hasLostPeer |= mayBeSkipped;
            skipCheckNs = mayBeSkipped ? nowNs + SKIP_CHECK_INTERVAL_NS : StateMachine.NO_DEADLINE;
        }
    }

    private void startRound(long nowNs, boolean asksPeers) {
        if (!isInProgress) {
            isInProgress = true;
            expiryNs = nowNs + TIMEOUT_NS;
        }
        hasAskedShards = false;
        relayTimeNs = asksPeers ? nowNs + RELAY_DELAY_NS : nowNs;
        syncId++;
        if (asksPeers) {
            sendRequests(feed.listPeerGroups(), awaitedEngineGroups);
        } else {
            feed.listPeerGroups().forEach(awaitedEngineGroups::set);
        }
    }

    private void advanceRound(long nowNs, IntConsumer responder) {
        if (!isInProgress) {
            return;
        }
        if (awaitedEngineGroups.isEmpty() || haveShardsResponded(nowNs)) {
            isInProgress = false;
            expiryNs = StateMachine.NO_DEADLINE;
            waitingGateways.stream().forEach(responder);
            waitingGateways.clear();
            return;
        }
        if (!hasAskedShards && nowNs >= relayTimeNs) {
            hasAskedShards = true;
            sendRequests(layout.listGroups(Role.LEDGER), awaitedShardGroups);
        }
        if (nowNs >= expiryNs) {
            expiryNs = StateMachine.NO_DEADLINE;
            MarkProbeEncoder notice = writer.begin(new MarkProbeEncoder()).needsResponse(Flag.TRUE);
            layout.listGroups(Role.GATEWAY).forEach(group -> writer.send(group, notice));
        }
    }

    /**
     * Returns whether a shard has responded. Until the timeout, so must each responsive one, because some may have missed the trades too.
     */
    private boolean haveShardsResponded(long nowNs) {
        boolean hasTimedOut = nowNs >= expiryNs || expiryNs == StateMachine.NO_DEADLINE;
        return hasAskedShards
                && awaitedShardGroups.cardinality() < layout.shardCount()
                && (hasTimedOut || awaitedShardGroups.stream().noneMatch(outbox::isResponsive));
    }

    /** Unless a gateway waits, a group that is not responsive gets no request, which bounds its channel. */
    private void sendRequests(IntStream groups, BitSet awaitedGroups) {
        MarkSyncEncoder request =
                writer.begin(new MarkSyncEncoder()).syncId(syncId).isResponse(Flag.FALSE);
        awaitedGroups.clear();
        groups.forEach(group -> {
            awaitedGroups.set(group);
            if (!waitingGateways.isEmpty() || outbox.isResponsive(group)) {
                writer.send(group, request);
            }
        });
    }
}
