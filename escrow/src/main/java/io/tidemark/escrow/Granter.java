package io.tidemark.escrow;

import io.tidemark.protocol.GroupLayout;
import java.util.Comparator;

/**
 * Divides a member's free funds among its requests, in order of urgency: one parked claim of each holder, then the queues
 * from the oldest, then the forecasts from the smallest, and last the surplus that postpones the next request.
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

    private final GroupLayout layout;
    private final AllocationPolicy policy;
    private final HolderChannels holders;

    /** The part of the current pool's grantable credit that is not planned yet. */
    private long unplanned;

    /** One gateway's share of the current pool's credit that is not settled. */
    private long evenShare;

    Granter(GroupLayout layout, AllocationPolicy policy, HolderChannels holders) {
        this.layout = layout;
        this.policy = policy;
        this.holders = holders;
    }

    /** @param isExact whether only waiting claims are covered, at allowance 0 */
    void grantRequests(Pool pool, boolean isExact, long nowNs) {
        unplanned = pool.getGrantable();
        evenShare = policy.getShare(pool.getCapacity() - pool.getSettled(), pool.countGateways(layout));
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
        pool.requests.sort(SMALLEST_DEMAND_FIRST);
        pool.requests.forEach(request -> planGrant(request, getUnmetDemand(request)));
        int gatewayCount = pool.countGateways(layout);
        for (WaitingRequest request : pool.requests) {
            if (!request.isAnswered && !request.isBlocked() && unplanned > 0) {
                long idle = request.getProjectedIdle();
                planGrant(
                        request, policy.getRefillLevel(unplanned + idle, gatewayCount, request.expectedDemand) - idle);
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
        if (amount > 0) {
            pool.claimSize = request.peakClaim;
        }
        if (!request.isAnswered) {
            request.loan.markBusy(nowNs);
            holders.sendResponse(pool, request, amount, allowance);
        } else if (amount > 0) {
            holders.sendAllocation(pool, request.loan, amount, allowance);
        }
    }

    /** Queued claims may be waiting for another resource, and their part must stay at the holder until then. */
    private long computeAllowance(WaitingRequest request) {

        return Math.max(
                policy.getAllowance(request.getProjectedIdle(), request.peakClaim),
                request.idleAmount + request.getGrantedAmount());
    }

    /**
     * Returns what the holder lacks for its waiting claims and its forecast. The peak claim in the forecast counts only up
     * to an even share, so that the mere chance of another large order does not empty the pool.
     */
    private long getUnmetDemand(WaitingRequest request) {
        long demand = request.expectedDemand - Math.max(0, request.peakClaim - evenShare);
        long level = Math.max(request.getProjectedIdle(), policy.getLowWaterMark(/* allowance= */ 0, demand));
        return SaturatingMath.add(request.getBacklog(), level - request.getProjectedIdle());
    }
}
