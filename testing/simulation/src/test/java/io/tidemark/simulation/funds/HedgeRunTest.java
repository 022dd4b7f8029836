package io.tidemark.simulation.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Seeds that reach rare cases. A change of the messages or of the workload can make a seed reach another. */
class HedgeRunTest {
    /** B621: the close needs no reserve by itself, but undoes a spread that the account's other orders can form. */
    @Test
    void closeWithinTheSlackOfAReserveIsFunded() {
        assertThat(runSeed(20_270_565)).isPositive();
    }

    @Test
    void auditPermitsAStepThatAnEarlierReservePartlyFunds() {
        assertThat(runSeed(7_000_677)).isPositive();
    }

    @Test
    void closeReusesNoReserveThatAnUnreportedLossHasUsed() {
        assertThat(runSeed(7_003_430)).isPositive();
    }

    private static long runSeed(long seed) {
        return new HedgeRun(new SplittableRandom(seed).split(), line -> {}).runFaults();
    }
}
