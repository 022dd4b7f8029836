package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of marks at which no member was valued, because an engine skipped this shard or a backlog arrived at once. They bound each
 * member's lowest profit in {@link UnconfirmedGains}, and are kept until all members have been revalued.
 */
final class MissedMarks {
    /** {@code version} is that of the marks at the latest addition. {@code isSkipped} means that no {@link JointRange} covers it. */
    record Range(long lowest, long highest, long version, boolean isSkipped) {}

    /** An anchor or a large move from {@code engine}. It may precede the other engines' fills that arrived from {@code earliestNs} on. */
    record DelayedChange(int product, int engine, long version, long earliestNs) {}

    /** At most one for each engine. */
    private final Map<Integer, List<DelayedChange>> delayedChangesByProduct = new TreeMap<>();

    private final Map<Integer, Range> rangesByContract = new TreeMap<>();
    private long latestVersion;

    /** The marks with a large move that this shard computed between passes. They cover each range that is not skipped. */
    private final Map<Integer, JointRange> jointRangesByProduct = new TreeMap<>();

    private long latestJointVersion;

    /** A log time up to which the shard has missed no mark. Only fills that arrived from then on can follow a missed mark. */
    private long epoch;

    boolean isEmpty() {
        return rangesByContract.isEmpty();
    }

    long getEpoch() {
        return epoch;
    }

    @Nullable
    Range findRange(int contract) {
        return rangesByContract.get(contract);
    }

    void addRange(int contract, Range range) {
        latestVersion = range.version();
        rangesByContract.merge(
                contract,
                range,
                (known, added) -> new Range(
                        Math.min(known.lowest(), added.lowest()),
                        Math.max(known.highest(), added.highest()),
                        added.version(),
                        known.isSkipped() || added.isSkipped()));
    }

    boolean hasDelayedChanges() {
        return !delayedChangesByProduct.isEmpty();
    }

    List<DelayedChange> getDelayedChanges(int product) {
        return delayedChangesByProduct.getOrDefault(product, List.of());
    }

    void addDelayedChange(int product, int engine, long version, long earliestNs) {
        List<DelayedChange> changes = delayedChangesByProduct.computeIfAbsent(product, key -> new ArrayList<>());
        long mergedNs = changes.stream()
                .filter(change -> change.engine() == engine)
                .mapToLong(DelayedChange::earliestNs)
                .reduce(earliestNs, Math::min);
        changes.removeIf(change -> change.engine() == engine);
        changes.add(new DelayedChange(product, engine, version, mergedNs));
    }

    boolean hasJointRanges() {
        return !jointRangesByProduct.isEmpty();
    }

    @Nullable
    JointRange findJointRange(int product) {
        return jointRangesByProduct.get(product);
    }

    /** Returns the range to which the marks of {@code version} are added. {@code referenceContract} applies only to a new one. */
    JointRange extendJointRange(int product, int referenceContract, long version) {
        latestJointVersion = version;
        return jointRangesByProduct.computeIfAbsent(product, key -> new JointRange(referenceContract));
    }

    /** All members' figures reflect {@code correctedVersion}. */
    void removeAppliedRanges(long correctedVersion) {
        delayedChangesByProduct
                .values()
                .forEach(changes -> changes.removeIf(change -> change.version() <= correctedVersion));
        delayedChangesByProduct.values().removeIf(List::isEmpty);
        if (correctedVersion >= latestVersion) {
            rangesByContract.clear();
            if (correctedVersion >= latestJointVersion) {
                jointRangesByProduct.clear();
            }
        }
    }

    /** Every feed is current, and has confirmed all its marks up to {@code confirmedTimeNs}. */
    void advanceEpoch(long confirmedTimeNs) {
        long limitNs = listDelayedChanges().stream()
                .mapToLong(DelayedChange::earliestNs)
                .reduce(confirmedTimeNs, Math::min);
        epoch = isEmpty() ? Math.max(epoch, limitNs) : epoch;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, latestVersion, epoch, latestJointVersion);
        Snapshots.writeEach(output, rangesByContract.entrySet(), entry -> {
            Range range = entry.getValue();
            output.writeInt(entry.getKey());
            Snapshots.writeLongs(output, range.lowest(), range.highest(), range.version());
            output.writeBoolean(range.isSkipped());
        });
        Snapshots.writeEach(output, jointRangesByProduct.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            entry.getValue().writeSnapshot(output);
        });
        Snapshots.writeEach(output, listDelayedChanges(), change -> {
            output.writeInt(change.product());
            output.writeInt(change.engine());
            Snapshots.writeLongs(output, change.version(), change.earliestNs());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        latestVersion = input.readLong();
        epoch = input.readLong();
        latestJointVersion = input.readLong();
        Snapshots.readEach(
                input,
                () -> rangesByContract.put(
                        input.readInt(),
                        new Range(input.readLong(), input.readLong(), input.readLong(), input.readBoolean())));
        Snapshots.readEach(input, () -> jointRangesByProduct.put(input.readInt(), JointRange.readSnapshot(input)));
        Snapshots.readEach(
                input, () -> addDelayedChange(input.readInt(), input.readInt(), input.readLong(), input.readLong()));
    }

    private List<DelayedChange> listDelayedChanges() {
        return delayedChangesByProduct.values().stream().flatMap(List::stream).toList();
    }
}
