package io.tidemark.audit.history;

import io.tidemark.audit.promise.Tasks;
import io.tidemark.workload.history.HistoryReader;
import io.tidemark.workload.history.HistoryRow;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Reads a history file once, and passes its rows in order to several consumers, each on its own thread. */
public final class HistoryPipeline {
    private static final int BATCH_ROW_COUNT = 16_384;

    private final List<Consumer<HistoryRow>> consumers;
    private final ExecutorService executor;
    private List<HistoryRow> batch = new ArrayList<>();
    private List<CompletableFuture<Void>> runningTasks = List.of();

    private HistoryPipeline(List<Consumer<HistoryRow>> consumers) {
        this.consumers = consumers;
        executor = Executors.newFixedThreadPool(consumers.size());
    }

    /** If several consumers throw for one batch of rows, this throws the exception of the first in the list. */
    public static void readFile(Path file, List<Consumer<HistoryRow>> consumers) {
        HistoryPipeline pipeline = new HistoryPipeline(consumers);
        try {
            HistoryReader.read(file, pipeline::addRow);
            pipeline.dispatchBatch();
            pipeline.runningTasks.forEach(Tasks::awaitResult);
        } finally {
            pipeline.executor.shutdownNow();
        }
    }

    private void addRow(HistoryRow row) {
        batch.add(row);
        if (batch.size() == BATCH_ROW_COUNT) {
            dispatchBatch();
        }
    }

    private void dispatchBatch() {
        List<HistoryRow> rows = batch;
        batch = new ArrayList<>(BATCH_ROW_COUNT);
        runningTasks.forEach(Tasks::awaitResult);
        runningTasks = consumers.stream()
                .map(consumer -> CompletableFuture.runAsync(() -> rows.forEach(consumer), executor))
                .toList();
    }
}
