package io.tidemark.frozen.v040.ledger;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;

/** Writes the state of {@code Transfers}. The outcomes of release 0.4.0 have no time. */
final class TransfersSection {
    private static final long UNKNOWN_TIME = 0;

    private TransfersSection() {}

    static void writeSnapshot(Transfers transfers, DataOutput output) throws IOException {
        Map<?, ?> histories = getField(transfers, "historiesByMember", Map.class);
        Snapshots.writeEach(output, histories.entrySet(), entry -> {
            output.writeInt((Integer) entry.getKey());
            writeHistory((TransferHistory) entry.getValue(), output);
        });
        Map<?, ?> queues = getField(transfers, "withdrawalsByMember", Map.class);
        Snapshots.writeEach(
                output,
                queues.values().stream()
                        .flatMap(queue -> ((Collection<?>) queue).stream())
                        .toList(),
                withdrawal -> ((Withdrawal) withdrawal).writeSnapshot(output));
        output.writeBoolean(false); // No recovery has suspended the withdrawals.
    }

    private static void writeHistory(TransferHistory history, DataOutput output) throws IOException {
        output.writeLong(getField(history, "largestEvictedId", Long.class));
        Map<?, ?> outcomes = getField(history, "outcomesById", Map.class);
        Snapshots.writeEach(output, outcomes.values(), value -> {
            var outcome = (TransferHistory.Outcome) value;
            outcome.request().writeSnapshot(output);
            output.writeShort(outcome.reason().value());
            output.writeLong(UNKNOWN_TIME);
        });
    }
}
