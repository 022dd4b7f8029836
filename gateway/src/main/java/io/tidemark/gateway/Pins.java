package io.tidemark.gateway;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The credit that an undecided request has taken from the slices, and the claim that it waits for. */
final class Pins {
    // The stages, in the order in which every request pins them.
    static final int MEMBER_LIMIT = 0;
    static final int GROUP_LIMIT = 1;
    static final int FUNDS = 2;
    static final int STAGE_COUNT = 3;

    /** By stage. All are 0 once the request is decided. */
    final long[] amounts = new long[STAGE_COUNT];

    int product;
    boolean isLong;
    int epoch;

    /** 0 unless a claim is pending. Between entries, only a request with a pending claim has pins. */
    long claimedAmount;

    int claimedStage;

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(claimedAmount);
        if (claimedAmount > 0) {
            output.writeInt(claimedStage);
            output.writeInt(product);
            output.writeBoolean(isLong);
            output.writeInt(epoch);
            Snapshots.writeLongs(output, amounts);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        claimedAmount = input.readLong();
        if (claimedAmount > 0) {
            claimedStage = input.readInt();
            product = input.readInt();
            isLong = input.readBoolean();
            epoch = input.readInt();
            Snapshots.readLongs(input, amounts);
        }
    }
}
