package io.tidemark.ledger;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CloseSuspensionEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/**
 * Suspends the closes of an account whose gateway cannot get its fills, while the member lacks the margin that is withheld for them.
 * The gateway would fund those closes from that margin.
 */
final class CloseSuspensions {
    private final Shard shard;
    private final Members members;

    /** The accounts for whose fills on an unreachable engine an amount is withheld. */
    private final BitSet blockedAccounts = new BitSet();

    private final BitSet suspendedAccounts = new BitSet();

    CloseSuspensions(Shard shard, Members members) {
        this.shard = shard;
        this.members = members;
    }

    void setBlocked(int account, boolean isBlocked) {
        blockedAccounts.set(account, isBlocked);
        if (!isBlocked) {
            setSuspended(account, false);
        }
    }

    /** Must follow the entry's recalls. */
    void reviewAccounts() {
        for (int account = blockedAccounts.nextSetBit(0);
                account >= 0;
                account = blockedAccounts.nextSetBit(account + 1)) {
            LedgerMember member = members.getMember(shard.getReferenceData().getAccountMember(account));
            setSuspended(account, shard.getFundsPool(member).lacksBlockedAmount(shard.getNowNs()));
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, blockedAccounts);
        Snapshots.writeBits(output, suspendedAccounts);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, blockedAccounts);
        Snapshots.readBits(input, suspendedAccounts);
    }

    private void setSuspended(int account, boolean isSuspended) {
        if (suspendedAccounts.get(account) != isSuspended) {
            suspendedAccounts.set(account, isSuspended);
            shard.writer.send(
                    shard.getReferenceData().getAccountGateway(account),
                    shard.writer
                            .begin(new CloseSuspensionEncoder())
                            .account(account)
                            .suspended(Messages.toFlag(isSuspended)));
        }
    }
}
