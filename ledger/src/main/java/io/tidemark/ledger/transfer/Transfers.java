package io.tidemark.ledger.transfer;

import io.tidemark.ledger.change.ChangeLog;
import io.tidemark.ledger.funds.FundsMonitor;
import io.tidemark.ledger.settlement.NegativeBalances;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.state.TransferRequest;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.TransferRecord;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LoggedTransferDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferResultEncoder;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies each deposit and withdrawal once. A deposit applies at once; a member's withdrawals run one at a time. */
public final class Transfers {
    static final int MAX_QUEUED_WITHDRAWALS = 1_000;

    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final RevaluationScheduler corrector;
    private final FundsMonitor monitor;
    private final NegativeBalances deficits;
    private final ChangeLog changeLog;
    private final LedgerListener listener;
    private final Map<Integer, TransferHistory> historiesByMember = new TreeMap<>();

    /** No queue is empty between entries. */
    private final Map<Integer, Deque<Withdrawal>> withdrawalsByMember = new TreeMap<>();

    private Consumer<TransferRequest> appliedListener = transfer -> {};
    private boolean areWithdrawalsSuspended;

    public Transfers(
            Shard shard,
            Marks marks,
            Members members,
            RevaluationScheduler corrector,
            FundsMonitor monitor,
            NegativeBalances deficits,
            ChangeLog changeLog,
            LedgerListener listener) {
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        this.corrector = corrector;
        this.monitor = monitor;
        this.deficits = deficits;
        this.changeLog = changeLog;
        this.listener = listener;
    }

    /** Sets the receiver of each transfer that moves money. Retries do not reach it. */
    public void setAppliedListener(Consumer<TransferRequest> listener) {
        appliedListener = listener;
    }

    public void onTransfer(LoggedTransferDecoder transfer) {
        var request = new TransferRequest(
                transfer.member(), transfer.transferId(), transfer.transferType(), transfer.amount());
        LedgerMember member = members.findMember(request.member());
        if (member == null) {
            sendResult(request, Reason.UNKNOWN_MEMBER);
        } else if (request.transferId() <= 0 || request.type() == TransferType.NULL_VAL) {
            sendResult(request, Reason.INVALID_FIELD);
        } else if (request.amount() <= 0 || request.amount() > Money.MAX_CENTS) {
            sendResult(request, Reason.INVALID_AMOUNT);
        } else if (!handleUsedId(request)) {
            startTransfer(member, request, transfer.actor());
        }
    }

    /**
     * Refuses withdrawals until an entry ends without a halt of the market. The undecided ones may have been paid after the checkpoint of a
     * recovery, so they are dropped. Neither uses up its id, under which the desk can enter it again.
     */
    public void suspendWithdrawals() {
        areWithdrawalsSuspended = true;
        withdrawalsByMember.keySet().forEach(member -> monitor.setWithdrawalHold(members.getMember(member), 0));
        withdrawalsByMember.clear();
    }

    public void advanceWithdrawals() {
        areWithdrawalsSuspended &= shard.getReferenceData().isMarketHalted();
        if (withdrawalsByMember.isEmpty()) {
            return;
        }
        for (Deque<Withdrawal> queue : withdrawalsByMember.values()) {
            while (!queue.isEmpty() && tryFinishWithdrawal(queue.getFirst())) {
                queue.removeFirst();
            }
        }
        withdrawalsByMember.values().removeIf(Deque::isEmpty);
    }

    public boolean isWithdrawalPending(int member, long transferId) {
        Deque<Withdrawal> queue = withdrawalsByMember.get(member);
        return queue != null && queue.stream().anyMatch(withdrawal -> withdrawal.request.transferId() == transferId);
    }

    public TransferRecord describeTransfer(int member, long transferId) {
        TransferHistory history = historiesByMember.get(member);
        TransferHistory.Outcome outcome = history == null ? null : history.findOutcome(transferId);
        if (outcome == null) {
            return new TransferRecord(isWithdrawalPending(member, transferId), null);
        }
        return new TransferRecord(true, outcome.timeUs() == TransferHistory.UNKNOWN_TIME ? null : outcome.timeUs());
    }

