package io.tidemark.margin;

import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Spread;

/**
 * The most credit that a sequence of spreads can lose if one unit enlarges or reduces a product's delta, in the smooth requirement of
 * {@link CloseBounds}. Not thread-safe.
 */
public final class SpreadLosses {
    // By product, in cents for each unit of delta.
    private final double[] unitMargins;
    private final double[] enlargementLosses;
    private final double[] reductionLosses;

    private double roundingSlack;

    public SpreadLosses(int productCount) {
        unitMargins = new double[productCount];
        enlargementLosses = new double[productCount];
        reductionLosses = new double[productCount];
    }

    /** Must be called for each product of a new sequence. */
    public void clearProduct(int product, double unitMargin) {
        unitMargins[product] = unitMargin;
        enlargementLosses[product] = 0;
        reductionLosses[product] = 0;
        roundingSlack = 0;
    }

    public double getEnlargementLoss(int product) {
        return enlargementLosses[product];
    }

    public double getReductionLoss(int product) {
        return reductionLosses[product];
    }

    /** Returns the width of the interval by which whole counts can change the credit. */
    public double getRoundingSlack() {
        return roundingSlack;
    }

    public double computeMargin(Spread spread) {
        return spread.ratioA() * unitMargins[spread.productA()] + spread.ratioB() * unitMargins[spread.productB()];
    }

    /** Returns the most that later spreads can lose through one leg of one count of {@code spread}. */
    public double prependSpread(Spread spread) {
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
        roundingSlack += maxFraction * (freedLossA + freedLossB + Math.max(credit, usedLossA + usedLossB));
        reductionLosses[productA] = Math.max(reductionLosses[productA], (freedLossB + credit) / ratioA);
        reductionLosses[productB] = Math.max(reductionLosses[productB], (freedLossA + credit) / ratioB);
        enlargementLosses[productA] = Math.max(enlargementLosses[productA], (usedLossB - credit) / ratioA);
        enlargementLosses[productB] = Math.max(enlargementLosses[productB], (usedLossA - credit) / ratioB);
        return Math.max(Math.max(freedLossA, freedLossB), Math.max(usedLossA, usedLossB));
    }
}
