package io.tidemark.ledger;

import io.tidemark.ledger.command.MarkSource;
import io.tidemark.margin.Anchor;
import io.tidemark.margin.MarkEvents;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CommandMarkDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Shard 0's latest mark command for each contract. Later commands build on it, also while its engine has not reported it. */
final class CommandedMarks implements MarkSource {
    private final Shard shard;
    private final Marks marks;
    private final MarkEvents events;
    private final IntSupplier tradingDay;
    private final Map<Integer, Anchor> anchorsByContract = new TreeMap<>();

    CommandedMarks(Shard shard, Marks marks, IntSupplier tradingDay) {
        this.shard = shard;
        this.marks = marks;
        this.tradingDay = tradingDay;
        events = marks.getEvents();
    }

    void addCommand(CommandMarkDecoder mark) {
        events.observeStamp(mark.contract(), mark.commandStamp());
        anchorsByContract.put(
                mark.contract(), createAnchor(tradingDay.getAsInt() - 1, mark.commandStamp(), mark.price()));
    }

    @Override
    public long getPrice(int contract) {
        Anchor pending = findPendingAnchor(contract);
        return pending == null ? marks.getPrice(contract) : pending.price();
    }

    @Override
    public long getNextCommandStamp(int contract) {
        return events.getNextStamp(contract, shard.getWallTimeUs());
    }

    @Override
    public int getNextLimitVersion() {
        return marks.getNextLimitVersion();
    }

    @Override
    public @Nullable AnchoredContract findLead(int product) {
        return Arrays.stream(events.getContracts(product))
                .filter(contract -> !shard.getReferenceData().isExpired(contract))
                .boxed()
                .reduce((first, second) ->
                        events.isLargerThan(second, events.getOpenInterest(second), first) ? second : first)
                .map(lead -> new AnchoredContract(lead, selectAnchor(lead)))
                .orElse(null);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, anchorsByContract.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeInt(entry.getValue().closedDay());
            Snapshots.writeLongs(
                    output, entry.getValue().commandStamp(), entry.getValue().price());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input,
                () -> anchorsByContract.put(
                        input.readInt(), createAnchor(input.readInt(), input.readLong(), input.readLong())));
    }

    /** The engine's stamp will be later than {@code commandStamp}, so its anchor is newer than this one. */
    private static Anchor createAnchor(int closedDay, long commandStamp, long price) {
        return new Anchor(closedDay, commandStamp, commandStamp, price, /* openInterest= */ 0);
    }

    private Anchor selectAnchor(int lead) {
        Anchor pending = findPendingAnchor(lead);
        if (pending != null) {
            return pending.withImpliedPrice(pending.price() - marks.getBasis(lead), marks.getBasis(lead));
        }
        Anchor anchor = events.getAnchor(lead);
        if (anchor.impliedPrice() == anchor.price() && !marks.hasOwnMark(lead)) {
            return anchor;
        }
        return createAnchor(tradingDay.getAsInt() - 1, getNextCommandStamp(lead), marks.getPrice(lead))
                .withImpliedPrice(marks.computeLeadAverage(lead), marks.getBasis(lead));
    }

    private @Nullable Anchor findPendingAnchor(int contract) {
        Anchor anchor = anchorsByContract.get(contract);
        return anchor != null && anchor.isNewerThan(events.getAnchor(contract)) ? anchor : null;
    }
}
