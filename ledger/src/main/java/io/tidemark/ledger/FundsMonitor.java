package io.tidemark.ledger;

import io.tidemark.escrow.Pool;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.MarginCallStatusEncoder;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** Turns members' figures into pool targets, margin calls and shortfall cancels. */
final class FundsMonitor {
    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final Corrector corrector;
    private final Leases leases;

    /** The members whose figures changed in this entry, and those in one of the two maps. */
    private final BitSet membersToReview = new BitSet();

    private final BitSet membersInMarginCall = new BitSet();

    /** By member, the version of the marks at which a margin call must be confirmed. */
    private final Map<Integer, Long> unconfirmedMarginCalls = new TreeMap<>();

    private final Map<Integer, Shortfall> shortfalls = new TreeMap<>();

    FundsMonitor(Shard shard, Marks marks, Members members, Corrector corrector, Leases leases) {
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        this.corrector = corrector;
        this.leases = leases;
    }

    /** Must follow every change of the member's cash, profit or requirement. */
    void onFiguresChanged(MemberState member) {
        shard.lender.setTargets(shard.getFundsPool(member), member.getTargetEquity(), member.getRequirement());
        membersToReview.set(member.index);
    }

    void reviewMembers() {
        for (int index = membersToReview.nextSetBit(0); index >= 0; index = membersToReview.nextSetBit(index + 1)) {
            MemberState member = members.getMember(index);
            reviewMarginCall(member);
            reviewShortfall(member);
            membersToReview.set(index, unconfirmedMarginCalls.containsKey(index) || shortfalls.containsKey(index));
        }
    }

    int getMarginCallCount() {
        return membersInMarginCall.cardinality();
    }

    long getNextDeadlineNs() {
        long deadlineNs = StateMachine.NO_DEADLINE;
        for (Shortfall shortfall : shortfalls.values()) {
            deadlineNs = Math.min(deadlineNs, shortfall.getNextDeadlineNs());
        }
        return deadlineNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, membersToReview);
        Snapshots.writeBits(output, membersInMarginCall);
        Snapshots.writeEach(output, unconfirmedMarginCalls.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
        Snapshots.writeEach(output, shortfalls.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            entry.getValue().writeSnapshot(output);
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, membersToReview);
        Snapshots.readBits(input, membersInMarginCall);
        Snapshots.readEach(input, () -> unconfirmedMarginCalls.put(input.readInt(), input.readLong()));
        Snapshots.readEach(
                input,
                () -> getOrAddShortfall(members.getMember(input.readInt())).readSnapshot(input));
    }

    /** A fill looks like a loss at marks that are older than it, so a margin call starts only at the latest marks. */
    private void reviewMarginCall(MemberState member) {
        boolean isInMarginCall = member.getMarginCall() > 0;
        if (isInMarginCall && !membersInMarginCall.get(member.index)) {
            long version = unconfirmedMarginCalls.computeIfAbsent(member.index, index -> marks.getVersion());
            if (!corrector.requireVersion(member, version)) {
                return;
            }
            shard.getCounter(LedgerCounter.MARGIN_CALLS_TOTAL).increment();
        }
        unconfirmedMarginCalls.remove(member.index);
        if (isInMarginCall != membersInMarginCall.get(member.index)) {
            membersInMarginCall.set(member.index, isInMarginCall);
            MarginCallStatusEncoder status = shard.writer
                    .begin(new MarginCallStatusEncoder())
                    .member(member.index)
                    .inMarginCall(Messages.toFlag(isInMarginCall));
            for (int gateway = 0; gateway < shard.layout.gatewayCount(); gateway++) {
                shard.writer.send(gateway, status);
            }
        }
    }

    private void reviewShortfall(MemberState member) {
        Pool pool = shard.getFundsPool(member);
        long outstanding = pool.getCapacity() - pool.getFree() - pool.getSettled();
        if (outstanding > 0 && member.getRequirement() + outstanding > member.getMarkedEquity()) {
            getOrAddShortfall(member).reviewExcess(marks, corrector);
        } else {
            shortfalls.remove(member.index);
        }
    }

    private Shortfall getOrAddShortfall(MemberState member) {
        return shortfalls.computeIfAbsent(member.index, index -> new Shortfall(shard, leases, member));
    }
}
