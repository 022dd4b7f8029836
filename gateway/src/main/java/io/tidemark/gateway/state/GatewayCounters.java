package io.tidemark.gateway.state;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** The gateway's replicated counters. */
public final class GatewayCounters {
    /** A {@link Reason} is one byte on the wire. */
    private static final int REASON_COUNT = 256;

    public long eventCount;
    public long acceptedCount;
    public long fillCount;
    public long sliceHitCount;
    public long sliceMissCount;
    public long correctionDelayUs;
    private final long[] rejectCountsByReason = new long[REASON_COUNT];

    public void countReject(Reason reason) {
        rejectCountsByReason[reason.value()]++;
    }

    public void countCreditCheck(boolean isSliceHit) {
        if (isSliceHit) {
            sliceHitCount++;
        } else {
            sliceMissCount++;
        }
    }

    /** Returns the number of new orders that were accepted or rejected. */
    public long getOrderCount() {
        return acceptedCount + Arrays.stream(rejectCountsByReason).sum();
    }

    public Map<String, Long> getRejectCountsByCode() {
        return Arrays.stream(Reason.values())
                .filter(reason -> rejectCountsByReason[reason.value()] > 0)
                .collect(Collectors.toMap(Codes::getCode, reason -> rejectCountsByReason[reason.value()]));
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(eventCount);
        output.writeLong(acceptedCount);
        output.writeLong(fillCount);
        output.writeLong(sliceHitCount);
        output.writeLong(sliceMissCount);
        output.writeLong(correctionDelayUs);
        Snapshots.writeLongs(output, rejectCountsByReason);
    }

    public void readSnapshot(DataInput input) throws IOException {
        eventCount = input.readLong();
        acceptedCount = input.readLong();
        fillCount = input.readLong();
        sliceHitCount = input.readLong();
        sliceMissCount = input.readLong();
        correctionDelayUs = input.readLong();
        Snapshots.readLongs(input, rejectCountsByReason);
    }
}
