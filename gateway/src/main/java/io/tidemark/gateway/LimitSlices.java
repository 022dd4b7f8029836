package io.tidemark.gateway;

import io.tidemark.escrow.Holder;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.escrow.Slice;
import io.tidemark.margin.LimitScope;
import org.jspecify.annotations.Nullable;

/** Caches the position limit slices of one member or account group, so that the order path needs no hash lookup. */
final class LimitSlices {
    private static final Slice[] NO_SLICES = {};
    private static final int MAX_EAGER_PRODUCT_COUNT = 128;

    /** The ledger shard that lends these slices. */
    final int shard;

    private final Holder holder;
    private final LimitScope scope;
    private final int owner;
    private final int productCount;

    /** By product and side. With many products it is allocated on first use. */
    private Slice[] slices;

    LimitSlices(Holder holder, LimitScope scope, int owner, int shard, int productCount) {
        this.holder = holder;
        this.scope = scope;
        this.owner = owner;
        this.shard = shard;
        this.productCount = productCount;
        slices = productCount <= MAX_EAGER_PRODUCT_COUNT ? new Slice[2 * productCount] : NO_SLICES;
    }

    /** For {@link Prefetcher}: reads one slice of each owner if it is cached, and returns a meaningless sum. */
    static long loadSlices(LimitSlices[] owners, int[] sliceIndexes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += owners[index].findSlice(sliceIndexes[index]) == null ? 1 : 0;
        }
        for (int index = 0; index < count; index++) {
            Slice slice = owners[index].findSlice(sliceIndexes[index]);
            sum += slice == null ? 0 : slice.loadFields();
        }
        return sum;
    }

    static int toIndex(int product, boolean isLong) {
        return 2 * product + (isLong ? 1 : 0);
    }

    Slice getSlice(int product, boolean isLong) {
        int index = toIndex(product, isLong);
        if (slices.length == 0) {
            slices = new Slice[2 * productCount];
        }
        if (slices[index] == null) {
            slices[index] = holder.getSlice(ResourceIds.getLimit(scope, owner, product, isLong));
        }
        return slices[index];
    }

    private @Nullable Slice findSlice(int index) {
        return index < slices.length ? slices[index] : null;
    }
}
