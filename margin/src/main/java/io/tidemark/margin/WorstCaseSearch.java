package io.tidemark.margin;

import static io.tidemark.margin.HedgeGroup.NO_ENTRY;

import java.util.Arrays;

/**
 * Bounds how far any full or partial fills of its live orders can raise the net requirement of one {@link HedgeGroup}, by a best-first
 * branch and bound. A <em>node</em> has an interval of net lots for each <em>leg</em>, which is a contract with a live order. A lot
 * that an opening order fills counts less its margin, which that order has frozen. The
 * result is never too low, and it is exact if the search ends within its limit of splits. It allocates nothing. Not thread-safe.
 */
final class WorstCaseSearch {
    private static final int MAX_SPLIT_COUNT = 128;

    /** A group with more legs and products together takes the bound of its first node, which takes linear time. */
    private static final int MAX_SPLIT_GROUP_SIZE = 32;

    /** Limits the splits times the size of the group. */
    private static final int MAX_WORK = 1024;

    /** Covers the rounding of doubles, relative to the largest term. */
    private static final double RELATIVE_ERROR = 1e-13;

    private final PortfolioTerms terms;
    private final PortfolioCalculator portfolio;
    private final CloseBounds bounds;
    private final ProductTotals totals;
    private final CreditFractions creditFractions;

    // By product of the group. The totals are of the contracts without a live order.
    private final int[] firstLegs;
    private final long[] calendarCharges;
    private final long[] fixedScans;
    private final long[] fixedLongDeltas;
    private final long[] fixedShortDeltas;
    private int productCount;

    // By leg.
    private final long[] lotMargins;
    private final int[] weights;
    private final long[] netLots;

    // By leg, the interval that the closes reach alone.
    private final long[] minClosedLots;
    private final long[] maxClosedLots;

    private int legCount;

    // The intervals of a node start at node * legCount.
    private final long[] minLots;
    private final long[] maxLots;
    private final long[] nodeBounds = new long[MAX_SPLIT_COUNT + 1];

    private long grossCents;
    private boolean isExact;

    WorstCaseSearch(PortfolioTerms terms, PortfolioCalculator portfolio, CloseBounds bounds) {
        this.bounds = bounds;
        this.terms = terms;
        this.portfolio = portfolio;
        int maxProductCount = terms.calendarCharges.length;
        int maxLegCount = terms.products.length;
        totals = new ProductTotals(terms, /* variantCount= */ 1);
        creditFractions = new CreditFractions(maxProductCount);
        firstLegs = new int[maxProductCount + 1];
        calendarCharges = new long[maxProductCount];
        fixedScans = new long[maxProductCount];
        fixedLongDeltas = new long[maxProductCount];
        fixedShortDeltas = new long[maxProductCount];
        lotMargins = new long[maxLegCount];
        weights = new int[maxLegCount];
        netLots = new long[maxLegCount];
        minClosedLots = new long[maxLegCount];
        maxClosedLots = new long[maxLegCount];
        minLots = new long[maxLegCount + MAX_WORK];
        maxLots = new long[maxLegCount + MAX_WORK];
    }

    /** Returns the bound in cents for the selected {@code group} of {@code account}. */
    long computeIncrease(
            HedgeGroup group, PositionStore held, PositionStore closing, PositionStore opening, int account) {
        loadGroup(group, held, closing, opening, account);
        isExact = true;
        // A gross margin that overflows makes the requirement the largest long, which no close raises.
        if (Arrays.equals(minLots, 0, legCount, maxLots, 0, legCount) || grossCents == Long.MAX_VALUE) {
            return 0;
        }
        long current = computeRequirement(netLots, /* node= */ 0);
        return Math.max(0, searchWorstRequirement(current) - current);
    }

    /** Returns whether some fills cause the latest result. */
    boolean isExact() {
        return isExact;
    }

    private long searchWorstRequirement(long current) {
        int groupSize = legCount + productCount;
        int maxSplitCount = groupSize > MAX_SPLIT_GROUP_SIZE ? 0 : Math.min(MAX_SPLIT_COUNT, MAX_WORK / groupSize);
        long worst = Math.max(current, Math.max(computeRequirement(minLots, 0), computeRequirement(maxLots, 0)));
        nodeBounds[0] = computeBound(0);
        for (int nodeCount = 1; ; nodeCount++) {
            int node = 0;
            for (int other = 1; other < nodeCount; other++) {
                node = nodeBounds[other] > nodeBounds[node] ? other : node;
            }
            if (nodeBounds[node] <= worst) {
                return worst;
            }
            int leg = findWidestLeg(node);
            if (leg < 0 || nodeCount > maxSplitCount) {
                isExact = leg < 0;
                return nodeBounds[node];
            }
            splitNode(node, leg, nodeCount);
        }
    }

