package io.tidemark.ledger;

import io.tidemark.escrow.HoldStatus;
import io.tidemark.escrow.Pool;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A withdrawal that is not decided yet. */
final class Withdrawal {
    static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    private enum Phase {
        /** Waits for the member's earlier withdrawals, and for its figures at the marks of the arrival. */
        QUEUED,
        /** The amount is withheld from grants, and every slice is being recalled. */
        RECALLING,
        /** The pool covered the amount. Waits for the figures at the marks that arrived during the recall. */
        CONFIRMING
    }

    final TransferRequest request;
    final String actor;
    final long deadlineNs;
    private long requiredVersion;
    private Phase phase = Phase.QUEUED;

    Withdrawal(TransferRequest request, String actor, long deadlineNs, long requiredVersion) {
        this.request = request;
        this.actor = actor;
        this.deadlineNs = deadlineNs;
        this.requiredVersion = requiredVersion;
    }

    /** Advances the member's oldest withdrawal. Returns its outcome, with the hold released, or null to keep waiting. */
    @Nullable
    Reason decideOutcome(Shard shard, Marks marks, Corrector corrector, MemberState member) {
        Pool pool = shard.getFundsPool(member);
        HoldStatus status = HoldStatus.WAITING;
        if (corrector.requireVersion(member, requiredVersion)) {
            if (phase == Phase.QUEUED && request.amount() <= member.getTargetEquity() - member.getRequirement()) {
                phase = Phase.RECALLING;
                shard.lender.startHold(pool, request.amount());
            }
            status = phase == Phase.QUEUED ? HoldStatus.UNCOVERED : pool.getHoldStatus();
        }
        if (status == HoldStatus.COVERED && phase == Phase.RECALLING) {
            phase = Phase.CONFIRMING;
            requiredVersion = marks.getVersion();
            return decideOutcome(shard, marks, corrector, member);
        }
        Reason outcome = switch (status) {
            case COVERED -> Reason.NONE;
            case UNCOVERED -> member.getMarginCall() > 0 ? Reason.MARGIN_CALL : Reason.INSUFFICIENT_FUNDS;
            case WAITING -> shard.getNowNs() >= deadlineNs ? Reason.CREDIT_UNAVAILABLE : null;
        };
        if (outcome != null && phase != Phase.QUEUED) {
            shard.lender.endHold(pool);
        }
        return outcome;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        request.writeSnapshot(output);
        output.writeUTF(actor);
        output.writeLong(deadlineNs);
        output.writeLong(requiredVersion);
        output.writeUTF(phase.name());
    }

    static Withdrawal readSnapshot(DataInput input) throws IOException {
        Withdrawal withdrawal = new Withdrawal(
                TransferRequest.readSnapshot(input), input.readUTF(), input.readLong(), input.readLong());
        withdrawal.phase = Phase.valueOf(input.readUTF());
        return withdrawal;
    }
}
