package io.tidemark.ledger.usage;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.FrozenReportDecoder;
import io.tidemark.protocol.wire.WorkingLotsChangeDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongCounterMap;

/** The frozen funds and the working lots, as of the latest reports and the fills since. Only warnings and queries depend on them. */
public final class ReportedUses {
    private static final int FIRST_VERSION_WITH_WORKING_LOTS = 5;

    public final ChangedResources changes = new ChangedResources();

    private final FrozenReportDecoder frozenDecoder = new FrozenReportDecoder();
    private final WorkingLotsChangeDecoder lotsDecoder = new WorkingLotsChangeDecoder();

    /** A sum is negative while the report of an incoming order's fill is missing. */
    private final Long2LongCounterMap workingLotsByResource = new Long2LongCounterMap(0);

    /** By gateway, the epoch of its latest report. */
    private final long[] epochs;

    /** By member and gateway, the {@code total} of the latest {@code FrozenReport}. */
    private final Int2ObjectHashMap<long[]> totalsByMember = new Int2ObjectHashMap<>();

    public ReportedUses(int gatewayCount) {
        epochs = new long[gatewayCount];
    }

    public void onFrozenReport(int gateway, DirectBuffer buffer, int offset) {
        FrozenReportDecoder report = Messages.wrapDecoder(frozenDecoder, buffer, offset);
        if (report.epoch() != epochs[gateway]) {
            epochs[gateway] = report.epoch();
            totalsByMember.values().forEach(totals -> totals[gateway] = 0);
        }
        for (FrozenReportDecoder.MembersDecoder row : report.members()) {
            getOrAddTotals(row.member())[gateway] = row.total();
            changes.addResource(ResourceIds.getFunds(row.member()));
        }
    }

    public void onWorkingLotsChange(DirectBuffer buffer, int offset) {
        for (WorkingLotsChangeDecoder.LimitsDecoder row :
                Messages.wrapDecoder(lotsDecoder, buffer, offset).limits()) {
            workingLotsByResource.addAndGet(row.resource(), row.weightedLots());
            changes.addResource(row.resource());
        }
    }

    /** Follows a fill under the position limit {@code resource}. */
    public void onFill(long resource, FillReportDecoder fill, int weight) {
        if (fill.effect() == Effect.OPEN && fill.actingVersion() >= FIRST_VERSION_WITH_WORKING_LOTS) {
            workingLotsByResource.addAndGet(resource, -(long) fill.quantity() * weight);
        }
        changes.addResource(resource);
    }

    public long getWorkingLots(long resource) {
        return Math.max(0, workingLotsByResource.get(resource));
    }

    /** Returns what the gateways freeze of the funds {@code pool}. A fill counts as frozen until the shard has it, and never beyond that. */
    public long sumFrozen(Pool pool) {
        long[] totals = totalsByMember.get(ResourceIds.getOwner(pool.getResource()));
        long sum = 0;
        for (int gateway = 0; totals != null && gateway < totals.length; gateway++) {
            if (totals[gateway] != 0) {
                int epoch = (int) epochs[gateway];
                long frozen = totals[gateway] - pool.sumFilledFreezes(gateway, epoch);
                sum += Math.max(0, Math.min(frozen, pool.getCommitted(gateway, epoch)));
            }
        }
        return sum;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        changes.writeSnapshot(output);
        Map<Long, Long> workingLots = new TreeMap<>();
        workingLotsByResource.forEach(workingLots::put);
        Snapshots.writeEach(
                output,
                workingLots.entrySet(),
                entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
        Snapshots.writeEach(output, new TreeMap<>(totalsByMember).entrySet(), entry -> {
            output.writeInt(entry.getKey());
            Snapshots.writeLongs(output, entry.getValue());
        });
        Snapshots.writeEach(
                output,
                IntStream.range(0, epochs.length)
                        .filter(gateway -> epochs[gateway] != 0)
                        .boxed()
                        .toList(),
                gateway -> {
                    output.writeInt(gateway);
                    output.writeLong(epochs[gateway]);
                });
    }

    public void readSnapshot(DataInput input) throws IOException {
        changes.readSnapshot(input);
        Snapshots.readEach(input, () -> workingLotsByResource.addAndGet(input.readLong(), input.readLong()));
        Snapshots.readEach(input, () -> Snapshots.readLongs(input, getOrAddTotals(input.readInt())));
        Snapshots.readEach(input, () -> epochs[input.readInt()] = input.readLong());
    }

    private long[] getOrAddTotals(int member) {
        return totalsByMember.computeIfAbsent(member, key -> new long[epochs.length]);
    }
}
