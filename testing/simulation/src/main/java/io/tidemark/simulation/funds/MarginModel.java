package io.tidemark.simulation.funds;

import java.util.List;

/**
 * The margin formulas of {@code docs/formats.md}, for two products with one spread between them. Prices are in hundredths, and every
 * multiplier is 10, so a lot is worth ten cents for each hundredth.
 */
final class MarginModel {
    static final int PRODUCT_COUNT = 2;
    static final int MULTIPLIER = 10;

    record ModelContract(int product, int engine, int weight) {}

    /** {@code ratios} has an element for each product. */
    record ModelSpread(List<Integer> ratios, int creditPercent) {}

    final List<ModelContract> contracts;
    final ModelSpread spread;
    final long calendarChargeCents;
    final long[] marks;
    final int[] marginPercents = {10, 10};

    MarginModel(List<ModelContract> contracts, ModelSpread spread, long calendarChargeCents, long[] marks) {
        this.contracts = contracts;
        this.spread = spread;
        this.calendarChargeCents = calendarChargeCents;
        this.marks = marks;
    }

    static long computeLotValue(long price) {
        return price * MULTIPLIER;
    }

    long computeLotMargin(int contract) {
        int percent = marginPercents[contracts.get(contract).product()];
        return (Math.abs(computeLotValue(marks[contract])) * percent + 99) / 100;
    }

    /** Returns the requirement of one account in cents. The arrays have an element for each contract. */
    long computeRequirement(long[] longLots, long[] shortLots) {
        long[] scans = new long[PRODUCT_COUNT];
        long[] longDeltas = new long[PRODUCT_COUNT];
        long[] shortDeltas = new long[PRODUCT_COUNT];
        long grossMargin = 0;
        for (int contract = 0; contract < longLots.length; contract++) {
            ModelContract terms = contracts.get(contract);
            long netLots = longLots[contract] - shortLots[contract];
            long lotMargin = computeLotMargin(contract);
            grossMargin += (longLots[contract] + shortLots[contract]) * lotMargin;
            scans[terms.product()] += netLots * lotMargin;
            (netLots > 0 ? longDeltas : shortDeltas)[terms.product()] += Math.abs(netLots) * terms.weight();
        }
        long requirement = 0;
        long[] deltas = new long[PRODUCT_COUNT];
        long spreadCount = Long.MAX_VALUE;
        for (int product = 0; product < PRODUCT_COUNT; product++) {
            requirement += Math.abs(scans[product])
                    + calendarChargeCents * Math.min(longDeltas[product], shortDeltas[product]);
            deltas[product] = longDeltas[product] - shortDeltas[product];
            spreadCount = Math.min(
                    spreadCount, Math.abs(deltas[product]) / spread.ratios().get(product));
        }
        if (deltas[0] * deltas[1] < 0) {
            for (int product = 0; product < PRODUCT_COUNT; product++) {
                long legDelta = spreadCount * spread.ratios().get(product);
                requirement -= spread.creditPercent()
                        * legDelta
                        * Math.abs(scans[product])
                        / (100 * Math.abs(deltas[product]));
            }
        }
        return Math.min(requirement, grossMargin);
    }
}
