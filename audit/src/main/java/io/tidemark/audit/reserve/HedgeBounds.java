package io.tidemark.audit.reserve;

import static io.tidemark.margin.HedgeGroup.NO_ENTRY;

import io.tidemark.margin.HedgeGroup;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.ProductTotals;
import io.tidemark.margin.SpreadLosses;
import io.tidemark.protocol.Money;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.PortfolioTerms;
import io.tidemark.reference.model.Spread;
import java.util.Arrays;

/**
 * Bounds in closed form how far fills can raise the net requirement of one {@link HedgeGroup}. Unlike {@link CloseBounds}, it uses only
 * the contracts that the account holds or opens, and the spreads that they can form. The derivation is in
 * journal/bugs/b80-opening-order-undoes-spread.md. It takes time linear in the group, and allocates nothing. Not thread-safe.
 */
final class HedgeBounds {
    // Cover the rounding of doubles. The true amount is whole cents, so a bound is then rounded down.
    private static final double ABSOLUTE_ERROR_CENTS = 0.001;
    private static final double RELATIVE_ERROR = 1e-14;

    private final PortfolioTerms terms;
    private final PortfolioCalculator portfolio;
    private final HedgeGroup group;
    private final ProductTotals totals;

    // By product.
    private final ProductRange[] ranges;
    private final double[] unitMargins;

    private final SpreadLosses spreadLosses;

    /** The most credit that the group can have after fills of the closes, at the unit margins. */
    private double maxCredit;

    /** The number of credits that may be rounded down to a cent. */
    private int roundedCreditCount;

    private double grossCents;

    HedgeBounds(PortfolioTerms terms, PortfolioCalculator portfolio, HedgeGroup group) {
        this.terms = terms;
        this.portfolio = portfolio;
        this.group = group;
        totals = new ProductTotals(terms, /* variantCount= */ 1);
        ranges = new ProductRange[terms.calendarCharges.length];
        Arrays.setAll(ranges, product -> new ProductRange());
        unitMargins = new double[ranges.length];
        spreadLosses = new SpreadLosses(ranges.length);
    }

    /**
     * Loads the selected group.
     *
     * @param entries the positions that the group has indexed, as {@code entriesAccount}
     * @param includesOpening whether they include the lots of the opening orders, which are otherwise disregarded
     */
    void loadGroup(PositionStore entries, int entriesAccount, boolean includesOpening, LiveOrders orders, int account) {
        loadWithoutSpreads(entries, entriesAccount, includesOpening, orders, account);
        totals.findSpreads();
        for (int position = totals.getSpreadCount() - 1; position >= 0; position--) {
            prependSpread(totals.getSpread(position));
        }
    }

    /** Like {@link #loadGroup}, for bounds of the requirement before its credits. */
    void loadWithoutSpreads(
            PositionStore entries, int entriesAccount, boolean includesOpening, LiveOrders orders, int account) {
        totals.clearProducts();
        grossCents = 0;
        for (int index = 0; index < group.getProductCount(); index++) {
            totals.getOrAddProduct(group.getProduct(index));
            loadProduct(index, entries, entriesAccount, includesOpening, orders, account);
        }
        maxCredit = 0;
        roundedCreditCount = 0;
    }

    /** Bounds what the opening orders add beyond their margin, after any fills of the closes. */
    long computeOpeningExcess() {
        // Three bounds: if all credits are lost, if no count of a spread falls, and if one does.
        double withoutCredits = maxCredit;
        double withAllCounts = 0;
        double withLostCount = computeSlack();
        double bestTrigger = Double.NEGATIVE_INFINITY;
        for (int index = 0; index < group.getProductCount(); index++) {
            int product = group.getProduct(index);
            ProductRange range = ranges[product];
            withoutCredits += maxCredit > 0 ? range.maxCreditRate * range.getMaxSkewMagnitude() : 0;
            if (!range.hasOpeningLots()) {
                continue;
            }
            double offsetLoss =
                    range.maxUnitSkew == 0 ? 0 : range.maxCreditRate * range.maxUnitSkew + range.spreadCount;
            double reductionLoss = spreadLosses.getReductionLoss(product);
            double excess = range.computeMaxExcess(/* minOffset= */ 0, offsetLoss, reductionLoss);
            withoutCredits += range.computeMaxExcess(/* minOffset= */ 0, /* offsetLoss= */ 0, /* reductionLoss= */ 0);
            withAllCounts += computeExcessWithAllCounts(range, offsetLoss);
            withLostCount += excess + range.getMaxEnlargement() * spreadLosses.getEnlargementLoss(product);
            if (range.canDisplaceSpread && range.getMaxEnlargement() > 0) {
                bestTrigger = 0;
            } else if (range.spreadCount > 0 && range.getMaxReduction() > range.getSurplus()) {
                double minOffset = Math.max((double) range.getMinOffset(), range.getSurplus() + 1);
                bestTrigger =
                        Math.max(bestTrigger, range.computeMaxExcess(minOffset, offsetLoss, reductionLoss) - excess);
            }
        }
        return roundToCents(Math.min(withoutCredits, Math.max(withAllCounts, withLostCount + bestTrigger)));
    }

