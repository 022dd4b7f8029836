package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * What fills have taken from the opening slices of the resources that have no pool yet. Most position limits never need
 * more than this, and a pool with its loans is over ten times as large.
 */
final class OpeningFills {
    private final OpeningAllocation opening;

    /** Each array is indexed like {@link OpeningAllocation#getHolders}. It no longer changes once the pool exists. */
    private final Long2ObjectHashMap<long[]> amountsByResource = new Long2ObjectHashMap<>();

    private final LongArrayList resources = new LongArrayList();

    OpeningFills(OpeningAllocation opening) {
        this.opening = opening;
    }

    /** Returns false if {@code holder} has no opening slice of {@code resource}. */
    boolean tryAddFill(long resource, int holder, long amount) {
        int index = opening.findHolderIndex(resource, holder);
        if (index < 0) {
            return false;
        }
        long[] amounts = getOrAddAmounts(resource);
        amounts[index] = Math.addExact(amounts[index], amount);
        return true;
    }

    long getAmount(long resource, int holderIndex) {
        long[] amounts = amountsByResource.get(resource);
        return amounts == null ? 0 : amounts[holderIndex];
    }

    long getTotal(long resource) {
        long[] amounts = amountsByResource.get(resource);
        long total = 0;
        for (int index = 0; amounts != null && index < amounts.length; index++) {
            total += amounts[index];
        }
        return total;
    }

    /** Returns the resources with fills, in order of their first fill. */
    long[] listResources() {
        return resources.toLongArray();
    }

    /** Returns a view of {@link #listResources}. */
    List<Long> viewResources() {
        return Collections.unmodifiableList(resources);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, resources, resource -> {
            output.writeLong(resource);
            Snapshots.writeLongs(output, Objects.requireNonNull(amountsByResource.get(resource)));
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        amountsByResource.clear();
        resources.clear();
        Snapshots.readEach(input, () -> Snapshots.readLongs(input, getOrAddAmounts(input.readLong())));
    }

    private long[] getOrAddAmounts(long resource) {
        long[] amounts = amountsByResource.get(resource);
        if (amounts == null) {
            amounts = new long[opening.countHolders(resource)];
            amountsByResource.put(resource, amounts);
            resources.addLong(resource);
        }
        return amounts;
    }
}
