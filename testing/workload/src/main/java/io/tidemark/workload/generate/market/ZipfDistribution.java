package io.tidemark.workload.generate.market;

import java.util.SplittableRandom;

/** Draws ranks from 0, where rank {@code r} has a weight of {@code (r + 1)^-exponent}, in constant expected time. */
public final class ZipfDistribution {
    private final double[] cumulativeWeights;

    /** The rank at which each of as many equal quantiles as there are ranks starts. */
    private final int[] quantileRanks;

    private final double quantileWeight;

    public ZipfDistribution(int rankCount, double exponent) {
        cumulativeWeights = new double[rankCount];
        double total = 0;
        for (int rank = 0; rank < rankCount; rank++) {
            total += StrictMath.pow(rank + 1, -exponent);
            cumulativeWeights[rank] = total;
        }
        quantileWeight = total / rankCount;
        quantileRanks = new int[rankCount];
        for (int quantile = 1; quantile < rankCount; quantile++) {
            quantileRanks[quantile] = findRank(quantile * quantileWeight, quantileRanks[quantile - 1]);
        }
    }

    public int drawRank(SplittableRandom random) {
        double quantile = random.nextDouble(quantileRanks.length);
        return findRank(quantile * quantileWeight, quantileRanks[(int) quantile]);
    }

    private int findRank(double cumulativeWeight, int startRank) {
        int rank = startRank;
        while (rank < cumulativeWeights.length - 1 && cumulativeWeights[rank] < cumulativeWeight) {
            rank++;
        }
        return rank;
    }
}
