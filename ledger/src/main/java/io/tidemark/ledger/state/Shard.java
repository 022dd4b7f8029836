package io.tidemark.ledger.state;

import io.tidemark.escrow.lender.Lender;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.usage.ReportedUses;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.channel.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.MutableLong;

/** What the components of one {@code Ledger} share: its identity, the entry's time, the pools and the channels. */
public final class Shard {
    public final int index;
    public final GroupLayout layout;
    public final OpeningAllocation opening;
    public final ExchangeSettings settings;
    public final Lender lender;
    public final Outbox outbox;
    public final MessageWriter writer;
    public final ReportedUses uses;
    private final Map<LedgerCounter, MutableLong> counters = new EnumMap<>(LedgerCounter.class);
    private long nowNs;
    private long wallTimeUs;

    public Shard(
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
        uses = new ReportedUses(layout.gatewayCount());
        lender = new Lender(layout, opening, policy, outbox, this::getInitialCapacity);
        for (LedgerCounter counter : LedgerCounter.values()) {
            counters.put(counter, new MutableLong());
        }
    }

    public void beginEntry(long logTimeNs, long entryWallTimeUs) {
        nowNs = logTimeNs;
        wallTimeUs = entryWallTimeUs;
        lender.beginEntry(logTimeNs);
    }

    public long getNowNs() {
        return nowNs;
    }

    public long getWallTimeUs() {
        return wallTimeUs;
    }

    public ReferenceData getReferenceData() {
        return settings.getReferenceData();
    }

    /** Returns whether this shard owns the member or the account group with index {@code owner}. */
    public boolean isOwnerOf(int owner) {
        return owner >= 0 && layout.getOwnerShard(owner) == index;
    }

    /** Returns the indexes of the members or the account groups that this shard owns. */
    public IntStream listOwners(LimitScope scope) {
        int ownerCount = scope == LimitScope.MEMBER
                ? getReferenceData().getMemberCount()
                : getReferenceData().getGroupCount();
        return IntStream.range(0, ownerCount).filter(this::isOwnerOf);
    }

    public Pool getFundsPool(LedgerMember member) {
        return lender.getPool(ResourceIds.getFunds(member.index));
    }

    public MutableLong getCounter(LedgerCounter counter) {
        return Objects.requireNonNull(counters.get(counter));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nowNs);
        settings.writeSnapshot(output);
        lender.writeSnapshot(output);
        Snapshots.writeEach(output, counters.keySet(), counter -> {
            output.writeUTF(counter.name());
            output.writeLong(getCounter(counter).get());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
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
