package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.RefillTime;
import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.model.MarginMath;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves a member's funds between their pool and its holders. It keeps no state between entries.
 *
 * <p>It recalls credit in two stages. A trim takes what the holders do not need. A sweep takes everything, which makes
 * the bound on the available credit exact, but sends every order and every release through the ledger. That keeps more
 * credit in transit and so deepens a shortage, which is why a sweep waits until nothing else can serve a claim.
 */
final class Rebalancer {
    /** How long a sweep waits for the responses to a trim, or for the next release. */
    static final int SWEEP_DELAY_ROUND_TRIPS = 2;

    /** How long slices stay empty after a sweep that ended in a denial, which limits the rate of sweeps. */
    private static final long EXHAUSTED_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** How long a denial waits for engines to decide the orders that hold the funds. After it they count as accepted. */
    private static final long PROVISIONAL_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MAX_QUEUE_AGE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final FundsTargets targets;
    private final HolderChannels holders;
    private final Granter granter;

    private long nowNs;

    Rebalancer(GroupLayout layout, HolderChannels holders) {
        targets = new FundsTargets(layout);
        this.holders = holders;
        this.granter = new Granter(targets, holders);
    }

    void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
    }

    /** Reacts to any change of the pool. Returns when it must be called again without one, or {@code Long.MAX_VALUE}. */
    long rebalancePool(Pool pool) {
        long freeBefore = pool.getFree();
        boolean isSweepDue = pool.getDeficit() > 0 || pool.getFree() < pool.hold + pool.blocked;
        long denialTimeNs = Long.MAX_VALUE;
        if (pool.requests.isEmpty()) {
            targets.computeTargets(pool, nowNs);
        } else {
            // The targets precede the grants, because only a request states what its holder has left.
            long bound = pool.getAvailableBound();
            denialTimeNs = denyRequests(pool, bound);
            // A trim cannot recover that much.
            isSweepDue |= getStalledBacklog(pool) > Math.max(pool.getGrantable(), bound / 2);
            isSweepDue |= pool.getBacklog() > bound && pool.requests.stream().anyMatch(this::hasOverdueQueue);
            granter.grantRequests(pool, /* isExact= */ isSweepDue || nowNs < pool.exhaustedUntilNs, nowNs);
        }
        if (!isSweepDue) {
            restoreSlices(pool, /* hasGranted= */ pool.getFree() < freeBefore);
            trimAllowances(pool);
        }

        long sweepTimeNs = isSweepDue ? nowNs : getSweepTimeNs(pool);
        if (sweepTimeNs <= nowNs) {
            sweepPool(pool);
        }
        if (pool.denialCount > 0) {
            listStaleDenials(pool).forEach(loan -> holders.sendAllocation(pool, loan, 0, loan.allowance));
        }
        return Math.min(denialTimeNs, sweepTimeNs <= nowNs ? Long.MAX_VALUE : sweepTimeNs);
    }

    /**
     * Makes every holder that has credit empty its slice and answer. A new slice, in proportion to the old allowance,
     * follows in the same channel when the pool can spare one, so that orders do not miss in between.
     */
    void recallSlices(Pool pool) {
        long allowanceTotal = pool.getAllowanceTotal();
        long budget = Math.min(pool.getGrantable() - pool.getGrantable() / 8, AllocationPolicy.toLevel(allowanceTotal));
        for (Loan loan : pool.loans) {
            if (loan.isFenced) {
                loan.awaitedNumber = Long.MAX_VALUE;
            } else if (loan.outstanding != 0 || loan.withheldCredit > 0 || loan.idleLimit > 0) {
                long allowance = loan.isCutUnanswered() ? 0 : loan.allowance;
                loan.awaitedNumber = loan.allocationNumber + 1;
                holders.sendSweep(pool, loan);
                long amount = allowance == 0 ? 0 : MarginMath.multiplyDivide(budget, allowance, allowanceTotal);
                if (amount > 0) {
                    holders.sendAllocation(pool, loan, Math.min(amount, pool.getGrantable()), allowance);
                }
            }
        }
        pool.isRestoreDue = true;
    }

    /** Revokes the denials without a grant and cancels a due restoration, so that each holder asks for its next slice. */
    void requireRequests(Pool pool) {
        pool.isRestoreDue = false;
        for (Loan loan : pool.loans) {
            if (loan.denialThreshold != Loan.NO_DENIAL) {
                holders.sendAllocation(pool, loan, 0, loan.allowance);
            }
        }
    }

    /** Returns when the waiting claims stop relying on trims and releases, or {@code Long.MAX_VALUE}. */
    private long getSweepTimeNs(Pool pool) {
        if (getStalledBacklog(pool) > 0 && pool.loans.stream().noneMatch(Loan::isReturnDue)) {
            return nowNs;
        }
        long sweepTimeNs = Long.MAX_VALUE;
        for (int index = 0; index < pool.requests.size(); index++) {
            WaitingRequest request = pool.requests.get(index);
            if (request.isBlocked()) {
                sweepTimeNs = Math.min(sweepTimeNs, request.getTimeAfterRoundTripsNs(SWEEP_DELAY_ROUND_TRIPS));
            }
        }
        return sweepTimeNs;
    }

    /** Such a queue waits for releases to use up its budget, which a sweep lowers to what is really free. */
    private boolean hasOverdueQueue(WaitingRequest request) {
        return request.smallestClaim > 0
                && nowNs - request.getClaimTimeNs()
                        > MAX_QUEUE_AGE_NS + RefillTime.ROUND_TRIPS_PER_DECISION * request.getRoundTripNs();
    }

    /** Returns what the holders with parked claims lack, or 0 while released credit keeps arriving. */
    private long getStalledBacklog(Pool pool) {
        long backlog = 0;
        for (int index = 0; index < pool.requests.size(); index++) {
            WaitingRequest request = pool.requests.get(index);
            if (request.smallestClaim > 0
                    && nowNs - pool.lastReleaseTimeNs >= SWEEP_DELAY_ROUND_TRIPS * request.getRoundTripNs()) {
                backlog = SaturatingMath.add(backlog, request.getBacklog());
            }
        }
        return backlog;
    }

    /** Returns when a denial that waits for provisional freezes is due, or {@code Long.MAX_VALUE}. */
    private long denyRequests(Pool pool, long bound) {
        long nextDenialTimeNs = Long.MAX_VALUE;
        for (Iterator<WaitingRequest> requests = pool.requests.iterator(); requests.hasNext(); ) {
            WaitingRequest request = requests.next();
            if (!request.isBlocked() || request.smallestClaim <= bound || request.isDenialDeferred) {
                continue;
            }
            long denialTimeNs = request.getTimeAfterRoundTripsNs(SWEEP_DELAY_ROUND_TRIPS) + PROVISIONAL_WAIT_NS;
            if (nowNs < denialTimeNs && request.smallestClaim - bound <= pool.getProvisionalTotal()) {
                nextDenialTimeNs = Math.min(nextDenialTimeNs, denialTimeNs);
            } else {
                requests.remove();
                // Slack above the bound keeps small price moves from revoking the denial.
                long threshold = Math.min(request.smallestClaim, SaturatingMath.add(bound, bound + 1));
                pool.setDenialThreshold(request.loan, threshold);
                holders.sendDenial(pool, request, threshold, bound);
                if (pool.isSwept()) {
                    pool.exhaustedUntilNs = nowNs + EXHAUSTED_DURATION_NS;
                }
            }
        }
        return nextDenialTimeNs;
    }

    /** Lowers the slices that exceed their targets, before the pool is empty. */
    private void trimAllowances(Pool pool) {
        if (pool.getGrantable() - pool.getBacklog() >= targets.getMinReserve()) {
            return;
        }
        for (Loan loan : pool.loans) {
            if (targets.exceedsTarget(loan) && loan.canBeTrimmed(nowNs)) {
                holders.sendTrim(pool, loan, targets.getLevel(loan));
            }
        }
    }

    private void sweepPool(Pool pool) {
        pool.isRestoreDue = true;
        for (Loan loan : pool.loans) {
            if (loan.allowance > 0) {
                holders.sendSweep(pool, loan);
            }
        }
    }

    private void restoreSlices(Pool pool, boolean hasGranted) {
        boolean isNeeded = pool.denialCount > 0 || pool.isRestoreDue;
        if (!isNeeded || nowNs < pool.exhaustedUntilNs || pool.getBacklog() > 0 || !isCutComplete(pool)) {
            return;
        }
        // After a release or a gain, the holders that were refusing orders should not have to ask first.
        raiseLevels(pool, listStaleDenials(pool));
        // While every claim is denied the slices stay empty, so a member without funds causes no messages.
        if (pool.isRestoreDue && (hasGranted || pool.denialCount == 0)) {
            pool.isRestoreDue = !raiseLevels(pool, listResponsiveLoans(pool));
        }
    }

    /** Raises each of {@code loans} to its target. Returns false if the pool lacks some of that. */
    private boolean raiseLevels(Pool pool, List<Loan> loans) {
        long deficitTotal = 0;
        for (Loan loan : loans) {
            deficitTotal += targets.getDeficit(loan, loan.getLevel());
        }
        long budget = Math.min(deficitTotal, pool.getGrantable() - targets.getMinReserve());
        if (deficitTotal == 0 || budget <= deficitTotal / 2) {
            return deficitTotal == 0;
        }
        for (Loan loan : loans) {
            long amount = MarginMath.multiplyDivide(budget, targets.getDeficit(loan, loan.getLevel()), deficitTotal);
            if (amount > 0) {
                holders.sendAllocation(pool, loan, amount, AllocationPolicy.toAllowance(loan.getLevel() + amount));
            }
        }
        return budget == deficitTotal;
    }

    private boolean isCutComplete(Pool pool) {
        return pool.loans.stream().noneMatch(loan -> loan.isCutUnanswered() && !loan.isUnreachable(nowNs));
    }

    private static List<Loan> listStaleDenials(Pool pool) {
        long bound = pool.getAvailableBound();
        return pool.loans.stream()
                .filter(loan -> loan.denialThreshold != Loan.NO_DENIAL && loan.denialThreshold <= bound)
                .toList();
    }

    private List<Loan> listResponsiveLoans(Pool pool) {
        return pool.loans.stream()
                .filter(loan -> !loan.isFenced && !loan.isCutUnanswered() && holders.isResponsive(loan))
                .toList();
    }
}
