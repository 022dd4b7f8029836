package io.tidemark.protocol.base;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;

/** Writes and reads the format version and the collections of stored state. */
public final class Snapshots {
    /** The version that a gateway, an engine or a shard writes and reads. The module {@code upgrade} converts earlier ones. */
    public static final int STATE_VERSION = 5;

    @FunctionalInterface
    public interface ElementWriter<T> {
        void writeElement(T element) throws IOException;
    }

    @FunctionalInterface
    public interface ElementReader {
        void readElement() throws IOException;
    }

    private Snapshots() {}

    /** Reads the version byte that starts {@code format}, and refuses any other than {@code expectedVersion}. */
    public static void checkVersion(DataInput input, String format, int expectedVersion) throws IOException {
        int version = input.readUnsignedByte();
        if (version != expectedVersion) {
            throw new IOException(format + " has format version " + version + ", expected " + expectedVersion);
        }
    }

    public static <T> void writeEach(DataOutput output, Collection<T> elements, ElementWriter<T> writer)
            throws IOException {
        output.writeInt(elements.size());
        for (T element : elements) {
            writer.writeElement(element);
        }
    }

    public static void readEach(DataInput input, ElementReader reader) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            reader.readElement();
        }
    }

    /** Writes an array whose length the reader knows. */
    public static void writeLongs(DataOutput output, long... values) throws IOException {
        for (long value : values) {
            output.writeLong(value);
        }
    }

    public static void readLongs(DataInput input, long[] values) throws IOException {
        for (int index = 0; index < values.length; index++) {
            values[index] = input.readLong();
        }
    }

    public static void writeBytes(DataOutput output, byte[] bytes) throws IOException {
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    public static byte[] readBytes(DataInput input) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return bytes;
    }

    public static void writeBits(DataOutput output, BitSet bits) throws IOException {
        writeBytes(output, bits.toByteArray());
    }

    public static void readBits(DataInput input, BitSet bits) throws IOException {
        bits.clear();
        bits.or(BitSet.valueOf(readBytes(input)));
    }
}
