package io.tidemark.margin;

import io.tidemark.protocol.Money;

/**
 * Bounds what one lot more or less of a contract adds to the requirement of any portfolio. Immutable.
 *
 * <p>A change of one product's delta changes the count of one spread, which changes the remaining delta of its other leg, and
 * so on through spreads of lower priority. The bound follows the chain that loses most credit. It rounds only the first count
 * of a chain, and values a delta at its product's highest lot margin, so a portfolio can exceed it (journal/funded-closes.md).
 */
final class CloseBounds {
    // By contract, in cents: the charges and lost credits of a lot that enlarges or reduces its product's delta.
    private final long[] enlargementCosts;
    private final long[] reductionCosts;

    CloseBounds(ReferenceData referenceData) {
        PortfolioTerms terms = referenceData.portfolioTerms;
        // By product, in cents for each unit of delta.
        double[] margins = new double[referenceData.getProductCount()];
        double[] enlargementLosses = new double[margins.length];
        double[] reductionLosses = new double[margins.length];
        for (int contract = 0; contract < terms.products.length; contract++) {
            double lotMargin = (double) referenceData.computeLotMargin(
                    contract, referenceData.getContract(contract).getMarketFreezePrice());
            int product = terms.products[contract];
            margins[product] = Math.max(margins[product], lotMargin / terms.weights[contract]);
        }
        long[] maxRatios = new long[margins.length];
        for (int index = terms.spreads.length - 1; index >= 0; index--) {
            Spread spread = terms.spreads[index];
            int[] legs = {spread.productA(), spread.productB()};
            long[] ratios = {spread.ratioA(), spread.ratioB()};
            double credit = (ratios[0] * margins[legs[0]] + ratios[1] * margins[legs[1]])
                    * spread.creditRate()
                    / Bounds.RATE_ONE;
            double[] lossesIfFreed = {ratios[0] * enlargementLosses[legs[0]], ratios[1] * enlargementLosses[legs[1]]};
            double[] lossesIfUsed = {ratios[0] * reductionLosses[legs[0]], ratios[1] * reductionLosses[legs[1]]};
            for (int leg = 0; leg < legs.length; leg++) {
                int product = legs[leg];
                reductionLosses[product] =
                        Math.max(reductionLosses[product], (lossesIfFreed[1 - leg] + credit) / ratios[leg]);
                enlargementLosses[product] =
                        Math.max(enlargementLosses[product], (lossesIfUsed[1 - leg] - credit) / ratios[leg]);
                maxRatios[product] = Math.max(maxRatios[product], ratios[leg]);
            }
        }
        enlargementCosts = new long[terms.products.length];
        reductionCosts = new long[terms.products.length];
        for (int contract = 0; contract < terms.products.length; contract++) {
            int product = terms.products[contract];
            double weight = terms.weights[contract];
            double charge = weight * terms.calendarCharges[product];
            enlargementCosts[contract] = roundUpToCents(charge + weight * enlargementLosses[product]);
            reductionCosts[contract] =
                    roundUpToCents(charge + (weight + maxRatios[product] - 1) * reductionLosses[product]);
        }
    }

    long computeLotBound(int contract, long lotMargin) {
        return Math.max(enlargementCosts[contract] + lotMargin, reductionCosts[contract] - lotMargin);
    }

    private static long roundUpToCents(double cents) {
        return Math.min((long) Math.ceil(cents), Money.MAX_CENTS);
    }
}
