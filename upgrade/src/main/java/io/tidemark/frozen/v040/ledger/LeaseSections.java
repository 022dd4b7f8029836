package io.tidemark.frozen.v040.ledger;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import java.io.DataOutput;
import java.io.IOException;

/** Writes the initial state of the shard's sections on leases that release 0.4.0 lacks. */
final class LeaseSections {
    private LeaseSections() {}

    static void writeGatewayLiveness(Ledger ledger, DataOutput output) throws IOException {
        // By gateway, the acknowledged position.
        output.write(
                new byte
                        [Long.BYTES
                                * getField(ledger, "shard", Shard.class).layout.gatewayCount()]);
        output.writeInt(/* probedGateways */ 0);
    }

    static void writeLateMembers(DataOutput output) throws IOException {
        output.writeLong(/* requiredVersion */ 0);
        output.writeLong(/* nextReviewNs */ 0);
        output.writeInt(/* arrivalCount */ 0);
        output.writeInt(/* lateMembers */ 0);
        output.writeInt(/* outdatedGateways */ 0);
    }
}
