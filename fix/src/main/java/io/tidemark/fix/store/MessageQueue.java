package io.tidemark.fix.store;

import io.tidemark.fix.message.Dictionary;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Messages in ascending order of {@code MsgSeqNum}. The numbers need not be consecutive. */
public final class MessageQueue {
    static final long NO_SEQ_NUM = Long.MAX_VALUE;
    public static final int CHUNK_LENGTH = 4_096;

    // A record is [long MsgSeqNum][short body length][byte type][long sending time][body].
    private static final int LENGTH_OFFSET = Long.BYTES;
    private static final int TYPE_OFFSET = LENGTH_OFFSET + Short.BYTES;
    private static final int SENDING_TIME_OFFSET = TYPE_OFFSET + Byte.BYTES;
    private static final int BODY_OFFSET = SENDING_TIME_OFFSET + Long.BYTES;

    /** Records, which end at the buffer's position. They are off the heap, so no collection copies them. */
    public static final class Chunk {
        private final ByteBuffer records = ByteBuffer.allocateDirect(CHUNK_LENGTH);
        private long firstSeqNum;
        private long lastSeqNum;

        /** The offset of the first retained record. */
        private int startOffset;

        /** The number of reports from {@link #startOffset} on. */
        private int reportCount;

        /** If set, only the reports are retained, with consecutive numbers in place of those in their records. */
        private boolean isRenumbered;

        /** The reports before this offset may have been sent under another number. */
        private int resendEndOffset;

        /** Returns the offset of the first message from {@code minSeqNum} on, or the end of the records. */
        private int findOffset(long minSeqNum) {
            long nextReportSeqNum = firstSeqNum;
            int offset = startOffset;
            for (; offset < records.position(); offset = getNextOffset(offset)) {
                boolean isMatch = isRenumbered
                        ? isReport(offset) && nextReportSeqNum++ >= minSeqNum
                        : records.getLong(offset) >= minSeqNum;
                if (isMatch) {
                    break;
                }
            }
            return offset;
        }

        private void skipRecords(int endOffset) {
            for (; startOffset < endOffset; startOffset = getNextOffset(startOffset)) {
                reportCount -= isReport(startOffset) ? 1 : 0;
            }
        }

        private void appendRecord(long seqNum, char type, long sendingTimeMs, ByteBuffer body) {
            firstSeqNum = records.position() == 0 ? seqNum : firstSeqNum;
            lastSeqNum = seqNum;
            reportCount += Dictionary.isReport(type) ? 1 : 0;
            records.putLong(seqNum)
                    .putShort((short) body.remaining())
                    .put((byte) type)
                    .putLong(sendingTimeMs)
                    .put(body);
        }

        private void renumberReports(long newFirstSeqNum) {
            isRenumbered = true;
            firstSeqNum = newFirstSeqNum;
            lastSeqNum = newFirstSeqNum + reportCount - 1;
        }

        private boolean isReport(int offset) {
            return Dictionary.isReport((char) records.get(offset + TYPE_OFFSET));
        }

        private int getNextOffset(int offset) {
            return offset + BODY_OFFSET + records.getShort(offset + LENGTH_OFFSET);
        }
    }

    private final ObjectPool<Chunk> chunkPool;
    private final List<Chunk> chunks = new ArrayList<>();

    MessageQueue(ObjectPool<Chunk> chunkPool) {
        this.chunkPool = chunkPool;
    }

    /** Returns {@link #NO_SEQ_NUM} if the queue is empty. */
    long getFirstSeqNum() {
        return chunks.isEmpty() ? NO_SEQ_NUM : chunks.get(0).firstSeqNum;
    }

    /** Copies the first message from {@code minSeqNum} on to {@code message}, and returns its number or {@link #NO_SEQ_NUM}. */
    long readNext(long minSeqNum, StoredMessage message) {
        int index = countChunksBefore(minSeqNum);
        if (index == chunks.size()) {
            return NO_SEQ_NUM;
        }
        Chunk chunk = chunks.get(index);
        ByteBuffer records = chunk.records;
        int offset = chunk.findOffset(minSeqNum);
        int bodyLength = records.getShort(offset + LENGTH_OFFSET);
        message.type = (char) records.get(offset + TYPE_OFFSET);
        message.sendingTimeMs = records.getLong(offset + SENDING_TIME_OFFSET);
        message.body.clear().limit(bodyLength).put(0, records, offset + BODY_OFFSET, bodyLength);
        if (offset < chunk.resendEndOffset) {
            message.markResend();
        }
        return chunk.isRenumbered ? Math.max(minSeqNum, chunk.firstSeqNum) : records.getLong(offset);
    }

