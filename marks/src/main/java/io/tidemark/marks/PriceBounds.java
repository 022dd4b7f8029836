package io.tidemark.marks;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.OperatorMarkDecoder;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * The prices that each contract's mark can have today: its widest limits, and operators' marks beyond them. They come from shard 0, so a
 * group knows them while its price sets are stale.
 */
public final class PriceBounds {
    private long[] lowerBounds = {};
    private long[] upperBounds = {};

    /** Adds the new contracts, and extends the bounds of the others to their current limits. */
    public void applyLimits(ReferenceData data) {
        int knownCount = lowerBounds.length;
        lowerBounds = Arrays.copyOf(lowerBounds, data.getContractCount());
        upperBounds = Arrays.copyOf(upperBounds, data.getContractCount());
        Arrays.fill(lowerBounds, knownCount, lowerBounds.length, Long.MAX_VALUE);
        Arrays.fill(upperBounds, knownCount, upperBounds.length, Long.MIN_VALUE);
        for (int index = 0; index < lowerBounds.length; index++) {
            Contract contract = data.getContract(index);
            widenBounds(index, contract.lowerLimit(), contract.upperLimit());
        }
    }

    /** Applies an {@code OperatorMark} or a {@code PriceBound}. The product's other marks stop at their own bounds. */
    public void applyOperatorMark(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == OperatorMarkDecoder.TEMPLATE_ID) {
            OperatorMarkDecoder mark = Messages.wrapDecoder(new OperatorMarkDecoder(), buffer, offset);
            widenBounds(mark.contract(), mark.price(), mark.price());
        } else {
            PriceBoundDecoder bound = Messages.wrapDecoder(new PriceBoundDecoder(), buffer, offset);
            widenBounds(bound.contract(), bound.price(), bound.price());
        }
    }

    /** Replaces all bounds with the current limits. */
    public void beginDay(ReferenceData data) {
        lowerBounds = new long[0];
        upperBounds = new long[0];
        applyLimits(data);
    }

    public long getLowerBound(int contract) {
        return lowerBounds[contract];
    }

    public long getUpperBound(int contract) {
        return upperBounds[contract];
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, lowerBounds);
        Snapshots.writeLongs(output, upperBounds);
    }

    /** Follows {@link #applyLimits} with the snapshot's reference data. */
    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, lowerBounds);
        Snapshots.readLongs(input, upperBounds);
    }

    private void widenBounds(int contract, long lowerBound, long upperBound) {
        lowerBounds[contract] = Math.min(lowerBounds[contract], lowerBound);
        upperBounds[contract] = Math.max(upperBounds[contract], upperBound);
    }
}
