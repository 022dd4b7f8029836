package io.tidemark.ledger.transfer;

import io.tidemark.escrow.lender.HoldStatus;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.ledger.funds.FundsMonitor;
import io.tidemark.ledger.settlement.NegativeBalances;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.TransferRequest;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A withdrawal that is not decided yet. */
final class Withdrawal {
    static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    private static final long NO_LIMIT = Long.MAX_VALUE;

    private enum Phase {
        /** Waits for the member's earlier withdrawals, and for its figures at the marks of the arrival. */
        QUEUED,
        /** The amount is withheld from grants, and every slice is being recalled. */
        RECALLING,
        /** The pool covered the amount. Waits for the fills and marks that the engines had committed by then. */
        PROBING,
        /** Waits for the figures at those marks. */
        CONFIRMING
    }

    final TransferRequest request;
    final String actor;
    final long deadlineNs;
    private long requiredVersion;
    private Phase phase = Phase.QUEUED;
    private long coveredTimeNs;

    /** Whether {@link #requiredVersion} includes the fills and marks that the engines had committed at the arrival. */
    private boolean areFeedsCurrent;

    /** Keeps a later deposit out of the hold until the recall is complete. */
    private long holdLimit = NO_LIMIT;

    Withdrawal(TransferRequest request, String actor, long deadlineNs, long requiredVersion) {
        this.request = request;
        this.actor = actor;
        this.deadlineNs = deadlineNs;
        this.requiredVersion = requiredVersion;
    }

    /**
     * Precedes a deposit of the member. What the pool lacks for this withdrawal is at holders that may be unreachable, and
     * the deposit must not wait for them.
     */
    void exemptDeposit(Shard shard, LedgerMember member) {
        Pool pool = shard.getFundsPool(member);
        if (phase != Phase.QUEUED && pool.getFree() < member.withdrawalHold) {
            holdLimit = pool.getFree();
            if (pool.isRecallComplete()) {
                shard.lender.startRecall(pool);
            }
        }
    }

    /** Advances the member's oldest withdrawal. Returns its outcome, with the hold released, or null to keep waiting. */
    @Nullable
    Reason decideOutcome(
            Shard shard,
            Marks marks,
            Members members,
            RevaluationScheduler corrector,
            FundsMonitor monitor,
            NegativeBalances deficits,
            LedgerMember member) {
        HoldStatus status = advancePhase(shard, marks, members, corrector, monitor, deficits, member);
        // A refusal is final, and a close or a price move in transit could cover the amount, though never one above the
        // cash.
        if (status == HoldStatus.UNCOVERED && !areFeedsCurrent && request.amount() <= member.getCash()) {
            status = HoldStatus.WAITING;
            if (monitor.memberFeeds.requireCurrentFeeds(member, deadlineNs - TIMEOUT_NS)) {
                areFeedsCurrent = true;
                requiredVersion = marks.getVersion();
                status = advancePhase(shard, marks, members, corrector, monitor, deficits, member);
            }
        }
        Reason outcome = switch (status) {
            case COVERED -> Reason.NONE;
            case UNCOVERED -> members.computeMarginCall(member) > 0 ? Reason.MARGIN_CALL : Reason.INSUFFICIENT_FUNDS;
            case WAITING -> shard.getNowNs() >= deadlineNs ? Reason.CREDIT_UNAVAILABLE : null;
        };
        if (outcome != null) {
            monitor.setWithdrawalHold(member, 0);
        }
        return outcome;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        request.writeSnapshot(output);
        output.writeUTF(actor);
        output.writeLong(deadlineNs);
        output.writeLong(requiredVersion);
        output.writeUTF(phase.name());
        output.writeLong(coveredTimeNs);
        output.writeLong(holdLimit);
        output.writeBoolean(areFeedsCurrent);
    }

    static Withdrawal readSnapshot(DataInput input) throws IOException {
        Withdrawal withdrawal = new Withdrawal(
                TransferRequest.readSnapshot(input), input.readUTF(), input.readLong(), input.readLong());
        withdrawal.phase = Phase.valueOf(input.readUTF());
        withdrawal.coveredTimeNs = input.readLong();
        withdrawal.holdLimit = input.readLong();
        withdrawal.areFeedsCurrent = input.readBoolean();
        return withdrawal;
    }

    /** Returns {@code COVERED} only in the last phase. */
    private HoldStatus advancePhase(
            Shard shard,
            Marks marks,
            Members members,
            RevaluationScheduler corrector,
            FundsMonitor monitor,
            NegativeBalances deficits,
            LedgerMember member) {
        if (!corrector.requireVersion(member, requiredVersion)) {
            return HoldStatus.WAITING;
        }
        long withdrawableEquity = deficits.computeWithdrawableEquity(member);
        long undecidedGains = deficits.getUndecidedGains(member);
        long missingAmount = request.amount() - (withdrawableEquity - members.computeRequirement(member));
        if (missingAmount > 0) {
            return missingAmount > undecidedGains ? HoldStatus.UNCOVERED : HoldStatus.WAITING;
        }
        Pool pool = shard.getFundsPool(member);
        if (pool.isRecallComplete()) {
            holdLimit = NO_LIMIT;
        }
        monitor.setWithdrawalHold(
                member, Math.min(holdLimit, request.amount() + member.getTargetEquity() - withdrawableEquity));
        if (phase == Phase.QUEUED) {
            phase = Phase.RECALLING;
            shard.lender.startRecall(pool);
        }
        // Without a limit on the hold and a stale feed, the pool's hold is exactly this withdrawal's.
        HoldStatus status = holdLimit != NO_LIMIT || monitor.memberFeeds.hasStaleFeed(member)
                ? HoldStatus.WAITING
                : pool.getHoldStatus();
        if (status != HoldStatus.COVERED) {
            return undecidedGains > 0 ? HoldStatus.WAITING : status;
        }
        if (phase == Phase.RECALLING) {
            phase = Phase.PROBING;
            coveredTimeNs = shard.getNowNs();
        }
        if (phase == Phase.PROBING) {
            if (!monitor.memberFeeds.requireCurrentFeeds(member, coveredTimeNs)) {
                return HoldStatus.WAITING;
            }
            phase = Phase.CONFIRMING;
            requiredVersion = marks.getVersion();
            return advancePhase(shard, marks, members, corrector, monitor, deficits, member);
        }
        return HoldStatus.COVERED;
    }
}
