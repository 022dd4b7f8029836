package io.tidemark.escrow.holder;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The slices that one holder has used, by resource and in order of first use. */
final class SliceTable {
    private Long2ObjectHashMap<Slice> slicesByResource = new Long2ObjectHashMap<>();
    private final ArrayList<Slice> slices = new ArrayList<>();
    private final Queue<Slice> unusedSlices = new ArrayDeque<>();

    void preallocateSlices(int count) {
        Invariant.check(slices.isEmpty(), "slices are reserved before their first use");
        slicesByResource = new Long2ObjectHashMap<>(2 * count, Hashing.DEFAULT_LOAD_FACTOR);
        slices.ensureCapacity(count);
        while (unusedSlices.size() < count) {
            unusedSlices.add(new Slice());
        }
    }

    @Nullable
    Slice findSlice(long resource) {
        return slicesByResource.get(resource);
    }

    /** Returns an empty slice for a {@code resource} that has none yet. */
    Slice createSlice(long resource) {
        Slice slice = unusedSlices.isEmpty() ? new Slice() : unusedSlices.remove();
        slice.resource = resource;
        addSlice(slice);
        return slice;
    }

    List<Slice> getSlices() {
        return Collections.unmodifiableList(slices);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, slices, slice -> slice.writeSnapshot(output));
    }

    void readSnapshot(DataInput input) throws IOException {
        Invariant.check(slices.isEmpty(), "no slice handle exists before the snapshot is read");
        Snapshots.readEach(input, () -> addSlice(Slice.readSnapshot(input)));
    }

    private void addSlice(Slice slice) {
        slicesByResource.put(slice.resource, slice);
        slices.add(slice);
    }
}
