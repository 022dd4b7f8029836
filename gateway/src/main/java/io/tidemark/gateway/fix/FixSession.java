package io.tidemark.gateway.fix;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The replicated state of one FIX session. It outlives connections and leaders. */
final class FixSession {
    static final long NO_CONNECTION = 0;

    final long clientId;
    final int member;

    // As the client sends them.
    final String senderCompId;
    final String targetCompId;

    final InboundSequence inbound = new InboundSequence();
    final Delivery delivery = new Delivery();
    final MessageStore store;
    final SessionOrders orders;

    long connectionId = NO_CONNECTION;
    boolean isDropCopy;
    long heartbeatIntervalNs;
    long lastReceiveTimeNs;
    long lastSendTimeNs;
    boolean hasSentTestRequest;
    int lastReceiveTradingDay;

    /** The latest {@code SendingTime} of the client, in seconds. */
    long lastSendingSecond;

    /** A request with no later {@code OrigSendingTime} belongs to the sequence before the latest reset. */
    long previousSequenceEndSecond = Long.MIN_VALUE;

    // When the sequence numbers last started at 1.
    int sequenceTradingDay = -1;
    long sequenceEpochDay;

    /** Owned by {@link SequenceResets}. */
    long resetChargeEndNs;

    /** Owned by {@link ClOrdIdArchive}. */
    ClOrdIdHistory history = new ClOrdIdHistory();

    /** Whether a snapshot of version 2 may lack some of today's {@code ClOrdID}s. */
    boolean hasUnknownHistory;

    FixSession(long clientId, int member, String senderCompId, String targetCompId, SessionPools pools) {
        this.clientId = clientId;
        this.member = member;
        this.senderCompId = senderCompId;
        this.targetCompId = targetCompId;
        store = new MessageStore(pools.chunks);
        orders = new SessionOrders(pools);
    }

    boolean hasName(int member, String senderCompId, String targetCompId) {
        return this.member == member
                && this.senderCompId.equals(senderCompId)
                && this.targetCompId.equals(targetCompId);
    }

    boolean isConnected() {
        return connectionId != NO_CONNECTION;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(clientId);
        output.writeInt(member);
        output.writeUTF(senderCompId);
        output.writeUTF(targetCompId);
        inbound.writeSnapshot(output);
        store.writeSnapshot(output);
        orders.writeSnapshot(output);
        output.writeLong(connectionId);
        output.writeBoolean(isDropCopy);
        output.writeLong(heartbeatIntervalNs);
        output.writeLong(lastReceiveTimeNs);
        output.writeLong(lastSendTimeNs);
        output.writeBoolean(hasSentTestRequest);
        delivery.writeSnapshot(output);
        output.writeInt(sequenceTradingDay);
        output.writeLong(sequenceEpochDay);
        output.writeLong(resetChargeEndNs);
        output.writeBoolean(hasUnknownHistory);
        output.writeInt(lastReceiveTradingDay);
        output.writeLong(lastSendingSecond);
        output.writeLong(previousSequenceEndSecond);
        history.writeSnapshot(output);
    }

    static FixSession readSnapshot(DataInput input, SessionPools pools) throws IOException {
        FixSession session = new FixSession(input.readLong(), input.readInt(), input.readUTF(), input.readUTF(), pools);
        session.inbound.readSnapshot(input);
        session.store.readSnapshot(input);
        session.orders.readSnapshot(input);
        session.connectionId = input.readLong();
        session.isDropCopy = input.readBoolean();
        session.heartbeatIntervalNs = input.readLong();
        session.lastReceiveTimeNs = input.readLong();
        session.lastSendTimeNs = input.readLong();
        session.hasSentTestRequest = input.readBoolean();
        session.delivery.readSnapshot(input);
        session.sequenceTradingDay = input.readInt();
        session.sequenceEpochDay = input.readLong();
        session.resetChargeEndNs = input.readLong();
        session.hasUnknownHistory = input.readBoolean();
        session.lastReceiveTradingDay = input.readInt();
        session.lastSendingSecond = input.readLong();
        session.previousSequenceEndSecond = input.readLong();
        session.history.readSnapshot(input);
        return session;
    }
}
