package io.tidemark.ledger;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of marks at which no member was valued, because an engine skipped this shard or a backlog arrived at once. They bound each
 * member's lowest profit in {@link UnconfirmedGains}, and are kept until all members have been revalued.
 */
final class MissedMarks {
    /** {@code version} is that of the marks at the latest addition. */
    record Range(long lowest, long highest, long version) {}

    private final Map<Integer, Range> rangesByContract = new TreeMap<>();
    private long latestVersion;

    /** Changes whenever the shard has missed no mark so far. Only fills of the current epoch can follow a missed mark. */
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

    void addRange(int contract, long lowest, long highest, long version) {
        latestVersion = version;
        rangesByContract.merge(
                contract,
                new Range(lowest, highest, version),
                (known, added) ->
                        new Range(Math.min(known.lowest(), lowest), Math.max(known.highest(), highest), version));
    }

    /** All members' figures reflect {@code correctedVersion}. */
    void removeAppliedRanges(long correctedVersion) {
        if (correctedVersion >= latestVersion) {
            rangesByContract.clear();
        }
    }

    /** Every feed is current, and has confirmed all its marks up to {@code confirmedTimeNs}. */
    void advanceEpoch(long confirmedTimeNs) {
        epoch = isEmpty() ? Math.max(epoch, confirmedTimeNs) : epoch;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, latestVersion, epoch);
        Snapshots.writeEach(output, rangesByContract.entrySet(), entry -> {
            Range range = entry.getValue();
            output.writeInt(entry.getKey());
            Snapshots.writeLongs(output, range.lowest(), range.highest(), range.version());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        latestVersion = input.readLong();
        epoch = input.readLong();
        Snapshots.readEach(
                input,
                () -> rangesByContract.put(
                        input.readInt(), new Range(input.readLong(), input.readLong(), input.readLong())));
    }
}
