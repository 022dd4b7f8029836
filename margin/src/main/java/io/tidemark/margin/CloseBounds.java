package io.tidemark.margin;

import io.tidemark.protocol.Money;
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
    private final double[] enlargementLosses;
    private final double[] reductionLosses;

    /** By product, within {@link #computeSlack}. */
    private final double[] skews;

    private double roundingSlack;
    private int skewFactor;
    private long marginVersion = -1;

    CloseBounds(PortfolioTerms terms, PortfolioCalculator portfolio) {
        this.terms = terms;
        this.portfolio = portfolio;
        int productCount = terms.calendarCharges.length;
        unitMargins = new double[productCount];
        maxUnitMargins = new double[productCount];
        enlargementLosses = new double[productCount];
        reductionLosses = new double[productCount];
        skews = new double[productCount];
    }

    long computeLotBound(int contract) {
        updateLosses();
        int product = terms.products[contract];
        double weight = terms.weights[contract];
        double skew = computeSkew(contract);
        double margin = portfolio.getLotMargin(contract) - skew;
        double change =
                Math.max(weight * enlargementLosses[product] + margin, weight * reductionLosses[product] - margin);
        return roundUpToCents(change + weight * terms.calendarCharges[product] + skewFactor * Math.abs(skew));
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
        double slack = roundingSlack;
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
                : portfolio.getLotMargin(contract) - terms.weights[contract] * unitMargins[product];
    }

    private void updateLosses() {
        if (marginVersion == portfolio.getMarginVersion()) {
            return;
        }
        marginVersion = portfolio.getMarginVersion();
        updateUnitMargins();
        skewFactor = 2;
        if (!tryComputeLosses()) {
            Arrays.fill(unitMargins, 0);
            skewFactor = 1;
            tryComputeLosses();
        }
    }

    /** Returns false if a loss exceeds {@link #MAX_LOSS_FACTOR}. */
    private boolean tryComputeLosses() {
        Arrays.fill(enlargementLosses, 0);
        Arrays.fill(reductionLosses, 0);
        roundingSlack = 0;
        double maxMargin = 0;
        for (Spread spread : terms.spreads) {
            maxMargin = Math.max(maxMargin, computeMargin(spread));
        }
        for (int index = terms.spreads.length - 1; index >= 0; index--) {
            if (prependSpread(terms.spreads[index]) > MAX_LOSS_FACTOR * maxMargin) {
                return false;
            }
        }
        return true;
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

    private double computeMargin(Spread spread) {
        return spread.ratioA() * unitMargins[spread.productA()] + spread.ratioB() * unitMargins[spread.productB()];
    }

    /** Returns the most that later spreads can lose through one leg of one count of {@code spread}. */
    private double prependSpread(Spread spread) {
        int productA = spread.productA();
        int productB = spread.productB();
        double ratioA = spread.ratioA();
        double ratioB = spread.ratioB();
        double credit = computeMargin(spread) * spread.creditRate() / Bounds.RATE_ONE;
        // What the later spreads can lose if one count of this spread frees or uses a leg.
        double freedLossA = ratioA * enlargementLosses[productA];
        double freedLossB = ratioB * enlargementLosses[productB];
        double usedLossA = ratioA * reductionLosses[productA];
        double usedLossB = ratioB * reductionLosses[productB];
        double maxFraction = 1 - 1 / Math.max(ratioA, ratioB);
        // Each leg's credit is also rounded down to a cent.
        roundingSlack += maxFraction * (freedLossA + freedLossB + Math.max(credit, usedLossA + usedLossB)) + 2;
        reductionLosses[productA] = Math.max(reductionLosses[productA], (freedLossB + credit) / ratioA);
        reductionLosses[productB] = Math.max(reductionLosses[productB], (freedLossA + credit) / ratioB);
        enlargementLosses[productA] = Math.max(enlargementLosses[productA], (usedLossB - credit) / ratioA);
        enlargementLosses[productB] = Math.max(enlargementLosses[productB], (usedLossA - credit) / ratioB);
        return Math.max(Math.max(freedLossA, freedLossB), Math.max(usedLossA, usedLossB));
    }

    private static long roundUpToCents(double cents) {
        return Math.min((long) Math.ceil(cents), Money.MAX_CENTS + 1);
    }
}
