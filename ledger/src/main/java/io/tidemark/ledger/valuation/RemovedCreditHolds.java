package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.AccountCredit;
import io.tidemark.ledger.state.HedgeCredits;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Blocks the hedge credit that an account's unconfirmed fills have removed. The gateway's close reserve covers that credit only at the
 * marks and terms of its latest resize, which the shard does not know. So the reserve counts only while those have never changed.
 *
 * <p>A hold starts with the member's next revaluation, which computes that credit anyway, or {@link #MAX_DELAY_NS} after the fill. It then
 * follows the account's fills and confirmations.
 */
public final class RemovedCreditHolds {
    /** Exceeds the interval between passes, and leaves time of the promised 2 s for a recall. */
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1_200);

    private final Shard shard;
    private final Members members;
    private final HedgeCredits credits;

    /** The accounts with a hold whose positions have changed. Empty between entries. */
    private final BitSet changedAccounts = new BitSet();

    /** At most the earliest {@link LedgerMember#holdReviewTimeNs}. */
    private long nextReviewTimeNs = StateMachine.NO_DEADLINE;

    public RemovedCreditHolds(Shard shard, Members members) {
        this.shard = shard;
        this.members = members;
        credits = members.getHedgeCredits();
    }

    /** Must follow every change of the account's reported or confirmed positions. */
    public void onPositionsChanged(LedgerMember member, AccountCredit credit) {
        if (credit.removedCreditHold > 0) {
            changedAccounts.set(credit.account);
        } else if (member.holdReviewTimeNs == StateMachine.NO_DEADLINE
                && hasChangedTerms(member)
                && credits.getConfirmedPositions().getEntryCount(credit.account) > 0) {
            member.holdReviewTimeNs = shard.getNowNs() + MAX_DELAY_NS;
            nextReviewTimeNs = Math.min(nextReviewTimeNs, member.holdReviewTimeNs);
        }
    }

    /** Must follow the member's revaluation. */
    public void reviewMember(LedgerMember member) {
        member.holdReviewTimeNs = StateMachine.NO_DEADLINE;
        for (AccountCredit credit : credits.listUnconfirmedAccounts(member)) {
            updateHold(member, credit);
        }
    }

    /** Must precede any grant or withdrawal. Passes each member whose review was due to {@code listener}. */
    public void updateHolds(Consumer<LedgerMember> listener) {
        for (int account = changedAccounts.nextSetBit(0);
                account >= 0;
                account = changedAccounts.nextSetBit(account + 1)) {
            updateHold(members.getAccountMember(account), credits.getOrAddCredit(account));
        }
        changedAccounts.clear();
        if (shard.getNowNs() >= nextReviewTimeNs) {
            nextReviewTimeNs = StateMachine.NO_DEADLINE;
            for (LedgerMember member : members.listMembers()) {
                if (shard.getNowNs() >= member.holdReviewTimeNs) {
                    reviewMember(member);
                    listener.accept(member);
                }
                nextReviewTimeNs = Math.min(nextReviewTimeNs, member.holdReviewTimeNs);
            }
        }
    }

    public long getNextDeadlineNs() {
        return nextReviewTimeNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextReviewTimeNs);
        Snapshots.writeEach(output, members.listMembers(), member -> {
            output.writeInt(member.index);
            output.writeLong(member.holdReviewTimeNs);
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        nextReviewTimeNs = input.readLong();
        Snapshots.readEach(input, () -> members.getMember(input.readInt()).holdReviewTimeNs = input.readLong());
    }

    private void updateHold(LedgerMember member, AccountCredit credit) {
        long cents = hasChangedTerms(member) && !credits.isConfirmed(credit.account)
                ? credits.computeUnretainedCredit(member, credit)
                : 0;
        shard.lender.addBlocked(shard.getFundsPool(member), cents - credit.removedCreditHold);
        credit.removedCreditHold = cents;
    }

    private static boolean hasChangedTerms(LedgerMember member) {
        return member.valuation.version > 0;
    }
}
