package io.tidemark.ledger;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;

/** Writes and reads the collections in a snapshot. */
final class Snapshots {
    @FunctionalInterface
    interface ElementWriter<T> {
        void writeElement(T element) throws IOException;
    }

    @FunctionalInterface
    interface ElementReader {
        void readElement() throws IOException;
    }

    private Snapshots() {}

    static <T> void writeEach(DataOutput output, Collection<T> elements, ElementWriter<T> writer) throws IOException {
        output.writeInt(elements.size());
        for (T element : elements) {
            writer.writeElement(element);
        }
    }

    static void readEach(DataInput input, ElementReader reader) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            reader.readElement();
        }
    }

    /** Writes an array whose length the reader knows. */
    static void writeLongs(DataOutput output, long... values) throws IOException {
        for (long value : values) {
            output.writeLong(value);
        }
    }

    static void readLongs(DataInput input, long[] values) throws IOException {
        for (int index = 0; index < values.length; index++) {
            values[index] = input.readLong();
        }
    }

    static void writeBytes(DataOutput output, byte[] bytes) throws IOException {
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    static byte[] readBytes(DataInput input) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return bytes;
    }

    static void writeBits(DataOutput output, BitSet bits) throws IOException {
        writeBytes(output, bits.toByteArray());
    }

    static void readBits(DataInput input, BitSet bits) throws IOException {
        bits.clear();
        bits.or(BitSet.valueOf(readBytes(input)));
    }
}
