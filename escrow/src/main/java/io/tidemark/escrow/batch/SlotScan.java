package io.tidemark.escrow.batch;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * Visits the slots of a pool in the batches of a {@link BatchScheduler}. All work that is requested during one pass shares the next,
 * so there are at most two, however many requests arrive.
 *
 * @param <P> the work of one pass
 */
public final class SlotScan<P extends SlotScan.Pass> {
    public interface Pass {
        void writeSnapshot(DataOutput output) throws IOException;

        void readSnapshot(DataInput input) throws IOException;
    }

    private static final int FIRST_SLOT = 1;

    private final Supplier<P> passFactory;
    private final List<P> passes = new ArrayList<>();
    private int nextSlot = FIRST_SLOT;

    public SlotScan(Supplier<P> passFactory) {
        this.passFactory = passFactory;
    }

    public boolean isActive() {
        return !passes.isEmpty();
    }

    /** Returns the unfinished passes in their order, for reads only. */
    public List<P> getPasses() {
        return passes;
    }

    /** Returns the pass that has visited no slot yet, which is added if necessary. */
    public P getOrAddPass() {
        if (passes.size() < (nextSlot == FIRST_SLOT ? 1 : 2)) {
            passes.add(passFactory.get());
        }
        return passes.get(passes.size() - 1);
    }

    /** Visits slots up to and including {@code lastSlot} while {@code pacer} has a budget. */
    public void runBatch(BatchScheduler pacer, int lastSlot, ObjIntConsumer<P> slotVisitor, Consumer<P> onPassEnd) {
        while (isActive() && pacer.hasBudget()) {
            P pass = passes.get(0);
            while (nextSlot <= lastSlot && pacer.hasBudget()) {
                pacer.spendSlot();
                slotVisitor.accept(pass, nextSlot++);
            }
            if (nextSlot > lastSlot) {
                nextSlot = FIRST_SLOT;
                onPassEnd.accept(passes.remove(0));
            }
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(nextSlot);
        Snapshots.writeEach(output, passes, pass -> pass.writeSnapshot(output));
    }

    public void readSnapshot(DataInput input) throws IOException {
        nextSlot = input.readInt();
        Snapshots.readEach(input, () -> {
            P pass = passFactory.get();
            pass.readSnapshot(input);
            passes.add(pass);
        });
    }
}
