package io.tidemark.reference.csv;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Writes a large CSV file from blocks of rows, which are formatted and compressed in parallel and written in order. A
 * file whose name ends in {@code .gz} therefore consists of several gzip members. Not thread-safe.
 */
public final class ParallelCsvWriter implements Closeable {
    private static final int MAX_PENDING_BLOCK_COUNT = 32;

    private final Path file;
    private final OutputStream output;
    private final Queue<CompletableFuture<byte[]>> pendingBlocks = new ArrayDeque<>();

    /** Consecutive rows. They are written on another thread. */
    @FunctionalInterface
    public interface Block {
        void writeRows(CsvWriter csv) throws IOException;
    }

    /** Creates or replaces {@code file}, with the header row {@code columns}. */
    public ParallelCsvWriter(Path file, List<String> columns) throws IOException {
        this.file = file;
        output = Files.newOutputStream(file);
        pendingBlocks.add(CompletableFuture.completedFuture(encodeBlock(columns, csv -> {})));
    }

    /** Appends {@code block}, and waits if too many blocks are not written yet. */
    public void addBlock(Block block) throws IOException {
        pendingBlocks.add(CompletableFuture.supplyAsync(() -> encodeBlock(List.of(), block)));
        writeBlocks(MAX_PENDING_BLOCK_COUNT);
    }

    @Override
    public void close() throws IOException {
        try (output) {
            writeBlocks(0);
        }
    }

    private void writeBlocks(int maxPendingCount) throws IOException {
        while (pendingBlocks.size() > maxPendingCount) {
            output.write(pendingBlocks.remove().join());
        }
    }

    private byte[] encodeBlock(List<String> header, Block block) {
        var bytes = new ByteArrayOutputStream();
        try (CsvWriter csv = CsvWriter.createPart(file, bytes, header)) {
            block.writeRows(csv);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }
}
