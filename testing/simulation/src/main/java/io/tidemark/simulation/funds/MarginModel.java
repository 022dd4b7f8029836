package io.tidemark.simulation.funds;

import java.util.List;

/**
 * The margin formulas of {@code docs/formats.md}, for two products with at most one spread between them. Prices are in hundredths, and every
 * multiplier is 10, so a lot is worth ten cents for each hundredth.
 */
final class MarginModel {
    static final int PRODUCT_COUNT = 2;
    static final int MULTIPLIER = 10;

    record ModelContract(int product, int engine, int weight) {}

    final List<ModelContract> contracts;

    // By product.
    final List<Integer> spreadRatios;
    final long[] calendarChargeCents;
    final int[] marginPercents = {10, 10};

    final long[] marks;

    /** Is 0 while the spread does not exist. */
    int spreadCreditPercent;

    MarginModel(List<ModelContract> contracts, List<Integer> spreadRatios, long calendarChargeCents, long[] marks) {
        this.contracts = contracts;
        this.spreadRatios = spreadRatios;
        this.calendarChargeCents = new long[] {calendarChargeCents, calendarChargeCents};
        this.marks = marks;
    }

    static long computeLotValue(long price) {
        return price * MULTIPLIER;
    }

    long computeLotMargin(int contract) {
        int percent = marginPercents[contracts.get(contract).product()];
        return (Math.abs(computeLotValue(marks[contract])) * percent + 99) / 100;
    }

    /** Returns what a lot loses against the mark if it trades at {@code price}. It is negative for a gain. */
    long computeLotLoss(int contract, boolean isBuy, long price) {
        return computeLotValue(isBuy ? price - marks[contract] : marks[contract] - price);
    }

    /** Returns the loss that a lot may have without funds. */
    long computeToleratedLotLoss(int contract) {
        return computeLotMargin(contract) / 10;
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
                    + calendarChargeCents[product] * Math.min(longDeltas[product], shortDeltas[product]);
            deltas[product] = longDeltas[product] - shortDeltas[product];
            spreadCount = Math.min(spreadCount, Math.abs(deltas[product]) / spreadRatios.get(product));
        }
        if (deltas[0] * deltas[1] < 0) {
            for (int product = 0; product < PRODUCT_COUNT; product++) {
                long legDelta = spreadCount * spreadRatios.get(product);
                requirement -=
                        spreadCreditPercent * legDelta * Math.abs(scans[product]) / (100 * Math.abs(deltas[product]));
            }
        }
        return Math.min(requirement, grossMargin);
    }
}