    public long getNextDeadlineNs() {
        long deadlineNs = StateMachine.NO_DEADLINE;
        for (Deque<Withdrawal> queue : withdrawalsByMember.values()) {
            deadlineNs = Math.min(deadlineNs, queue.getFirst().deadlineNs);
        }
        return deadlineNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, historiesByMember.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            entry.getValue().writeSnapshot(output);
        });
        Snapshots.writeEach(
                output,
                withdrawalsByMember.values().stream().flatMap(Deque::stream).toList(),
                withdrawal -> withdrawal.writeSnapshot(output));
        output.writeBoolean(areWithdrawalsSuspended);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> getHistory(input.readInt()).readSnapshot(input));
        Snapshots.readEach(input, () -> {
            Withdrawal withdrawal = Withdrawal.readSnapshot(input);
            getQueue(withdrawal.request.member()).addLast(withdrawal);
        });
        areWithdrawalsSuspended = input.readBoolean();
    }

    /** Returns false for a new id. A retry gets the original's result, now or when that is decided. */
    private boolean handleUsedId(TransferRequest request) {
        for (Withdrawal withdrawal : getQueue(request.member())) {
            if (withdrawal.request.transferId() == request.transferId()) {
                if (!withdrawal.request.equals(request)) {
                    sendResult(request, Reason.DUPLICATE_TRANSFER_ID);
                }
                return true;
            }
        }
        TransferHistory history = getHistory(request.member());
        TransferHistory.Outcome outcome = history.findOutcome(request.transferId());
        if (outcome == null && !history.isEvicted(request.transferId())) {
            return false;
        }
        sendResult(
                request,
                outcome != null && outcome.request().equals(request) ? outcome.reason() : Reason.DUPLICATE_TRANSFER_ID);
        return true;
    }

    private void startTransfer(LedgerMember member, TransferRequest request, String actor) {
        if (request.type() == TransferType.DEPOSIT) {
            boolean isInRange = member.getCash() + request.amount() <= Money.MAX_CENTS
                    && member.deposits + request.amount() < WideSum.MAX_RESULT;
            finishTransfer(member, request, actor, isInRange ? Reason.NONE : Reason.INVALID_AMOUNT);
        } else if (areWithdrawalsSuspended) {
            sendResult(request, Reason.HALTED);
        } else if (getQueue(member.index).size() == MAX_QUEUED_WITHDRAWALS) {
            finishTransfer(member, request, actor, Reason.OVERLOADED);
        } else {
            getQueue(member.index)
                    .addLast(new Withdrawal(
                            request, actor, shard.getNowNs() + Withdrawal.TIMEOUT_NS, marks.getVersion()));
        }
    }

    private boolean tryFinishWithdrawal(Withdrawal withdrawal) {
        LedgerMember member = members.getMember(withdrawal.request.member());
        Reason outcome = withdrawal.decideOutcome(shard, marks, members, corrector, monitor, deficits, member);
        if (outcome != null) {
            finishTransfer(member, withdrawal.request, withdrawal.actor, outcome);
        }
        return outcome != null;
    }

    private void finishTransfer(LedgerMember member, TransferRequest request, String actor, Reason reason) {
        boolean isDeposit = request.type() == TransferType.DEPOSIT;
        if (reason != Reason.NONE) {
            shard.getCounter(LedgerCounter.REJECTED_TRANSFERS_TOTAL).increment();
        } else if (isDeposit) {
            Withdrawal oldest = getQueue(member.index).peekFirst();
            if (oldest != null) {
                oldest.exemptDeposit(shard, member);
            }
            shard.lender.retainDeposit(shard.getFundsPool(member));
            member.deposits += request.amount();
            shard.getCounter(LedgerCounter.DEPOSITS_TOTAL).increment();
        } else {
            member.withdrawals += request.amount();
            shard.getCounter(LedgerCounter.WITHDRAWALS_TOTAL).increment();
        }
        monitor.onFiguresChanged(member);
        getHistory(member.index).addOutcome(request, reason, shard.getWallTimeUs());
        changeLog.addTransfer(actor, request, reason);
        if (reason == Reason.NONE) {
            appliedListener.accept(request);
        }
        sendResult(request, reason);
    }

    private void sendResult(TransferRequest request, Reason reason) {
        byte[] message = Messages.encode(
                new TransferResultEncoder(),
                result -> result.transferId(request.transferId())
                        .amount(request.amount())
                        .member(request.member())
                        .transferType(request.type())
                        .reason(reason));
        listener.onTransferResult(new UnsafeBuffer(message), 0, message.length);
    }

    private TransferHistory getHistory(int member) {
        return historiesByMember.computeIfAbsent(member, index -> new TransferHistory());
    }

    private Deque<Withdrawal> getQueue(int member) {
        return withdrawalsByMember.computeIfAbsent(member, index -> new ArrayDeque<>());
    }
}
