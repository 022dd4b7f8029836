package io.tidemark.escrow.policy;

import io.tidemark.reference.model.LimitScope;

/**
 * Packs the identity of a resource into a non-negative {@code long}. A resource is a member's funds, in cents, or one
 * side of one position limit of a member or an account group, in weighted lots.
 *
 * <pre>
 * bits 32-62 owner | bits 3-31 product | bit 2 long side | bits 0-1 kind
 * </pre>
 */
public final class ResourceIds {
    private static final int FUNDS = 0;
    private static final int MEMBER_LIMIT = 1;
    private static final int GROUP_LIMIT = 2;
    private static final int KIND_MASK = 3;
    private static final int LONG_SIDE = 4;

    private ResourceIds() {}

    public static long getFunds(int member) {
        return pack(FUNDS, member, 0, false);
    }

    public static long getMemberLimit(int member, int product, boolean isLong) {
        return pack(MEMBER_LIMIT, member, product, isLong);
    }

    public static long getGroupLimit(int group, int product, boolean isLong) {
        return pack(GROUP_LIMIT, group, product, isLong);
    }

    public static long getLimit(LimitScope scope, int owner, int product, boolean isLong) {
        return scope == LimitScope.MEMBER
                ? getMemberLimit(owner, product, isLong)
                : getGroupLimit(owner, product, isLong);
    }

    public static boolean isFunds(long resource) {
        return (resource & KIND_MASK) == FUNDS;
    }

    public static boolean isGroupLimit(long resource) {
        return (resource & KIND_MASK) == GROUP_LIMIT;
    }

    /** Returns the index of the account group for a group limit, and of the member otherwise. */
    public static int getOwner(long resource) {
        return (int) (resource >>> 32);
    }

    public static int getProduct(long resource) {
        return (int) resource >>> 3;
    }

    public static boolean isLong(long resource) {
        return (resource & LONG_SIDE) != 0;
    }

    public static String describeResource(long resource) {
        String owner = (isGroupLimit(resource) ? "group " : "member ") + getOwner(resource);
        return isFunds(resource)
                ? "funds of " + owner
                : (isLong(resource) ? "long" : "short") + " limit of " + owner + " in product " + getProduct(resource);
    }

    private static long pack(int kind, int owner, int product, boolean isLong) {
        return (long) owner << 32 | (long) product << 3 | (isLong ? LONG_SIDE : 0) | kind;
    }
}
