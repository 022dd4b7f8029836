package io.tidemark.audit.history;

import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** Consecutive rows of a history, partitioned by account so that different accounts can be checked concurrently. */
public final class HistoryBatch {
    private static final int PARTITION_COUNT = 16;

    private final List<HistoryRow> rows;
    private final List<IntArrayList> partitions =
            Stream.generate(IntArrayList::new).limit(PARTITION_COUNT).toList();
    private final List<HistoryRow> fills = new ArrayList<>();

    HistoryBatch(List<HistoryRow> rows) {
        this.rows = rows;
        for (int index = 0; index < rows.size(); index++) {
            HistoryRow row = rows.get(index);
            int partition =
                    row.type().isOrderType() ? Math.floorMod(row.account().hashCode(), PARTITION_COUNT) : 0;
            partitions.get(partition).addInt(index);
            if (row.type() == HistoryType.FILLED) {
                fills.add(row);
            }
        }
    }

    int getRowCount() {
        return rows.size();
    }

    List<HistoryRow> getFills() {
        return fills;
    }

    /**
     * Passes each row and its index to {@code action}. One thread handles, in order, all rows of an account, and one all
     * transfers and marks. Of several exceptions, that of the earliest row is thrown.
     */
    void forEachByAccount(ObjIntConsumer<HistoryRow> action) {
        NavigableMap<Integer, RuntimeException> failures = new ConcurrentSkipListMap<>();
        partitions.parallelStream().forEach(indexes -> {
            int position = 0;
            try {
                for (; position < indexes.size(); position++) {
                    action.accept(rows.get(indexes.getInt(position)), indexes.getInt(position));
                }
            } catch (RuntimeException failure) {
                failures.put(indexes.getInt(position), failure);
            }
        });
        if (!failures.isEmpty()) {
            throw failures.firstEntry().getValue();
        }
    }
}
