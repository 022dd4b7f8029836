package io.tidemark.simulation.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Any change of a message changes what a seed reaches, so each bug that a seed has found has a scripted test instead. */
class HedgeRunTest {
    @Test
    void runsPassAndReachTheLimitOfTheFunds() {
        long firstSeed = Long.getLong("firstSeed", 0);

        long tightCheckCount = LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 12))
                .parallel()
                .map(HedgeRunTest::runSeed)
                .sum();

        assertThat(tightCheckCount).isPositive();
    }

    private static long runSeed(long seed) {
        try {
            return new HedgeRun(new SplittableRandom(seed).split(), line -> {}).runFaults();
        } catch (AssertionError violation) {
            throw new AssertionError("seed " + seed, violation);
        }
    }
}
