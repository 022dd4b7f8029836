package io.tidemark.protocol.base;

import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The rest of a snapshot that an earlier release wrote. It reads no byte ahead. */
final class OlderSnapshotInput extends DataInputStream {
    private final int version;

    OlderSnapshotInput(DataInput source, int version) {
        super(new InputStream() {
            @Override
            public int read() throws IOException {
                return source.readUnsignedByte();
            }

            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                source.readFully(bytes, offset, length);
                return length;
            }
        });
        this.version = version;
    }

    int getVersion() {
        return version;
    }
}
