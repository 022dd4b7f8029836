package io.tidemark.escrow.holder;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** An engine's slice of one position limit, with the demand for it since the last report. */
public final class LimitDemand {
    final Slice slice;

    /** By gateway. */
    final int[] missCounts;

    int missTotal;
    long lastReportTimeNs = Long.MIN_VALUE;

    /** What the engine's live orders hold. */
    long frozen;

    long peakFrozen;
    long reportedPeakFrozen;

    LimitDemand(Slice slice, int gatewayCount) {
        this.slice = slice;
        this.missCounts = new int[gatewayCount];
    }

    public Slice getSlice() {
        return slice;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, lastReportTimeNs, frozen, peakFrozen, reportedPeakFrozen);
        output.writeInt(missTotal);
        for (int gateway = 0; gateway < missCounts.length; gateway++) {
            if (missCounts[gateway] > 0) {
                output.writeShort(gateway);
                output.writeInt(missCounts[gateway]);
            }
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        lastReportTimeNs = input.readLong();
        frozen = input.readLong();
        peakFrozen = input.readLong();
        reportedPeakFrozen = input.readLong();
        for (int expectedTotal = input.readInt(); missTotal < expectedTotal; ) {
            int gateway = input.readUnsignedShort();
            missCounts[gateway] = input.readInt();
            missTotal += missCounts[gateway];
        }
    }
}
