package io.tidemark.frozen.v040.gateway;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.protocol.GroupLayout;
import java.io.DataOutput;
import java.io.IOException;

/** Writes the initial state of the gateway's sections that release 0.4.0 lacks. */
final class OrderSections {
    private static final int NO_PRODUCT = -1;

    private OrderSections() {}

    static void writeRelayedCancels(Gateway gateway, DataOutput output) throws IOException {
        writeIdlePasses(output);
        // By engine, the relayed position and the unconfirmed count.
        output.write(
                new byte
                        [2
                                * Long.BYTES
                                * getField(gateway, "layout", GroupLayout.class).engineCount()]);
        output.writeInt(/* relayedCount */ 0);
    }

    static void writeOversizedOrders(DataOutput output) throws IOException {
        writeIdlePasses(output);
        output.writeInt(NO_PRODUCT);
        output.writeInt(/* changeCount */ 0);
    }

    private static void writeIdlePasses(DataOutput output) throws IOException {
        output.writeInt(/* nextSlot */ 0);
        output.writeLong(/* nextPassNs */ 0);
    }
}
