package io.tidemark.frozen.v040.escrow;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;

/** Converts the slices of a gateway or an engine of release 0.4.0. */
public final class HolderSection {
    /** In a slice's snapshot, the length before the fields of a denial, without those of a shortage. */
    private static final int FIXED_LENGTH = 15 * Long.BYTES + 1 + Integer.BYTES + 3 * Long.BYTES + 1;

    private static final int BALANCE_LENGTH = 4 * Long.BYTES;
    private static final int FORECAST_LENGTH = 4 * Long.BYTES;
    private static final int SHORTAGE_LENGTH = 3 * Long.BYTES;
    private static final int DENIAL_LENGTH = 3 * Long.BYTES;

    private HolderSection() {}

    public static void writeSnapshot(Holder holder, DataOutput output) throws IOException {
        output.writeInt(holder.getEpoch());
        output.writeLong(holder.getRequestCount());
        getField(holder, "refillTime", RefillTime.class).writeSnapshot(output);
        output.writeInt(holder.getSlices().size());
        for (Slice slice : holder.getSlices()) {
            writeSlice(slice, output);
        }
        getField(holder, "parkedClaims", ParkedClaims.class).writeSnapshot(output);
        getField(holder, "ledger", LedgerChannels.class).writeSnapshot(output);
        output.writeInt(/* pacedSliceCount */ 0);
    }

    /** Drops the time and the rate limit of the latest denial, so the slice's next miss asks the shard, and the forecast of a limit. */
    private static void writeSlice(Slice slice, DataOutput output) throws IOException {
        var snapshot = new ByteArrayOutputStream();
        slice.writeSnapshot(new DataOutputStream(snapshot));
        byte[] bytes = snapshot.toByteArray();
        int denialOffset = FIXED_LENGTH + (slice.shortage == null ? 0 : SHORTAGE_LENGTH);
        int restOffset = denialOffset + 1 + (bytes[denialOffset] == 0 ? 0 : DENIAL_LENGTH);
        if (!ResourceIds.isFunds(slice.resource)) {
            Arrays.fill(bytes, BALANCE_LENGTH, BALANCE_LENGTH + FORECAST_LENGTH, (byte) 0);
        }
        output.write(bytes, 0, BALANCE_LENGTH);
        output.writeBoolean(/* hasProtocolState */ true);
        output.write(bytes, BALANCE_LENGTH, denialOffset - BALANCE_LENGTH);
        output.writeBoolean(/* hasDenial */ false);
        output.write(bytes, restOffset, bytes.length - restOffset);
    }
}
