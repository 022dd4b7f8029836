package io.tidemark.gateway.fix;

import io.tidemark.protocol.base.Invariant;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The retained messages that one session has sent, by {@code MsgSeqNum}. Only the acceptor changes it. */
public final class MessageStore {
    static final int MAX_BODY_LENGTH = 2_048;
    private static final int CHUNK_LENGTH = 4_096;

    /** A record is {@code [short body length][byte type][long sending time][body]}. */
    private static final int RECORD_HEADER_LENGTH = Short.BYTES + Byte.BYTES + Long.BYTES;

    /** {@code body} holds the fields behind the standard header, and is valid until the next log entry. */
    public record Message(char type, long sendingTimeMs, ByteBuffer body) {}

    /** By the number of their first message. A chunk's records end at its position. */
    private final NavigableMap<Long, ByteBuffer> chunks = new TreeMap<>();

    private long nextSeqNum = 1;

    /** Returns the number of the oldest retained message, or {@link #getNextSeqNum} if there is none. */
    public long getFirstSeqNum() {
        return chunks.isEmpty() ? nextSeqNum : chunks.firstKey();
    }

    public long getNextSeqNum() {
        return nextSeqNum;
    }

    public Message getMessage(long seqNum) {
        Invariant.check(seqNum >= getFirstSeqNum() && seqNum < nextSeqNum, "a FIX message is retained", seqNum);
        Map.Entry<Long, ByteBuffer> entry = chunks.floorEntry(seqNum);
        ByteBuffer chunk = entry.getValue();
        int offset = 0;
        for (long skipped = entry.getKey(); skipped < seqNum; skipped++) {
            offset += RECORD_HEADER_LENGTH + chunk.getShort(offset);
        }
        ByteBuffer record = chunk.slice(offset, RECORD_HEADER_LENGTH + chunk.getShort(offset))
                .position(Short.BYTES);
        return new Message((char) record.get(), record.getLong(), record);
    }

    void append(char type, long sendingTimeMs, ByteBuffer body) {
        ByteBuffer chunk = chunks.isEmpty() ? null : chunks.lastEntry().getValue();
        if (chunk == null || chunk.remaining() < RECORD_HEADER_LENGTH + body.remaining()) {
            chunk = ByteBuffer.allocate(CHUNK_LENGTH);
            chunks.put(nextSeqNum, chunk);
        }
        chunk.putShort((short) body.remaining())
                .put((byte) type)
                .putLong(sendingTimeMs)
                .put(body);
        nextSeqNum++;
    }

    int getByteCount() {
        return chunks.size() * CHUNK_LENGTH;
    }

    /** Drops the oldest messages, at least {@code byteCount} bytes of them if there are that many. */
    void evictBytes(int byteCount) {
        for (int remaining = byteCount; remaining > 0; remaining -= CHUNK_LENGTH) {
            chunks.pollFirstEntry();
        }
    }

    void reset() {
        chunks.clear();
        nextSeqNum = 1;
    }

    @SuppressWarnings("ByteBufferBackingArray") // Every chunk has an array of its own.
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextSeqNum);
        output.writeInt(chunks.size());
        for (Map.Entry<Long, ByteBuffer> entry : chunks.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeInt(entry.getValue().position());
            output.write(entry.getValue().array(), 0, entry.getValue().position());
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        nextSeqNum = input.readLong();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            long firstSeqNum = input.readLong();
            int length = input.readInt();
            byte[] bytes = new byte[CHUNK_LENGTH];
            input.readFully(bytes, 0, length);
            chunks.put(firstSeqNum, ByteBuffer.wrap(bytes).position(length));
        }
    }
}
