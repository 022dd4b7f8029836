package io.tidemark.fix.state;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A session's next expected {@code MsgSeqNum}, and the messages that wait behind a gap. */
public final class InboundSequence {
    private final NavigableMap<Long, byte[]> waitingMessages = new TreeMap<>();
    private int waitingByteCount;
    private long expectedSeqNum = 1;

    /** The message that caused the latest resend request. The request is open until this one is reached. */
    private long gapEndSeqNum;

    // The expected number when the open resend request last made progress, and the log time of that.
    private long progressSeqNum;
    private long progressTimeNs;

    public long getExpectedSeqNum() {
        return expectedSeqNum;
    }

    public void advanceTo(long seqNum) {
        expectedSeqNum = seqNum;
    }

    public int getWaitingByteCount() {
        return waitingByteCount;
    }

    public void addWaitingMessage(long seqNum, byte[] fields) {
        if (waitingMessages.putIfAbsent(seqNum, fields) == null) {
            waitingByteCount += fields.length;
        }
    }

    /** Drops at least {@code byteCount} bytes of the latest waiting messages. A resend request covers them. */
    public void dropWaitingBytes(int byteCount) {
        for (int targetCount = waitingByteCount - byteCount; waitingByteCount > targetCount; ) {
            waitingByteCount -= waitingMessages.pollLastEntry().getValue().length;
        }
    }

    /** Removes and returns the waiting message with the expected number, or returns null. */
    public byte @Nullable [] pollExpectedMessage() {
        while (!waitingMessages.isEmpty() && waitingMessages.firstKey() <= expectedSeqNum) {
            Map.Entry<Long, byte[]> first = waitingMessages.pollFirstEntry();
            waitingByteCount -= first.getValue().length;
            if (first.getKey() == expectedSeqNum) {
                return first.getValue();
            }
        }
        return null;
    }

    /**
     * Returns true if the caller must send a resend request: once for each gap, and again after {@code timeoutNs} without
     * progress.
     */
    public boolean detectNewGap(long nowNs, long timeoutNs) {
        if (!hasGap()) {
            return false;
        }
        boolean isDue = expectedSeqNum > gapEndSeqNum
                || (expectedSeqNum == progressSeqNum && nowNs - progressTimeNs >= timeoutNs);
        if (isDue || expectedSeqNum != progressSeqNum) {
            progressSeqNum = expectedSeqNum;
            progressTimeNs = nowNs;
        }
        if (isDue) {
            gapEndSeqNum = waitingMessages.firstKey();
        }
        return isDue;
    }

    public boolean mayHaveExpectedMessage() {
        return !waitingMessages.isEmpty() && waitingMessages.firstKey() <= expectedSeqNum;
    }

    public boolean hasGap() {
        return !waitingMessages.isEmpty();
    }

    public void resetSequence() {
        expectedSeqNum = 1;
        clearGap();
    }

    /** Forgets the gap, which the next logon detects again. */
    public void clearGap() {
        waitingMessages.clear();
        waitingByteCount = 0;
        gapEndSeqNum = 0;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(expectedSeqNum);
        output.writeLong(gapEndSeqNum);
        output.writeLong(progressSeqNum);
        output.writeLong(progressTimeNs);
        output.writeInt(waitingMessages.size());
        for (Map.Entry<Long, byte[]> entry : waitingMessages.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeInt(entry.getValue().length);
            output.write(entry.getValue());
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        expectedSeqNum = input.readLong();
        gapEndSeqNum = input.readLong();
        progressSeqNum = input.readLong();
        progressTimeNs = input.readLong();
        Snapshots.readEach(input, () -> {
            long seqNum = input.readLong();
            byte[] fields = new byte[input.readInt()];
            input.readFully(fields);
            waitingMessages.put(seqNum, fields);
            waitingByteCount += fields.length;
        });
    }
}
