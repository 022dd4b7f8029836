package io.tidemark.audit.history;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/** Computes the marks ahead of the {@link IdealExchange}, on a thread for each partition of the products. */
final class MarkStage {
    private static final int PARTITION_COUNT = 8;

    private final ReferenceData referenceData;
    private final List<Partition> partitions;

    /** A fill or an operator's mark, and the marks that follow from it. */
    static final class Update implements Runnable {
        private final int contract;
        private final Consumer<IdealMarks> event;
        private final Consumer<Update> effect;

        /** Pairs of a contract and its mark. */
        private final LongArrayList marks = new LongArrayList();

        /** {@code effect} runs on the ideal exchange's thread, after {@code event} has run here. */
        Update(int contract, Consumer<IdealMarks> event, Consumer<Update> effect) {
            this.contract = contract;
            this.event = event;
            this.effect = effect;
        }

        void publishMarks(IdealMarks.Listener listener) {
            for (int index = 0; index < marks.size(); index += 2) {
                listener.setMark((int) marks.getLong(index), marks.getLong(index + 1));
            }
        }

        @Override
        public void run() {
            effect.accept(this);
        }
    }

    private static final class Partition {
        final IdealMarks marks;
        LongArrayList output = new LongArrayList();

        Partition(Exchange exchange) {
            marks = new IdealMarks(exchange, (contract, price) -> {
                output.addLong(contract);
                output.addLong(price);
            });
        }
    }

    MarkStage(Exchange exchange) {
        referenceData = exchange.referenceData();
        partitions = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new Partition(exchange))
                .toList();
    }

    void computeMarks(Update update) {
        Partition partition = partitions.get(getPartitionIndex(update));
        partition.output = update.marks;
        update.event.accept(partition.marks);
    }

    void computeMarksInParallel(List<Update> updates) {
        IntStream.range(0, PARTITION_COUNT)
                .parallel()
                .forEach(index -> updates.stream()
                        .filter(update -> getPartitionIndex(update) == index)
                        .forEach(this::computeMarks));
    }

    private int getPartitionIndex(Update update) {
        return referenceData.getContract(update.contract).product() % PARTITION_COUNT;
    }
}