    void append(long seqNum, char type, long sendingTimeMs, ByteBuffer body) {
        Chunk chunk = chunks.isEmpty() ? null : chunks.get(chunks.size() - 1);
        if (chunk == null || chunk.isRenumbered || chunk.records.remaining() < BODY_OFFSET + body.remaining()) {
            chunk = insertChunk(chunks.size());
        }
        chunk.appendRecord(seqNum, type, sendingTimeMs, body);
    }

    /** {@code seqNum} must be below the number of every message in the queue. */
    void prepend(long seqNum, char type, long sendingTimeMs, ByteBuffer body) {
        insertChunk(0).appendRecord(seqNum, type, sendingTimeMs, body);
    }

    /**
     * Keeps only the reports from {@code minSeqNum} on, numbers them from {@code newSeqNum} on, and returns the next free
     * number. Those up to {@code lastSentSeqNum} become {@code PossResend}. It copies no record, and reads those of at most two chunks.
     */
    long renumberReports(long minSeqNum, long lastSentSeqNum, long newSeqNum) {
        removeBytes(countBytesBefore(minSeqNum));
        List<Chunk> previousChunks = List.copyOf(chunks);
        chunks.clear();
        long nextSeqNum = newSeqNum;
        for (Chunk chunk : previousChunks) {
            if (lastSentSeqNum >= chunk.firstSeqNum) {
                int sentEndOffset = lastSentSeqNum >= chunk.lastSeqNum
                        ? chunk.records.position()
                        : chunk.findOffset(lastSentSeqNum + 1);
                chunk.resendEndOffset = Math.max(chunk.resendEndOffset, sentEndOffset);
            }
            if (minSeqNum > chunk.firstSeqNum) {
                chunk.skipRecords(chunk.findOffset(minSeqNum));
            }
            if (chunk.reportCount == 0) {
                chunkPool.release(chunk);
            } else {
                chunk.renumberReports(nextSeqNum);
                nextSeqNum += chunk.reportCount;
                chunks.add(chunk);
            }
        }
        return nextSeqNum;
    }

    int getByteCount() {
        return chunks.size() * CHUNK_LENGTH;
    }

    /** Returns the size of the chunks whose messages all precede {@code seqNum}. */
    int countBytesBefore(long seqNum) {
        return countChunksBefore(seqNum) * CHUNK_LENGTH;
    }

    /** Returns the number of the last message that {@code removeBytes(byteCount)} removes. */
    long getLastSeqNumWithin(int byteCount) {
        return chunks.get((byteCount - 1) / CHUNK_LENGTH).lastSeqNum;
    }

    /** Removes the oldest chunks, at least {@code byteCount} bytes of them. */
    void removeBytes(int byteCount) {
        List<Chunk> removedChunks = chunks.subList(0, (byteCount + CHUNK_LENGTH - 1) / CHUNK_LENGTH);
        removedChunks.forEach(chunkPool::release);
        removedChunks.clear();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        byte[] bytes = new byte[CHUNK_LENGTH];
        Snapshots.writeEach(output, chunks, chunk -> {
            chunk.records.get(0, bytes);
            output.writeLong(chunk.firstSeqNum);
            output.writeInt(chunk.records.position());
            output.write(bytes, 0, chunk.records.position());
            output.writeBoolean(chunk.isRenumbered);
            output.writeInt(chunk.startOffset);
            output.writeInt(chunk.resendEndOffset);
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            long firstSeqNum = input.readLong();
            ByteBuffer records = ByteBuffer.wrap(Snapshots.readBytes(input));
            Chunk chunk = insertChunk(chunks.size());
            while (records.hasRemaining()) {
                long seqNum = records.getLong();
                int bodyLength = records.getShort();
                chunk.appendRecord(
                        seqNum, (char) records.get(), records.getLong(), records.slice(records.position(), bodyLength));
                records.position(records.position() + bodyLength);
            }
            boolean isRenumbered = input.readBoolean();
            chunk.skipRecords(input.readInt());
            chunk.resendEndOffset = input.readInt();
            if (isRenumbered) {
                chunk.renumberReports(firstSeqNum);
            }
        });
    }

    private Chunk insertChunk(int index) {
        Chunk chunk = chunkPool.acquire();
        chunk.records.clear();
        chunk.startOffset = 0;
        chunk.reportCount = 0;
        chunk.isRenumbered = false;
        chunk.resendEndOffset = 0;
        chunks.add(index, chunk);
        return chunk;
    }

    private int countChunksBefore(long seqNum) {
        int low = 0;
        int high = chunks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (chunks.get(middle).lastSeqNum < seqNum) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
