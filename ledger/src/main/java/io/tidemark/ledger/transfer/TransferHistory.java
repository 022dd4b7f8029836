package io.tidemark.ledger.transfer;

import io.tidemark.ledger.state.TransferRequest;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one member's transfers, which make retries idempotent. When it is full it evicts the smallest id, and
 * from then on treats every id up to that one as used, so that an old retry can never move money again.
 */
final class TransferHistory {
    static final int MAX_TRANSFER_COUNT = 20_000;

    /** The time of a transfer from before release 0.5.0. */
    static final long UNKNOWN_TIME = 0;

    /** {@code reason} is {@code NONE} if the money moved. */
    record Outcome(TransferRequest request, Reason reason, long timeUs) {}

    private final NavigableMap<Long, Outcome> outcomesById = new TreeMap<>();
    private long largestEvictedId;

    @Nullable
    Outcome findOutcome(long transferId) {
        return outcomesById.get(transferId);
    }

    boolean isEvicted(long transferId) {
        return transferId <= largestEvictedId;
    }

    void addOutcome(TransferRequest request, Reason reason, long timeUs) {
        outcomesById.put(request.transferId(), new Outcome(request, reason, timeUs));
        if (outcomesById.size() > MAX_TRANSFER_COUNT) {
            largestEvictedId =
                    Math.max(largestEvictedId, outcomesById.pollFirstEntry().getKey());
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(largestEvictedId);
        Snapshots.writeEach(output, outcomesById.values(), outcome -> {
            outcome.request().writeSnapshot(output);
            output.writeShort(outcome.reason().value());
            output.writeLong(outcome.timeUs());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        largestEvictedId = input.readLong();
        Snapshots.readEach(
                input,
                () -> addOutcome(TransferRequest.readSnapshot(input), Reason.get(input.readShort()), input.readLong()));
    }
}
