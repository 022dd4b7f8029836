package io.tidemark.workload.generate;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws ranks from 0, where rank {@code r} has a weight of {@code (r + 1)^-exponent}. */
final class ZipfDistribution {
    private final double[] cumulativeWeights;

    ZipfDistribution(int rankCount, double exponent) {
        cumulativeWeights = new double[rankCount];
        double total = 0;
        for (int rank = 0; rank < rankCount; rank++) {
            total += StrictMath.pow(rank + 1, -exponent);
            cumulativeWeights[rank] = total;
        }
    }

    int drawRank(SplittableRandom random) {
        int index = Arrays.binarySearch(
                cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
        return index < 0 ? ~index : index;
    }
}
