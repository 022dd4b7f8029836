package io.tidemark.workload.generate.scenario;

import io.tidemark.workload.generate.market.ZipfDistribution;
import java.util.SplittableRandom;

/** Heavy-tailed quantities: {@code n} units have a weight of {@code 1 / n^2}, so 1 order in 160 exceeds 50 units. */
public enum OrderSizes {
    ORDINARY(1),
    QUOTE(5);

    private static final int MAX_UNIT_COUNT = 100;
    private static final int LARGE_UNIT_COUNT = 50;
    private static final ZipfDistribution UNIT_COUNTS = new ZipfDistribution(MAX_UNIT_COUNT, 2);

    private final long unitLots;

    OrderSizes(long unitLots) {
        this.unitLots = unitLots;
    }

    public long drawLots(SplittableRandom random) {
        return unitLots * (1 + UNIT_COUNTS.drawRank(random));
    }

    public long getLargeWeightedLots() {
        return unitLots * LARGE_UNIT_COUNT * ProductCatalog.FULL_SIZE_WEIGHT;
    }

    public long getMaxWeightedLots() {
        return unitLots * MAX_UNIT_COUNT * ProductCatalog.FULL_SIZE_WEIGHT;
    }
}