    /** Returns -1 if {@code node} is a single portfolio. */
    private int findWidestLeg(int node) {
        int widestLeg = -1;
        double maxWidth = 0;
        for (int leg = 0; leg < legCount; leg++) {
            int offset = node * legCount + leg;
            double width = (maxLots[offset] - minLots[offset]) * (lotMargins[leg] + 1.0);
            if (width > maxWidth) {
                maxWidth = width;
                widestLeg = leg;
            }
        }
        return widestLeg;
    }

    private void splitNode(int node, int leg, int newNode) {
        System.arraycopy(minLots, node * legCount, minLots, newNode * legCount, legCount);
        System.arraycopy(maxLots, node * legCount, maxLots, newNode * legCount, legCount);
        int offset = node * legCount + leg;
        maxLots[offset] = (minLots[offset] + maxLots[offset]) >> 1;
        minLots[newNode * legCount + leg] = maxLots[offset] + 1;
        nodeBounds[newNode] = Math.min(nodeBounds[node], computeBound(newNode));
        nodeBounds[node] = Math.min(nodeBounds[node], computeBound(node));
    }

    private long computeBound(int node) {
        int start = node * legCount;
        if (Arrays.equals(minLots, start, start + legCount, maxLots, start, start + legCount)) {
            return computeRequirement(minLots, node);
        }
        for (int index = 0; index < productCount; index++) {
            creditFractions.setDeltas(index, sumDelta(index, minLots, start), sumDelta(index, maxLots, start));
        }
        // Each credit is rounded down to a cent.
        double bound = creditFractions.consumeSpreads(totals);
        for (int index = 0; index < productCount; index++) {
            double scanFactor = 1 - creditFractions.getMinFraction(index);
            bound += Math.max(
                    computeProductBound(index, start, scanFactor), computeProductBound(index, start, -scanFactor));
        }
        return (long) (Math.ceil(bound) + Math.floor((grossCents + Math.abs(bound)) * RELATIVE_ERROR));
    }

    /**
     * Bounds the signed scan times {@code scanFactor}, plus the calendar charge. That charge is at most the charge of either side's
     * delta. Each of those two sums has one term for each leg, which is convex between the ends of the closes' interval.
     */
    private double computeProductBound(int index, int start, double scanFactor) {
        double charge = calendarCharges[index];
        double withLongCharge = scanFactor * fixedScans[index] + charge * fixedLongDeltas[index];
        double withShortCharge = scanFactor * fixedScans[index] + charge * fixedShortDeltas[index];
        for (int leg = firstLegs[index]; leg < firstLegs[index + 1]; leg++) {
            withLongCharge += computeLegBound(leg, start, scanFactor, charge, /* chargedSign= */ 1);
            withShortCharge += computeLegBound(leg, start, scanFactor, charge, /* chargedSign= */ -1);
        }
        return Math.min(withLongCharge, withShortCharge);
    }

    private double computeLegBound(int leg, int start, double scanFactor, double charge, int chargedSign) {
        long min = minLots[start + leg];
        long max = maxLots[start + leg];
        double bound = Math.max(
                computeLegTerm(leg, min, scanFactor, charge, chargedSign),
                computeLegTerm(leg, max, scanFactor, charge, chargedSign));
        if (min < minClosedLots[leg] && minClosedLots[leg] < max) {
            bound = Math.max(bound, computeLegTerm(leg, minClosedLots[leg], scanFactor, charge, chargedSign));
        }
        if (min < maxClosedLots[leg] && maxClosedLots[leg] < max) {
            bound = Math.max(bound, computeLegTerm(leg, maxClosedLots[leg], scanFactor, charge, chargedSign));
        }
        return bound;
    }

    private double computeLegTerm(int leg, long net, double scanFactor, double charge, int chargedSign) {
        return (scanFactor * net - countOpenedLots(leg, net)) * lotMargins[leg]
                + charge * weights[leg] * Math.max(0, chargedSign * net);
    }

