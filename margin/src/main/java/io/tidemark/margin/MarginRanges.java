package io.tidemark.margin;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The least and the greatest lot margin of each contract, in cents. They are equal if its mark is known. Not thread-safe. */
public final class MarginRanges {
    final ReferenceData referenceData;
    final long[] minMargins;
    final long[] maxMargins;

    /** Creates ranges that are all 0. */
    public MarginRanges(ReferenceData referenceData) {
        this.referenceData = referenceData;
        minMargins = new long[referenceData.getContractCount()];
        maxMargins = new long[minMargins.length];
    }

    /** Sets the range of {@code contract} to that of the marks from {@code minPrice} to {@code maxPrice}. Returns whether it has changed. */
    public boolean setPrices(int contract, long minPrice, long maxPrice) {
        long minMargin = referenceData.computeLotMargin(contract, Math.max(minPrice, Math.min(maxPrice, 0)));
        long maxMargin = minPrice == maxPrice
                ? minMargin
                : referenceData.computeLotMargin(contract, MarginMath.selectFreezePrice(maxPrice, minPrice));
        boolean hasChanged = minMargin != minMargins[contract] || maxMargin != maxMargins[contract];
        minMargins[contract] = minMargin;
        maxMargins[contract] = maxMargin;
        return hasChanged;
    }

    public long getMinMargin(int contract) {
        return minMargins[contract];
    }

    public long getMaxMargin(int contract) {
        return maxMargins[contract];
    }

    public void writeTo(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, minMargins);
        Snapshots.writeLongs(output, maxMargins);
    }

    public void readFrom(DataInput input) throws IOException {
        Snapshots.readLongs(input, minMargins);
        Snapshots.readLongs(input, maxMargins);
    }
}
