package io.tidemark.replication.log.microraft;

import io.tidemark.replication.log.ReplicatedLog;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Converts between serialized state and the in-memory chunks in which MicroRaft keeps and transfers it. */
final class SnapshotChunks {
    private static final int CHUNK_LENGTH = ReplicatedLog.MAX_ENTRY_LENGTH;

    private SnapshotChunks() {}

    static void splitState(InputStream state, Consumer<? super byte[]> chunks) throws IOException {
        byte[] chunk;
        do {
            chunk = state.readNBytes(CHUNK_LENGTH);
            chunks.accept(chunk);
        } while (chunk.length == CHUNK_LENGTH);
    }

    static DataInput joinChunks(List<Object> chunks) {
        var streams = chunks.stream()
                .map(chunk -> new ByteArrayInputStream((byte[]) chunk))
                .toList();
        return new DataInputStream(new SequenceInputStream(Collections.enumeration(streams)));
    }
}
