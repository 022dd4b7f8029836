package io.tidemark.model.protocol;

import java.util.List;

/** The size of a protocol model. A configuration overrides the defaults, which are the smallest useful values. */
final class SearchBounds {
    /** One for each shard. */
    List<Resource> resources = List.of(Resource.POSITION_LIMIT);

    int engineCount = 1;

    /** Of each resource. */
    int capacity = 1;

    /** Each uses one unit of every resource. */
    int carriedLots;

    /** The gateway's derived slice of each resource. */
    int openingSlice;

    /** Whether engines hold slices of the position limit, which must be the last resource. */
    boolean hasEngineSlices;

    int orderCount = 1;
    int replaceCount;

    /** The reservations of lots that engine 0 may grant. With any, it gets all opening orders, and one can wait there for lots. */
    int reservationCount;

    /** The choices for an opening order and for a replace. */
    List<Terms> terms = List.of(Terms.ONE_LOT);

    int fenceCount;

    /** How many units of each resource can go to losses, withdrawals and lower limits. */
    int reductionCount;

    /** The lease duration in clock ticks. With 0 the gateway needs no lease, as if its clock had stopped. */
    int leaseTicks;

    /** If not, the clock stands still, and a lease ends only with its epoch. */
    boolean canLeaseExpire = true;

    /** Whether an operator changes a setting. If not, a new epoch needs no confirmation either. */
    boolean hasChange;

    /** A grant or a return is sent only if its channel holds fewer messages than this. */
    int transferWindow = 1;
}
