package io.tidemark.reference.settings;

import static io.tidemark.reference.settings.OrderSelection.ALL;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Any number of {@link OrderSelection}s, each of the orders with a sequence number below its bound. A lookup allocates nothing,
 * and reads one hash table entry for each shape in use: a party type, with or without a gateway, with or without a contract.
 */
public final class SelectionTable {
    private static final int HAS_GATEWAY = 1;
    private static final int HAS_CONTRACT = 2;
    private static final int PARTY_TYPE_SHIFT = 2;
    private static final int REASON_MASK = (1 << Byte.SIZE) - 1;

    /** A value is the bound, with the reason in the lowest byte. */
    private final Long2LongHashMap entries = new Long2LongHashMap(/* missingValue= */ 0);

    private int shapeBits;

    /** {@code sequenceBound} is positive, and never decreases from one call to the next. */
    public void addSelection(OrderSelection selection, long sequenceBound, Reason reason) {
        int shape = selection.partyType().value() << PARTY_TYPE_SHIFT
                | (selection.gateway() == ALL ? 0 : HAS_GATEWAY)
                | (selection.contract() == ALL ? 0 : HAS_CONTRACT);
        shapeBits |= 1 << shape;
        for (boolean isBuy : new boolean[] {false, true}) {
            if (selection.includesSide(isBuy)) {
                entries.put(
                        toKey(shape, selection.party(), selection.gateway(), selection.contract(), isBuy),
                        sequenceBound << Byte.SIZE | reason.value());
            }
        }
    }

    /** Returns the reason of the earliest selection that includes the order, or {@code NONE}. */
    public Reason findReason(ReferenceData referenceData, int account, int contract, boolean isBuy, long sequence) {
        long earliest = Long.MAX_VALUE;
        for (int bits = shapeBits; bits != 0; bits &= bits - 1) {
            int shape = Integer.numberOfTrailingZeros(bits);
            PartyType partyType = PartyType.get((short) (shape >>> PARTY_TYPE_SHIFT));
            int party = OrderSelection.getParty(referenceData, partyType, account);
            long value = entries.get(toKey(shape, party, referenceData.getAccountGateway(account), contract, isBuy));
            earliest = sequence < value >>> Byte.SIZE ? Math.min(earliest, value) : earliest;
        }
        return earliest == Long.MAX_VALUE ? Reason.NONE : Reason.get((short) (earliest & REASON_MASK));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(shapeBits);
        Snapshots.writeEach(
                output,
                new TreeMap<>(entries).entrySet(),
                entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
    }

    public void readSnapshot(DataInput input) throws IOException {
        shapeBits = input.readInt();
        Snapshots.readEach(input, () -> entries.put(input.readLong(), input.readLong()));
    }

    /** The key of an account without a group is negative, and so matches no selection. */
    private static long toKey(int shape, int party, int gateway, int contract, boolean isBuy) {
        long key = (long) party * Bounds.MAX_GATEWAY_COUNT + ((shape & HAS_GATEWAY) == 0 ? 0 : gateway);
        key = key * Bounds.MAX_CONTRACT_COUNT + ((shape & HAS_CONTRACT) == 0 ? 0 : contract);
        return key << Byte.SIZE | (long) shape << 1 | (isBuy ? 1 : 0);
    }
}
