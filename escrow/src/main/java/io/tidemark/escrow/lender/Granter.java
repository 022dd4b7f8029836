package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.SaturatingMath;
import java.util.Comparator;

/**
 * Divides a member's free funds among its requests, in order of urgency: one parked claim of each holder, then the queues
 * from the oldest, then the forecasts from the smallest, and last the target levels.
 */
final class Granter {

    /** A holder that still lacks credit asks again within one round trip of the response. */
    private static final int BACK_ORDER_ROUND_TRIPS = 2;

    /** For this long the pool accumulates credit for a blocked claim. After it the claim may depend on a lost holder. */
    private static final int ACCUMULATION_ROUND_TRIPS = 4;

    /** This part of the collected margin stays in the pool, so that a small price change causes no deficit and no sweep. */
    private static final int PRICE_RESERVE_DIVISOR = 64;

    /** The reserve is at most this part of the remaining funds, because a leveraged member has few. */
    private static final int MAX_RESERVE_DIVISOR = 256;

    private static final Comparator<WaitingRequest> OLDEST_CLAIM_FIRST =
            Comparator.comparingLong(WaitingRequest::getClaimTimeNs);
    private static final Comparator<WaitingRequest> SMALLEST_DEMAND_FIRST =
            Comparator.comparingLong(request -> request.expectedDemand);

    private final FundsTargets targets;
    private final HolderChannels holders;

    /** The part of the current pool's grantable credit that is not planned yet. */
    private long unplanned;

    Granter(FundsTargets targets, HolderChannels holders) {
        this.targets = targets;
        this.holders = holders;
    }

    /** @param isExact whether only waiting claims are covered, at allowance 0 */
    void grantRequests(Pool pool, boolean isExact, long nowNs) {
        unplanned = pool.getGrantable();
        targets.computeTargets(pool, nowNs);
        pool.requests.sort(OLDEST_CLAIM_FIRST);
        boolean isAccumulating = false;
        for (WaitingRequest request : pool.requests) {
            if (request.isBlocked() && request.smallestClaim <= unplanned) {
                planGrant(request, request.smallestClaim);
            }
            isAccumulating |= request.isBlocked() && nowNs < request.getTimeAfterRoundTripsNs(ACCUMULATION_ROUND_TRIPS);
        }
        if (!isAccumulating) {
            if (!isExact) {
                withholdPriceReserve(pool);
            }
            pool.requests.forEach(request -> planGrant(request, request.getBacklog()));
            if (!isExact) {
                planRefills(pool);
            }
        }
        pool.requests.forEach(request -> sendGrant(pool, request, isExact, nowNs));
        pool.requests.removeIf(request -> request.isAnswered
                && (getUnmetDemand(request) == 0 || nowNs >= request.getTimeAfterRoundTripsNs(BACK_ORDER_ROUND_TRIPS)));
    }

    private void withholdPriceReserve(Pool pool) {

        long backlog = pool.getBacklog();
        long coveredBacklog = backlog <= unplanned ? backlog : 0;
        long reserve = Math.min(
                pool.getSettled() / PRICE_RESERVE_DIVISOR,
                (pool.getCapacity() - pool.getSettled()) / MAX_RESERVE_DIVISOR);
        unplanned = Math.max(coveredBacklog, unplanned - reserve);
    }

    private void planRefills(Pool pool) {
        // A forecast does not take the pool's last claim, as after a deposit that just covers the orders of two
        // gateways.
        if (pool.requests.stream().anyMatch(request -> request.smallestClaim >= unplanned)) {
            return;
        }
        pool.requests.sort(SMALLEST_DEMAND_FIRST);
        pool.requests.forEach(request -> planGrant(request, getUnmetDemand(request)));
        // A large claim that the pool lacks needs a trim, which takes a second round trip.
        unplanned = Math.max(0, unplanned - targets.getReserve() / 3);
        for (WaitingRequest request : pool.requests) {
            if (!request.isAnswered && !request.isBlocked()) {
                long amount = targets.getLevel(request.loan) - request.getProjectedIdle();
                planGrant(request, Math.max(0, amount));
                pool.isRestoreDue |= targets.getDeficit(request.loan, request.getProjectedIdle()) > 0;
            }
        }
    }

    /** Plans as much of {@code amount} as the pool has, unless that is less than the holder's smallest parked claim. */
    private void planGrant(WaitingRequest request, long amount) {
        long plannedAmount = Math.min(amount, unplanned);
        if (plannedAmount >= (request.isBlocked() ? request.smallestClaim : 0)) {
            request.plannedGrant += plannedAmount;
            unplanned -= plannedAmount;
        }
    }

    private void sendGrant(Pool pool, WaitingRequest request, boolean isExact, long nowNs) {
        if (request.isBlocked()) {
            if (nowNs >= request.getDeadlineNs()) {
                holders.sendResponse(pool, request, 0, request.loan.allowance);
            }
            return;
        }
        long amount = request.plannedGrant;
        long allowance = isExact ? 0 : computeAllowance(request);
        request.plannedGrant = 0;

        if (!request.isAnswered) {

            holders.sendResponse(pool, request, amount, allowance);
        } else if (amount > 0) {
            holders.sendAllocation(pool, request.loan, amount, allowance);
        }
    }

    /**
     * A short grant does not lower the level, or the holder would return its releases just while it lacks credit. The result leaves
     * room for one order even at level 0, so that a requote reuses the margin of the cancelled order.
     */
    private long computeAllowance(WaitingRequest request) {
        long level = Math.min(
                Math.max(request.getProjectedIdle(), AllocationPolicy.toLevel(request.loan.allowance)),
                Math.max(targets.getLevel(request.loan), request.expectedDemand));
        // Queued claims without a parked one wait for a lease, and their part must stay at the holder until then.
        long queuedAmount = request.smallestClaim == 0 ? request.requiredAmount : 0;
        return SaturatingMath.add(queuedAmount, Math.max(AllocationPolicy.toAllowance(level), request.peakClaim));
    }

    /** Returns what the holder lacks for its waiting claims and its forecast. */
    private long getUnmetDemand(WaitingRequest request) {
        return SaturatingMath.add(request.getBacklog(), request.getUnmetForecast());
    }
}
