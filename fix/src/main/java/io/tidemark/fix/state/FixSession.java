package io.tidemark.fix.state;

import io.tidemark.fix.store.MessageStore;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.base.UserIds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The replicated state of one FIX session. It outlives connections and leaders. */
public final class FixSession {
    public static final long NO_CONNECTION = 0;
    public static final long NO_TIME = Long.MIN_VALUE;

    public record MassCancel(String clOrdId, String routing, char type) {}

    public final long clientId;
    public final int userId;

    public final int member;

    // As the client sends them.
    public final String senderCompId;
    public final String targetCompId;

    public final InboundSequence inbound = new InboundSequence();
    public final Delivery delivery = new Delivery();
    public final MessageStore store;

    /** The unanswered ones, by request id. */
    public final Map<Long, MassCancel> massCancels = new TreeMap<>();

    /** Replaced by an empty one when the session is, which releases its tables. */
    public SessionOrders orders;

    public long connectionId = NO_CONNECTION;
    public boolean isDropCopy;

    /** Whether its latest Logon has asked for warnings. {@code WarningNews} stores this. */
    public boolean receivesWarnings;

    public long heartbeatIntervalNs;
    public long lastReceiveTimeNs;
    public long lastSendTimeNs;
    public boolean hasSentTestRequest;
    public int lastReceiveTradingDay;

    /** The latest {@code SendingTime} of any of the client's messages. */
    public long maxSendingTimeUs = NO_TIME;

    /** {@link #maxSendingTimeUs} as of the latest request that was applied. */
    public long lastRequestTimeUs = NO_TIME;

    /** A resent request with no later {@code OrigSendingTime} may have been applied before, and is not applied. */
    public long resendCutoffTimeUs = NO_TIME;

    // When the sequence numbers last started at 1.
    public int sequenceTradingDay = -1;
    public long sequenceEpochDay;

    /** Owned by {@code Outages}. */
    public long knownOutageCount;

    /** Owned by {@code SequenceResets}. */
    public long resetChargeEndNs;

    /** Owned by {@link ClOrdIdArchive}. */
    public ClOrdIdHistory history = new ClOrdIdHistory();

    /** Whether a snapshot of version 2 may lack some of today's {@code ClOrdID}s. */
    public boolean hasUnknownHistory;

    public FixSession(long clientId, int userId, String senderCompId, String targetCompId, SessionPools pools) {
        this.clientId = clientId;
        this.userId = userId;
        member = UserIds.getMember(userId);
        this.senderCompId = senderCompId;
        this.targetCompId = targetCompId;
        store = new MessageStore(pools.chunks);
        orders = new SessionOrders(pools);
    }

    public boolean hasName(int userId, String senderCompId, String targetCompId) {
        return this.userId == userId
                && this.senderCompId.equals(senderCompId)
                && this.targetCompId.equals(targetCompId);
    }

    public boolean isConnected() {
        return connectionId != NO_CONNECTION;
    }

    public void raiseResendCutoff(long timeUs) {
        resendCutoffTimeUs = Math.max(resendCutoffTimeUs, timeUs);
    }

    public void recordSendingTime(long timeUs) {
        maxSendingTimeUs = Math.max(maxSendingTimeUs, timeUs);
    }

    /**
     * The client has received messages under numbers that this session has not sent, or has sent with another content. After
     * a restore, for example, its requests so far may have been applied in a history that is lost.
     */
    public void recordSequenceMismatch(long clientExpectedSeqNum) {
        raiseResendCutoff(maxSendingTimeUs);
        delivery.needsRenumbering = true;
        delivery.minLogonSeqNum = clientExpectedSeqNum;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(clientId);
        output.writeInt(userId);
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
        output.writeLong(maxSendingTimeUs);
        output.writeLong(lastRequestTimeUs);
        output.writeLong(resendCutoffTimeUs);
        history.writeSnapshot(output);
        output.writeLong(knownOutageCount);
        Snapshots.writeEach(output, massCancels.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            output.writeUTF(entry.getValue().clOrdId());
            output.writeUTF(entry.getValue().routing());
            output.writeChar(entry.getValue().type());
        });
    }

    public static FixSession readSnapshot(DataInput input, SessionPools pools) throws IOException {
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
        session.maxSendingTimeUs = input.readLong();
        session.lastRequestTimeUs = input.readLong();
        session.resendCutoffTimeUs = input.readLong();
        session.history.readSnapshot(input);
        session.knownOutageCount = input.readLong();
        Snapshots.readEach(
                input,
                () -> session.massCancels.put(
                        input.readLong(), new MassCancel(input.readUTF(), input.readUTF(), input.readChar())));
        return session;
    }
}
