package io.tidemark.margin;

import static io.tidemark.reference.model.MarginMath.capCents;

import io.tidemark.protocol.Money;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.PortfolioTerms;
import io.tidemark.reference.model.Spread;
import java.util.Arrays;

/**
 * Bounds the hedge credit that fills can remove from any portfolio, at all margins within {@link MarginRanges}: by a bound for each
 * lot, plus one <em>slack</em> for the portfolio. The derivation is in journal/funded-closes.md. It allocates nothing. Not thread-safe.
 *
 * <p>The lots' bounds hold for a smooth requirement, in which spread counts are fractions, and each unit of a product's delta has
 * the same margin. A change of one delta changes the count of one spread, which changes the remaining delta of its other leg, and
 * so on through spreads of lower priority. The bound follows the chain that loses most credit.
 *
 * <p>The slack covers the distance of the true requirement from the smooth one: the rounding of each count, and the
 * <em>skew</em>, by which the margins of a product's contracts differ from the uniform one.
 *
 * <p>The ratios multiply along a chain. If it is so <em>steep</em> that the bounds would be useless, they disregard the spreads, and
 * the slack is all of the portfolio's credit for spreads.
 */
public final class LinearBounds {
    /** The most that later spreads may lose through one leg of a spread, as a multiple of the largest margin of a spread. */
    private static final int MAX_LOSS_FACTOR = 8;

    private final MarginRanges margins;
    private final PortfolioTerms terms;
    private final SpreadLosses losses;

    // By product, in cents for each unit of delta.
    private final double[] unitMargins;
    private final double[] maxUnitMargins;

    // By product, within computeSlack.
    private final double[] minSkews;
    private final double[] maxSkews;

    /** For each contract, the bound of a closing and then that of an opening lot. */
    private final long[] lotBounds;

    /** For each contract, the most that one lot adds to the slack of a portfolio. */
    private final long[] lotSlacks;

    private boolean isSteep;

    public LinearBounds(MarginRanges margins) {
        this.margins = margins;
        terms = margins.referenceData.portfolioTerms;
        int productCount = terms.calendarCharges.length;
        losses = new SpreadLosses(productCount);
        unitMargins = new double[productCount];
        maxUnitMargins = new double[productCount];
        minSkews = new double[productCount];
        maxSkews = new double[productCount];
        lotBounds = new long[2 * terms.products.length];
        lotSlacks = new long[terms.products.length];
    }

    /** Must follow each change of the margins. */
    public void updateBounds() {
        updateUnitMargins();
        double maxLoss = computeChainLosses();
        double maxMargin = 0;
        for (Spread spread : terms.spreads) {
            maxMargin = Math.max(maxMargin, losses.computeMargin(spread));
        }
        isSteep = maxLoss > MAX_LOSS_FACTOR * maxMargin;
        if (isSteep) {
            Arrays.fill(unitMargins, 0);
            computeChainLosses();
        }
        // Both bounds are convex in the lot margin.
        for (int contract = 0; contract < terms.products.length; contract++) {
            long min = margins.minMargins[contract];
            long max = margins.maxMargins[contract];
            lotBounds[2 * contract + 1] =
                    roundUpToCents(Math.max(computeOpeningBound(contract, min), computeOpeningBound(contract, max)));
            lotBounds[2 * contract] =
                    roundUpToCents(Math.max(computeClosingBound(contract, min), computeClosingBound(contract, max)));
            double maxSkew = Math.max(Math.abs(computeSkew(contract, min)), Math.abs(computeSkew(contract, max)));
            lotSlacks[contract] = isSteep ? Money.MAX_CENTS : roundUpToCents(computeLotSlack(maxSkew));
        }
    }

    /** Returns the bound of {@code lots}. It is 0 only if they can remove no credit from any portfolio, so that they need no slack. */
    public long computeBound(int contract, boolean isOpening, long lots) {
        return capCents(MarginMath.multiplySaturated(lots, lotBounds[2 * contract + (isOpening ? 1 : 0)]));
    }

    /**
     * Returns the most that fills of {@code lots} add to the slack. With it, the bounds of further lots hold for the portfolio after those
     * fills, so they can be added to any other bound of {@code lots}.
     */
    public long computeSlackRise(int contract, long lots) {
        return capCents(MarginMath.multiplySaturated(lots, lotSlacks[contract]));
    }

    /** For prefetching: reads the bounds of {@code contract}, and returns a meaningless value. */
    public long loadBounds(int contract) {
        return lotBounds[2 * contract];
    }

