package io.tidemark.benchmarks.floor;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Where a floor replica stores its batches. */
@FunctionalInterface
interface DurableLog {
    /** Consumes {@code bytes}, and returns after {@code fdatasync}. */
    void appendDurably(ByteBuffer bytes) throws IOException;
}
