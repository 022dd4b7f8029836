package io.tidemark.audit.reserve;

import io.tidemark.margin.ProductTotals;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Spread;

/**
 * Bounds from below the fraction of each product's scan that spreads credit, if the product's delta can be anywhere in an interval.
 * It forms the spreads in priority order by interval arithmetic. Products have the indexes of a {@link ProductTotals}. Not thread-safe.
 */
final class CreditFractions {
    // By product. The magnitudes are of the whole delta, and mean something only if its sign is certain.
    private final long[] minMagnitudes;
    private final long[] maxMagnitudes;
    private final long[] minRemaining;
    private final long[] maxRemaining;
    private final long[] maxUsedDeltas;
    private final double[] minFractions;

    CreditFractions(int productCount) {
        minMagnitudes = new long[productCount];
        maxMagnitudes = new long[productCount];
        minRemaining = new long[productCount];
        maxRemaining = new long[productCount];
        maxUsedDeltas = new long[productCount];
        minFractions = new double[productCount];
    }

    void setDeltas(int index, long minDelta, long maxDelta) {
        minMagnitudes[index] = Math.min(Math.abs(minDelta), Math.abs(maxDelta));
        maxMagnitudes[index] = Math.max(Math.abs(minDelta), Math.abs(maxDelta));
        minRemaining[index] = minDelta;
        maxRemaining[index] = maxDelta;
        maxUsedDeltas[index] = 0;
        minFractions[index] = 0;
    }

    /** Follows {@link #setDeltas} of all products. Returns the number of credits that the fractions include. */
    int consumeSpreads(ProductTotals totals) {
        int creditCount = 0;
        for (int position = 0; position < totals.getSpreadCount(); position++) {
            Spread spread = totals.getSpread(position);
            int indexA = totals.getIndex(spread.productA());
            int indexB = totals.getIndex(spread.productB());
            int ratioA = spread.ratioA();
            int ratioB = spread.ratioB();
            long minA = minRemaining[indexA];
            long maxA = maxRemaining[indexA];
            long minB = minRemaining[indexB];
            long maxB = maxRemaining[indexB];
            long maxCount = Math.max(Math.min(maxA / ratioA, -minB / ratioB), Math.min(-minA / ratioA, maxB / ratioB));
            if (maxCount <= 0) {
                continue;
            }
            long minCountA = (minA > 0 ? minA : -maxA) / ratioA;
            long minCountB = (minA > 0 ? -maxB : minB) / ratioB;
            if (minCountA > 0 && minCountB > 0) {
                addFraction(indexA, ratioA, minCountA, minCountB, spread.creditRate());
                addFraction(indexB, ratioB, minCountB, minCountA, spread.creditRate());
                creditCount += 2;
            }
            maxUsedDeltas[indexA] += maxCount * ratioA;
            maxUsedDeltas[indexB] += maxCount * ratioB;
            maxRemaining[indexA] = computeMaxRemaining(minA, maxA, ratioA, maxB, ratioB);
            minRemaining[indexA] = -computeMaxRemaining(-maxA, -minA, ratioA, -minB, ratioB);
            maxRemaining[indexB] = computeMaxRemaining(minB, maxB, ratioB, maxA, ratioA);
            minRemaining[indexB] = -computeMaxRemaining(-maxB, -minB, ratioB, -minA, ratioA);
        }
        return creditCount;
    }

    double getMinFraction(int index) {
        return minFractions[index];
    }

    /** The fraction that a product's own delta allows rises with that delta, and the one that the other leg allows falls. */
    private void addFraction(int index, int ratio, long minOwnCount, long minOtherCount, long creditRate) {
        double fractionPerCount = (double) ratio / maxMagnitudes[index];
        double ownFraction = Math.max(
                minOwnCount * fractionPerCount,
                (double) (minMagnitudes[index] - maxUsedDeltas[index] - (ratio - 1)) / minMagnitudes[index]);
        minFractions[index] += Math.min(ownFraction, minOtherCount * fractionPerCount) * creditRate / Bounds.RATE_ONE;
    }

    /** Bounds what remains of a delta from {@code min} to {@code max} after a spread with a delta of at most {@code otherMax}. */
    private static long computeMaxRemaining(long min, long max, int ratio, long otherMax, int otherRatio) {
        if (max > 0) {
            long maxRemainder = min == max ? max % ratio : Math.min(max, ratio - 1);
            return Math.max(maxRemainder, max - Math.max(0, -otherMax) / otherRatio * ratio);
        }
        return Math.min(min == max ? max % ratio : 0, max + Math.max(0, otherMax) / otherRatio * ratio);
    }
}
