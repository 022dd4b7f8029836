package io.tidemark.frozen.v040.gateway;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;

/** Drops the time that release 0.4.0 added to the grace period of a FIX client. */
final class CancelOnDisconnectSection {
    private CancelOnDisconnectSection() {}

    static void writeSnapshot(CancelOnDisconnect source, DataOutput output) throws IOException {
        output.writeLong(getField(source, "graceEndNs", Long.class));
        output.writeLong(getField(source, "nextScanTimeNs", Long.class));
        writeEntries(getField(source, "keyBoundsByClient", Map.class), Long.MAX_VALUE, output);
        Map<?, ?> connectedClients = getField(source, "connectedClients", Map.class);
        Snapshots.writeEach(output, connectedClients.keySet(), clientId -> output.writeLong((Long) clientId));
        writeEntries(getField(source, "missingClients", Map.class), /* maxValue= */ 0, output);
        output.writeLong(getField(source, "nextExpiryNs", Long.class));
        output.writeLong(getField(source, "lastWaitTimeNs", Long.class));
    }

    private static void writeEntries(Map<?, ?> valuesByClient, long maxValue, DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                valuesByClient.entrySet(),
                entry -> Snapshots.writeLongs(
                        output, (Long) entry.getKey(), Math.min(maxValue, (Long) entry.getValue())));
    }
}
