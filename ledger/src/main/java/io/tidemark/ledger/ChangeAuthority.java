package io.tidemark.ledger;

import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.ChangeAckDecoder;
import io.tidemark.protocol.wire.LoggedCommandDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Shard 0's part in operators' commands: it validates each once, records it and rolls it out to the other groups. */
final class ChangeAuthority {
    /** Per kind of plan, so that stalled reference changes never keep a kill switch from being accepted. */
    static final int MAX_ROLLOUT_COUNT = 1_000;

    private final Shard shard;
    private final CommandPlanner planner;
    private final ChangeReceiver receiver;
    private final ChangeLog changeLog;
    private final Leases leases;
    private final Map<Long, Rollout> rolloutsByNumber = new TreeMap<>();
    private long changeCount;

    ChangeAuthority(Shard shard, CommandPlanner planner, ChangeReceiver receiver, ChangeLog changeLog, Leases leases) {
        this.shard = shard;
        this.planner = planner;
        this.receiver = receiver;
        this.changeLog = changeLog;
        this.leases = leases;
    }

    void onCommand(LoggedCommandDecoder command) {
        String actor = command.actor();
        LedgerRequest.Submit request = AdminCodec.decodeLoggedRequest(command);
        if (shard.index != LedgerRequest.AUTHORITY_SHARD || changeLog.findCommand(request.key()) != null) {
            return;
        }
        String description = CommandDescriptions.describeCommand(request.command());
        ChangePlan plan;
        try {
            plan = planner.createPlan(request.command());
            checkConflicts(plan.kind());
        } catch (InvalidInputException error) {
            changeLog.addCommand(
                    actor, request, description, Change.Status.REJECTED, String.valueOf(error.getMessage()));
            return;
        }
        changeLog.addCommand(actor, request, description, Change.Status.IN_PROGRESS, "");
        startRollout(new Rollout(++changeCount, request.key(), plan));
    }

    void onAck(int group, ChangeAckDecoder ack) {
        Rollout rollout = rolloutsByNumber.get(ack.changeNumber());
        // A gateway that was lost acknowledges changes that completed without it.
        if (rollout != null) {
            rollout.onAck(group, ack);
        }
    }

    void advanceRollouts() {
        int precedingStageCount = Integer.MAX_VALUE;
        for (Iterator<Rollout> rollouts = rolloutsByNumber.values().iterator(); rollouts.hasNext(); ) {
            Rollout rollout = rollouts.next();
            if (rollout.plan.kind().isOrdered()) {
                rollout.advanceStage(shard, precedingStageCount);
                precedingStageCount = rollout.getStartedStageCount();
            }
            if (rollout.isComplete(shard.layout, leases)) {
                changeLog.completeCommand(rollout.key, rollout.describeOutcome(shard.layout));
                rollouts.remove();
            }
        }
    }

    /** Adds the awaited groups to the record of a change in progress. */
    Change addProgress(Change change) {
        if (change.status() != Change.Status.IN_PROGRESS) {
            return change;
        }
        return rolloutsByNumber.values().stream()
                .filter(rollout -> rollout.key.equals(change.key()))
                .findFirst()
                .map(rollout -> change.withStatus(change.status(), rollout.describeProgress(shard.layout)))
                .orElseThrow();
    }

    int getRolloutCount() {
        return rolloutsByNumber.size();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(changeCount);
        Snapshots.writeEach(output, rolloutsByNumber.values(), rollout -> rollout.writeSnapshot(output));
    }

    void readSnapshot(DataInput input) throws IOException {
        changeCount = input.readLong();
        Snapshots.readEach(input, () -> {
            Rollout rollout = Rollout.readSnapshot(input);
            rolloutsByNumber.put(rollout.changeNumber, rollout);
        });
    }

    /** This shard applies the change at once, so that the next command is validated against its result. */
    private void startRollout(Rollout rollout) {
        rolloutsByNumber.put(rollout.changeNumber, rollout);
        rollout.advanceStage(shard, 1);
        if (rollout.plan.kind() != ChangePlan.Kind.MARK) {
            rollout.plan.messages().forEach(message -> receiver.onMessage(new UnsafeBuffer(message), 0));
        }
        if (rollout.plan.kind().isOrdered()) {
            receiver.onChangeEnd(rollout.changeNumber);
        }
    }

    private void checkConflicts(ChangePlan.Kind kind) {
        if ((kind == ChangePlan.Kind.SETTLEMENT || kind == ChangePlan.Kind.MARK)
                && countRollouts(ChangePlan.Kind.SETTLEMENT) > 0) {
            throw new InvalidInputException("a settlement is in progress");
        }
        if (countRollouts(kind) == MAX_ROLLOUT_COUNT) {
            throw new InvalidInputException(MAX_ROLLOUT_COUNT + " changes are in progress, which is the maximum");
        }
    }

    private long countRollouts(ChangePlan.Kind kind) {
        return rolloutsByNumber.values().stream()
                .filter(rollout -> rollout.plan.kind() == kind)
                .count();
    }
}
