package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.model.MarginMath;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Moves the lots of a position limit toward their {@link LimitTargets}, and decides the claims that missed at an engine.
 * It recalls lots only after a report, a claim, a fill or a new limit, so they stop moving when orders stop.
 */
final class LimitBalancer {
    /** The allowance of a slice that is not swept. Recalls, not allowances, bound the slices of a limit. */
    private static final long UNBOUNDED = Long.MAX_VALUE;

    /** An engine's reserve loses this fraction with each report of misses, unless its peak use needs it. */
    private static final int RESERVE_DECAY_DIVISOR = 4;

    /** How long a denial waits for reservations to end. After it they count as live orders, as if their gateway were cut off. */
    private static final long RESERVATION_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final Comparator<WaitingRequest> OLDEST_CLAIM_FIRST =
            Comparator.comparingLong(WaitingRequest::getClaimTimeNs);

    private final HolderChannels holders;
    private final LimitTargets targets;
    private final int tolerancePercent;

    LimitBalancer(GroupLayout layout, OpeningAllocation opening, HolderChannels holders) {
        this.holders = holders;
        targets = new LimitTargets(layout, opening);
        tolerancePercent = opening.getLimitPolicy().tolerancePercent();
    }

    void recordDemand(Pool pool, Loan engine, long peakFrozen, Map<Loan, Integer> missCounts) {
        if (!missCounts.isEmpty()) {
            engine.share -= engine.share / RESERVE_DECAY_DIVISOR;
            targets.reweighGateways(pool, missCounts);
        }
        targets.raiseReserve(pool, engine, peakFrozen);
        pool.isRestoreDue = true;
    }

    /** Returns whether {@code loan} is an engine's, and fills have taken more of its reserve than the tolerance. */
    boolean isReserveDrained(Pool pool, Loan loan) {
        return targets.isEngine(loan) && isBelowTarget(loan, targets.getReserve(pool, loan));
    }

    /** Starts the recall for a new limit. A limit that covers all loans binds at once. */
    void recallSlices(Pool pool) {
        pool.isRestoreDue = true;
        if (pool.getDeficit() == 0) {
            return;
        }
        for (Loan loan : pool.loans) {
            if (loan.isFenced) {
                loan.awaitedNumber = Long.MAX_VALUE;
            } else if (loan.outstanding != 0 || loan.idleLimit > 0) {
                loan.awaitedNumber = loan.allocationNumber + 1;
                holders.sendSweep(pool, loan);
            }
        }
    }

    /** Reacts to any change of the pool. Returns when it must be called again without one, or {@code Long.MAX_VALUE}. */
    long rebalancePool(Pool pool, long nowNs) {
        for (Loan loan : pool.loans) {
            if (pool.getDeficit() == 0) {
                loan.awaitedNumber = 0;
            } else if (loan.allowance > 0) {
                holders.sendSweep(pool, loan);
            }
        }
        pool.requests.sort(OLDEST_CLAIM_FIRST);
        pool.requests.removeIf(request -> tryDecideRequest(pool, request, nowNs));
        long deadlineNs = Long.MAX_VALUE;
        for (WaitingRequest request : pool.requests) {
            deadlineNs = Math.min(deadlineNs, sweepForRequest(pool, request, nowNs));
            if (awaitsReservations(pool, request, nowNs)) {
                deadlineNs = Math.min(deadlineNs, request.getClaimTimeNs() + RESERVATION_WAIT_NS);
            }
        }
        return pool.requests.isEmpty() && pool.getDeficit() == 0 ? moveTowardTargets(pool, nowNs) : deadlineNs;
    }

    /** Grants, denies or times out the request. Returns false if it depends on the lots of other holders. */
    private boolean tryDecideRequest(Pool pool, WaitingRequest request, long nowNs) {
        Loan loan = request.loan;
        // What a swept holder had is on its way back.
        long ownLots = loan.allowance == 0 ? 0 : request.idleAmount + request.getGrantedAmount();
        if (request.smallestClaim <= ownLots + pool.getFree()) {
            long amount = Math.min(pool.getFree(), Math.max(0, request.requiredAmount - ownLots));
            raiseReserve(pool, request);
            holders.sendResponse(pool, request, amount, pool.getDeficit() == 0 ? UNBOUNDED : 0);
            return true;
        }
        long otherLots = pool.getFree() - pool.getDeficit();
        otherLots += awaitsReservations(pool, request, nowNs) ? pool.getProvisionalTotal() : 0;
        for (Loan other : pool.loans) {
            otherLots += other == loan && loan.allowance > 0 ? 0 : other.getRecoverable();
        }
        if (request.smallestClaim > ownLots + otherLots) {
            holders.sendDenial(pool, request, Math.max(0, otherLots) + 1, ownLots + otherLots);
            return true;
        }
        if (nowNs >= request.getDeadlineNs()) {
            holders.sendResponse(pool, request, 0, loan.allowance);
            return true;
        }
        return false;
    }

