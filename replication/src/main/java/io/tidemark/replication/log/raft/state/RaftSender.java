package io.tidemark.replication.log.raft.state;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.raft.wire.AppendRejectedEncoder;
import io.tidemark.replication.log.raft.wire.RelayedVoteEncoder;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes messages for the peers. A message that the network refuses is dropped: every request is repeated. */
public final class RaftSender {
    private static final int MAX_HEADERS_LENGTH = 1024;

    private final int group;
    private final Network network;
    private final HeapBuffer buffer = new HeapBuffer(new byte[MAX_HEADERS_LENGTH + ReplicatedLog.MAX_ENTRY_LENGTH]);
    private final HeapBuffer relayBuffer = new HeapBuffer(new byte[MAX_HEADERS_LENGTH]);
    private final AppendRejectedEncoder rejectedEncoder = new AppendRejectedEncoder();
    private int headerLength;
    private boolean hasUnflushedMessages;

    RaftSender(int group, Network network) {
        this.group = group;
        this.network = network;
    }

    /** Starts a message. The caller sets every field, and then sends it to any number of peers. */
    public <E extends MessageEncoderFlyweight> E beginMessage(E encoder) {
        headerLength = Messages.HEADER_LENGTH + encoder.sbeBlockLength();
        return Messages.wrapEncoder(encoder, buffer, 0);
    }

    public boolean sendMessage(int replica) {
        return sendBuffer(replica, headerLength);
    }

    /** Sends the message at the end of this loop iteration, so that it shares a packet with any that follows. */
    void queueMessage(int replica) {
        network.send(ReplicaIds.getNode(group, replica), buffer, 0, headerLength);
    }

    /** Sends the message, followed by the first {@code bodyLength} bytes of {@code body}. */
    public boolean sendMessage(int replica, DirectBuffer body, int bodyLength) {
        buffer.putBytes(headerLength, body, 0, bodyLength);
        return sendBuffer(replica, headerLength + bodyLength);
    }

    /** Sends the message directly and through {@code relayReplica}, so that one broken link does not lose it. */
    public void sendOnBothRoutes(int replica, int relayReplica) {
        sendMessage(replica);
        sendRelayed(relayReplica, replica, buffer, 0, headerLength);
    }

    /** Sends a complete message to {@code replica}, in an envelope that is addressed to {@code destination}. */
    public void sendRelayed(int replica, int destination, DirectBuffer message, int offset, int length) {
        var encoder =
                Messages.wrapEncoder(new RelayedVoteEncoder(), relayBuffer, 0).destination(destination);
        relayBuffer.putBytes(encoder.limit(), message, offset, length);
        hasUnflushedMessages = true;
        network.send(ReplicaIds.getNode(group, replica), relayBuffer, 0, encoder.limit() + length);
    }

    public void sendRejection(int replica, long term, long nextIndex, int streamId) {
        beginMessage(rejectedEncoder).term(term).nextIndex(nextIndex).streamId(streamId);
        sendMessage(replica);
    }

    public void flushMessages() {
        if (hasUnflushedMessages) {
            hasUnflushedMessages = false;
            network.flush();
        }
    }

    private boolean sendBuffer(int replica, int length) {
        hasUnflushedMessages = true;
        return network.send(ReplicaIds.getNode(group, replica), buffer, 0, length);
    }
}
