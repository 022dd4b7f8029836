package io.tidemark.audit.reserve;

import static io.tidemark.margin.HedgeGroup.NO_ENTRY;

import io.tidemark.margin.HedgeGroup;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.ProductTotals;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.PortfolioTerms;
import java.util.Arrays;

/**
 * Bounds how far any full or partial fills of its live closes can raise the net requirement of one {@link HedgeGroup}, by a best-first
 * branch and bound. A <em>node</em> has an interval of net lots for each <em>leg</em>, which is a contract with a live close. A filled lot
 * also counts its {@linkplain UnfrozenLosses unfrozen loss}, up to its margin. The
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
    private final ProductTotals totals;
    private final CreditFractions creditFractions;

    // By product of the group. The totals are of the contracts without a live close.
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

    // By leg: the interval of the first node.
    private final long[] minClosedLots;
    private final long[] maxClosedLots;

    // By leg, the unfrozen losses of the closes that sell and that buy: the highest of a lot, and the sum.
    private final long[] maxSellLosses;
    private final long[] maxBuyLosses;
    private final long[] totalSellLosses;
    private final long[] totalBuyLosses;

    private int legCount;

    // The intervals of a node start at node * legCount.
    private final long[] minLots;
    private final long[] maxLots;
    private final long[] nodeBounds = new long[MAX_SPLIT_COUNT + 1];

    private long grossCents;
    private boolean isExact;

    WorstCaseSearch(PortfolioTerms terms, PortfolioCalculator portfolio) {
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
        maxSellLosses = new long[maxLegCount];
        maxBuyLosses = new long[maxLegCount];
        totalSellLosses = new long[maxLegCount];
        totalBuyLosses = new long[maxLegCount];
        minLots = new long[maxLegCount + MAX_WORK];
        maxLots = new long[maxLegCount + MAX_WORK];
    }

    /** Returns the bound in cents for the selected {@code group} of {@code account}. */
    long computeIncrease(HedgeGroup group, PositionStore held, LiveOrders orders, int account) {
        loadGroup(group, held, orders, account);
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
        long worst = Math.max(current, Math.max(computeCost(minLots, 0), computeCost(maxLots, 0)));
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
            return computeCost(minLots, node);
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
     * delta. Each of those two sums has one term for each leg, which is convex except where a loss reaches its sum.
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
        double min = minLots[start + leg];
        double max = maxLots[start + leg];
        double bound = Math.max(
                computeLegTerm(leg, min, scanFactor, charge, chargedSign),
                computeLegTerm(leg, max, scanFactor, charge, chargedSign));
        if (maxSellLosses[leg] > 0) {
            double net = maxClosedLots[leg] - (double) totalSellLosses[leg] / maxSellLosses[leg];
            bound = Math.max(
                    bound, computeLegTerm(leg, Math.max(min, Math.min(net, max)), scanFactor, charge, chargedSign));
        }
        if (maxBuyLosses[leg] > 0) {
            double net = minClosedLots[leg] + (double) totalBuyLosses[leg] / maxBuyLosses[leg];
            bound = Math.max(
                    bound, computeLegTerm(leg, Math.max(min, Math.min(net, max)), scanFactor, charge, chargedSign));
        }
        return bound;
    }

    private double computeLegTerm(int leg, double net, double scanFactor, double charge, int chargedSign) {
        double term = scanFactor * net * lotMargins[leg] + charge * weights[leg] * Math.max(0, chargedSign * net);
        return (maxSellLosses[leg] | maxBuyLosses[leg]) == 0
                ? term
                : term
                        + Math.min((double) totalSellLosses[leg], (maxClosedLots[leg] - net) * maxSellLosses[leg])
                        + Math.min((double) totalBuyLosses[leg], (net - minClosedLots[leg]) * maxBuyLosses[leg]);
    }

    /** Returns {@link #computeRequirement} plus the losses, which are highest if the closes of both sides fill as far as they can. */
    private long computeCost(long[] lots, int node) {
        long cents = computeRequirement(lots, node);
        for (int leg = 0; leg < legCount; leg++) {
            long net = lots[node * legCount + leg];
            long lossCents = Math.min(totalSellLosses[leg], (maxClosedLots[leg] - net) * maxSellLosses[leg])
                    + Math.min(totalBuyLosses[leg], (net - minClosedLots[leg]) * maxBuyLosses[leg]);
            cents += Math.min(lossCents, Long.MAX_VALUE - cents);
        }
        return cents;
    }

    /** Returns the net requirement if the legs have the lots of {@code node} in {@code lots}. */
    private long computeRequirement(long[] lots, int node) {
        for (int index = 0; index < productCount; index++) {
            totals.setNetTotals(index, fixedScans[index], fixedLongDeltas[index], fixedShortDeltas[index]);
            for (int leg = firstLegs[index]; leg < firstLegs[index + 1]; leg++) {
                long net = lots[node * legCount + leg];
                totals.addPosition(
                        index, /* variant= */ 0, Math.max(0, net), Math.max(0, -net), lotMargins[leg], weights[leg]);
            }
        }
        return totals.computeNetRequirement();
    }

    private void loadGroup(HedgeGroup group, PositionStore held, LiveOrders orders, int account) {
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
                loadPosition(index, held, orders, account, entry);
            }
            firstLegs[index + 1] = legCount;
        }
        totals.findSpreads();
    }

    private long sumDelta(int index, long[] lots, int start) {
        long delta = fixedLongDeltas[index] - fixedShortDeltas[index];
        for (int leg = firstLegs[index]; leg < firstLegs[index + 1]; leg++) {
            delta += lots[start + leg] * weights[leg];
        }
        return delta;
    }

    private void loadPosition(int index, PositionStore held, LiveOrders orders, int account, int entry) {
        int contract = held.getEntryContract(account, entry);
        long longLots = held.getEntryLongLots(account, entry);
        long shortLots = held.getEntryShortLots(account, entry);
        long net = longLots - shortLots;
        long lotMargin = portfolio.getLotMargin(contract);
        int weight = terms.weights[contract];
        grossCents +=
                Math.min(MarginMath.multiplySaturated(longLots + shortLots, lotMargin), Long.MAX_VALUE - grossCents);
        int closingEntry = orders.closing().findEntry(account, contract);
        if (closingEntry < 0) {
            fixedScans[index] += net * lotMargin;
            fixedLongDeltas[index] += Math.max(0, net) * weight;
            fixedShortDeltas[index] += Math.max(0, -net) * weight;
        } else {
            lotMargins[legCount] = lotMargin;
            weights[legCount] = weight;
            netLots[legCount] = net;
            minClosedLots[legCount] = net - orders.closing().getEntryLongLots(account, closingEntry);
            maxClosedLots[legCount] = net + orders.closing().getEntryShortLots(account, closingEntry);
            minLots[legCount] = minClosedLots[legCount];
            maxLots[legCount] = maxClosedLots[legCount];
            UnfrozenLosses losses = orders.losses();
            maxSellLosses[legCount] = Math.min(losses.getMaxLotLoss(account, contract, /* isLong= */ true), lotMargin);
            maxBuyLosses[legCount] = Math.min(losses.getMaxLotLoss(account, contract, /* isLong= */ false), lotMargin);
            totalSellLosses[legCount] = losses.sumSideLosses(account, contract, /* isLong= */ true, lotMargin);
            totalBuyLosses[legCount] = losses.sumSideLosses(account, contract, /* isLong= */ false, lotMargin);
            legCount++;
        }
    }
}
