package io.tidemark.gateway.fix;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/** What one session retains for a resend: its recent messages, and its older fills. Only the acceptor changes it. */
public final class MessageStore {
    static final int MAX_BODY_LENGTH = 2_048;

    /** A reset sends a Logon and a gap notice first. They are kept like fills, or the reports behind them could evict them. */
    private static final long LAST_PREAMBLE_SEQ_NUM = 2;

    private final ObjectPool<MessageQueue.Chunk> chunkPool;
    private final MessageQueue olderFills;
    private final MessageQueue recentMessages;
    private long nextSeqNum = 1;
    private long lastEvictedFillSeqNum;

    MessageStore(ObjectPool<MessageQueue.Chunk> chunkPool) {
        this.chunkPool = chunkPool;
        olderFills = new MessageQueue(chunkPool);
        recentMessages = new MessageQueue(chunkPool);
    }

    /** Returns the number from which on every message is retained. */
    public long getFirstRecentSeqNum() {
        return Math.min(nextSeqNum, recentMessages.getFirstSeqNum());
    }

    public long getNextSeqNum() {
        return nextSeqNum;
    }

    /**
     * Copies the first retained message from {@code minSeqNum} on to {@code message}, and returns its number. Returns
     * {@link #getNextSeqNum} if there is none.
     */
    public long readNext(long minSeqNum, StoredMessage message) {
        long seqNum = olderFills.readNext(minSeqNum, message);
        return seqNum != MessageQueue.NO_SEQ_NUM
                ? seqNum
                : Math.min(nextSeqNum, recentMessages.readNext(minSeqNum, message));
    }

    /** Every fill with a higher number is retained. */
    long getLastEvictedFillSeqNum() {
        return lastEvictedFillSeqNum;
    }

    void append(char type, long sendingTimeMs, ByteBuffer body) {
        recentMessages.append(nextSeqNum++, type, sendingTimeMs, body);
    }

    int getRecentByteCount() {
        return recentMessages.getByteCount();
    }

    int countOlderFillBytes(long lastSeqNum) {
        return olderFills.countBytesBefore(lastSeqNum + 1);
    }

    /** Drops at least {@code byteCount} bytes of the recent messages, and keeps their fills. Overwrites {@code message}. */
    void evictRecentBytes(int byteCount, StoredMessage message) {
        long lastSeqNum = recentMessages.getLastSeqNumWithin(byteCount);
        for (long seqNum = getFirstRecentSeqNum(); seqNum <= lastSeqNum; seqNum++) {
            recentMessages.readNext(seqNum, message);
            boolean isPreamble = seqNum <= LAST_PREAMBLE_SEQ_NUM && !Dictionary.isReport(message.type);
            if (isPreamble || Dictionary.isFill(message.type, message.body)) {
                olderFills.append(seqNum, message.type, message.sendingTimeMs, message.body);
            }
        }
        recentMessages.removeBytes(byteCount);
    }

    void evictOlderFillBytes(int byteCount) {
        lastEvictedFillSeqNum = olderFills.getLastSeqNumWithin(byteCount);
        olderFills.removeBytes(byteCount);
    }

    /** Returns a store with all messages of this one, which starts again at number 1. */
    MessageStore takeMessages() {
        var previous = new MessageStore(chunkPool);
        olderFills.moveTo(previous.olderFills);
        recentMessages.moveTo(previous.recentMessages);
        previous.nextSeqNum = nextSeqNum;
        previous.lastEvictedFillSeqNum = lastEvictedFillSeqNum;
        reset();
        return previous;
    }

    void reset() {
        olderFills.removeBytes(olderFills.getByteCount());
        recentMessages.removeBytes(recentMessages.getByteCount());
        nextSeqNum = 1;
        lastEvictedFillSeqNum = 0;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextSeqNum);
        recentMessages.writeSnapshot(output);
        output.writeLong(lastEvictedFillSeqNum);
        olderFills.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        nextSeqNum = input.readLong();
        recentMessages.readSnapshot(input);
        lastEvictedFillSeqNum = input.readLong();
        olderFills.readSnapshot(input);
    }
}
