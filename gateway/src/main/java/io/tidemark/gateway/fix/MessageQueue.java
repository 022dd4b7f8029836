package io.tidemark.gateway.fix;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Messages in ascending order of {@code MsgSeqNum}. The numbers need not be consecutive. */
final class MessageQueue {
    static final long NO_SEQ_NUM = Long.MAX_VALUE;
    static final int CHUNK_LENGTH = 4_096;

    // A record is [long MsgSeqNum][short body length][byte type][long sending time][body].
    private static final int LENGTH_OFFSET = Long.BYTES;
    private static final int TYPE_OFFSET = LENGTH_OFFSET + Short.BYTES;
    private static final int SENDING_TIME_OFFSET = TYPE_OFFSET + Byte.BYTES;
    private static final int BODY_OFFSET = SENDING_TIME_OFFSET + Long.BYTES;

    /** Records, which end at the buffer's position. They are off the heap, so no collection copies them. */
    static final class Chunk {
        private final ByteBuffer records = ByteBuffer.allocateDirect(CHUNK_LENGTH);
        private long lastSeqNum;
    }

    private final ObjectPool<Chunk> chunkPool;
    private final List<Chunk> chunks = new ArrayList<>();

    MessageQueue(ObjectPool<Chunk> chunkPool) {
        this.chunkPool = chunkPool;
    }

    /** Returns {@link #NO_SEQ_NUM} if the queue is empty. */
    long getFirstSeqNum() {
        return chunks.isEmpty() ? NO_SEQ_NUM : chunks.get(0).records.getLong(0);
    }

    /** Copies the first message from {@code minSeqNum} on to {@code message}, and returns its number or {@link #NO_SEQ_NUM}. */
    long readNext(long minSeqNum, StoredMessage message) {
        int index = countChunksBefore(minSeqNum);
        if (index == chunks.size()) {
            return NO_SEQ_NUM;
        }
        ByteBuffer records = chunks.get(index).records;
        int offset = 0;
        while (records.getLong(offset) < minSeqNum) {
            offset += BODY_OFFSET + records.getShort(offset + LENGTH_OFFSET);
        }
        int bodyLength = records.getShort(offset + LENGTH_OFFSET);
        message.type = (char) records.get(offset + TYPE_OFFSET);
        message.sendingTimeMs = records.getLong(offset + SENDING_TIME_OFFSET);
        message.body.clear().limit(bodyLength).put(0, records, offset + BODY_OFFSET, bodyLength);
        return records.getLong(offset);
    }

    void append(long seqNum, char type, long sendingTimeMs, ByteBuffer body) {
        if (chunks.isEmpty() || chunks.get(chunks.size() - 1).records.remaining() < BODY_OFFSET + body.remaining()) {
            Chunk emptyChunk = chunkPool.acquire();
            emptyChunk.records.clear();
            chunks.add(emptyChunk);
        }
        Chunk chunk = chunks.get(chunks.size() - 1);
        chunk.lastSeqNum = seqNum;
        chunk.records
                .putLong(seqNum)
                .putShort((short) body.remaining())
                .put((byte) type)
                .putLong(sendingTimeMs)
                .put(body);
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

    void moveTo(MessageQueue emptyQueue) {
        emptyQueue.chunks.addAll(chunks);
        chunks.clear();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        byte[] bytes = new byte[CHUNK_LENGTH];
        Snapshots.writeEach(output, chunks, chunk -> {
            chunk.records.get(0, bytes);
            output.writeLong(chunk.records.getLong(0));
            output.writeInt(chunk.records.position());
            output.write(bytes, 0, chunk.records.position());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            input.readLong(); // The first number of the chunk, which its first record repeats.
            ByteBuffer records = ByteBuffer.wrap(Snapshots.readBytes(input));
            while (records.hasRemaining()) {
                long seqNum = records.getLong();
                int bodyLength = records.getShort();
                append(seqNum, (char) records.get(), records.getLong(), records.slice(records.position(), bodyLength));
                records.position(records.position() + bodyLength);
            }
        });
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
