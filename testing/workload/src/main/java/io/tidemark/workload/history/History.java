package io.tidemark.workload.history;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Rows in time order, from a file or from a replay's memory. They can be read any number of times, also concurrently. */
public interface History {
    /**
     * Applies {@code mapper} to batches of consecutive rows on several threads, and passes its results in order to
     * {@code consumer} on the calling thread.
     */
    <T> void readBatches(Function<List<HistoryRow>, T> mapper, Consumer<T> consumer);

    default void readRows(Consumer<HistoryRow> consumer) {
        readBatches(Function.identity(), rows -> rows.forEach(consumer));
    }

    static History fromFile(Path file) {
        return new History() {
            @Override
            public <T> void readBatches(Function<List<HistoryRow>, T> mapper, Consumer<T> consumer) {
                HistoryReader.readBatches(file, mapper, consumer);
            }

            @Override
            public String toString() {
                return file.toString();
            }
        };
    }
}