    private static boolean awaitsReservations(Pool pool, WaitingRequest request, long nowNs) {
        return nowNs < request.getClaimTimeNs() + RESERVATION_WAIT_NS && pool.getProvisionalTotal() > 0;
    }

    private void raiseReserve(Pool pool, WaitingRequest request) {
        if (targets.isEngine(request.loan)) {
            long frozen = request.loan.outstanding - request.getGrantedAmount() - request.idleAmount;
            targets.raiseReserve(pool, request.loan, SaturatingMath.add(Math.max(0, frozen), request.requiredAmount));
            pool.isRestoreDue = true;
        }
    }

    /** Sweeps the gateways, and the other engines only if that does not suffice. Returns the next deadline. */
    private long sweepForRequest(Pool pool, WaitingRequest request, long nowNs) {
        boolean awaitsGateway = false;
        for (Loan loan : pool.loans) {
            if (!targets.isEngine(loan)) {
                sweepOtherLoan(pool, request, loan);
                awaitsGateway |= loan.isCutUnanswered() && !loan.isUnreachable(nowNs);
            }
        }
        long engineSweepTimeNs = request.arrivalTimeNs + Loan.RETURN_TIMEOUT_NS / 2;
        if (awaitsGateway && nowNs < engineSweepTimeNs) {
            return engineSweepTimeNs;
        }
        pool.loans.forEach(loan -> sweepOtherLoan(pool, request, loan));
        return request.getDeadlineNs();
    }

    private void sweepOtherLoan(Pool pool, WaitingRequest request, Loan loan) {
        if (loan != request.loan && loan.allowance > 0 && loan.outstanding != 0) {
            holders.sendSweep(pool, loan);
        }
    }

    /** Engines get lots as they return. Gateways wait for the last return, so that each needs one grant. */
    private long moveTowardTargets(Pool pool, long nowNs) {
        long[] lots = targets.computeTargets(pool);
        for (int index = 0; index < lots.length; index++) {
            if (targets.isEngine(pool.loans.get(index))) {
                grantLots(pool, pool.loans.get(index), lots[index]);
            }
        }
        if (pool.isRestoreDue) {
            pool.isRestoreDue = false;
            recallExcess(pool, lots);
        }
        boolean awaitsReturn = pool.loans.stream().anyMatch(loan -> loan.isReturnDue() && !loan.isUnreachable(nowNs));
        if (awaitsReturn) {
            return nowNs + Loan.RETURN_TIMEOUT_NS;
        }
        grantToGateways(pool, lots);
        return Long.MAX_VALUE;
    }

    /** Recalls only what the loans below their targets lack, largest excess first, so that few holders get a message. */
    private void recallExcess(Pool pool, long[] lots) {
        long lackingTotal = -pool.getFree();
        long[] excesses = new long[lots.length];
        for (int index = 0; index < lots.length; index++) {
            Loan loan = pool.loans.get(index);
            lackingTotal += isBelowTarget(loan, lots[index]) ? lots[index] - loan.outstanding : 0;
            excesses[index] = loan.allowance > 0 && !loan.isReturnDue() ? loan.outstanding - lots[index] : 0;
        }
        while (lackingTotal > 0) {
            int largest = 0;
            for (int index = 1; index < excesses.length; index++) {
                largest = excesses[index] > excesses[largest] ? index : largest;
            }
            if (excesses[largest] <= 0) {
                return;
            }
            holders.sendRecall(pool, pool.loans.get(largest), excesses[largest]);
            lackingTotal -= excesses[largest];
            excesses[largest] = 0;
        }
    }

    /** If the pool cannot raise all of them to their targets, each gets the same part of what it lacks. */
    private void grantToGateways(Pool pool, long[] lots) {
        long lackingTotal = 0;
        for (int index = 0; index < lots.length; index++) {
            Loan loan = pool.loans.get(index);
            boolean needsLots = !targets.isEngine(loan) && !loan.isReturnDue() && isBelowTarget(loan, lots[index]);
            lots[index] = needsLots ? lots[index] - loan.outstanding : 0;
            lackingTotal += lots[index];
        }
        long grantedTotal = Math.min(lackingTotal, pool.getFree());
        // Many small grants would cost more than they gain.
        if (grantedTotal == 0 || grantedTotal < lackingTotal * tolerancePercent / 100) {
            return;
        }
        for (int index = 0; index < lots.length; index++) {
            long amount = MarginMath.multiplyDivide(grantedTotal, lots[index], lackingTotal);
            if (amount > 0) {
                holders.sendAllocation(pool, pool.loans.get(index), amount, UNBOUNDED);
            }
        }
    }

    private void grantLots(Pool pool, Loan engine, long target) {
        long amount = Math.min(pool.getFree(), Math.max(0, target - engine.outstanding));
        if ((amount > 0 || (engine.allowance == 0 && target > 0)) && !engine.isReturnDue()) {
            holders.sendAllocation(pool, engine, amount, UNBOUNDED);
        }
    }

    private boolean isBelowTarget(Loan loan, long target) {
        return !loan.isFenced && loan.outstanding < target - target * tolerancePercent / 100;
    }
}
