package io.tidemark.ledger.change;

import io.tidemark.control.ChangePlan;
import io.tidemark.control.ChangeSubjects;
import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.settlement.NegativeBalances;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ChangeAckDecoder;
import io.tidemark.protocol.wire.ChangeEndEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.AccountLimitStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.agrona.concurrent.UnsafeBuffer;

/** The progress of one {@link ChangePlan} through its stages. */
final class Rollout {
    final long changeNumber;
    final String key;
    final ChangePlan plan;
    final ChangeSubjects subjects;

    /** The groups of the current stage that have not applied the change. */
    private final BitSet unappliedGroups = new BitSet();

    /** The groups of all started stages that have not finished the work that the change causes. */
    private final BitSet incompleteGroups = new BitSet();

    private int startedStageCount;
    private int exceededLimitCount;

    Rollout(long changeNumber, String key, ChangePlan plan, ReferenceData referenceData) {
        this.changeNumber = changeNumber;
        this.key = key;
        this.plan = plan;
        subjects = new ChangeSubjects(plan, referenceData);
    }

    void onAck(int group, ChangeAckDecoder ack) {
        unappliedGroups.clear(group);
        if (ack.complete() == Flag.TRUE) {
            incompleteGroups.clear(group);
            exceededLimitCount += ack.exceededLimitCount();
        }
    }

    /** Follows the result of the engine that has carried out the plan. */
    void onResult(int engineGroup) {
        unappliedGroups.clear(engineGroup);
        incompleteGroups.clear(engineGroup);
    }

    /** Starts each stage whose predecessor is done, until {@code maxStageCount} have started. */
    void advanceStages(Shard shard, int maxStageCount) {
        while (startedStageCount < Math.min(maxStageCount, plan.stages().size()) && isStageDone()) {
            startStage(shard);
        }
    }

    private boolean isStageDone() {
        boolean opensNextDay = plan.kind() == ChangePlan.Kind.SETTLEMENT
                && startedStageCount == plan.stages().size() - 1;
        return plan.kind() == ChangePlan.Kind.SETTING
                || plan.kind() == ChangePlan.Kind.MARK
                || (opensNextDay || subjects.canLowerHedgeCredit() ? incompleteGroups : unappliedGroups).isEmpty();
    }

    private void startStage(Shard shard) {
        BitSet stage = plan.stages().get(startedStageCount++);
        unappliedGroups.or(stage);
        incompleteGroups.or(stage);
        if (plan.kind() == ChangePlan.Kind.POSITION) {
            return;
        }
        stage.stream().forEach(group -> {
            if (group != shard.layout.getShardGroup(shard.index)) {
                plan.messages().stream()
                        .map(UnsafeBuffer::new)
                        .filter(message -> AccountLimitStore.isAddressedTo(message, group))
                        .forEach(message -> shard.outbox.send(group, message, 0, message.capacity()));
                shard.writer.send(
                        group, shard.writer.begin(new ChangeEndEncoder()).changeNumber(changeNumber));
            }
        });
    }

    boolean areAllStagesStarted() {
        return startedStageCount == plan.stages().size();
    }

    int getStartedStageCount() {
        return startedStageCount;
    }

    /**
     * A lost gateway is not awaited: the change waits in its channel, and the outcome says so. A change of a user is the exception,
     * because that gateway still serves its queries and cancels.
     */
    boolean isComplete(GroupLayout layout, GrantedLeases leases) {
        return areAllStagesStarted()
                && incompleteGroups.stream()
                        .allMatch(group -> !plan.mayRevokeAccess()
                                && layout.getRole(group) == Role.GATEWAY
                                && leases.isLost(group));
    }

    String describeProgress(GroupLayout layout) {
        return "waiting for " + (incompleteGroups.isEmpty() ? "an earlier change" : describeIncompleteGroups(layout));
    }

    String describeOutcome(GroupLayout layout, NegativeBalances deficits) {
        List<String> remarks = new ArrayList<>();
        if (plan.kind() == ChangePlan.Kind.SETTLEMENT
                && !deficits.describeDeficits().isEmpty()) {
            remarks.add(deficits.describeDeficits());
        }
        if (exceededLimitCount > 0) {
            remarks.add("positions exceed the " + (plan.kind() == ChangePlan.Kind.SETTING ? "new " : "") + "limit on "
                    + exceededLimitCount + (exceededLimitCount == 1 ? " side" : " sides")
                    + ", where opening orders are blocked");
        }
        if (!incompleteGroups.isEmpty()) {
            remarks.add("queued for the fenced " + describeIncompleteGroups(layout));
        }
        return String.join("; ", remarks);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(changeNumber);
        output.writeUTF(key);
        plan.writeSnapshot(output);
        Snapshots.writeBits(output, unappliedGroups);
        Snapshots.writeBits(output, incompleteGroups);
        output.writeInt(startedStageCount);
        output.writeInt(exceededLimitCount);
    }

    static Rollout readSnapshot(DataInput input, ReferenceData referenceData) throws IOException {
        Rollout rollout = new Rollout(input.readLong(), input.readUTF(), ChangePlan.readSnapshot(input), referenceData);
        Snapshots.readBits(input, rollout.unappliedGroups);
        Snapshots.readBits(input, rollout.incompleteGroups);
        rollout.startedStageCount = input.readInt();
        rollout.exceededLimitCount = input.readInt();
        return rollout;
    }

    private String describeIncompleteGroups(GroupLayout layout) {
        return incompleteGroups.stream().mapToObj(layout::getGroupName).collect(Collectors.joining(", "));
    }
}
