package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.LimitPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.model.MarginMath;
import java.util.Map;

/**
 * Divides the room of a position limit: first each engine's reserve, then the rest among the gateways by weight. The
 * weights change only with reported misses, never with time, so they last from one trading day to the next.
 */
final class LimitTargets {
    private static final double WEIGHT_TOTAL = 1 << 30;

    /** A gateway that misses counts as having at least this part of an even share, so that a weight of 0 can grow. */
    private static final double MIN_EVEN_SHARE = 0.5;

    private final GroupLayout layout;
    private final OpeningAllocation opening;
    private final LimitPolicy policy;

    LimitTargets(GroupLayout layout, OpeningAllocation opening) {
        this.layout = layout;
        this.opening = opening;
        this.policy = opening.getLimitPolicy();
    }

    boolean isEngine(Loan loan) {
        return loan.holder >= layout.gatewayCount();
    }

    /** Returns what each loan of {@code pool} should be. */
    long[] computeTargets(Pool pool) {
        long room = getRoom(pool);
        long reserveTotal = 0;
        long weightTotal = 0;
        for (Loan loan : pool.loans) {
            if (isEngine(loan)) {
                reserveTotal += getReserve(pool, loan);
            } else if (!loan.isFenced) {
                weightTotal += loan.share;
            }
        }
        long enginePart = weightTotal == 0 ? room : Math.min(room, reserveTotal);
        long[] targets = new long[pool.loans.size()];
        for (int index = 0; index < targets.length; index++) {
            Loan loan = pool.loans.get(index);
            if (isEngine(loan)) {
                targets[index] =
                        MarginMath.multiplyDivide(enginePart, getReserve(pool, loan), Math.max(1, reserveTotal));
            } else if (!loan.isFenced) {
                targets[index] = MarginMath.multiplyDivide(room - enginePart, loan.share, Math.max(1, weightTotal));
            }
        }
        return targets;
    }

    /** Returns what an engine should hold if the room suffices for all engines. */
    long getReserve(Pool pool, Loan engine) {
        long room = getRoom(pool);
        long minReserve = opening.getEngineShare(pool.resource, engine.holder, room * policy.minEnginePercent() / 100);
        return Math.min(room, Math.max(engine.share, minReserve));
    }

    void raiseReserve(Pool pool, Loan engine, long peakUse) {
        long reserve = MarginMath.multiplySaturated(Math.max(0, peakUse), policy.reserveFactor());
        engine.share = Math.max(engine.share, Math.min(reserve, getRoom(pool)));
    }

    /**
     * Moves weight toward the gateways with more misses than their weight predicts. With heavy-tailed sizes, misses fall
     * in inverse proportion to a slice, so their sum is least when each gateway's are proportional to its slice. The square
     * root is the step that gets there.
     */
    void reweighGateways(Pool pool, Map<Loan, Integer> missCounts) {
        double missTotal =
                missCounts.values().stream().mapToLong(count -> count).sum();
        double oldTotal = Math.max(
                1,
                pool.loans.stream()
                        .mapToLong(loan -> isEngine(loan) ? 0 : loan.share)
                        .sum());
        double[] weights = new double[pool.loans.size()];
        double newTotal = 0;
        for (int index = 0; index < weights.length; index++) {
            Loan loan = pool.loans.get(index);
            int missCount = missCounts.getOrDefault(loan, 0);
            double fraction = isEngine(loan)
                    ? 0
                    : Math.max(loan.share / oldTotal, missCount > 0 ? MIN_EVEN_SHARE / weights.length : 0);
            weights[index] = fraction
                    * Math.sqrt(
                            (missCount + policy.priorMissCount()) / (missTotal * fraction + policy.priorMissCount()));
            newTotal += weights[index];
        }
        for (int index = 0; index < weights.length; index++) {
            if (!isEngine(pool.loans.get(index))) {
                pool.loans.get(index).share = (long) (WEIGHT_TOTAL * weights[index] / newTotal);
            }
        }
    }

    private static long getRoom(Pool pool) {
        return Math.max(0, pool.getCapacity() - pool.getPendingCapacity() - pool.getSettled());
    }
}
