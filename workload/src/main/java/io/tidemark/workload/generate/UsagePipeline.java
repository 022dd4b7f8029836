package io.tidemark.workload.generate;

import io.tidemark.margin.Contract;
import io.tidemark.margin.ReferenceData;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Turns the changes of a {@link Market}'s orders into updates of its {@link Usage}, which another thread applies in order. */
final class UsagePipeline {
    private static final int BATCH_SIZE = 8_192;
    private static final int MAX_PENDING_BATCH_COUNT = 64;

    private final ReferenceData referenceData;
    private final Usage usage;
    private final Queue<CompletableFuture<Void>> pendingBatches = new ArrayDeque<>();
    private CompletableFuture<Void> lastBatch = CompletableFuture.completedFuture(null);
    private List<Consumer<Usage>> updates = new ArrayList<>(BATCH_SIZE);
    private long nowUs;

    UsagePipeline(ReferenceData referenceData, Usage usage) {
        this.referenceData = referenceData;
        this.usage = usage;
    }

    /** Returns the usage with all updates so far. */
    Usage awaitUsage() {
        submitBatch();
        lastBatch.join();
        return usage;
    }

    void advanceTime(long timeUs) {
        nowUs = timeUs;
    }

    /** Freezes the open lots of an opening order or a quote at its current price, in place of its earlier freeze. */
    void freezeOrder(ModelOrder order, long mark) {
        if (order.opening || order.isQuote) {
            Contract contract = referenceData.getContract(order.contract);
            long lotCents = referenceData.computeLotMargin(order.contract, contract.selectFreezePrice(order.price, mark));
            addUpdate(setFreeze(order, order.openLots, lotCents, /* recordsPeak= */ true));
        }
    }

    void releaseOrder(ModelOrder order) {
        addUpdate(setFreeze(order, 0, 0, /* recordsPeak= */ false));
    }

    void applyFill(ModelOrder order, long lots, long price) {
        long remainingLots = Math.max(0, order.frozenLots - lots);
        Usage.Change change = setFreeze(order, remainingLots, order.lotFreezeCents, /* recordsPeak= */ false);
        boolean isOpening = order.opening;
        addUpdate(target -> target.applyFill(change, isOpening, lots, price));
    }

    void setMarks(long[] prices) {
        long[] marks = prices.clone();
        addUpdate(target -> target.setMarks(marks));
    }

    void revaluePortfolios() {
        long timeUs = nowUs;
        addUpdate(target -> target.revaluePortfolios(timeUs));
    }

    private Usage.Change setFreeze(ModelOrder order, long lots, long lotCents, boolean recordsPeak) {
        long addedCents = lots * lotCents - order.frozenLots * order.lotFreezeCents;
        long addedLots = order.opening ? lots - order.frozenLots : 0;
        order.frozenLots = lots;
        order.lotFreezeCents = lotCents;
        return new Usage.Change(nowUs, order.account, order.contract, order.buy, addedCents, addedLots, recordsPeak);
    }

    private void addUpdate(Consumer<Usage> update) {
        updates.add(update);
        if (updates.size() == BATCH_SIZE) {
            submitBatch();
        }
    }

    private void submitBatch() {
        List<Consumer<Usage>> batch = updates;
        updates = new ArrayList<>(BATCH_SIZE);
        lastBatch = lastBatch.thenRunAsync(() -> batch.forEach(update -> update.accept(usage)));
        pendingBatches.add(lastBatch);
        if (pendingBatches.size() > MAX_PENDING_BATCH_COUNT) {
            pendingBatches.remove().join();
        }
    }
}
