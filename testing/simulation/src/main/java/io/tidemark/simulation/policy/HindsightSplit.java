package io.tidemark.simulation.policy;

import io.tidemark.audit.promise.PositionResources;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Estimates how many orders would miss under the best fixed split of each position limit over the gateways, chosen with
 * knowledge of the whole tape. It favours that split: the gateways get all of the opening room, and fills, replaces and
 * orders with the effect {@code auto} take none of it.
 */
public final class HindsightSplit {
    /** The slices that are tried for one gateway differ by this factor. */
    private static final double SLICE_STEP = 1.2;

    private static final class Claim {
        final long lots;
        final long startUs;
        long endUs = Long.MAX_VALUE;

        Claim(long lots, long startUs) {
            this.lots = lots;
            this.startUs = startUs;
        }
    }

    /** Enlarging one gateway's slice by {@code lots} saves {@code missCount} misses. */
    private record Step(long lots, long missCount) {
        double getGain() {
            return (double) missCount / lots;
        }
    }

    private record OrderKey(int account, long orderId) {}

    private HindsightSplit() {}

    /** Returns the misses for each new order, if an order holds its lots until {@code releaseDelay} after its cancel. */
    public static double computeMissRatio(Workload workload, Duration releaseDelay) {
        ReferenceData referenceData = workload.exchange().referenceData();
        Tape tape = workload.tape();
        long delayUs = releaseDelay.toNanos() / 1_000;
        Map<Long, Map<Integer, List<Claim>>> claimsByResource = new HashMap<>();
        Map<OrderKey, Claim> liveClaims = new HashMap<>();
        long orderCount = 0;
        for (int row = 0; row < tape.getRowCount(); row++) {
            orderCount += tape.getAction(row) == Action.NEW ? 1 : 0;
            if (tape.getAction(row) == Action.NEW && tape.getEffect(row) == Effect.OPEN) {
                int account = tape.getAccount(row);
                var claim = new Claim(
                        tape.getQuantity(row)
                                * referenceData
                                        .getContract(tape.getContract(row))
                                        .weight(),
                        tape.getTimeUs(row));
                if (tape.getTimeInForce(row) == TimeInForce.IOC) {
                    claim.endUs = claim.startUs + delayUs;
                } else {
                    liveClaims.put(new OrderKey(account, tape.getOrderId(row)), claim);
                }
                PositionResources.visitLimits(
                        referenceData,
                        account,
                        tape.getContract(row),
                        tape.getSide(row) == Side.BUY,
                        (resource, weight) -> claimsByResource
                                .computeIfAbsent(resource, key -> new HashMap<>())
                                .computeIfAbsent(referenceData.getAccountGateway(account), key -> new ArrayList<>())
                                .add(claim));
            } else if (tape.getAction(row) == Action.CANCEL) {
                Claim claim = liveClaims.remove(new OrderKey(tape.getAccount(row), tape.getOrderId(row)));
                if (claim != null) {
                    claim.endUs = tape.getTimeUs(row) + delayUs;
                }
            }
        }
        var layout = new GroupLayout(referenceData.getGatewayCount(), referenceData.getEngineCount(), 1);
        var opening = new OpeningAllocation(workload.exchange(), layout, AllocationPolicy.createDefault());
        double missCount = claimsByResource.entrySet().parallelStream()
                .mapToLong(entry -> countFewestMisses(
                        entry.getValue().values(),
                        OpeningAllocation.getPositionLimit(referenceData, entry.getKey())
                                - opening.getSettled(entry.getKey())))
                .sum();
        return missCount / orderCount;
    }

    /** Spends {@code room} on the steps that save the most misses for each lot. The last may be a fraction of a step. */
    private static long countFewestMisses(Collection<List<Claim>> claimsByGateway, long room) {
        List<Step> steps = new ArrayList<>();
        claimsByGateway.forEach(claims -> steps.addAll(listSteps(claims)));
        steps.sort(Comparator.comparingDouble(Step::getGain).reversed());
        long missCount = 0;
        long remainingLots = Math.max(0, room);
        for (Step step : steps) {
            long lots = Math.min(step.lots, remainingLots);
            missCount += Math.round(step.getGain() * (step.lots - lots));
            remainingLots -= lots;
        }
        return missCount;
    }

    /** Returns the convex hull of one gateway's misses as a function of its slice, so the steps' gains decrease. */
    private static List<Step> listSteps(List<Claim> claims) {
        List<Step> steps = new ArrayList<>();
        long previousSlice = 0;
        for (long previousMisses = claims.size(); previousMisses > 0; ) {
            long slice = Math.max(previousSlice + 1, (long) (previousSlice * SLICE_STEP));
            long misses = Math.min(previousMisses, countMisses(claims, slice));
            Step step = new Step(slice - previousSlice, previousMisses - misses);
            while (!steps.isEmpty() && steps.get(steps.size() - 1).getGain() <= step.getGain()) {
                Step earlier = steps.remove(steps.size() - 1);
                step = new Step(earlier.lots + step.lots, earlier.missCount + step.missCount);
            }
            steps.add(step);
            previousSlice = slice;
            previousMisses = misses;
        }
        return steps;
    }

    private static long countMisses(List<Claim> claims, long slice) {
        Queue<Claim> liveClaims = new PriorityQueue<>(Comparator.comparingLong(claim -> claim.endUs));
        long idleLots = slice;
        long missCount = 0;
        for (Claim claim : claims) {
            while (!liveClaims.isEmpty() && liveClaims.element().endUs <= claim.startUs) {
                idleLots += liveClaims.remove().lots;
            }
            if (claim.lots <= idleLots) {
                idleLots -= claim.lots;
                liveClaims.add(claim);
            } else {
                missCount++;
            }
        }
        return missCount;
    }
}