    /** Bounds what the closes add, with their unfrozen losses. It is tight where a search is not: if the requirement is constant. */
    long computeClosingIncrease() {
        double increase = computeSlack();
        for (int index = 0; index < group.getProductCount(); index++) {
            int product = group.getProduct(index);
            ProductRange range = ranges[product];
            if (range.minDelta == range.maxDelta) {
                continue;
            }
            boolean hasBothSides = range.minDelta < range.delta && range.delta < range.maxDelta;
            double worst = 0;
            // The change is piecewise linear in the delta, and concave only at these corners and the current delta.
            for (int corner = 0; corner < 5; corner++) {
                double delta =
                        corner == 0 ? range.minDelta : corner == 1 ? range.maxDelta : (corner - 3) * range.usableDelta;
                delta = Math.max((double) range.minDelta, Math.min(delta, (double) range.maxDelta));
                double lotLoss = delta < range.delta ? range.maxSellLoss : range.maxBuyLoss;
                double loss = hasBothSides ? 0 : Math.abs(delta - range.delta) * lotLoss;
                worst = Math.max(worst, computeSmoothChange(product, delta) + loss);
            }
            increase += worst
                    + (hasBothSides ? range.totalLoss : 0)
                    + range.maxSkew
                    - range.minSkew
                    + 2 * range.getOpposingSkew()
                    + range.calendarCharge * (Math.min(range.maxLongDelta, range.maxShortDelta) - range.calendarDelta);
        }
        return roundToCents(increase);
    }

    /** Bounds the change of the requirement at the unit margins and with fractional counts, if {@code product} gets {@code delta}. */
    private double computeSmoothChange(int product, double delta) {
        ProductRange range = ranges[product];
        double before = Math.min((double) Math.abs(range.delta), range.usableDelta);
        double after = Math.min(Math.abs(delta), range.usableDelta);
        double kept = delta * range.delta > 0 ? Math.min(before, after) : 0;
        return (Math.abs(delta) - Math.abs(range.delta)) * range.unitMargin
                + (before - kept) * spreadLosses.getReductionLoss(product)
                + (after - kept) * spreadLosses.getEnlargementLoss(product);
    }

    /** If no count falls, a product's credit falls only with the mean margin of its delta. */
    private double computeExcessWithAllCounts(ProductRange range, double offsetLoss) {
        double weight = range.getEnlargingWeight();
        double dilution = weight == 0 ? 0 : range.getMaxSkewMagnitude() * weight / (range.getMinMagnitude() + weight);
        double creditLoss = range.maxCreditRate * (dilution + 2 * range.getOpposingSkew())
                + (range.getMaxSkewMagnitude() > 0 ? range.spreadCount : 0);
        double minOffset = weight == 0 ? range.getMinOffset() : 0;
        return Math.max(0, creditLoss + range.computeMaxExcess(minOffset, offsetLoss, /* reductionLoss= */ 0));
    }

    /** Returns how far the loss of credit can exceed that at the unit margins and with fractional counts. */
    private double computeSlack() {
        double slack = spreadLosses.getRoundingSlack() + roundedCreditCount;
        for (int index = 0; index < group.getProductCount(); index++) {
            ProductRange range = ranges[group.getProduct(index)];
            slack += 2 * range.maxCreditRate * range.getMaxSkewMagnitude();
        }
        return slack;
    }

    private void loadProduct(
            int index,
            PositionStore entries,
            int entriesAccount,
            boolean includesOpening,
            LiveOrders orders,
            int account) {
        int product = group.getProduct(index);
        unitMargins[product] = Double.MAX_VALUE;
        for (int entry = group.getFirstEntry(index); entry != NO_ENTRY; entry = group.getNextEntry(entry)) {
            unitMargins[product] =
                    Math.min(unitMargins[product], computeUnitMargin(entries.getEntryContract(entriesAccount, entry)));
        }
        ProductRange range = ranges[product];
        range.clear(terms.calendarCharges[product], unitMargins[product]);
        spreadLosses.clearProduct(product, unitMargins[product]);
        long longDelta = 0;
        for (int entry = group.getFirstEntry(index); entry != NO_ENTRY; entry = group.getNextEntry(entry)) {
            int contract = entries.getEntryContract(entriesAccount, entry);
            long longLots = entries.getEntryLongLots(entriesAccount, entry);
            long shortLots = entries.getEntryShortLots(entriesAccount, entry);
            grossCents += (double) (longLots + shortLots) * portfolio.getLotMargin(contract);
            long netLots =
                    longLots - shortLots - (includesOpening ? addOpeningLots(range, orders, account, contract) : 0);
            longDelta += Math.max(0, netLots) * terms.weights[contract];
            addPosition(range, orders, account, contract, netLots);
            if (!orders.losses().isEmpty(account)) {
                addLosses(range, orders.losses(), account, contract);
            }
        }
        range.calendarDelta = Math.min(longDelta, longDelta - range.delta);
    }

