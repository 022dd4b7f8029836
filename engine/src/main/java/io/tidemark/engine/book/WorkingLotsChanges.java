package io.tidemark.engine.book;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.WorkingLotsChangeEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.MutableInteger;

/**
 * Tells the shards how the resting opening lots of each position limit have changed, for their warnings. A shard subtracts each opening
 * fill itself, so that no lot counts as both held and working. The order path only adds to a small table, which a timer empties.
 */
public final class WorkingLotsChanges {
    private static final long REPORT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final int MAX_ROWS_PER_MESSAGE = 2_000;
    private static final int INITIAL_CAPACITY = 1 << 12;

    private final GroupLayout layout;
    private final ExchangeSettings settings;
    private final MessageSink sink;
    private final MessageWriter writer;
    private final WorkingLotsChangeEncoder encoder = new WorkingLotsChangeEncoder();

    /** The weighted lots that are not reported yet. It has no entry of 0. */
    private final Long2LongCounterMap lotsByResource =
            new Long2LongCounterMap(INITIAL_CAPACITY, Hashing.DEFAULT_LOAD_FACTOR, 0);

    private long[] sortedResources = new long[INITIAL_CAPACITY];
    private long reportTimeNs = StateMachine.NO_DEADLINE;

    public WorkingLotsChanges(GroupLayout layout, ExchangeSettings settings, MessageSink sink, MessageWriter writer) {
        this.layout = layout;
        this.settings = settings;
        this.sink = sink;
        this.writer = writer;
    }

    /** Adds the open lots of {@code order} if it rests, or removes them if {@code sign} is -1. Both calls enclose a change of a resting order. */
    public void countRestingLots(BookOrder order, int sign) {
        if (order.isResting()) {
            addLots(order, sign * order.getOpenQuantity());
        }
    }

    /** Offsets what the shard subtracts for a fill of an order that does not rest. */
    public void countIncomingFill(BookOrder order, int quantity) {
        addLots(order, quantity);
    }

    public void endEntry(long nowNs) {
        if (nowNs >= reportTimeNs) {
            int count = sortResources();
            layout.listGroups(Role.LEDGER).filter(sink::isResponsive).forEach(group -> sendChanges(group, count));
            reportTimeNs = StateMachine.NO_DEADLINE;
        }
        if (reportTimeNs == StateMachine.NO_DEADLINE && !lotsByResource.isEmpty()) {
            reportTimeNs = nowNs + REPORT_DELAY_NS;
        }
    }

    public long getNextDeadlineNs() {
        return reportTimeNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeBoolean(/* hasReports */ true);
        output.writeLong(reportTimeNs);
        int count = sortResources();
        output.writeInt(count);
        for (int index = 0; index < count; index++) {
            Snapshots.writeLongs(output, sortedResources[index], lotsByResource.get(sortedResources[index]));
        }
    }

    /** Follows the restore of the books, which counts all resting lots. An earlier release has reported none of them. */
    public void readSnapshot(DataInput input) throws IOException {
        if (input.readBoolean()) {
            lotsByResource.clear();
            reportTimeNs = input.readLong();
            Snapshots.readEach(input, () -> lotsByResource.addAndGet(input.readLong(), input.readLong()));
        }
    }

    private void addLots(BookOrder order, int lots) {
        if (lots == 0 || !order.isOpening()) {
            return;
        }
        ReferenceData data = settings.getReferenceData();
        Contract contract = data.getContract(order.getContract());
        long weightedLots = (long) lots * contract.weight();
        lotsByResource.addAndGet(
                ResourceIds.getMemberLimit(
                        data.getAccountMember(order.getAccount()), contract.product(), order.isBuy()),
                weightedLots);
        int group = data.getAccountGroup(order.getAccount());
        if (group != ReferenceData.NO_GROUP) {
            lotsByResource.addAndGet(ResourceIds.getGroupLimit(group, contract.product(), order.isBuy()), weightedLots);
        }
    }

    /** No output may depend on the order of a hash table. Returns the number of resources. */
    private int sortResources() {
        if (sortedResources.length < lotsByResource.size()) {
            sortedResources = new long[2 * lotsByResource.size()];
        }
        var count = new MutableInteger();
        lotsByResource.forEach((resource, lots) -> sortedResources[count.getAndIncrement()] = resource);
        Arrays.sort(sortedResources, 0, count.get());
        return count.get();
    }

    private void sendChanges(int shardGroup, int resourceCount) {
        for (int start = 0; start < resourceCount; start += MAX_ROWS_PER_MESSAGE) {
            WorkingLotsChangeEncoder.LimitsEncoder rows = writer.begin(encoder).limitsCount(MAX_ROWS_PER_MESSAGE);
            for (int index = start; index < Math.min(resourceCount, start + MAX_ROWS_PER_MESSAGE); index++) {
                long resource = sortedResources[index];
                if (layout.getShardGroup(layout.getOwnerShard(ResourceIds.getOwner(resource))) == shardGroup) {
                    rows.next().resource(resource).weightedLots(lotsByResource.remove(resource));
                }
            }
            if (rows.resetCountToIndex() > 0) {
                writer.send(shardGroup, encoder);
            }
        }
    }
}
