package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.model.MarginMath;

/**
 * Divides a member's idle funds into a reserve for the pool and a target level for each slice. A gateway's target is an even
 * share, which covers a large order, plus a part in proportion to its demand, which covers a stall.
 */
final class FundsTargets {
    /** The pool's part of the idle funds. It grows to the maximum if that is needed to cover the largest recent claim. */
    private static final double RESERVE_FRACTION = 0.15;

    private static final double MAX_RESERVE_FRACTION = 0.3;

    /** Engines pay only the difference between a freeze and a fill, so a small part of the funds is enough. */
    private static final int ENGINE_PART_DIVISOR = 64;

    /** At most this part of the gateways' funds is divided by demand. */
    private static final double MAX_DEMAND_FRACTION = 0.75;

    /** A gateway gets at most this multiple of its steady demand, 150 ms of claims, on top of its even share. */
    private static final double MAX_DEMAND_FACTOR = 1.5;

    /** A level that is within this part of its target is left as it is. */
    private static final double TOLERANCE = 0.2;

    /** At most this part of the idle funds is set aside for the forecasts of holders with parked claims. */
    private static final double MAX_BURST_FRACTION = 0.5;

    private final GroupLayout layout;

    private long reserve;
    private long engineLevel;
    private long evenLevel;
    private long demandPart;
    private long demandTotal;

    FundsTargets(GroupLayout layout) {
        this.layout = layout;
    }

    /** Computes the targets of {@code pool}, which replace those of the previous call. */
    void computeTargets(Pool pool, long nowNs) {
        long idleTotal = pool.getGrantable() - pool.getBacklog();
        int gatewayCount = 0;
        demandTotal = 0;
        for (int index = 0; index < pool.loans.size(); index++) {
            Loan loan = pool.loans.get(index);
            if (!loan.isUnreachable(nowNs)) {
                idleTotal += loan.getLevel();
                gatewayCount += isGateway(loan) ? 1 : 0;
                demandTotal = SaturatingMath.add(demandTotal, isGateway(loan) ? loan.demand : 0);
            }
        }
        for (int index = 0; index < pool.requests.size(); index++) {
            WaitingRequest request = pool.requests.get(index);
            if (!request.isAnswered && !request.loan.isUnreachable(nowNs)) {
                idleTotal += request.getProjectedIdle() - request.loan.getLevel();
            }
        }
        idleTotal = Math.max(0, idleTotal);
        long burstTotal = 0;
        for (int index = 0; index < pool.requests.size(); index++) {
            WaitingRequest request = pool.requests.get(index);
            burstTotal = SaturatingMath.add(burstTotal, request.smallestClaim > 0 ? request.getUnmetForecast() : 0);
        }
        idleTotal -= Math.min(burstTotal, (long) (idleTotal * MAX_BURST_FRACTION));
        reserve = (long) Math.min(
                idleTotal * MAX_RESERVE_FRACTION, Math.max(idleTotal * RESERVE_FRACTION, (double) pool.claimSize));
        engineLevel = idleTotal / ENGINE_PART_DIVISOR / layout.engineCount();
        long gatewayPart = idleTotal - reserve - idleTotal / ENGINE_PART_DIVISOR;
        demandPart = (long) Math.min(gatewayPart * MAX_DEMAND_FRACTION, demandTotal * MAX_DEMAND_FACTOR);
        evenLevel = (gatewayPart - demandPart) / Math.max(1, gatewayCount);
    }

    long getReserve() {
        return reserve;
    }

    /** Returns the amount in the pool below which slices are trimmed, and none is raised without a request. */
    long getMinReserve() {
        return reserve - reserve / 3;
    }

    boolean exceedsTarget(Loan loan) {
        long targetLevel = getLevel(loan);
        // An engine's slice is too small to be worth a message until it is twice its target.
        return targetLevel > 0 && loan.getLevel() > targetLevel * (isGateway(loan) ? 1 + TOLERANCE : 2);
    }

    /** Returns what {@code loan} lacks to its target at {@code level}, or 0 within the tolerance. */
    long getDeficit(Loan loan, long level) {
        long targetLevel = getLevel(loan);
        return level < targetLevel * (1 - TOLERANCE) ? targetLevel - level : 0;
    }

    long getLevel(Loan loan) {
        if (!isGateway(loan)) {
            return engineLevel;
        }
        return evenLevel
                + (demandTotal == 0
                        ? 0
                        : MarginMath.multiplyDivide(demandPart, Math.min(loan.demand, demandTotal), demandTotal));
    }

    private boolean isGateway(Loan loan) {
        return loan.holder < layout.gatewayCount();
    }
}
