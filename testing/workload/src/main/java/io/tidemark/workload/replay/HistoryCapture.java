package io.tidemark.workload.replay;

import io.tidemark.client.core.Directory;
import io.tidemark.workload.history.History;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryWriter;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.tape.Tape;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.CloseHelper;

/** The history of one replay, at about an eighth of the size of its file: a recorder for each thread, merged by time when read. */
public final class HistoryCapture implements History, Closeable {
    private static final int MEAN_BATCH_ROW_COUNT = 32_768;
    private static final int MAX_PENDING_BATCH_COUNT = 12;

    private final List<HistoryRecorder> recorders = new ArrayList<>();
    private final Directory directory;
    private final Path spillDirectory;
    private long startTimeUs;
    private long startNs;

    HistoryCapture(Directory directory, Path spillDirectory) {
        this.directory = directory;
        this.spillDirectory = spillDirectory;
    }

    /** The recorders share a third of the heap, in proportion to their {@code rowCount}. */
    HistoryRecorder addRecorder(Tape tape, ReplayOptions options, int rowCount) throws IOException {
        long maxMemoryBytes = Runtime.getRuntime().maxMemory() / 3 / Math.max(1, tape.getRowCount()) * rowCount;
        var recorder = new HistoryRecorder(tape, options, directory, spillDirectory, rowCount, maxMemoryBytes);
        recorders.add(recorder);
        return recorder;
    }

    Path getSpillDirectory() {
        return spillDirectory;
    }

    void setStart(Instant startTime, long startNs) {
        this.startNs = startNs;
        startTimeUs = ChronoUnit.MICROS.between(Instant.EPOCH, startTime);
    }

    /** A batch is an interval of time. Each recorder decodes its intervals in turn, and they are merged concurrently. */
    @Override
    public <T> void readBatches(Function<List<HistoryRow>, T> mapper, Consumer<T> consumer) {
        long recordCount =
                recorders.stream().mapToLong(HistoryRecorder::getRecordCount).sum();
        long durationUs = recorders.stream()
                .filter(recorder -> recorder.getRecordCount() > 0)
                .mapToLong(recorder -> Math.max(0, recorder.getLastRecordNs() - startNs) / 1_000)
                .max()
                .orElse(0);
        long intervalUs = 1 + durationUs / (1 + recordCount / MEAN_BATCH_ROW_COUNT);
        List<HistoryRecorder.Reader> readers = recorders.stream()
                .map(recorder -> recorder.openReader(startTimeUs, startNs))
                .toList();
        Queue<CompletableFuture<T>> results = new ArrayDeque<>();
        for (long offsetUs = 0; offsetUs <= durationUs; offsetUs += intervalUs) {
            long endTimeUs = startTimeUs + offsetUs + intervalUs;
            List<CompletableFuture<List<HistoryRow>>> parts = readers.stream()
                    .map(reader -> reader.readUntilAsync(endTimeUs))
                    .toList();
            results.add(CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                    .thenApplyAsync(unused -> mapper.apply(mergeParts(parts))));
            if (results.size() > MAX_PENDING_BATCH_COUNT) {
                consumer.accept(results.remove().join());
            }
        }
        results.forEach(result -> consumer.accept(result.join()));
    }

    public void writeTo(HistoryWriter writer) throws IOException {
        try {
            readBatches(Function.identity(), rows -> {
                try {
                    writer.writeBlock(rows);
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
            });
        } catch (UncheckedIOException error) {
            throw error.getCause();
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(recorders);
    }

    @Override
    public String toString() {
        return "the replay's history";
    }

    /** The sort is stable, and merges runs that are sorted already. */
    private static List<HistoryRow> mergeParts(List<CompletableFuture<List<HistoryRow>>> parts) {
        List<HistoryRow> rows = new ArrayList<>(MEAN_BATCH_ROW_COUNT);
        parts.forEach(part -> rows.addAll(part.join()));
        rows.sort(Comparator.comparingLong(HistoryRow::timeUs));
        return rows;
    }
}
