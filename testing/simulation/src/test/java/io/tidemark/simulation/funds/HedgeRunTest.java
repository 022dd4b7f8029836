package io.tidemark.simulation.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    /** This bug has no scripted test yet, so a new message can make the seed miss it. */
    @Test
    @ExpectedToFail(
            value =
                    "B784: a shard lends the hedge credit that a mark adds to the outdated positions of a cut-off gateway",
            withExceptions = AssertionError.class)
    void markAddsNoCreditToAHedgeThatUnconfirmedFillsHaveUndone() {
        assertThat(runSeed(41_000_398)).isNotNegative();
    }

    private static long runSeed(long seed) {
        try {
            return new HedgeRun(new SplittableRandom(seed).split(), line -> {}).runFaults();
        } catch (AssertionError violation) {
            throw new AssertionError("seed " + seed, violation);
        }
    }
}
