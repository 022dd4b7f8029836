package io.tidemark.audit.reserve;

/**
 * The totals that the live orders of one account can give one product, for {@link HedgeBounds}. Amounts are cents, and weights are
 * units of delta. The <em>unit margin</em> is the least margin of a unit among the account's contracts of the product, and the
 * <em>skew</em> is the signed scan less the delta times the unit margin.
 */
final class ProductRange {
    double calendarCharge;
    double unitMargin;

    /** The most by which the margin of a unit exceeds {@link #unitMargin}. */
    double maxUnitSkew;

    long delta;

    // Over all fills of the closes.
    long minDelta;
    long maxDelta;
    double minSkew;
    double maxSkew;
    long maxLongDelta;
    long maxShortDelta;

    /** The delta that pays the calendar charge now. */
    long calendarDelta;

    // The unfrozen losses of the closes: the highest for a unit that sells and that buys, and their sum.
    double maxSellLoss;
    double maxBuyLoss;
    double totalLoss;

    // Of the opening orders.
    long buyWeight;
    long sellWeight;
    int minLotWeight;

    // Of the spreads that any fills can form.
    int spreadCount;
    double maxCreditRate;

    /** The spreads form the same counts at every delta of at least this magnitude. */
    double usableDelta;

    /** Whether a larger delta can lower the count of a spread. */
    boolean canDisplaceSpread;

    void clear(long calendarCharge, double unitMargin) {
        this.calendarCharge = calendarCharge;
        this.unitMargin = unitMargin;
        maxUnitSkew = 0;
        delta = 0;
        minDelta = 0;
        maxDelta = 0;
        minSkew = 0;
        maxSkew = 0;
        maxLongDelta = 0;
        maxShortDelta = 0;
        calendarDelta = 0;
        maxSellLoss = 0;
        maxBuyLoss = 0;
        totalLoss = 0;
        buyWeight = 0;
        sellWeight = 0;
        minLotWeight = Integer.MAX_VALUE;
        spreadCount = 0;
        maxCreditRate = 0;
        usableDelta = 0;
        canDisplaceSpread = false;
    }

    boolean hasOpeningLots() {
        return buyWeight > 0 || sellWeight > 0;
    }

    /** Returns the largest magnitude that the closes can give the delta on the side {@code isLong}. */
    long getMaxMagnitude(boolean isLong) {
        return Math.max(0, isLong ? maxDelta : -minDelta);
    }

    /** Like {@link #getMaxMagnitude}, with the opening orders. */
    long getMaxOpenedMagnitude(boolean isLong) {
        return Math.max(0, isLong ? maxDelta + buyWeight : sellWeight - minDelta);
    }

    long getMinMagnitude() {
        return Math.max(0, Math.max(minDelta, -maxDelta));
    }

    double getMaxSkewMagnitude() {
        return Math.max(maxSkew, -minSkew);
    }

    /** Returns the most by which the skew can oppose the delta after fills of the closes. */
    double getOpposingSkew() {
        return Math.max(0, Math.max(maxDelta > 0 ? -minSkew : 0, minDelta < 0 ? maxSkew : 0));
    }

    /** Returns how far the delta can move toward 0 before any spread's count changes. */
    double getSurplus() {
        return Math.max(0, getMinMagnitude() - usableDelta);
    }

    /** Returns how far the opening orders can move the delta toward 0. */
    long getMaxReduction() {
        return Math.max(Math.min(sellWeight, getMaxMagnitude(true)), Math.min(buyWeight, getMaxMagnitude(false)));
    }

    /** Returns how far the opening orders can move the delta away from 0 below {@link #usableDelta}. */
    double getMaxEnlargement() {
        double longUnits = Math.min((double) buyWeight + Math.min(0, maxDelta), usableDelta - Math.max(0, minDelta));
        double shortUnits = Math.min((double) sellWeight - Math.max(0, minDelta), usableDelta + Math.min(0, maxDelta));
        return Math.max(0, Math.max(longUnits, shortUnits));
    }

    /** Returns the weight of the opening orders on a side that the delta may have. */
    long getEnlargingWeight() {
        return Math.max(maxDelta >= 0 ? buyWeight : 0, minDelta <= 0 ? sellWeight : 0);
    }

    /** Returns the largest <em>offset</em>: the weight of opening fills that oppose the delta or each other. */
    long getMaxOffset() {
        return Math.max(
                Math.min(sellWeight, buyWeight + getMaxMagnitude(true)),
                Math.min(buyWeight, sellWeight + getMaxMagnitude(false)));
    }

    /** Returns the least offset of opening fills that move the delta toward 0. */
    long getMinOffset() {
        return Math.min(minLotWeight, Math.max(1, getMinMagnitude()));
    }

    /**
     * Bounds what opening fills with an offset of at least {@code minOffset} add beyond their margin. Each unit of offset pays the
     * calendar charge and {@code offsetLoss}, and saves two unit margins less the opposing skew. Each that reduces the delta below
     * {@link #usableDelta} also pays {@code reductionLoss}.
     */
    double computeMaxExcess(double minOffset, double offsetLoss, double reductionLoss) {
        double maxOffset = getMaxOffset();
        double opposingSkew = getOpposingSkew();
        // Up to this offset, a unit may save less than a unit margin.
        double skewedOffset = opposingSkew == 0 ? 0 : Math.max((double) getMinMagnitude(), opposingSkew / unitMargin);
        double lossOffset = Math.min((double) getMaxReduction(), getSurplus() + usableDelta);
        // The bound is piecewise linear, and concave only at skewedOffset and lossOffset.
        double excess = Double.NEGATIVE_INFINITY;
        for (int corner = 0; corner < 4; corner++) {
            double offset = corner == 0 ? 0 : corner == 1 ? maxOffset : corner == 2 ? skewedOffset : lossOffset;
            offset = Math.max(minOffset, Math.min(offset, maxOffset));
            double skew = offset < skewedOffset ? opposingSkew * offset / skewedOffset : opposingSkew;
            excess = Math.max(
                    excess,
                    offset * (calendarCharge + offsetLoss)
                            + Math.max(0, Math.min(offset, lossOffset) - getSurplus()) * reductionLoss
                            - 2 * (offset * unitMargin - skew));
        }
        return excess;
    }
}
