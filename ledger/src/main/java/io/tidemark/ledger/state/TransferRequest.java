package io.tidemark.ledger.state;

import io.tidemark.protocol.wire.TransferType;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A deposit or a withdrawal of {@code amount} cents. A retry is equal to the original. */
public record TransferRequest(int member, long transferId, TransferType type, long amount) {
    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(member);
        output.writeLong(transferId);
        output.writeShort(type.value());
        output.writeLong(amount);
    }

    public static TransferRequest readSnapshot(DataInput input) throws IOException {
        return new TransferRequest(
                input.readInt(), input.readLong(), TransferType.get(input.readShort()), input.readLong());
    }
}