    /** Returns the net requirement less the margin of the opened lots, if the legs have the lots of {@code node} in {@code lots}. */
    private long computeRequirement(long[] lots, int node) {
        long frozenCents = 0;
        for (int index = 0; index < productCount; index++) {
            totals.setNetTotals(index, fixedScans[index], fixedLongDeltas[index], fixedShortDeltas[index]);
            for (int leg = firstLegs[index]; leg < firstLegs[index + 1]; leg++) {
                long net = lots[node * legCount + leg];
                frozenCents += countOpenedLots(leg, net) * lotMargins[leg];
                totals.addPosition(
                        index, /* variant= */ 0, Math.max(0, net), Math.max(0, -net), lotMargins[leg], weights[leg]);
            }
        }
        return totals.computeNetRequirement() - frozenCents;
    }

    private long countOpenedLots(int leg, long net) {
        return Math.max(0, Math.max(minClosedLots[leg] - net, net - maxClosedLots[leg]));
    }

    private void loadGroup(
            HedgeGroup group, PositionStore held, PositionStore closing, PositionStore opening, int account) {
        totals.clearProducts();
        productCount = group.getProductCount();
        legCount = 0;
        grossCents = 0;
        for (int index = 0; index < productCount; index++) {
            totals.getOrAddProduct(group.getProduct(index));
            calendarCharges[index] = terms.calendarCharges[group.getProduct(index)];
            fixedScans[index] = 0;
            fixedLongDeltas[index] = 0;
            fixedShortDeltas[index] = 0;
            for (int entry = group.getFirstEntry(index); entry != NO_ENTRY; entry = group.getNextEntry(entry)) {
                loadPosition(index, held, closing, opening, account, entry);
            }
            firstLegs[index + 1] = legCount;
        }
        totals.findSpreads();
        if (opening.getEntryCount(account) > 0) {
            SpreadLosses losses = bounds.computeGroupLosses(group, totals);
            for (int index = 0; index < productCount; index++) {
                if (!losses.isEnlargementCostly(group.getProduct(index))) {
                    excludeCoveredLots(index, losses.canExceedLotMargin(group.getProduct(index)));
                }
            }
        }
    }

    /**
     * Leaves out the opening lots that their margin covers: those that move the product's delta away from 0 after any other fills,
     * and all unless {@code isReductionCostly}.
     */
    private void excludeCoveredLots(int index, boolean isReductionCostly) {
        long shortDelta = isReductionCostly ? Math.max(0, -sumDelta(index, minLots, /* start= */ 0)) : 0;
        long longDelta = isReductionCostly ? Math.max(0, sumDelta(index, maxLots, /* start= */ 0)) : 0;
        for (int leg = firstLegs[index]; leg < firstLegs[index + 1]; leg++) {
            maxLots[leg] = Math.min(maxLots[leg], maxClosedLots[leg] - Math.floorDiv(-shortDelta, weights[leg]));
            minLots[leg] = Math.max(minLots[leg], minClosedLots[leg] + Math.floorDiv(-longDelta, weights[leg]));
        }
    }

    private long sumDelta(int index, long[] lots, int start) {
        long delta = fixedLongDeltas[index] - fixedShortDeltas[index];
        for (int leg = firstLegs[index]; leg < firstLegs[index + 1]; leg++) {
            delta += lots[start + leg] * weights[leg];
        }
        return delta;
    }

    private void loadPosition(
            int index, PositionStore held, PositionStore closing, PositionStore opening, int account, int entry) {
        int contract = held.getEntryContract(account, entry);
        long longLots = held.getEntryLongLots(account, entry);
        long shortLots = held.getEntryShortLots(account, entry);
        long net = longLots - shortLots;
        long lotMargin = portfolio.getLotMargin(contract);
        int weight = terms.weights[contract];
        long openingLots = opening.getLots(account, contract, /* longSide= */ true)
                + opening.getLots(account, contract, /* longSide= */ false);
        grossCents += Math.min(
                MarginMath.multiplySaturated(longLots + shortLots + openingLots, lotMargin),
                Long.MAX_VALUE - grossCents);
        if (closing.findEntry(account, contract) < 0 && opening.findEntry(account, contract) < 0) {
            fixedScans[index] += net * lotMargin;
            fixedLongDeltas[index] += Math.max(0, net) * weight;
            fixedShortDeltas[index] += Math.max(0, -net) * weight;
        } else {
            lotMargins[legCount] = lotMargin;
            weights[legCount] = weight;
            netLots[legCount] = net;
            minClosedLots[legCount] = net - closing.getLots(account, contract, /* longSide= */ true);
            maxClosedLots[legCount] = net + closing.getLots(account, contract, /* longSide= */ false);
            minLots[legCount] = minClosedLots[legCount] - opening.getLots(account, contract, /* longSide= */ false);
            maxLots[legCount] = maxClosedLots[legCount] + opening.getLots(account, contract, /* longSide= */ true);
            legCount++;
        }
    }
}
