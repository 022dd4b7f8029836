package io.tidemark.margin.csv;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Parses a large file in blocks of whole lines, on several threads. No field may contain a line break. */
public final class ParallelCsvReader {
    static final int BLOCK_SIZE = 4 << 20;
    private static final int MAX_THREAD_COUNT = 24;
    private static final long EACH_BYTE = 0x0101010101010101L;

    private ParallelCsvReader() {}

    /**
     * Applies {@code parser} to the blocks concurrently, and passes its results in file order to {@code consumer} on the
     * calling thread. Fails as {@link CsvReader#read} does.
     */
    public static <T> void read(
            Path file, List<String> requiredColumns, Function<CsvReader, T> parser, Consumer<T> consumer) {
        int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            CsvReader.readStream(file, stream -> {
                var input = new BufferedInputStream(stream);
                byte[] block = readBlock(input);
                var first = new CsvReader(file, new ByteArrayInputStream(block), requiredColumns);
                Queue<CompletableFuture<T>> results = new ArrayDeque<>();
                // The first block shows the decimal separator, which the others inherit.
                consumer.accept(parser.apply(first));
                long lineCount = countLines(block);
                for (block = readBlock(input); block.length > 0; block = readBlock(input)) {
                    results.add(CompletableFuture.completedFuture(first.openBlock(block, lineCount))
                            .thenApplyAsync(parser, executor));
                    if (results.size() > threadCount) {
                        consumer.accept(results.remove().join());
                    }
                    lineCount += countLines(block);
                }
                results.forEach(result -> consumer.accept(result.join()));
            });
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        } finally {
            executor.shutdownNow();
        }
    }

    /** A line that is longer than a block is cut, since it is invalid either way. */
    private static byte[] readBlock(InputStream input) throws IOException {
        byte[] start = new byte[BLOCK_SIZE];
        int startLength = input.readNBytes(start, 0, BLOCK_SIZE);
        var lineEnd = new ByteArrayOutputStream();
        for (int next = input.read(); next >= 0; next = input.read()) {
            lineEnd.write(next);
            if (next == '\n' || next == '\r' || lineEnd.size() == BLOCK_SIZE) {
                break;
            }
        }
        byte[] block = Arrays.copyOf(start, startLength + lineEnd.size());
        System.arraycopy(lineEnd.toByteArray(), 0, block, startLength, lineEnd.size());
        return block;
    }

    /** Examines eight bytes at a time, because the one reading thread limits the throughput. */
    private static int countLines(byte[] block) {
        ByteBuffer words = ByteBuffer.wrap(block);
        int lineCount = 0;
        int offset = 0;
        for (; offset <= block.length - Long.BYTES; offset += Long.BYTES) {
            long word = words.getLong(offset) ^ ('\n' * EACH_BYTE);
            // Has the high bit of each byte that is not 0.
            long nonZeroBits = (((word & (0x7F * EACH_BYTE)) + 0x7F * EACH_BYTE) | word) & (EACH_BYTE << 7);
            lineCount += Long.BYTES - Long.bitCount(nonZeroBits);
        }
        for (; offset < block.length; offset++) {
            lineCount += block[offset] == '\n' ? 1 : 0;
        }
        return lineCount;
    }
}
