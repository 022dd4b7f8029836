package io.tidemark.model.escrow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** An immutable snapshot or message. A Latin-1 string stores one byte a character and caches its hash code. */
record Bytes(String latin1) {
    interface Transfer<T> {
        void apply(T stream) throws IOException;
    }

    static Bytes copyOf(byte[] array) {
        return new Bytes(new String(array, ISO_8859_1));
    }

    static Bytes takeSnapshot(Transfer<DataOutput> writer) {
        var output = new ByteArrayOutputStream();
        runTransfer(writer, new DataOutputStream(output));
        return copyOf(output.toByteArray());
    }

    void restoreSnapshot(Transfer<DataInput> reader) {
        runTransfer(reader, new DataInputStream(new ByteArrayInputStream(toArray())));
    }

    byte[] toArray() {
        return latin1.getBytes(ISO_8859_1);
    }

    private static <T> void runTransfer(Transfer<T> transfer, T stream) {
        try {
            transfer.apply(stream);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
