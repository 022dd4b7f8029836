package io.tidemark.replication.log.file;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A file with the state after the entry {@code index}, whose term is {@code term}. */
public record Snapshot(long index, long term, long fileSize) {
    /** The initial state, which needs no file. */
    public static final Snapshot INITIAL = new Snapshot(0, 0, 0);

    /** Serializes the state. */
    @FunctionalInterface
    public interface StateWriter {
        void writeState(DataOutput output) throws IOException;
    }

    /** Restores the state. */
    @FunctionalInterface
    public interface StateReader {
        void readState(DataInput input) throws IOException;
    }
}
