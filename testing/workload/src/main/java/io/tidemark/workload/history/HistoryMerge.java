package io.tidemark.workload.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.jspecify.annotations.Nullable;

/** Interleaves histories, each sorted by time, into one. */
public final class HistoryMerge {
    private static final int READ_AHEAD_ROW_COUNT = 8_192;

    /** The rows of one history. */
    @FunctionalInterface
    private interface Source {
        /** Returns null after the last row. */
        @Nullable
        HistoryRow readRow() throws IOException;
    }

    private record NextRow(HistoryRow row, Source source) {}

    private HistoryMerge() {}

    private static void mergeSources(List<Source> sources, HistoryWriter writer) throws IOException {
        Queue<NextRow> nextRows =
                new PriorityQueue<>(Comparator.comparingLong(next -> next.row().timeUs()));
        for (Source source : sources) {
            offerNextRow(nextRows, source);
        }
        while (!nextRows.isEmpty()) {
            NextRow earliest = nextRows.remove();
            writer.writeRow(earliest.row());
            offerNextRow(nextRows, earliest.source());
        }
    }

    /** Parses each input on a thread of its own. */
    public static void mergeFiles(List<Path> inputFiles, Path outputFile) throws IOException {
        ExecutorService readers = Executors.newCachedThreadPool();
        try (var writer = new HistoryWriter(outputFile)) {
            mergeSources(
                    inputFiles.stream()
                            .<Source>map(file -> new FileSource(file, readers))
                            .toList(),
                    writer);
        } finally {
            readers.shutdownNow();
        }
    }

    private static void offerNextRow(Queue<NextRow> nextRows, Source source) throws IOException {
        HistoryRow row = source.readRow();
        if (row != null) {
            nextRows.add(new NextRow(row, source));
        }
    }

    private static final class FileSource implements Source {
        private final Queue<HistoryRow> rows = new OneToOneConcurrentArrayQueue<>(READ_AHEAD_ROW_COUNT);
        private final IdleStrategy idleStrategy = new SleepingIdleStrategy();
        private final CompletableFuture<?> reader;

        FileSource(Path file, Executor executor) {
            reader = CompletableFuture.runAsync(() -> HistoryReader.read(file, this::putRow), executor);
        }

        @Override
        public @Nullable HistoryRow readRow() {
            while (rows.isEmpty() && !reader.isDone()) {
                idleStrategy.idle();
            }
            if (reader.isCompletedExceptionally()) {
                reader.join();
            }
            return rows.poll();
        }

        private void putRow(HistoryRow row) {
            while (!rows.offer(row) && !Thread.currentThread().isInterrupted()) {
                idleStrategy.idle();
            }
        }
    }
}
