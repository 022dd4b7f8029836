package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encloses sets of simultaneous marks of one product, as lot values. Each contract's offset from a reference contract has its own
 * range, so a move that is common to the legs of a spread cancels out.
 */
final class JointRange {
    record Bounds(long lowest, long highest, long lowestOffset, long highestOffset) {
        Bounds mergeBounds(Bounds other) {
            return new Bounds(
                    Math.min(lowest, other.lowest),
                    Math.max(highest, other.highest),
                    Math.min(lowestOffset, other.lowestOffset),
                    Math.max(highestOffset, other.highestOffset));
        }
    }

    private final int referenceContract;
    private final Map<Integer, Bounds> boundsByContract = new TreeMap<>();

    JointRange(int referenceContract) {
        this.referenceContract = referenceContract;
    }

    void addMarks(int[] contracts, IntToLongFunction lotValues) {
        long referenceValue = lotValues.applyAsLong(referenceContract);
        for (int contract : contracts) {
            long value = lotValues.applyAsLong(contract);
            long offset = value - referenceValue;
            boundsByContract.merge(contract, new Bounds(value, value, offset, offset), Bounds::mergeBounds);
        }
    }

    /** Returns null for a contract that was listed after the latest addition. */
    @Nullable
    Bounds findBounds(int contract) {
        return boundsByContract.get(contract);
    }

    /** Returns an upper bound of what constant positions gain from any of the enclosed sets of marks to {@code target}. */
    WideSum computeMaxGain(IntToLongFunction netLotsByContract, Valuation target) {
        var gain = new WideSum();
        long totalLots = 0;
        for (Map.Entry<Integer, Bounds> entry : boundsByContract.entrySet()) {
            long netLots = netLotsByContract.applyAsLong(entry.getKey());
            Bounds bounds = entry.getValue();
            gain.addProduct(netLots, target.getLotValue(entry.getKey()));
            gain.addProduct(-netLots, netLots > 0 ? bounds.lowestOffset() : bounds.highestOffset());
            totalLots += netLots;
        }
        Bounds reference = Objects.requireNonNull(boundsByContract.get(referenceContract));
        gain.addProduct(-totalLots, totalLots > 0 ? reference.lowest() : reference.highest());
        return gain;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(referenceContract);
        Snapshots.writeEach(output, boundsByContract.entrySet(), entry -> {
            Bounds bounds = entry.getValue();
            output.writeInt(entry.getKey());
            Snapshots.writeLongs(
                    output, bounds.lowest(), bounds.highest(), bounds.lowestOffset(), bounds.highestOffset());
        });
    }

    static JointRange readSnapshot(DataInput input) throws IOException {
        var range = new JointRange(input.readInt());
        Snapshots.readEach(
                input,
                () -> range.boundsByContract.put(
                        input.readInt(),
                        new Bounds(input.readLong(), input.readLong(), input.readLong(), input.readLong())));
        return range;
    }
}
