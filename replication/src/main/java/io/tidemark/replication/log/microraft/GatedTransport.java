package io.tidemark.replication.log.microraft;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.tidemark.replication.NodeIds;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.log.ReplicatedLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Sends MicroRaft's messages, and holds back those that it issues in the belief that a flush has completed. */
final class GatedTransport implements Transport {
    /** Holds the largest entry, and keeps a full request within a follower's smallest log buffer. */
    private static final int MAX_MESSAGE_LENGTH = ReplicatedLog.MAX_ENTRY_LENGTH * 3 / 2;

    private final int group;
    private final Network network;
    private final BackgroundStore store;
    private final byte[] bytes = new byte[MAX_MESSAGE_LENGTH];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final MessageEncoder encoder = new MessageEncoder(ByteBuffer.wrap(bytes));
    private final Queue<Runnable> deferredSends = new ArrayDeque<>();

    GatedTransport(int group, Network network, BackgroundStore store) {
        this.group = group;
        this.network = network;
        this.store = store;
    }

    @Override
    public void send(@Nullable RaftEndpoint target, RaftMessage message) {
        // MicroRaft reports an installed snapshot to the leader even when it knows of none.
        if (target == null) {
            return;
        }
        if (deferredSends.isEmpty() && store.pollFlush()) {
            sendNow(target, message);
        } else {
            deferredSends.add(() -> sendNow(target, message));
        }
    }

    /** MicroRaft asks only to choose a follower as a snapshot source, which is turned off. */
    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    void sendDeferredMessages() {
        while (!deferredSends.isEmpty()) {
            deferredSends.remove().run();
        }
    }

    /** A refused message counts as lost. MicroRaft retransmits. */
    private void sendNow(RaftEndpoint target, RaftMessage message) {
        network.send(NodeIds.getNode(group, GroupModel.getReplica(target)), buffer, 0, encoder.encodeMessage(message));
    }
}
