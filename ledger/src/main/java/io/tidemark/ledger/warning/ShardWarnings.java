package io.tidemark.ledger.warning;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.usage.ChangedResources;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UsageQuery;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.Warning;
import io.tidemark.reference.warning.WarningBoard;
import io.tidemark.reference.warning.WarningLevels;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.agrona.concurrent.UnsafeBuffer;

/** Reviews the changed funds and position limits in short passes, and sends each change of a level to all gateways. */
public final class ShardWarnings {
    private static final long PASS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Every warning is reviewed this often, because its level may fall without a further change. */
    private static final long SWEEP_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    // An entry reviews resources for about 0.1 ms. A member's funds take a step for each gateway, and so does a changed
    // level.
    private static final int STEPS_PER_ENTRY = 1_024;
    private static final long ENTRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Shard shard;
    private final Members members;
    private final IntPredicate isInMarginCall;
    private final ChangedResources changes;
    private final ResourceUses uses;
    private final WarningBoard board = new WarningBoard(this::sendChange);

    private long nextPassNs;

    /** Is 0 before the first entry of this release. */
    private long nextSweepNs;

    /** The resources that the current pass has yet to review. */
    private long remainingCount;

    public ShardWarnings(Shard shard, Members members, IntPredicate isInMarginCall) {
        this.shard = shard;
        this.members = members;
        this.isInMarginCall = isInMarginCall;
        changes = shard.uses.changes;
        uses = new ResourceUses(shard, members);
        shard.lender.setUseEstimator(pool -> uses.computeUse(pool.getResource()));
    }

    public UsageQuery.UsageReader createReader() {
        return new ShardUsageReader(shard, members, uses, board);
    }

    /** Follows the start and the end of a margin call, which are reported without a delay. */
    public void reviewMarginCall(LedgerMember member) {
        board.setLevel(
                LimitKey.createForMoney(Scope.MEMBER, member.index, LimitKind.MARGIN_CALL),
                members.computeRequirement(member),
                member.getMarkedEquity(),
                isInMarginCall.test(member.index) ? LimitUse.MARGIN_CALL_LEVEL : 0,
                shard.getNowNs(),
                shard.getWallTimeUs());
    }

    public void endEntry() {
        long nowNs = shard.getNowNs();
        if (nextSweepNs == 0) {
            addOpeningState();
        }
        if (nowNs >= nextSweepNs) {
            nextSweepNs = nowNs + SWEEP_INTERVAL_NS;
            board.viewActiveKeys().forEach(key -> changes.addResource(ResourceUses.toResource(key)));
        }
        if (nowNs >= nextPassNs && changes.getResourceCount() > 0) {
            nextPassNs = nowNs + PASS_INTERVAL_NS;
            remainingCount = changes.getResourceCount();
        }
        for (int stepCount = 0; remainingCount > 0 && stepCount < STEPS_PER_ENTRY; remainingCount--) {
            stepCount += reviewResource(changes.removeOldest());
        }
    }

    /** The sweep needs no deadline, because the probes of the engines cause an entry every 0.5 s. */
    public long getNextDeadlineNs() {
        if (remainingCount > 0) {
            return shard.getNowNs() + ENTRY_INTERVAL_NS;
        }
        return changes.getResourceCount() > 0 ? nextPassNs : StateMachine.NO_DEADLINE;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, nextPassNs, nextSweepNs, remainingCount);
        shard.uses.writeSnapshot(output);
        board.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        nextPassNs = input.readLong();
        nextSweepNs = input.readLong();
        remainingCount = input.readLong();
        shard.uses.readSnapshot(input);
        board.readSnapshot(input);
    }

    /** Carried positions, and those of an earlier release, can be beyond a threshold from the start. */
    private void addOpeningState() {
        for (LedgerMember member : members.listMembers()) {
            changes.addResource(ResourceIds.getFunds(member.index));
            if (isInMarginCall.test(member.index)) {
                reviewMarginCall(member);
            }
        }
        shard.lender.viewUsedResources(shard.index).stream()
                .flatMap(List::stream)
                .filter(resource -> !ResourceIds.isFunds(resource)
                        && WarningLevels.computeReachedLevel(uses.computeUse(resource), uses.getLimit(resource)) > 0)
                .sorted()
                .forEach(changes::addResource);
    }

    /** Returns the number of steps that it took. */
    private int reviewResource(long resource) {
        long used = uses.computeUse(resource);
        long limit = uses.getLimit(resource);
        long changeCount = board.getChangeCount();
        board.updateUse(ResourceUses.toKey(resource), used, limit, shard.getNowNs(), shard.getWallTimeUs());
        return ResourceIds.isFunds(resource) || board.getChangeCount() != changeCount
                ? 1 + shard.layout.gatewayCount()
                : 1;
    }

    private void sendChange(Warning warning) {
        var message = new UnsafeBuffer(warning.encodeChange());
        shard.layout
                .listGroups(Role.GATEWAY)
                .forEach(gateway -> shard.outbox.send(gateway, message, 0, message.capacity()));
    }
}
