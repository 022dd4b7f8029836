package io.tidemark.ledger;

import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.escrow.Lender;
import io.tidemark.escrow.OpeningAllocation;
import io.tidemark.escrow.Pool;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.margin.LimitScope;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.settings.ExchangeSettings;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.replication.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.MutableLong;

/** What the components of one {@link Ledger} share: its identity, the entry's time, the pools and the channels. */
final class Shard {
    final int index;
    final GroupLayout layout;
    final OpeningAllocation opening;
    final ExchangeSettings settings;
    final Lender lender;
    final Outbox outbox;
    final MessageWriter writer;
    private final Map<LedgerCounter, MutableLong> counters = new EnumMap<>(LedgerCounter.class);
    private long nowNs;
    private long wallTimeUs;

    Shard(
            int index,
            GroupLayout layout,
            ReferenceData referenceData,
            OpeningAllocation opening,
            AllocationPolicy policy,
            Outbox outbox) {
        this.index = index;
        this.layout = layout;
        this.opening = opening;
        this.outbox = outbox;
        settings = new ExchangeSettings(referenceData);
        writer = new MessageWriter(outbox);
        lender = new Lender(layout, opening, policy, outbox, this::getInitialCapacity);
        for (LedgerCounter counter : LedgerCounter.values()) {
            counters.put(counter, new MutableLong());
        }
    }

    void beginEntry(long logTimeNs, long entryWallTimeUs) {
        nowNs = logTimeNs;
        wallTimeUs = entryWallTimeUs;
        lender.beginEntry(logTimeNs);
    }

    long getNowNs() {
        return nowNs;
    }

    long getWallTimeUs() {
        return wallTimeUs;
    }

    ReferenceData getReferenceData() {
        return settings.getReferenceData();
    }

    /** Returns whether this shard owns the member or the account group with index {@code owner}. */
    boolean isOwnerOf(int owner) {
        return owner >= 0 && layout.getOwnerShard(owner) == index;
    }

    /** Returns the indexes of the members or the account groups that this shard owns. */
    IntStream listOwners(LimitScope scope) {
        int ownerCount = scope == LimitScope.MEMBER
                ? getReferenceData().getMemberCount()
                : getReferenceData().getGroupCount();
        return IntStream.range(0, ownerCount).filter(this::isOwnerOf);
    }

    Pool getFundsPool(LedgerMember member) {
        return lender.getPool(ResourceIds.getFunds(member.index));
    }

    MutableLong getCounter(LedgerCounter counter) {
        return Objects.requireNonNull(counters.get(counter));
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nowNs);
        settings.writeSnapshot(output);
        lender.writeSnapshot(output);
        Snapshots.writeEach(output, counters.keySet(), counter -> {
            output.writeUTF(counter.name());
            output.writeLong(getCounter(counter).get());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        nowNs = input.readLong();
        settings.readSnapshot(input);
        lender.readSnapshot(input);
        Snapshots.readEach(
                input, () -> getCounter(LedgerCounter.valueOf(input.readUTF())).set(input.readLong()));
    }

    /** A funds pool is first used no later than the first change of its member's figures. */
    private long getInitialCapacity(long resource) {
        return ResourceIds.isFunds(resource)
                ? getReferenceData().getMember(ResourceIds.getOwner(resource)).equityCents()
                : OpeningAllocation.getPositionLimit(getReferenceData(), resource);
    }
}
