package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Bounds what one member has gained in one product since any of the {@link MissedMarks}, for every order of its fills and those marks. */
final class MissedGains {
    private static final long NO_CHANGE = Long.MAX_VALUE;

    /** Two sides, two directions and two generations. */
    private static final int KEYS_PER_CONTRACT = 8;

    /** By {@link #getFillKey}. The complement of a key has the fills before those, so that continuous fills expire too. */
    private final Int2ObjectHashMap<RecentFills> fillsByKey = new Int2ObjectHashMap<>();

    /** {@code previousLots} is the net position before the fill. */
    void addFill(long epoch, long nowNs, int contract, long previousLots, long boughtLots, long lotValue) {
        boolean isBuy = boughtLots > 0;
        long exitLots = 0;
        if (Long.signum(previousLots) == -Long.signum(boughtLots)) {
            exitLots = Math.abs(boughtLots) < Math.abs(previousLots) ? boughtLots : -previousLots;
        }
        addLots(epoch, nowNs, getFillKey(contract, /* isLong= */ !isBuy, isBuy), exitLots, lotValue);
        addLots(epoch, nowNs, getFillKey(contract, /* isLong= */ isBuy, isBuy), boughtLots - exitLots, lotValue);
    }

    /** Returns null if the product has no missed mark after {@code previousVersion} and up to {@code target}. */
    @Nullable
    WideSum computeMaxGain(
            int product, IntToLongFunction netLotsByContract, long previousVersion, Valuation target, Marks marks) {
        int[] contracts = marks.getContracts(product);
        boolean hasRange = false;
        boolean hasSkippedRange = false;
        for (int contract : contracts) {
            MissedMarks.Range range = findNewRange(contract, previousVersion, target, marks);
            hasRange |= range != null;
            hasSkippedRange |= range != null && range.isSkipped();
        }
        if (!hasRange) {
            return null;
        }
        var gain = new WideSum();
        for (int contract : contracts) {
            MissedMarks.Range range = findNewRange(contract, previousVersion, target, marks);
            long targetValue = target.getLotValue(contract);
            long lowest = range == null ? targetValue : marks.computeLotValue(contract, range.lowest());
            long highest = range == null ? targetValue : marks.computeLotValue(contract, range.highest());
            // Each lot gains from its worst mark to its exit or the target, and from its entry to that mark.
            long netLots = netLotsByContract.applyAsLong(contract);
            gain.addProduct(
                    netLots, netLots > 0 ? Math.max(0, targetValue - lowest) : Math.min(0, targetValue - highest));
            // A worse mark gives a bound too. It is the tighter one for a round trip near the target.
            gain.add(WideSum.selectMinimum(
                    computeSideGain(contract, /* isLong= */ true, lowest, marks),
                    computeSideGain(contract, /* isLong= */ true, Math.min(lowest, targetValue), marks)));
            gain.add(WideSum.selectMinimum(
                    computeSideGain(contract, /* isLong= */ false, highest, marks),
                    computeSideGain(contract, /* isLong= */ false, Math.max(highest, targetValue), marks)));
        }
        WideSum jointGain = hasSkippedRange ? null : computeJointGain(product, netLotsByContract, target, marks);
        return jointGain == null ? gain : WideSum.selectMinimum(gain, jointGain);
    }

    /**
     * Returns the most that the recent fills have gained against {@code target}, or null unless one of them may have overtaken a
     * {@link MissedMarks.DelayedChange} after {@code previousVersion}.
     */
    @Nullable
    WideSum computeOvertakingGain(int product, long previousVersion, Valuation target, Marks marks) {
        if (marks.missed.getDelayedChanges(product).isEmpty()) {
            return null;
        }
        long earliestNs = NO_CHANGE;
        for (int contract : marks.getContracts(product)) {
            earliestNs = Math.min(earliestNs, findOvertakenChangeNs(contract, previousVersion, marks));
        }
        if (earliestNs == NO_CHANGE) {
            return null;
        }
        var gain = new WideSum();
        for (int contract : marks.getContracts(product)) {
            for (int index = 0; index < KEYS_PER_CONTRACT; index++) {
                RecentFills fills = findFills(contract, index);
                if (fills != null) {
                    fills.addGain(earliestNs, target.getLotValue(contract), gain);
                }
            }
        }
        return gain;
    }

