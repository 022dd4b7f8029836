package io.tidemark.ledger;

import io.tidemark.escrow.Pool;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CloseSuspensionEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/**
 * Suspends the closes of an account whose gateway cannot get its fills, while the member lacks the margin that is withheld for them.
 * The gateway would fund those closes from that margin. While the fills are only overdue, as in a failover, live closes stay.
 */
final class CloseSuspensions {
    private final Shard shard;
    private final Members members;

    /** The accounts for whose fills on an unreachable engine an amount is withheld. */
    private final BitSet blockedAccounts = new BitSet();

    /** The accounts for which an amount is withheld, and whose gateway is late in acknowledging a fill. */
    private final BitSet overdueAccounts = new BitSet();

    private final BitSet suspendedAccounts = new BitSet();

    /** The suspended accounts whose live closes are cancelled. */
    private final BitSet cancelledAccounts = new BitSet();

    CloseSuspensions(Shard shard, Members members) {
        this.shard = shard;
        this.members = members;
    }

    void setBlocked(int account, boolean isBlocked) {
        blockedAccounts.set(account, isBlocked);
    }

    void setOverdue(int account, boolean isOverdue) {
        overdueAccounts.set(account, isOverdue);
    }

    /** Must follow the entry's recalls. */
    void reviewAccounts() {
        reviewAccounts(suspendedAccounts);
        reviewAccounts(blockedAccounts);
        reviewAccounts(overdueAccounts);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, blockedAccounts);
        Snapshots.writeBits(output, suspendedAccounts);
        Snapshots.writeBits(output, overdueAccounts);
        Snapshots.writeBits(output, cancelledAccounts);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, blockedAccounts);
        Snapshots.readBits(input, suspendedAccounts);
        Snapshots.readBits(input, overdueAccounts);
        Snapshots.readBits(input, cancelledAccounts);
    }

    private void reviewAccounts(BitSet accounts) {
        for (int account = accounts.nextSetBit(0); account >= 0; account = accounts.nextSetBit(account + 1)) {
            Pool pool = shard.getFundsPool(
                    members.getMember(shard.getReferenceData().getAccountMember(account)));
            boolean isCancelled = blockedAccounts.get(account) && pool.lacksBlockedAmount(shard.getNowNs());
            // No slice is recalled for a fill that is only overdue, so only the pool can cover its margin.
            boolean isUncovered = overdueAccounts.get(account) && pool.getFree() < pool.getWithheld();
            setSuspended(account, isCancelled || isUncovered, isCancelled);
        }
    }

    private void setSuspended(int account, boolean isSuspended, boolean isCancelled) {
        if (suspendedAccounts.get(account) != isSuspended || cancelledAccounts.get(account) != isCancelled) {
            suspendedAccounts.set(account, isSuspended);
            cancelledAccounts.set(account, isCancelled);
            shard.writer.send(
                    shard.getReferenceData().getAccountGateway(account),
                    shard.writer
                            .begin(new CloseSuspensionEncoder())
                            .account(account)
                            .suspended(Messages.toFlag(isSuspended))
                            .cancelsLiveCloses(Messages.toFlag(isCancelled)));
        }
    }
}
