package io.tidemark.gateway.state;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.settings.ExchangeSettings;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache of the position limit slices, so that the order path needs no hash lookup. Each member and each
 * account group has a row, with an element for each product and side. Rows overlap only if the cache has reached its
 * maximum length.
 */
public final class LimitSlices {
    static final int MAX_LENGTH = 1 << 21;

    private final Holder holder;
    private final ExchangeSettings settings;
    private int rowLength;
    private @Nullable Slice[] slices = new Slice[1];
    private int rowCount;

    LimitSlices(Holder holder, ExchangeSettings settings, int productCount) {
        this.settings = settings;
        this.holder = holder;
        rowLength = 2 * productCount;
    }

    /** Returns the row for a further member or account group. */
    int addRow() {
        rowCount++;
        ensureLength();
        return rowCount - 1;
    }

    /** A longer row moves the elements. Each is checked when it is read, so those at old indexes are only misses. */
    void setProductCount(int productCount) {
        rowLength = 2 * productCount;
        ensureLength();
    }

    private void ensureLength() {
        long requiredLength = Math.min((long) rowCount * rowLength, MAX_LENGTH);
        if (requiredLength > slices.length) {
            slices = Arrays.copyOf(slices, BitUtil.findNextPositivePowerOfTwo((int) requiredLength));
        }
    }

    /** Returns whether the slices of the account's member and group both have {@code weightedLots} idle. */
    public boolean hasLots(AccountState account, int product, boolean isLong, long weightedLots) {
        return getMemberSlice(account, product, isLong).getIdle() >= weightedLots
                && (!account.hasGroup()
                        || getGroupSlice(account, product, isLong).getIdle() >= weightedLots);
    }

    /** Returns the idle lots of the member's slice or of the group's, whichever has fewer. It creates no slice. */
    public long peekIdleLots(AccountState account, int product, boolean isLong) {
        GatewayMember member = account.member;
        long lots = peekIdle(
                toIndex(member.limitRow, product, isLong), ResourceIds.getMemberLimit(member.index, product, isLong));
        if (!account.hasGroup()) {
            return lots;
        }
        long groupLimit = ResourceIds.getGroupLimit(account.group, product, isLong);
        return Math.min(lots, peekIdle(toIndex(account.groupLimitRow, product, isLong), groupLimit));
    }

    /** Returns whether {@code weightedLots} are more than the member's whole limit, so that nobody need be asked. */
    public boolean exceedMemberLimit(AccountState account, int product, boolean isLong, long weightedLots) {
        return weightedLots > getMemberSlice(account, product, isLong).getIdle()
                && weightedLots
                        > settings.getReferenceData()
                                .getPositionLimit(LimitScope.MEMBER, account.member.index, product);
    }

    /** Takes {@code weightedLots} from both slices, or from neither. */
    public boolean tryTakeLots(AccountState account, int product, boolean isLong, long weightedLots) {
        if (!account.hasGroup()) {
            return holder.tryTake(getMemberSlice(account, product, isLong), weightedLots);
        }
        return hasLots(account, product, isLong, weightedLots)
                && holder.tryTake(getMemberSlice(account, product, isLong), weightedLots)
                && holder.tryTake(getGroupSlice(account, product, isLong), weightedLots);
    }

    public void releaseLots(AccountState account, int product, boolean isLong, long weightedLots, int epoch) {
        holder.releaseCredit(getMemberSlice(account, product, isLong), weightedLots, epoch);
        if (account.hasGroup()) {
            holder.releaseCredit(getGroupSlice(account, product, isLong), weightedLots, epoch);
        }
    }

    Slice getMemberSlice(AccountState account, int product, boolean isLong) {
        GatewayMember member = account.member;
        return getSlice(
                toIndex(member.limitRow, product, isLong), ResourceIds.getMemberLimit(member.index, product, isLong));
    }

    /** The account must belong to a group. */
    Slice getGroupSlice(AccountState account, int product, boolean isLong) {
        return getSlice(
                toIndex(account.groupLimitRow, product, isLong),
                ResourceIds.getGroupLimit(account.group, product, isLong));
    }

    public int toIndex(int row, int product, boolean isLong) {
        return (row * rowLength + 2 * product + (isLong ? 1 : 0)) & (slices.length - 1);
    }

    /** For {@code Prefetcher}: reads the slices that are cached at {@code indexes}, and returns a meaningless sum. */
    public long loadSlices(int[] indexes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += slices[indexes[index]] == null ? 1 : 0;
        }
        for (int index = 0; index < count; index++) {
            Slice slice = slices[indexes[index]];
            sum += slice == null ? 0 : slice.loadFields() + slice.getResource();
        }
        return sum;
    }

    private long peekIdle(int index, long resource) {
        Slice slice = slices[index];
        return slice != null && slice.getResource() == resource ? slice.getIdle() : holder.getIdle(resource);
    }

    private Slice getSlice(int index, long resource) {
        Slice slice = slices[index];
        if (slice == null || slice.getResource() != resource) {
            slice = holder.getSlice(resource);
            slices[index] = slice;
        }
        return slice;
    }
}