    /** Returns whether a fill in {@code contract} may have overtaken a {@link MissedMarks.DelayedChange} after {@code previousVersion}. */
    boolean hasOvertakingFill(int contract, long previousVersion, Marks marks) {
        return findOvertakenChangeNs(contract, previousVersion, marks) != NO_CHANGE;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, new TreeMap<>(fillsByKey).entrySet(), fills -> {
            output.writeInt(fills.getKey());
            fills.getValue().writeSnapshot(output);
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input,
                () -> fillsByKey
                        .computeIfAbsent(input.readInt(), key -> new RecentFills())
                        .readSnapshot(input));
    }

    /**
     * The gain since a set of marks is that of the current positions, plus that of each later fill against those marks.
     * Returns null unless a {@link JointRange} covers all contracts of the product.
     */
    private @Nullable WideSum computeJointGain(
            int product, IntToLongFunction netLotsByContract, Valuation target, Marks marks) {
        JointRange range = marks.missed.findJointRange(product);
        if (range == null) {
            return null;
        }
        WideSum gain = range.computeMaxGain(netLotsByContract, target);
        for (int contract : marks.getContracts(product)) {
            JointRange.Bounds bounds = range.findBounds(contract);
            if (bounds == null) {
                return null;
            }
            for (boolean isLong : new boolean[] {true, false}) {
                addFillGain(getFillKey(contract, isLong, /* isBuy= */ true), bounds.highest(), marks, gain);
                addFillGain(getFillKey(contract, isLong, /* isBuy= */ false), bounds.lowest(), marks, gain);
            }
        }
        return gain;
    }

    private static MissedMarks.@Nullable Range findNewRange(
            int contract, long previousVersion, Valuation target, Marks marks) {
        MissedMarks.Range range = marks.missed.findRange(contract);
        return range != null && range.version() > previousVersion && range.version() <= target.version ? range : null;
    }

    private void addLots(long epoch, long nowNs, int key, long boughtLots, long lotValue) {
        if (boughtLots == 0) {
            return;
        }
        RecentFills fills = fillsByKey.computeIfAbsent(key, newKey -> new RecentFills());
        if (fills.spansEpochs(epoch)) {
            RecentFills earlierFills = fillsByKey.computeIfAbsent(~key, newKey -> new RecentFills());
            if (earlierFills.isExpired(epoch)) {
                fillsByKey.put(~key, fills);
                fillsByKey.put(key, earlierFills);
                fills = earlierFills;
            }
        }
        fills.addFill(epoch, nowNs, boughtLots, lotValue);
    }

    private WideSum computeSideGain(int contract, boolean isLong, long worstLotValue, Marks marks) {
        var gain = new WideSum();
        addFillGain(getFillKey(contract, isLong, /* isBuy= */ true), worstLotValue, marks, gain);
        addFillGain(getFillKey(contract, isLong, /* isBuy= */ false), worstLotValue, marks, gain);
        return gain;
    }

    private void addFillGain(int key, long markLotValue, Marks marks, WideSum sum) {
        for (int generationKey : new int[] {key, ~key}) {
            RecentFills fills = fillsByKey.get(generationKey);
            if (fills != null) {
                fills.addGain(marks.missed.getEpoch(), markLotValue, sum);
            }
        }
    }

    /** Returns the least {@code earliestNs} of the changes that a fill in {@code contract} may have overtaken. */
    private long findOvertakenChangeNs(int contract, long previousVersion, Marks marks) {
        long earliestNs = NO_CHANGE;
        for (MissedMarks.DelayedChange change : marks.missed.getDelayedChanges(marks.getProduct(contract))) {
            if (change.version() > previousVersion && change.engine() != marks.getEngine(contract)) {
                for (int index = 0; index < KEYS_PER_CONTRACT; index++) {
                    RecentFills fills = findFills(contract, index);
                    if (fills != null && !fills.isExpired(change.earliestNs())) {
                        earliestNs = Math.min(earliestNs, change.earliestNs());
                    }
                }
            }
        }
        return earliestNs;
    }

    /** {@code index} is below {@link #KEYS_PER_CONTRACT}. */
    private @Nullable RecentFills findFills(int contract, int index) {
        int key = getFillKey(contract, /* isLong= */ (index & 2) != 0, /* isBuy= */ (index & 1) != 0);
        return fillsByKey.get((index & 4) == 0 ? key : ~key);
    }

    private static int getFillKey(int contract, boolean isLong, boolean isBuy) {
        return 4 * contract + (isLong ? 2 : 0) + (isBuy ? 1 : 0);
    }
}
