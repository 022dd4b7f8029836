package io.tidemark.fix.store;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import io.tidemark.fix.message.Dictionary;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;

/** What one session retains for a resend: its recent messages, and its older fills. Only the acceptor changes it. */
public final class MessageStore {
    static final int MAX_BODY_LENGTH = 2_048;

    private final MessageQueue olderFills;
    private final MessageQueue recentMessages;
    private long nextSeqNum = 1;
    private long lastEvictedFillSeqNum;
    private long lastEvictedReportSeqNum;

    // The Logon that precedes the renumbered reports. It is never evicted.
    private long logonSeqNum;
    private long logonTimeMs;
    private byte[] logonBody = {};

    public MessageStore(ObjectPool<MessageQueue.Chunk> chunkPool) {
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
        if (minSeqNum <= logonSeqNum) {
            message.type = FIX44MsgTypes.Logon;
            message.sendingTimeMs = logonTimeMs;
            message.body.clear().put(logonBody).flip();
            return logonSeqNum;
        }
        long seqNum = olderFills.readNext(minSeqNum, message);
        return seqNum != MessageQueue.NO_SEQ_NUM
                ? seqNum
                : Math.min(nextSeqNum, recentMessages.readNext(minSeqNum, message));
    }

    /** Every fill with a higher number is retained. */
    public long getLastEvictedFillSeqNum() {
        return lastEvictedFillSeqNum;
    }

    /** Every report with a higher number is retained. */
    public long getLastEvictedReportSeqNum() {
        return lastEvictedReportSeqNum;
    }

    public void append(char type, long sendingTimeMs, ByteBuffer body) {
        recentMessages.append(nextSeqNum++, type, sendingTimeMs, body);
    }

    public int getRecentByteCount() {
        return recentMessages.getByteCount();
    }

    public int countRecentBytes(long lastSeqNum) {
        return recentMessages.countBytesBefore(lastSeqNum + 1);
    }

    public int countOlderFillBytes(long lastSeqNum) {
        return olderFills.countBytesBefore(lastSeqNum + 1);
    }

    /** Drops at least {@code byteCount} bytes of the recent messages, and keeps their fills. Overwrites {@code message}. */
    public void evictRecentBytes(int byteCount, StoredMessage message) {
        long lastSeqNum = recentMessages.getLastSeqNumWithin(byteCount);
        for (long seqNum = getFirstRecentSeqNum(); seqNum <= lastSeqNum; seqNum++) {
            recentMessages.readNext(seqNum, message);
            if (Dictionary.isFill(message.type, message.body)) {
                olderFills.append(seqNum, message.type, message.sendingTimeMs, message.body);
            } else if (Dictionary.isReport(message.type)) {
                lastEvictedReportSeqNum = seqNum;
            }
        }
        recentMessages.removeBytes(byteCount);
    }

    public void evictOlderFillBytes(int byteCount) {
        lastEvictedFillSeqNum = olderFills.getLastSeqNumWithin(byteCount);
        lastEvictedReportSeqNum = Math.max(lastEvictedReportSeqNum, lastEvictedFillSeqNum);
        olderFills.removeBytes(byteCount);
    }

    /**
     * Keeps only the reports from {@code minSeqNum} on, and numbers them from {@code newSeqNum} on. The caller supplies
     * the messages before them with {@link #setLogon} and {@link #prependNotice}.
     */
    public void renumberReports(long minSeqNum, long lastSentSeqNum, long newSeqNum) {
        nextSeqNum = olderFills.renumberReports(minSeqNum, lastSentSeqNum, newSeqNum);
        nextSeqNum = recentMessages.renumberReports(minSeqNum, lastSentSeqNum, nextSeqNum);
        lastEvictedFillSeqNum = 0;
        lastEvictedReportSeqNum = 0;
    }

    public void setLogon(long seqNum, long sendingTimeMs, ByteBuffer body) {
        logonSeqNum = seqNum;
        logonTimeMs = sendingTimeMs;
        logonBody = new byte[body.remaining()];
        body.get(logonBody);
    }

    /** Puts a News message behind the Logon. It is kept like a fill, or the reports behind it could evict it. */
    public void prependNotice(long sendingTimeMs, ByteBuffer body) {
        olderFills.prepend(logonSeqNum + 1, FIX44MsgTypes.News, sendingTimeMs, body);
    }

    /** Evicts all messages, and consumes {@code skippedCount} numbers for reports that are never stored. */
    public void evictAllMessages(long skippedCount) {
        olderFills.removeBytes(olderFills.getByteCount());
        recentMessages.removeBytes(recentMessages.getByteCount());
        nextSeqNum += skippedCount;
        lastEvictedFillSeqNum = nextSeqNum - 1;
        lastEvictedReportSeqNum = nextSeqNum - 1;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextSeqNum);
        recentMessages.writeSnapshot(output);
        output.writeLong(lastEvictedFillSeqNum);
        olderFills.writeSnapshot(output);
        output.writeLong(lastEvictedReportSeqNum);
        output.writeLong(logonSeqNum);
        output.writeLong(logonTimeMs);
        output.writeInt(logonBody.length);
        output.write(logonBody);
    }

    public void readSnapshot(DataInput input) throws IOException {
        nextSeqNum = input.readLong();
        recentMessages.readSnapshot(input);
        lastEvictedFillSeqNum = input.readLong();
        olderFills.readSnapshot(input);
        lastEvictedReportSeqNum = input.readLong();
        logonSeqNum = input.readLong();
        logonTimeMs = input.readLong();
        logonBody = Snapshots.readBytes(input);
    }
}
