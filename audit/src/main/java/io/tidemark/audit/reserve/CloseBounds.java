package io.tidemark.audit.reserve;

import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.SpreadLosses;
import io.tidemark.protocol.Money;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.PortfolioTerms;
import io.tidemark.reference.model.Spread;
import java.util.Arrays;

/**
 * Bounds how far fills can change the requirement of any portfolio at the current marks: by a bound for each lot, plus one
 * <em>slack</em> for the portfolio. The derivation is in journal/funded-closes.md. Not thread-safe.
 *
 * <p>The lots' bounds hold for a smooth requirement, in which spread counts are fractions, and each unit of a product's delta has
 * the same margin. A change of one delta changes the count of one spread, which changes the remaining delta of its other leg, and
 * so on through spreads of lower priority. The bound follows the chain that loses most credit.
 *
 * <p>The slack covers the distance of the true requirement from the smooth one: the rounding of each count, and the
 * <em>skew</em>, by which the margins of a product's contracts differ from the uniform one.
 *
 * <p>The ratios multiply along a chain. Where that would make a bound useless, the uniform margin is 0 instead. Each scan is then
 * all skew, and a product's part of the requirement lies between 0 and its scan, whatever the spreads do.
 */
final class CloseBounds {
    /** The most that later spreads may lose through one leg of a spread, as a multiple of the largest margin of a spread. */
    private static final int MAX_LOSS_FACTOR = 8;

    private final PortfolioTerms terms;
    private final PortfolioCalculator portfolio;

    // By product, in cents for each unit of delta.
    private final double[] unitMargins;
    private final double[] maxUnitMargins;

    /** The unit margins, or 0 for all. */
    private final double[] uniformMargins;

    /** By product, within {@link #computeSlack}. */
    private final double[] skews;

    private final SpreadLosses uniformLosses;

    private int skewFactor;
    private long marginVersion = -1;

    CloseBounds(PortfolioTerms terms, PortfolioCalculator portfolio) {
        this.terms = terms;
        this.portfolio = portfolio;
        int productCount = terms.calendarCharges.length;
        unitMargins = new double[productCount];
        maxUnitMargins = new double[productCount];
        uniformMargins = new double[productCount];
        skews = new double[productCount];
        uniformLosses = new SpreadLosses(productCount);
    }

    long computeLotBound(int contract) {
        updateLosses();
        int product = terms.products[contract];
        double weight = terms.weights[contract];
        double skew = computeSkew(contract);
        double margin = portfolio.getLotMargin(contract) - skew;
        double change = Math.max(
                weight * uniformLosses.getEnlargementLoss(product) + margin,
                weight * uniformLosses.getReductionLoss(product) - margin);
        return roundUpToCents(change + weight * terms.calendarCharges[product] + skewFactor * Math.abs(skew));
    }

    /** Bounds what an opening lot adds beyond its margin. Only a lot that reduces the delta can raise the calendar charge. */
    long computeOpeningLotExcess(int contract) {
        updateLosses();
        int product = terms.products[contract];
        double weight = terms.weights[contract];
        double charge = terms.calendarCharges[product];
        if (terms.linkedProducts[product].length == 0) {
            return roundUpToCents(weight * charge);
        }
        double unitExcess = Math.max(
                uniformLosses.getEnlargementLoss(product),
                uniformLosses.getReductionLoss(product) + charge - 2 * uniformMargins[product]);
        double skew = computeSkew(contract);
        return roundUpToCents(weight * unitExcess + skewFactor * Math.abs(skew) - skew);
    }

    /** Returns whether the uniform margin is 0, so that the lots' bounds are those of a requirement without credits. */
    boolean disregardsSpreads() {
        updateLosses();
        return skewFactor == 1;
    }

    /** Returns the most that one lot adds to {@link #computeSlack}. {@link #computeLotBound} includes it. */
    long computeLotSlack(int contract) {
        updateLosses();
        return roundUpToCents(skewFactor * Math.abs(computeSkew(contract)));
    }

    long computeSlack(PositionStore held, int account) {
        updateLosses();
        int entryCount = held.getEntryCount(account);
        for (int entry = 0; entry < entryCount; entry++) {
            int contract = held.getEntryContract(account, entry);
            long netLots = held.getEntryLongLots(account, entry) - held.getEntryShortLots(account, entry);
            skews[terms.products[contract]] += netLots * computeSkew(contract);
        }
        // Each leg's credit is also rounded down to a cent.
        double slack = uniformLosses.getRoundingSlack() + 2 * terms.spreads.length;
        for (int entry = 0; entry < entryCount; entry++) {
            int product = terms.products[held.getEntryContract(account, entry)];
            slack += skewFactor * Math.abs(skews[product]);
            skews[product] = 0;
        }
        return roundUpToCents(slack);
    }

    /** A product without spreads earns no credit, so its margins need not be uniform. */
    private double computeSkew(int contract) {
        int product = terms.products[contract];
        return terms.linkedProducts[product].length == 0
                ? 0
                : portfolio.getLotMargin(contract) - terms.weights[contract] * uniformMargins[product];
    }

    private void updateLosses() {
        if (marginVersion == portfolio.getMarginVersion()) {
            return;
        }
        marginVersion = portfolio.getMarginVersion();
        updateUnitMargins();
        double maxLoss = computeLosses(unitMargins);
        double maxMargin = 0;
        for (Spread spread : terms.spreads) {
            maxMargin = Math.max(maxMargin, uniformLosses.computeMargin(spread));
        }
        boolean areLossesUsable = maxLoss <= MAX_LOSS_FACTOR * maxMargin;
        skewFactor = areLossesUsable ? 2 : 1;
        for (int product = 0; product < unitMargins.length; product++) {
            uniformMargins[product] = areLossesUsable ? unitMargins[product] : 0;
        }
        if (!areLossesUsable) {
            computeLosses(uniformMargins);
        }
    }

    /** Applies all spreads, and returns the largest result of {@link SpreadLosses#prependSpread}. */
    private double computeLosses(double[] margins) {
        for (int product = 0; product < unitMargins.length; product++) {
            uniformLosses.clearProduct(product, margins[product]);
        }
        double maxLoss = 0;
        for (int index = terms.spreads.length - 1; index >= 0; index--) {
            maxLoss = Math.max(maxLoss, uniformLosses.prependSpread(terms.spreads[index]));
        }
        return maxLoss;
    }

    /** Takes the middle of each product's range. */
    private void updateUnitMargins() {
        Arrays.fill(unitMargins, Double.MAX_VALUE);
        Arrays.fill(maxUnitMargins, 0);
        for (int contract = 0; contract < terms.products.length; contract++) {
            int product = terms.products[contract];
            double unitMargin = (double) portfolio.getLotMargin(contract) / terms.weights[contract];
            unitMargins[product] = Math.min(unitMargins[product], unitMargin);
            maxUnitMargins[product] = Math.max(maxUnitMargins[product], unitMargin);
        }
        for (int product = 0; product < unitMargins.length; product++) {
            double max = maxUnitMargins[product];
            unitMargins[product] = (Math.min(unitMargins[product], max) + max) / 2;
        }
    }

    private static long roundUpToCents(double cents) {
        return Math.min((long) Math.ceil(cents), Money.MAX_CENTS + 1);
    }
}