    /** Returns the net lots that the opening orders in {@code contract} buy. */
    private long addOpeningLots(ProductRange range, LiveOrders orders, int account, int contract) {
        int entry = orders.opening().findEntry(account, contract);
        if (entry < 0) {
            return 0;
        }
        long buyLots = orders.opening().getEntryLongLots(account, entry);
        long sellLots = orders.opening().getEntryShortLots(account, entry);
        range.buyWeight += buyLots * terms.weights[contract];
        range.sellWeight += sellLots * terms.weights[contract];
        range.minLotWeight = Math.min(range.minLotWeight, terms.weights[contract]);
        return buyLots - sellLots;
    }

    private void addPosition(ProductRange range, LiveOrders orders, int account, int contract, long netLots) {
        int entry = orders.closing().findEntry(account, contract);
        int weight = terms.weights[contract];
        long minDelta = (netLots - (entry < 0 ? 0 : orders.closing().getEntryLongLots(account, entry))) * weight;
        long maxDelta = (netLots + (entry < 0 ? 0 : orders.closing().getEntryShortLots(account, entry))) * weight;
        double unitSkew = computeUnitMargin(contract) - range.unitMargin;
        range.maxUnitSkew = Math.max(range.maxUnitSkew, unitSkew);
        range.delta += netLots * weight;
        range.minDelta += minDelta;
        range.maxDelta += maxDelta;
        range.minSkew += minDelta * unitSkew;
        range.maxSkew += maxDelta * unitSkew;
        range.maxLongDelta += Math.max(0, maxDelta);
        range.maxShortDelta += Math.max(0, -minDelta);
    }

    private void addLosses(ProductRange range, UnfrozenLosses losses, int account, int contract) {
        long lotMargin = portfolio.getLotMargin(contract);
        double weight = terms.weights[contract];
        range.maxSellLoss = Math.max(
                range.maxSellLoss, Math.min(losses.getMaxLotLoss(account, contract, true), lotMargin) / weight);
        range.maxBuyLoss = Math.max(
                range.maxBuyLoss, Math.min(losses.getMaxLotLoss(account, contract, false), lotMargin) / weight);
        range.totalLoss += losses.sumSideLosses(account, contract, /* isLong= */ true, lotMargin)
                + losses.sumSideLosses(account, contract, /* isLong= */ false, lotMargin);
    }

    /** Must be called in descending order of priority number. Skips a spread that no fills can form. */
    private void prependSpread(Spread spread) {
        ProductRange first = ranges[spread.productA()];
        ProductRange second = ranges[spread.productB()];
        long maxCount = 0;
        long maxFirstCount = 0;
        long maxSecondCount = 0;
        for (int side = 0; side < 2; side++) {
            boolean isLong = side == 0;
            long firstCount = first.getMaxOpenedMagnitude(isLong) / spread.ratioA();
            long secondCount = second.getMaxOpenedMagnitude(!isLong) / spread.ratioB();
            if (firstCount > 0 && secondCount > 0) {
                maxFirstCount = Math.max(maxFirstCount, firstCount);
                maxSecondCount = Math.max(maxSecondCount, secondCount);
                maxCount = Math.max(
                        maxCount,
                        Math.min(
                                first.getMaxMagnitude(isLong) / spread.ratioA(),
                                second.getMaxMagnitude(!isLong) / spread.ratioB()));
            }
        }
        if (maxFirstCount == 0) {
            return;
        }
        double rate = (double) spread.creditRate() / Bounds.RATE_ONE;
        maxCredit += maxCount * rate * spreadLosses.computeMargin(spread);
        spreadLosses.prependSpread(spread);
        // A further count takes delta from the later spreads of the other leg, and the remainder from those of its own.
        first.canDisplaceSpread |= second.spreadCount > 0 || (first.spreadCount > 0 && spread.ratioA() > 1);
        second.canDisplaceSpread |= first.spreadCount > 0 || (second.spreadCount > 0 && spread.ratioB() > 1);
        addLeg(first, spread.ratioA(), maxSecondCount, spread.creditRate());
        addLeg(second, spread.ratioB(), maxFirstCount, spread.creditRate());
    }

    private void addLeg(ProductRange range, int ratio, long maxOtherCount, long creditRate) {
        range.spreadCount++;
        range.maxCreditRate = Math.max(range.maxCreditRate, (double) creditRate / Bounds.RATE_ONE);
        range.usableDelta += (double) ratio * maxOtherCount;
        long unitCents = (long) range.unitMargin;
        boolean isWholeCents = range.maxUnitSkew == 0
                && unitCents == range.unitMargin
                && unitCents % Bounds.RATE_ONE * creditRate % Bounds.RATE_ONE * ratio % Bounds.RATE_ONE == 0;
        roundedCreditCount += isWholeCents ? 0 : 1;
    }

    private double computeUnitMargin(int contract) {
        return (double) portfolio.getLotMargin(contract) / terms.weights[contract];
    }

    private long roundToCents(double cents) {
        double bound =
                cents + ABSOLUTE_ERROR_CENTS + (cents == 0 ? 0 : (grossCents + Math.abs(cents)) * RELATIVE_ERROR);
        return bound < Money.MAX_CENTS ? (long) Math.max(0, bound) : Money.MAX_CENTS + 1;
    }
}
