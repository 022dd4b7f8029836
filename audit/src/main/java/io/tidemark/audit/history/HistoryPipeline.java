package io.tidemark.audit.history;

import io.tidemark.audit.promise.Tasks;
import io.tidemark.workload.history.History;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Reads a history once, and passes its rows in order to several consumers, each on its own thread. */
public final class HistoryPipeline {
    private final List<Consumer<HistoryBatch>> consumers;
    private final ExecutorService executor;
    private List<CompletableFuture<Void>> runningTasks = List.of();

    private HistoryPipeline(List<Consumer<HistoryBatch>> consumers) {
        this.consumers = consumers;
        executor = Executors.newFixedThreadPool(consumers.size());
    }

    /** If several consumers throw for one batch of rows, this throws the exception of the first in the list. */
    public static void readHistory(History history, List<Consumer<HistoryBatch>> consumers) {
        HistoryPipeline pipeline = new HistoryPipeline(consumers);
        try {
            history.readBatches(HistoryBatch::new, pipeline::dispatchBatch);
            pipeline.runningTasks.forEach(Tasks::awaitResult);
        } finally {
            pipeline.executor.shutdownNow();
        }
    }

    private void dispatchBatch(HistoryBatch batch) {
        runningTasks.forEach(Tasks::awaitResult);
        runningTasks = consumers.stream()
                .map(consumer -> CompletableFuture.runAsync(() -> consumer.accept(batch), executor))
                .toList();
    }
}
