package io.tidemark.engine;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.MarkRangeEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The range of each mark while the feed skips a shard. A withdrawal depends on the lowest profit, which the latest trades do not show. */
final class SkippedRanges {
    /** The last two fields cover the marks since the anchor with {@code anchorStamp}. */
    private record Range(long lowest, long highest, long anchorStamp, long lowestSinceAnchor, long highestSinceAnchor) {
        Range mergeLater(Range later) {
            Range sinceAnchor = later.anchorStamp == anchorStamp ? this : later;
            return new Range(
                    Math.min(lowest, later.lowest),
                    Math.max(highest, later.highest),
                    later.anchorStamp,
                    Math.min(sinceAnchor.lowestSinceAnchor, later.lowestSinceAnchor),
                    Math.max(sinceAnchor.highestSinceAnchor, later.highestSinceAnchor));
        }
    }

    /** By the shard's group, and then by contract. */
    private final Map<Integer, Map<Integer, Range>> rangesByGroup = new TreeMap<>();

    boolean isEmpty() {
        return rangesByGroup.isEmpty();
    }

    /** Has no effect if the shard's ranges have started. */
    void startRanges(int shardGroup) {
        rangesByGroup.computeIfAbsent(shardGroup, group -> new TreeMap<>());
    }

    void addMark(int contract, long price, long anchorStamp) {
        var range = new Range(price, price, anchorStamp, price, price);
        rangesByGroup.values().forEach(ranges -> ranges.merge(contract, range, Range::mergeLater));
    }

    /** Sends and ends the group's ranges, if it has any. */
    void sendRanges(int group, MessageWriter writer) {
        Map<Integer, Range> ranges = rangesByGroup.remove(group);
        if (ranges != null) {
            ranges.forEach((contract, range) -> writer.send(
                    group,
                    writer.begin(new MarkRangeEncoder())
                            .lowest(range.lowest())
                            .highest(range.highest())
                            .anchorStamp(range.anchorStamp())
                            .lowestSinceAnchor(range.lowestSinceAnchor())
                            .highestSinceAnchor(range.highestSinceAnchor())
                            .contract(contract)));
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, rangesByGroup.entrySet(), shard -> {
            output.writeInt(shard.getKey());
            Snapshots.writeEach(output, shard.getValue().entrySet(), entry -> {
                Range range = entry.getValue();
                output.writeInt(entry.getKey());
                Snapshots.writeLongs(
                        output,
                        range.lowest(),
                        range.highest(),
                        range.anchorStamp(),
                        range.lowestSinceAnchor(),
                        range.highestSinceAnchor());
            });
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            Map<Integer, Range> ranges = new TreeMap<>();
            rangesByGroup.put(input.readInt(), ranges);
            Snapshots.readEach(
                    input,
                    () -> ranges.put(
                            input.readInt(),
                            new Range(
                                    input.readLong(),
                                    input.readLong(),
                                    input.readLong(),
                                    input.readLong(),
                                    input.readLong())));
        });
    }
}
