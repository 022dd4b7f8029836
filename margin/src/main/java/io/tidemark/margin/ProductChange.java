package io.tidemark.margin;

import io.tidemark.reference.model.MarginMath;

/**
 * An account's lots in one product, and the ranges by which fills can change them. Its methods bound the credit that the fills remove,
 * at the same margins before and after them. Amounts are cents, and units are weighted lots.
 */
final class ProductChange {
    // The held lots. The scan is the long less the short margin.
    private long minScan;
    private long maxScan;
    private long maxLongMargin;
    private long maxShortMargin;
    private long longUnits;
    private long shortUnits;
    private long calendarUnits;

    // The largest sums of the contracts' positive and of their negative net units, after any fills.
    private long positiveUnits;
    private long negativeUnits;

    private final SideChange longChange = new SideChange();
    private final SideChange shortChange = new SideChange();

    /** The least margin of one unit in any contract. */
    private long minUnitMargin;

    private long calendarCharge;
    private boolean hasOrders;

    /** False while both sides are clear, so that a product without orders does not touch them. */
    private boolean hasSideChanges;

    // While the spreads are applied: the remaining delta of the held lots, and its range after any fills.
    long remainder;
    long minRemainder;
    long maxRemainder;

    private static final class SideChange {
        long minMargin;
        long maxMargin;
        long minUnits;
        long maxUnits;

        /** What the shard retains if the side's closes all fill. */
        long retainedMargin;

        void clearRanges() {
            retainedMargin = 0;
            minMargin = 0;
            maxMargin = 0;
            minUnits = 0;
            maxUnits = 0;
        }
    }

    void clearLots(long charge, long unitMargin) {
        calendarCharge = charge;
        minUnitMargin = unitMargin;
        minScan = 0;
        maxScan = 0;
        maxLongMargin = 0;
        maxShortMargin = 0;
        longUnits = 0;
        shortUnits = 0;
        calendarUnits = 0;
        positiveUnits = 0;
        negativeUnits = 0;
        if (hasSideChanges) {
            longChange.clearRanges();
            shortChange.clearRanges();
            hasSideChanges = false;
        }
        hasOrders = false;
    }

    void addHeldLots(long longLots, long shortLots, long minMargin, long maxMargin, int weight) {
        long netLots = longLots - shortLots;
        minScan += Math.min(netLots * minMargin, netLots * maxMargin);
        maxScan += Math.max(netLots * minMargin, netLots * maxMargin);
        maxLongMargin += longLots * maxMargin;
        maxShortMargin += shortLots * maxMargin;
        longUnits += longLots * weight;
        shortUnits += shortLots * weight;
        addNetUnits(netLots * weight, netLots * weight, /* sign= */ 1);
        calendarUnits = Math.min(positiveUnits, negativeUnits);
    }

    /** Adds the range of the net units of one contract, or removes it if {@code sign} is -1. */
    void addNetUnits(long minUnits, long maxUnits, int sign) {
        positiveUnits += sign * Math.max(0, maxUnits);
        negativeUnits -= sign * Math.min(0, minUnits);
    }

    /** Adds a change of one side by {@code minLots} to {@code maxLots}, or removes it if {@code sign} is -1. */
    void addChange(boolean isLong, long minLots, long maxLots, long minMargin, long maxMargin, int weight, int sign) {
        SideChange side = changeSide(isLong);
        side.minMargin += sign * minLots * (minLots < 0 ? maxMargin : minMargin);
        side.maxMargin += sign * maxLots * (maxLots < 0 ? minMargin : maxMargin);
        side.minUnits += sign * minLots * weight;
        side.maxUnits += sign * maxLots * weight;
        hasOrders = true;
    }

    void addRetainedMargin(boolean isLong, long cents) {
        changeSide(isLong).retainedMargin += cents;
    }

    boolean holdsBothSides() {
        return longUnits > 0 && shortUnits > 0;
    }

    void resetRemainders() {
        remainder = getDelta();
        minRemainder = getMinDelta();
        maxRemainder = getMaxDelta();
    }

    /** Returns the most that the held lots earn within the product, which is twice the smaller side's margin less the calendar charge. */
    long computeMaxCredit() {
        return 2 * Math.min(maxLongMargin, maxShortMargin) - calendarCharge * calendarUnits;
    }

