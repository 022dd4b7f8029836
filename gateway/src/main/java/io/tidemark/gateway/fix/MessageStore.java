package io.tidemark.gateway.fix;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The retained messages that one session has sent, by {@code MsgSeqNum}. Only the acceptor changes it. */
public final class MessageStore {
    static final int MAX_BODY_LENGTH = 2_048;
    private static final int CHUNK_LENGTH = 4_096;

    // A record is [short body length][byte type][long sending time][body].
    private static final int TYPE_OFFSET = Short.BYTES;
    private static final int SENDING_TIME_OFFSET = TYPE_OFFSET + Byte.BYTES;
    private static final int BODY_OFFSET = SENDING_TIME_OFFSET + Long.BYTES;

    /** Consecutive records, which end at the buffer's position. They are off the heap, so no collection copies them. */
    static final class Chunk {
        private final ByteBuffer records = ByteBuffer.allocateDirect(CHUNK_LENGTH);
        private long firstSeqNum;
    }

    private final ObjectPool<Chunk> chunkPool;
    private final List<Chunk> chunks = new ArrayList<>();
    private long nextSeqNum = 1;

    MessageStore(ObjectPool<Chunk> chunkPool) {
        this.chunkPool = chunkPool;
    }

    /** Returns the number of the oldest retained message, or {@link #getNextSeqNum} if there is none. */
    public long getFirstSeqNum() {
        return chunks.isEmpty() ? nextSeqNum : chunks.get(0).firstSeqNum;
    }

    public long getNextSeqNum() {
        return nextSeqNum;
    }

    /** Copies a retained message to {@code message}, and returns that. */
    public StoredMessage readMessage(long seqNum, StoredMessage message) {
        Invariant.check(seqNum >= getFirstSeqNum() && seqNum < nextSeqNum, "a FIX message is retained", seqNum);
        Chunk chunk = findChunk(seqNum);
        ByteBuffer records = chunk.records;
        int offset = 0;
        for (long skipped = chunk.firstSeqNum; skipped < seqNum; skipped++) {
            offset += BODY_OFFSET + records.getShort(offset);
        }
        int bodyLength = records.getShort(offset);
        message.type = (char) records.get(offset + TYPE_OFFSET);
        message.sendingTimeMs = records.getLong(offset + SENDING_TIME_OFFSET);
        message.body.clear().limit(bodyLength).put(0, records, offset + BODY_OFFSET, bodyLength);
        return message;
    }

    void append(char type, long sendingTimeMs, ByteBuffer body) {
        ByteBuffer records = chunks.isEmpty() ? null : chunks.get(chunks.size() - 1).records;
        if (records == null || records.remaining() < BODY_OFFSET + body.remaining()) {
            records = addChunk(nextSeqNum);
        }
        records.putShort((short) body.remaining())
                .put((byte) type)
                .putLong(sendingTimeMs)
                .put(body);
        nextSeqNum++;
    }

    int getByteCount() {
        return chunks.size() * CHUNK_LENGTH;
    }

    /** Drops the oldest messages, at least {@code byteCount} bytes of them. */
    void evictBytes(int byteCount) {
        for (int remaining = byteCount; remaining > 0; remaining -= CHUNK_LENGTH) {
            chunkPool.release(chunks.remove(0));
        }
    }

    /** Returns a store with all messages of this one, which starts again at number 1. */
    MessageStore takeMessages() {
        var previous = new MessageStore(chunkPool);
        previous.chunks.addAll(chunks);
        previous.nextSeqNum = nextSeqNum;
        chunks.clear();
        nextSeqNum = 1;
        return previous;
    }

    void reset() {
        chunks.forEach(chunkPool::release);
        chunks.clear();
        nextSeqNum = 1;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextSeqNum);
        output.writeInt(chunks.size());
        byte[] bytes = new byte[CHUNK_LENGTH];
        for (Chunk chunk : chunks) {
            chunk.records.get(0, bytes);
            output.writeLong(chunk.firstSeqNum);
            output.writeInt(chunk.records.position());
            output.write(bytes, 0, chunk.records.position());
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        nextSeqNum = input.readLong();
        byte[] bytes = new byte[CHUNK_LENGTH];
        Snapshots.readEach(input, () -> {
            ByteBuffer records = addChunk(input.readLong());
            int length = input.readInt();
            input.readFully(bytes, 0, length);
            records.put(bytes, 0, length);
        });
    }

    private ByteBuffer addChunk(long firstSeqNum) {
        Chunk chunk = chunkPool.acquire();
        chunk.firstSeqNum = firstSeqNum;
        chunks.add(chunk);
        return chunk.records.clear();
    }

    private Chunk findChunk(long seqNum) {
        int low = 0;
        int high = chunks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (chunks.get(middle).firstSeqNum <= seqNum) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return chunks.get(low);
    }
}
