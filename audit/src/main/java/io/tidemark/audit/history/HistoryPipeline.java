package io.tidemark.audit.history;

import io.tidemark.workload.history.HistoryReader;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Reads a history file once, and passes its rows in order to several consumers, each on its own thread. */
public final class HistoryPipeline {
    private HistoryPipeline() {}

    /** If several consumers throw for one batch of rows, this throws the exception of the first in the list. */
    public static void readFile(Path file, List<Consumer<HistoryBatch>> consumers) {
        List<PipelineStage> stages =
                consumers.stream().map(consumer -> new PipelineStage()).toList();
        HistoryReader.readBatches(file, HistoryBatch::new, batch -> {
            for (int index = 0; index < stages.size(); index++) {
                Consumer<HistoryBatch> consumer = consumers.get(index);
                stages.get(index).submitTask(() -> consumer.accept(batch));
            }
        });
        stages.forEach(PipelineStage::awaitTasks);
    }
}
