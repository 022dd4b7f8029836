package io.tidemark.escrow.holder;

import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The claims that wait for credit at one holder, by id, by slice in arrival order, and by deadline. */
final class ParkedClaims {

    private final Map<Long, Claim> claimsById = new LinkedHashMap<>();
    private final Map<Slice, Set<Claim>> claimsBySlice = new HashMap<>();
    private final NavigableSet<Claim> claimsByDeadline = new TreeSet<>(
            Comparator.<Claim>comparingLong(claim -> claim.deadlineNs).thenComparingLong(claim -> claim.id));
    private final Queue<Claim> resolvedClaims = new ArrayDeque<>();

    void addClaim(Claim claim) {
        Invariant.check(claimsById.put(claim.id, claim) == null, "claimId is not in use", claim.id);
        claimsBySlice
                .computeIfAbsent(claim.slice, slice -> new LinkedHashSet<>())
                .add(claim);
        claimsByDeadline.add(claim);
    }

    /** Returns a copy of the slice's unresolved claims, oldest first. */
    List<Claim> listClaims(Slice slice) {
        Set<Claim> claims = claimsBySlice.get(slice);
        return claims == null ? List.of() : List.copyOf(claims);
    }

    boolean hasClaims(Slice slice) {
        return claimsBySlice.containsKey(slice);
    }

    /** Returns the sum of the slice's parked claims and of those that are queued behind parked ones. */
    long sumWaitingClaims(Slice slice) {
        return reduceClaims(slice, slice.queuedAmount, claim -> claim.amount, SaturatingMath::add);
    }

    /** Returns {@code Long.MAX_VALUE} if the slice has no parked claim. */
    long getSmallestAmount(Slice slice) {
        return reduceClaims(slice, Long.MAX_VALUE, claim -> claim.amount, Math::min);
    }

    /** Returns {@code Long.MAX_VALUE} if the slice has no parked claim. */
    long getOldestArrivalNs(Slice slice) {
        return reduceClaims(slice, Long.MAX_VALUE, claim -> claim.arrivalNs, Math::min);
    }

    /** Removes a claim whose outcome the owner has not received. */
    @Nullable
    Claim removeClaim(long claimId) {
        Claim claim = claimsById.remove(claimId);
        if (claim != null) {
            unparkClaim(claim);
            resolvedClaims.remove(claim);
        }
        return claim;
    }

    /**
     * Records an outcome for {@link #pollResolvedClaim}. The two steps are separate so that a grant is pinned for all of its
     * claims before the owner can spend it on later orders.
     */
    void resolveClaim(Claim claim, ClaimResult result) {
        unparkClaim(claim);
        claim.result = result;
        resolvedClaims.add(claim);
    }

    void postponeClaim(Claim claim, long deadlineNs) {
        claimsByDeadline.remove(claim);
        claim.deadlineNs = deadlineNs;
        claimsByDeadline.add(claim);
    }

    @Nullable
    Claim findExpiredClaim(long nowNs) {
        return !claimsByDeadline.isEmpty() && getNextDeadlineNs() <= nowNs ? claimsByDeadline.first() : null;
    }

    @Nullable
    Claim pollResolvedClaim() {
        Claim claim = resolvedClaims.poll();
        if (claim != null) {
            claimsById.remove(claim.id);
        }
        return claim;
    }

    long getNextDeadlineNs() {
        return claimsByDeadline.isEmpty() ? Long.MAX_VALUE : claimsByDeadline.first().deadlineNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, claimsById.values(), claim -> {
            output.writeLong(claim.id);
            output.writeLong(claim.slice.resource);
            output.writeLong(claim.amount);
            output.writeLong(claim.arrivalNs);
            output.writeLong(claim.deadlineNs);
        });
    }

    void readSnapshot(DataInput input, LongFunction<Slice> slices) throws IOException {
        Snapshots.readEach(
                input,
                () -> addClaim(new Claim(
                        input.readLong(),
                        slices.apply(input.readLong()),
                        input.readLong(),
                        input.readLong(),
                        input.readLong())));
    }

    private long reduceClaims(
            Slice slice, long initialValue, ToLongFunction<Claim> field, LongBinaryOperator operator) {
        Set<Claim> claims = claimsBySlice.get(slice);
        return claims == null ? initialValue : claims.stream().mapToLong(field).reduce(initialValue, operator);
    }

    private void unparkClaim(Claim claim) {
        claimsByDeadline.remove(claim);
        Set<Claim> claims = claimsBySlice.get(claim.slice);
        if (claims != null && claims.remove(claim) && claims.isEmpty()) {
            claimsBySlice.remove(claim.slice);
        }
    }
}
