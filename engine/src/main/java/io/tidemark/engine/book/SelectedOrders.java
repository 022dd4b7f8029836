package io.tidemark.engine.book;

import io.tidemark.escrow.batch.SlotScan;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.SelectionTable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * The live orders that {@code BulkCancels} has selected and not ended yet. The matcher ends such an order instead of trading
 * it, so a selection takes effect in the entry that carries it.
 */
public final class SelectedOrders {
    /** A message that must follow the last cancel of a pass. */
    public record Completion(Kind kind, int group, long number) {
        public enum Kind {
            BARRIER,
            DAY_CLOSED,
            CHANGE_ACK
        }
    }

    /** The work of one pass over all orders. */
    public static final class Pass implements SlotScan.Pass {
        public final SelectionTable selections = new SelectionTable();
        public final List<Completion> completions = new ArrayList<>();

        /** By gateway, the sequence bound of its orders with cancel on disconnect. */
        public final Long2LongHashMap disconnectBounds = new Long2LongHashMap(/* missingValue= */ 0);

        /** Orders with a lower sequence number have expired. */
        public long expiryBound;

        public boolean isPartOfChange;
        public boolean anticipatesTopUps;

        @Override
        public void writeSnapshot(DataOutput output) throws IOException {
            selections.writeSnapshot(output);
            Snapshots.writeEach(
                    output,
                    new TreeMap<>(disconnectBounds).entrySet(),
                    entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
            output.writeLong(expiryBound);
            output.writeBoolean(isPartOfChange);
            output.writeBoolean(anticipatesTopUps);
            Snapshots.writeEach(output, completions, completion -> {
                output.writeUTF(completion.kind.name());
                output.writeInt(completion.group);
                output.writeLong(completion.number);
            });
        }

        @Override
        public void readSnapshot(DataInput input) throws IOException {
            selections.readSnapshot(input);
            Snapshots.readEach(input, () -> disconnectBounds.put(input.readLong(), input.readLong()));
            expiryBound = input.readLong();
            isPartOfChange = input.readBoolean();
            anticipatesTopUps = input.readBoolean();
            Snapshots.readEach(
                    input,
                    () -> completions.add(new Completion(
                            Completion.Kind.valueOf(input.readUTF()), input.readInt(), input.readLong())));
        }
    }

    public final SlotScan<Pass> scan = new SlotScan<>(Pass::new);

    private final ExchangeSettings settings;
    private final int[] firstUnfencedEpochs;

    /** Only reads {@code firstUnfencedEpochs}, which is by gateway. */
    public SelectedOrders(ExchangeSettings settings, int[] firstUnfencedEpochs) {
        this.settings = settings;
        this.firstUnfencedEpochs = firstUnfencedEpochs;
    }

    /** Returns why the order must end, or {@code NONE}. */
    public Reason findReason(BookOrder order) {
        return scan.isActive() ? searchPasses(order) : Reason.NONE;
    }

    private Reason searchPasses(BookOrder order) {
        if (order.getEpoch() < firstUnfencedEpochs[order.getGateway()]) {
            return Reason.GATEWAY_FENCED;
        }
        List<Pass> passes = scan.getPasses();
        for (int index = 0; index < passes.size(); index++) {
            Pass pass = passes.get(index);
            Reason reason = pass.selections.findReason(
                    settings.getReferenceData(),
                    order.getAccount(),
                    order.getContract(),
                    order.isBuy(),
                    order.getSequence());
            if (reason != Reason.NONE && !order.isDeskOrder()) {
                return reason;
            } else if (order.getSequence() < pass.expiryBound) {
                return Reason.EXPIRED;
            } else if (order.cancelsOnDisconnect()
                    && order.getSequence() < pass.disconnectBounds.get(order.getGateway())) {
                return Reason.DISCONNECTED;
            }
        }
        return Reason.NONE;
    }
}
