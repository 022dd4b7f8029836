package io.tidemark.escrow;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.AllocationEncoder;
import io.tidemark.protocol.wire.DenialEncoder;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Moves credit between a pool and its holders: grants, cuts, sweeps and denials. It keeps no state between entries. */
final class Rebalancer {
    private static final int CUT_FACTOR = 4;

    /** How long the next step waits for the answers to a cut, when some holder gives none. */
    private static final long CUT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** How long after a grant its holder is exempt from cuts, though not from sweeps. */
    static final long BUSY_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** How long slices stay empty after a sweep that ended in a denial, which limits the rate of sweeps. */
    private static final long EXHAUSTED_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** After this time the claims behind a request have expired, so it no longer keeps the pool swept. */
    private static final long REQUEST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final GroupLayout layout;
    private final AllocationPolicy policy;
    private final MessageWriter writer;
    private final AllocationEncoder allocationEncoder = new AllocationEncoder();
    private final DenialEncoder denialEncoder = new DenialEncoder();

    private long nowNs;

    Rebalancer(GroupLayout layout, AllocationPolicy policy, MessageSink sink) {
        this.layout = layout;
        this.policy = policy;
        this.writer = new MessageWriter(sink);
    }

    void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
    }

    /** Reacts to any change of the pool. No timer is needed: a holder that is short of credit causes a change. */
    void rebalancePool(Pool pool) {
        long freeBefore = pool.getFree();
        if (!pool.requests.isEmpty()) {
            pool.requests.removeIf(request -> tryGrant(pool, request));
            denyRequests(pool);
        }
        boolean hasGranted = pool.getFree() < freeBefore;
        if (!pool.requests.isEmpty() || pool.getDeficit() > 0 || pool.getFree() < pool.hold) {
            sweepPool(pool);
        } else if (isCutComplete(pool)) {
            if (pool.denialCount > 0 && nowNs >= pool.exhaustedUntilNs) {
                // After a deposit, the holders that were refusing orders should not have to ask first.
                grantShares(pool, listStaleDenials(pool));
            }
            if (!pool.isRestoreDue) {
                protectReserve(pool);
            } else if (nowNs >= pool.exhaustedUntilNs && (hasGranted || pool.denialCount == 0)) {
                // While every claim is denied the slices stay empty, so a member without funds causes no messages.
                restoreSlices(pool);
            }
        }
        if (pool.denialCount > 0) {
            revokeStaleDenials(pool);
        }
    }

    /**
     * Makes every holder that has credit empty its slice and answer. A new slice follows in the same channel when the pool
     * can spare one, so that orders do not miss in between.
     */
    void recallSlices(Pool pool) {
        List<Loan> activeLoans = listResponsiveLoans(pool).stream()
                .filter(loan -> loan.allowance > 0)
                .toList();
        for (Loan loan : pool.loans) {
            if (loan.isFenced) {
                loan.awaitedNumber = Integer.MAX_VALUE;
            } else if (loan.outstanding != 0 || loan.idleLimit > 0) {
                cutAllowance(pool, loan, 0);
                loan.awaitedNumber = loan.allocationNumber;
            }
        }
        grantShares(pool, activeLoans);
        pool.isRestoreDue = true;
    }

    private boolean tryGrant(Pool pool, WaitingRequest request) {
        Loan loan = request.loan();
        long grantable = pool.getGrantable();
        if (request.requiredAmount() == 0 ? grantable == 0 : grantable < request.smallestClaim()) {
            boolean keepsWaiting = request.requiredAmount() > 0 && nowNs - request.arrivalTimeNs() < REQUEST_TIMEOUT_NS;
            if (!keepsWaiting) {
                sendAllocation(pool, loan, 0, loan.allowance, /* answersRequest= */ true, /* requiresReturn= */ false);
            }
            return !keepsWaiting;
        }
        long required = Math.min(request.requiredAmount(), grantable);
        long spare = grantable - required + request.idleAmount();
        long level = policy.getRefillLevel(spare, countGateways(pool), request.desiredIdle());
        long amount = required + Math.max(0, level - request.idleAmount());
        pool.claimSize = request.smallestClaim();
        loan.busyUntilNs = nowNs + BUSY_DURATION_NS;
        if (nowNs < pool.exhaustedUntilNs) {
            // The holder uses what it can at once. The rest counts as available until it answers.
            loan.idleLimit = SaturatingMath.add(loan.idleLimit, amount);
            sendAllocation(pool, loan, amount, 0, /* answersRequest= */ true, /* requiresReturn= */ true);
        } else {
            // Queued claims may be waiting for another resource, and their part must stay at the holder until then.
            long allowance = Math.max(
                    policy.getAllowance(Math.max(level, request.idleAmount()), pool.claimSize),
                    amount + request.idleAmount());
            sendAllocation(pool, loan, amount, allowance, /* answersRequest= */ true, allowance < loan.allowance);
        }
        return true;
    }

    private void denyRequests(Pool pool) {
        if (pool.requests.isEmpty()) {
            return;
        }
        long bound = pool.getAvailableBound();
        for (WaitingRequest request : pool.requests) {
            if (request.smallestClaim() > bound) {
                // Slack above the bound keeps small price moves from revoking the denial.
                sendDenial(
                        pool, request.loan(), Math.min(request.smallestClaim(), SaturatingMath.add(bound, bound + 1)));
                if (pool.isSwept()) {
                    pool.exhaustedUntilNs = nowNs + EXHAUSTED_DURATION_NS;
                }
            }
        }
        pool.requests.removeIf(request -> request.smallestClaim() > bound);
    }

    private void revokeStaleDenials(Pool pool) {
        for (Loan loan : listStaleDenials(pool)) {
            sendAllocation(pool, loan, 0, loan.allowance, /* answersRequest= */ false, /* requiresReturn= */ false);
        }
    }

    private void sweepPool(Pool pool) {
        pool.isRestoreDue = true;
        for (Loan loan : pool.loans) {
            if (loan.allowance > 0) {
                cutAllowance(pool, loan, 0);
            }
        }
    }

    /** Cuts the largest allowances among the holders that have stopped asking, where unused credit collects. */
    private void protectReserve(Pool pool) {
        long allowanceTotal = 0;
        long reducedAllowance = policy.getAllowance(0, pool.claimSize);
        for (Loan loan : pool.loans) {
            allowanceTotal = SaturatingMath.add(allowanceTotal, loan.allowance);
            if (nowNs >= loan.busyUntilNs) {
                reducedAllowance = Math.max(reducedAllowance, loan.allowance / CUT_FACTOR);
            }
        }
        if (pool.loans.size() > 1 && policy.isReserveLow(pool.getGrantable(), allowanceTotal)) {
            for (Loan loan : pool.loans) {
                if (loan.allowance / 2 > reducedAllowance && nowNs >= loan.busyUntilNs) {
                    cutAllowance(pool, loan, reducedAllowance);
                }
            }
        }
    }

    private void restoreSlices(Pool pool) {
        pool.isRestoreDue = false;
        grantShares(pool, listResponsiveLoans(pool));
    }

    /** Raises each of {@code loans} that has less than half of an even share to a share. */
    private void grantShares(Pool pool, List<Loan> loans) {
        long grantable = pool.getGrantable();
        int gatewayCount = countGateways(pool);
        if (policy.getShare(grantable, gatewayCount) < pool.claimSize) {
            return;
        }
        for (Loan loan : loans) {
            long share = Shares.getShare(layout, policy, pool.resource, grantable, gatewayCount, loan.holder);
            long allowance = policy.getAllowance(share, 0);
            if (loan.allowance < allowance / 2) {
                sendAllocation(pool, loan, share, allowance, /* answersRequest= */ false, /* requiresReturn= */ false);
            }
        }
    }

    private void cutAllowance(Pool pool, Loan loan, long allowance) {
        pool.lastCutTimeNs = nowNs;
        sendAllocation(pool, loan, 0, allowance, /* answersRequest= */ false, /* requiresReturn= */ true);
    }

    private void sendAllocation(
            Pool pool, Loan loan, long amount, long allowance, boolean answersRequest, boolean requiresReturn) {
        pool.lendCredit(loan, amount);
        pool.setDenialThreshold(loan, Loan.NO_DENIAL);
        loan.allocationNumber++;
        if (requiresReturn) {
            loan.lastCutNumber = loan.allocationNumber;
        }
        loan.allowance = allowance;
        loan.idleLimit = Math.max(loan.idleLimit, allowance);
        writer.begin(allocationEncoder)
                .resource(pool.resource)
                .amount(amount)
                .allowance(allowance)
                .availableElsewhere(answersRequest ? pool.getAvailableBoundWithout(loan) : Long.MAX_VALUE)
                .returnedTotal(loan.returnedTotal)
                .epoch(loan.epoch)
                .answersRequest(Messages.toFlag(answersRequest))
                .requiresReturn(Messages.toFlag(requiresReturn));
        writer.send(loan.holder, allocationEncoder);
    }

    private void sendDenial(Pool pool, Loan loan, long threshold) {
        pool.setDenialThreshold(loan, threshold);
        writer.begin(denialEncoder)
                .resource(pool.resource)
                .threshold(threshold)
                .returnedTotal(loan.returnedTotal)
                .epoch(loan.epoch);
        writer.send(loan.holder, denialEncoder);
    }

    private int countGateways(Pool pool) {
        int count = 0;
        for (Loan loan : pool.loans) {
            count += loan.holder < layout.gatewayCount() ? 1 : 0;
        }
        return Math.max(1, count);
    }

    private boolean isCutComplete(Pool pool) {
        return nowNs - pool.lastCutTimeNs >= CUT_TIMEOUT_NS
                || pool.loans.stream().noneMatch(Loan::isCutUnanswered);
    }

    private static List<Loan> listStaleDenials(Pool pool) {
        long bound = pool.getAvailableBound();
        return pool.loans.stream()
                .filter(loan -> loan.denialThreshold != Loan.NO_DENIAL && loan.denialThreshold <= bound)
                .toList();
    }

    private static List<Loan> listResponsiveLoans(Pool pool) {
        return pool.loans.stream()
                .filter(loan -> !loan.isFenced && !loan.isCutUnanswered())
                .toList();
    }
}
