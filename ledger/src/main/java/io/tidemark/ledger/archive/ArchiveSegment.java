package io.tidemark.ledger.archive;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;

/** Consecutive records of one trading day, in memory, by stream. Once it is sealed, any thread may read it. */
public final class ArchiveSegment {
    /** That of a segment which a release before 0.4.0 has stored. */
    public static final long NO_FINGERPRINT = 0;

    private static final long FINGERPRINT_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final int INITIAL_STREAM_CAPACITY = 64;

    private static final class RecordStream {
        long[] fields;
        int fieldCount;

        RecordStream(int capacity) {
            fields = new long[capacity];
        }
    }

    private final int number;
    private final Int2ObjectHashMap<RecordStream> streams = new Int2ObjectHashMap<>();
    private final Int2IntHashMap previousFieldCounts = new Int2IntHashMap(/* missingValue= */ 0);
    private long byteCount;

    /** A cache of {@link #computeFingerprint}, which the thread that writes the file usually fills. */
    private volatile long fingerprint = NO_FINGERPRINT;

    public ArchiveSegment(int number) {
        this.number = number;
    }

    /** Its streams start a little larger than these have ended, because growing them would triple the allocation. */
    ArchiveSegment createSuccessor() {
        var successor = new ArchiveSegment(number + 1);
        streams.forEachInt((key, stream) -> successor.previousFieldCounts.put(key, stream.fieldCount));
        return successor;
    }

    public int getNumber() {
        return number;
    }

    /** Returns the keys of the streams that have records, in ascending order. */
    public List<Integer> listStreamKeys() {
        // The map reuses its iterators, which other threads must not share.
        List<Integer> keys = new ArrayList<>();
        streams.forEachInt((key, stream) -> keys.add(key));
        Collections.sort(keys);
        return keys;
    }

    /** Returns the fields of the stream's records so far. Later records do not change the result, so any thread may read it. */
    public LongBuffer getFields(int streamKey) {
        RecordStream stream = streams.get(streamKey);
        return stream == null
                ? LongBuffer.allocate(0)
                : LongBuffer.wrap(stream.fields, 0, stream.fieldCount).slice().asReadOnlyBuffer();
    }

    /** Appends the {@code fields} of whole records to a stream. */
    public void addFields(int streamKey, long[] fields) {
        RecordStream stream = streams.get(streamKey);
        if (stream == null) {
            stream = new RecordStream(INITIAL_STREAM_CAPACITY + previousFieldCounts.get(streamKey) * 9 / 8);
            streams.put(streamKey, stream);
        }
        int fieldCount = stream.fieldCount + fields.length;
        if (fieldCount > stream.fields.length) {
            stream.fields = Arrays.copyOf(stream.fields, Math.max(fieldCount, 2 * stream.fields.length));
        }
        System.arraycopy(fields, 0, stream.fields, stream.fieldCount, fields.length);
        stream.fieldCount = fieldCount;
        byteCount += (long) fields.length * Long.BYTES;
    }

    /** Returns a hash of a complete segment's records. It tells a file of this history from one with the same number, such as one from before a restore. */
    public long computeFingerprint() {
        if (fingerprint != NO_FINGERPRINT) {
            return fingerprint;
        }
        long hash = number;
        for (int key : listStreamKeys()) {
            hash = addToHash(hash, key);
            for (LongBuffer fields = getFields(key); fields.hasRemaining(); ) {
                hash = addToHash(hash, fields.get());
            }
        }
        fingerprint = hash | 1;
        return fingerprint;
    }

    private static long addToHash(long hash, long value) {
        return Long.rotateLeft((hash ^ value) * FINGERPRINT_MULTIPLIER, 29);
    }

    long getByteCount() {
        return byteCount;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(number);
        Snapshots.writeEach(output, listStreamKeys(), key -> {
            LongBuffer fields = getFields(key);
            ByteBuffer bytes = ByteBuffer.allocate(fields.remaining() * Long.BYTES);
            bytes.asLongBuffer().put(fields);
            output.writeInt(key);
            Snapshots.writeBytes(output, bytes.array());
        });
    }

    static ArchiveSegment readSnapshot(DataInput input) throws IOException {
        var segment = new ArchiveSegment(input.readInt());
        Snapshots.readEach(input, () -> {
            int key = input.readInt();
            LongBuffer stored = ByteBuffer.wrap(Snapshots.readBytes(input)).asLongBuffer();
            long[] fields = new long[stored.remaining()];
            stored.get(fields);
            segment.addFields(key, fields);
        });
        return segment;
    }
}
