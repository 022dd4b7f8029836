package io.tidemark.verifier.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongSupplier;

/** What one order holds of one resource. A replace can add to it later, so it is a stack of uses. */
public final class OrderUsage {
    private final TrackedResource resource;
    private final LongSupplier currentAmount;
    private final Deque<TrackedResource.Use> uses = new ArrayDeque<>(1);
    private long heldAmount;

    /** Starts the reservation of an order that was sent at {@code sentUs} and is certainly accepted at {@code acceptedUs}. */
    public OrderUsage(TrackedResource resource, LongSupplier currentAmount, long sentUs, long acceptedUs) {
        this.resource = resource;
        this.currentAmount = currentAmount;
        heldAmount = currentAmount.getAsLong();
        uses.push(new TrackedResource.Use(resource, acceptedUs, heldAmount));
        resource.addClaim(sentUs, acceptedUs, heldAmount);
    }

    /** Follows a change of the order that is certain at {@code timeUs}, and adds what it has released to {@code endedUses}. */
    public void updateAmount(long timeUs, List<TrackedResource.Use> endedUses) {
        long amount = currentAmount.getAsLong();
        if (amount > heldAmount) {
            uses.push(new TrackedResource.Use(resource, timeUs, amount - heldAmount));
        }
        for (long excess = heldAmount - amount; excess > 0; ) {
            TrackedResource.Use newest = uses.pop();
            endedUses.add(new TrackedResource.Use(resource, newest.startUs(), Math.min(excess, newest.amount())));
            if (newest.amount() > excess) {
                uses.push(new TrackedResource.Use(resource, newest.startUs(), newest.amount() - excess));
            }
            excess -= newest.amount();
        }
        heldAmount = amount;
    }
}
