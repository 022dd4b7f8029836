package io.tidemark.reference.csv;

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

    private record PendingBlock<T>(CsvReader reader, CompletableFuture<T> result) {
        T awaitResult(NumberParser earlierBlocks) {
            T value = result.join();
            reader.mergeDecimalSeparator(earlierBlocks);
            return value;
        }
    }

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
                if (hasWideCodeUnits(input)) {
                    consumer.accept(parser.apply(new CsvReader(file, input, requiredColumns)));
                    return;
                }
                byte[] block = readBlock(input);
                var first = new CsvReader(file, new ByteArrayInputStream(block), requiredColumns);
                Queue<PendingBlock<T>> pendingBlocks = new ArrayDeque<>();
                // The first block shows the decimal separator, which the others inherit.
                consumer.accept(parser.apply(first));
                NumberParser numberParser = first.copyNumberParser();
                long lineCount = countLines(block);
                for (block = readBlock(input); block.length > 0; block = readBlock(input)) {
                    CsvReader reader = first.openBlock(block, lineCount);
                    pendingBlocks.add(new PendingBlock<>(
                            reader, CompletableFuture.supplyAsync(() -> parser.apply(reader), executor)));
                    if (pendingBlocks.size() > threadCount) {
                        consumer.accept(pendingBlocks.remove().awaitResult(numberParser));
                    }
                    lineCount += countLines(block);
                }
                pendingBlocks.forEach(pending -> consumer.accept(pending.awaitResult(numberParser)));
            });
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        } finally {
            executor.shutdownNow();
        }
    }

    /**
     * Returns whether {@code input} starts with the byte order mark of UTF-16 or UTF-32, which no UTF-8 text does. Such a
     * file is one block, because a byte with the value of a line break may be part of any character.
     */
    private static boolean hasWideCodeUnits(BufferedInputStream input) throws IOException {
        input.mark(1);
        int firstByte = input.read();
        input.reset();
        return firstByte == 0xFE || firstByte == 0xFF || firstByte == 0;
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
