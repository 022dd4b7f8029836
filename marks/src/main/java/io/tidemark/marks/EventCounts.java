package io.tidemark.marks;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PriceProgressDecoder;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.IntStream;

/** How many of each engine's trades and operators' marks a shard's price sets reflect, so that a query can wait for them. */
public final class EventCounts {
    private final int engineCount;

    /** By {@code owner * engineCount + polledEngine}. */
    private final long[] counts;

    public EventCounts(int engineCount) {
        this.engineCount = engineCount;
        counts = new long[engineCount * engineCount];
    }

    public void onProgress(int owner, PriceProgressDecoder progress) {
        counts[owner * engineCount + progress.engine()] = progress.eventCount();
    }

    /** Returns the {@code markCount} of the engine's {@code FeedPosition}: the least among the owners of its unexpired contracts and itself. */
    public long computeEventCount(int engine, ReferenceData data) {
        return IntStream.range(0, data.getContractCount())
                .filter(contract -> data.getContract(contract).engine() == engine && !data.isExpired(contract))
                .map(contract -> data.getOwnerEngine(data.getContract(contract).product()))
                .mapToLong(owner -> counts[owner * engineCount + engine])
                .reduce(counts[engine * engineCount + engine], Math::min);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, counts);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, counts);
    }
}
