package io.tidemark.ledger.funds;

import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FundingStatusEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/** Tells the gateways which members' equity does not cover their collected margin and loans. A sweep recalls no close reserve. */
final class FundingStatuses {
    private final Shard shard;
    private final BitSet unfundedMembers = new BitSet();
    private final BitSet unprovenMembers = new BitSet();

    FundingStatuses(Shard shard) {
        this.shard = shard;
    }

    /** The arguments are the fields of {@code FundingStatus}. */
    void publishStatus(int member, boolean isUnfunded, boolean isUnproven) {
        if (isUnfunded == unfundedMembers.get(member) && isUnproven == unprovenMembers.get(member)) {
            return;
        }
        unfundedMembers.set(member, isUnfunded);
        unprovenMembers.set(member, isUnproven);
        FundingStatusEncoder status = shard.writer
                .begin(new FundingStatusEncoder())
                .member(member)
                .unfunded(Messages.toFlag(isUnfunded))
                .unproven(Messages.toFlag(isUnproven));
        for (int gateway = 0; gateway < shard.layout.gatewayCount(); gateway++) {
            shard.writer.send(gateway, status);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, unfundedMembers);
        Snapshots.writeBits(output, unprovenMembers);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, unfundedMembers);
        Snapshots.readBits(input, unprovenMembers);
    }
}
