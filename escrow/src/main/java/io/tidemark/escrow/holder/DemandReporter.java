package io.tidemark.escrow.holder;

import io.tidemark.escrow.policy.LimitPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LimitDemandEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Tells the ledger where the demand for each position limit is. An engine sees every order that missed at its gateway, so
 * one report stands for all gateways, and they send none.
 */
public final class DemandReporter {
    private final GroupLayout layout;
    private final LimitPolicy policy;
    private final Holder holder;
    private final MessageSink sink;
    private final MessageWriter writer;
    private final LimitDemandEncoder encoder = new LimitDemandEncoder();
    private final Long2ObjectHashMap<LimitDemand> demandsByResource = new Long2ObjectHashMap<>();
    private final List<LimitDemand> demands = new ArrayList<>();
    private final long[] epochsByGateway;
    private final long reportIntervalNs;
    private long reportCount;

    public DemandReporter(GroupLayout layout, OpeningAllocation opening, Holder holder, MessageSink sink) {
        this.layout = layout;
        this.policy = opening.getLimitPolicy();
        this.holder = holder;
        this.sink = sink;
        writer = new MessageWriter(sink);
        epochsByGateway = new long[layout.gatewayCount()];
        reportIntervalNs = TimeUnit.MILLISECONDS.toNanos(policy.reportIntervalMs());
    }

    public LimitDemand getDemand(long resource) {
        LimitDemand demand = demandsByResource.get(resource);
        if (demand == null) {
            demand = new LimitDemand(holder.getSlice(resource), layout.gatewayCount());
            demandsByResource.put(resource, demand);
            demands.add(demand);
        }
        return demand;
    }

    /** Records that an order of {@code epoch} of {@code gateway} has taken {@code lots} from the engine's slice. */
    public void recordMiss(LimitDemand demand, int gateway, int epoch, long lots, long nowNs) {
        epochsByGateway[gateway] = Math.max(epochsByGateway[gateway], epoch);
        demand.frozen += lots;
        demand.peakFrozen = Math.max(demand.peakFrozen, demand.frozen);
        // Until the lots of the last report have moved, a miss says nothing about the new slices.
        if (nowNs - reportIntervalNs / 2 >= demand.lastReportTimeNs) {
            demand.missCounts[gateway]++;
            demand.missTotal++;
        }
        if (demand.missTotal >= policy.reportMissCount() && nowNs - reportIntervalNs >= demand.lastReportTimeNs) {
            sendReport(demand, /* includesMisses= */ true);
            demand.lastReportTimeNs = nowNs;
            demand.missTotal = 0;
            demand.peakFrozen = demand.frozen;
        } else if (demand.frozen > demand.slice.idle && demand.frozen - demand.frozen / 4 > demand.reportedPeakFrozen) {
            sendReport(demand, /* includesMisses= */ false);
        }
    }

    /** Records that {@code lots} of a live order were filled or released. */
    public void recordEnd(LimitDemand demand, long lots) {
        demand.frozen -= lots;
    }

    public long getReportCount() {
        return reportCount;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(reportCount);
        Snapshots.writeLongs(output, epochsByGateway);
        Snapshots.writeEach(output, demands, demand -> {
            output.writeLong(demand.slice.resource);
            demand.writeSnapshot(output);
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        reportCount = input.readLong();
        Snapshots.readLongs(input, epochsByGateway);
        Snapshots.readEach(input, () -> getDemand(input.readLong()).readSnapshot(input));
    }

    private void sendReport(LimitDemand demand, boolean includesMisses) {
        int gatewayCount = 0;
        for (int missCount : demand.missCounts) {
            gatewayCount += includesMisses && missCount > 0 ? 1 : 0;
        }
        LimitDemandEncoder.MissesEncoder misses = writer.begin(encoder)
                .resource(demand.slice.resource)
                .peakFrozen(demand.peakFrozen)
                .missesCount(gatewayCount);
        for (int gateway = 0; includesMisses && gateway < demand.missCounts.length; gateway++) {
            if (demand.missCounts[gateway] > 0) {
                misses.next()
                        .gateway(gateway)
                        .epoch((int) epochsByGateway[gateway])
                        .missCount(demand.missCounts[gateway]);
                demand.missCounts[gateway] = 0;
            }
        }
        demand.reportedPeakFrozen = demand.peakFrozen;
        int shardGroup = layout.getShardGroup(layout.getOwnerShard(ResourceIds.getOwner(demand.slice.resource)));
        if (!sink.isFull(shardGroup)) {
            writer.send(shardGroup, encoder);
            reportCount++;
        }
    }
}