    /** Bounds the loss of the credit within the product, less the retained margin. It is largest if all closes of only one side fill. */
    long computeLoss() {
        if (!hasOrders) {
            return 0;
        }
        long maxCalendarUnits = Math.min(
                Math.min(longUnits + longChange.maxUnits, shortUnits + shortChange.maxUnits),
                Math.min(positiveUnits, negativeUnits));
        long longLoss = -2 * (Math.max(0, minScan) + longChange.minMargin) - longChange.retainedMargin;
        long shortLoss = 2 * (Math.min(0, maxScan) - shortChange.minMargin) - shortChange.retainedMargin;
        long loss = Math.max(longLoss, shortLoss) + calendarCharge * (maxCalendarUnits - calendarUnits);
        // A pair of units earns at least this, even if it pays the calendar charge.
        long pairCredit = 2 * minUnitMargin - calendarCharge;
        long minPairCount = Math.min(longUnits + longChange.minUnits, shortUnits + shortChange.minUnits);
        return pairCredit < 0 ? loss : Math.min(loss, computeMaxCredit() - pairCredit * Math.max(0, minPairCount));
    }

    /** Returns the most that {@code units} of the held lots earn in a spread. */
    long computeMaxLegCredit(long creditRate, long units) {
        return computeLegCredit(creditRate, units, Math.max(-minScan, maxScan));
    }

    /** Bounds the loss of the credit in a spread that uses {@code units} of the held lots, and at least {@code minUnits} after the fills. */
    long computeLegLoss(long creditRate, long units, long minUnits) {
        if (units == minUnits && (units == 0 || !hasOrders)) {
            return 0;
        }
        boolean isLong = getMinDelta() == getMaxDelta() ? computeMinScan(minScan, true) > 0 : getMinDelta() > 0;
        if (minUnits == 0 || computeMinScan(isLong ? minScan : maxScan, isLong) <= 0) {
            return computeMaxLegCredit(creditRate, units);
        }
        long loss = computeLegLoss(creditRate, units, minUnits, minScan, isLong);
        // The loss is convex in the scan, except that both credits are rounded down to a cent.
        return minScan == maxScan
                ? loss
                : Math.max(loss, computeLegLoss(creditRate, units, minUnits, maxScan, isLong)) + 2;
    }

    /** From the smallest delta, each further unit adds at least {@link #minUnitMargin}, so the margin per unit is least at an end. */
    private long computeLegLoss(long creditRate, long units, long minUnits, long scan, boolean isLong) {
        long nearScan = computeMinScan(scan, isLong);
        long nearDelta = Math.min(Math.abs(getMinDelta()), Math.abs(getMaxDelta()));
        long width = getMaxDelta() - getMinDelta();
        long minCredit = MarginMath.computeSpreadCredit(creditRate, minUnits, nearScan, nearDelta);
        if (width > 0) {
            long farScan = nearScan + width * minUnitMargin;
            minCredit = Math.min(
                    minCredit, MarginMath.computeSpreadCredit(creditRate, minUnits, farScan, nearDelta + width));
        }
        return computeLegCredit(creditRate, units, Math.abs(scan)) - minCredit;
    }

    /** Returns the least scan after the fills, which counts the side {@code isLong} as positive. */
    private long computeMinScan(long scan, boolean isLong) {
        return isLong
                ? scan + longChange.minMargin - shortChange.maxMargin
                : shortChange.minMargin - longChange.maxMargin - scan;
    }

    private long computeLegCredit(long creditRate, long units, long absoluteScan) {
        return units == 0 ? 0 : MarginMath.computeSpreadCredit(creditRate, units, absoluteScan, Math.abs(getDelta()));
    }

    private SideChange changeSide(boolean isLong) {
        hasSideChanges = true;
        return isLong ? longChange : shortChange;
    }

    private long getDelta() {
        return longUnits - shortUnits;
    }

    private long getMinDelta() {
        return hasOrders ? getDelta() + longChange.minUnits - shortChange.maxUnits : getDelta();
    }

    private long getMaxDelta() {
        return hasOrders ? getDelta() + longChange.maxUnits - shortChange.minUnits : getDelta();
    }
}