    /** Returns what the account's bound adds once to those of its lots. {@code spreadCredit} is {@link CreditRanges#getMaxSpreadCredit}. */
    public long computeSlack(PositionStore held, int account, long spreadCredit) {
        if (isSteep) {
            return spreadCredit;
        }
        long[] row = held.getRow(account);
        int entryCount = PositionStore.getEntryCount(row);
        for (int entry = 0; entry < entryCount; entry++) {
            int contract = PositionStore.getEntryContract(row, entry);
            long netLots = PositionStore.getEntryLongLots(row, entry) - PositionStore.getEntryShortLots(row, entry);
            double first = netLots * computeSkew(contract, margins.minMargins[contract]);
            if (margins.minMargins[contract] == margins.maxMargins[contract]) {
                minSkews[terms.products[contract]] += first;
                maxSkews[terms.products[contract]] += first;
            } else {
                double second = netLots * computeSkew(contract, margins.maxMargins[contract]);
                minSkews[terms.products[contract]] += Math.min(first, second);
                maxSkews[terms.products[contract]] += Math.max(first, second);
            }
        }
        // Each leg's credit is also rounded down to a cent.
        double slack = losses.getRoundingSlack() + 2 * terms.spreads.length;
        for (int entry = 0; entry < entryCount; entry++) {
            int product = terms.products[PositionStore.getEntryContract(row, entry)];
            slack += 2 * Math.max(-minSkews[product], maxSkews[product]);
            minSkews[product] = 0;
            maxSkews[product] = 0;
        }
        return roundUpToCents(slack);
    }

    /** The lot's margin leaves the gross margin, and the requirement rises by at most the rest. */
    private double computeClosingBound(int contract, long lotMargin) {
        int product = terms.products[contract];
        double weight = terms.weights[contract];
        double skew = computeSkew(contract, lotMargin);
        double smoothRise = Math.max(
                weight * losses.getEnlargementLoss(product) + (lotMargin - skew),
                weight * losses.getReductionLoss(product) - (lotMargin - skew));
        return Math.max(1, lotMargin + smoothRise + weight * terms.calendarCharges[product] + computeLotSlack(skew));
    }

    /** Only a lot that reduces the delta can raise the calendar charge. */
    private double computeOpeningBound(int contract, long lotMargin) {
        int product = terms.products[contract];
        double weight = terms.weights[contract];
        double charge = terms.calendarCharges[product];
        if (terms.linkedProducts[product].length == 0) {
            return weight * charge;
        }
        double unitLoss = Math.max(
                losses.getEnlargementLoss(product),
                losses.getReductionLoss(product) + charge - 2 * unitMargins[product]);
        double skew = computeSkew(contract, lotMargin);
        return Math.max(1, weight * unitLoss + computeLotSlack(skew) - skew);
    }

    private double computeLotSlack(double skew) {
        return (isSteep ? 1 : 2) * Math.abs(skew);
    }

    /** A product without spreads earns no credit for them, so its margins need not be uniform. */
    private double computeSkew(int contract, long lotMargin) {
        int product = terms.products[contract];
        return terms.linkedProducts[product].length == 0
                ? 0
                : lotMargin - terms.weights[contract] * unitMargins[product];
    }

    /** Applies all spreads, and returns the largest result of {@link SpreadLosses#prependSpread}. */
    private double computeChainLosses() {
        for (int product = 0; product < unitMargins.length; product++) {
            losses.clearProduct(product, unitMargins[product]);
        }
        double maxLoss = 0;
        for (int index = terms.spreads.length - 1; index >= 0; index--) {
            maxLoss = Math.max(maxLoss, losses.prependSpread(terms.spreads[index]));
        }
        return maxLoss;
    }

    /** Takes the middle of each product's range. */
    private void updateUnitMargins() {
        Arrays.fill(unitMargins, Double.MAX_VALUE);
        Arrays.fill(maxUnitMargins, 0);
        for (int contract = 0; contract < terms.products.length; contract++) {
            if (!margins.referenceData.isExpired(contract)) {
                int product = terms.products[contract];
                double weight = terms.weights[contract];
                unitMargins[product] = Math.min(unitMargins[product], margins.minMargins[contract] / weight);
                maxUnitMargins[product] = Math.max(maxUnitMargins[product], margins.maxMargins[contract] / weight);
            }
        }
        for (int product = 0; product < unitMargins.length; product++) {
            double max = maxUnitMargins[product];
            unitMargins[product] = (Math.min(unitMargins[product], max) + max) / 2;
        }
    }

    private static long roundUpToCents(double cents) {
        return capCents((long) Math.ceil(cents));
    }
}
