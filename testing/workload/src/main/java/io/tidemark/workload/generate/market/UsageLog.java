package io.tidemark.workload.generate.market;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Turns the changes of a {@link Market}'s orders into updates of its {@link Usage}, which is shared with other markets. */
final class UsageLog {
    private final ReferenceData referenceData;
    private List<Usage.Update> updates = new ArrayList<>();
    private long nowUs;

    UsageLog(ReferenceData referenceData) {
        this.referenceData = referenceData;
    }

    long getTimeUs() {
        return nowUs;
    }

    /** Returns the updates since the previous call. */
    List<Usage.Update> takeUpdates() {
        List<Usage.Update> taken = updates;
        updates = new ArrayList<>(taken.size());
        return taken;
    }

    void advanceTime(long timeUs) {
        nowUs = timeUs;
    }

    /** Freezes the open lots of an opening order or a quote at its current price, in place of its earlier freeze. */
    void freezeOrder(ModelOrder order, long mark) {
        if (order.opening || order.isQuote) {
            Contract contract = referenceData.getContract(order.contract);
            long lotCents =
                    referenceData.computeLotMargin(order.contract, contract.selectFreezePrice(order.price, mark));
            updates.add(setFreeze(order, order.openLots, lotCents, /* recordsPeak= */ true));
        }
    }

    void convertToOpening(ModelOrder close) {
        close.opening = true;
        updates.add(new Usage.Change(
                nowUs,
                close.account,
                close.contract,
                close.buy,
                /* cents= */ 0,
                close.frozenLots,
                /* recordsPeak= */ false));
    }

    void releaseOrder(ModelOrder order) {
        updates.add(setFreeze(order, 0, 0, /* recordsPeak= */ false));
    }

    void applyFill(ModelOrder order, long lots, long price) {
        long remainingLots = Math.max(0, order.frozenLots - lots);
        Usage.Change change = setFreeze(order, remainingLots, order.lotFreezeCents, /* recordsPeak= */ false);
        boolean isOpening = order.opening;
        addCall(nowUs, target -> target.applyFill(change, isOpening, lots, price));
    }

    void addCall(long timeUs, Consumer<Usage> action) {
        updates.add(new Usage.Call(timeUs, action));
    }

    private Usage.Change setFreeze(ModelOrder order, long lots, long lotCents, boolean recordsPeak) {
        long addedCents = lots * lotCents - order.frozenLots * order.lotFreezeCents;
        long addedLots = order.opening ? lots - order.frozenLots : 0;
        order.frozenLots = lots;
        order.lotFreezeCents = lotCents;
        return new Usage.Change(nowUs, order.account, order.contract, order.buy, addedCents, addedLots, recordsPeak);
    }
}
