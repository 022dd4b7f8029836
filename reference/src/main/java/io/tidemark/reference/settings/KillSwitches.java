package io.tidemark.reference.settings;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.codec.ArrayCodec;
import io.tidemark.reference.model.Bounds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The kill switches of one level: the exchange's, or the members' own. */
final class KillSwitches {
    private final BitSet members = new BitSet();
    private final BitSet groups = new BitSet();
    private final BitSet accounts = new BitSet();

    /** Returns whether the switch of the account, its member or its group is engaged. Does not allocate. */
    boolean isBlocked(ReferenceData referenceData, int account) {
        if (accounts.isEmpty() && members.isEmpty() && groups.isEmpty()) {
            return false;
        }
        int group = referenceData.getAccountGroup(account);
        return accounts.get(account)
                || members.get(referenceData.getAccountMember(account))
                || (group != ReferenceData.NO_GROUP && groups.get(group));
    }

    BitSet getEngaged(PartyType partyType) {
        return switch (partyType) {
            case MEMBER -> members;
            case GROUP -> groups;
            case ACCOUNT -> accounts;
            case NULL_VAL -> throw Invariant.createViolation("a kill switch has a partyType");
        };
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (BitSet engaged : List.of(members, groups, accounts)) {
            ArrayCodec.writeInts(output, engaged.stream().toArray(), engaged.cardinality());
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        for (BitSet engaged : List.of(members, groups, accounts)) {
            IntStream.of(ArrayCodec.readInts(input, Bounds.MAX_ACCOUNT_COUNT)).forEach(engaged::set);
        }
    }
}
