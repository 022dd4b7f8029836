package io.tidemark.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultSimulationTest {
    @Test
    void fixedSeedsKeepEveryPromiseAndReachHardCases() throws InterruptedException {
        int threadCount = Math.max(2, Math.min(12, Runtime.getRuntime().availableProcessors() / 2));
        SeedSweep sweep = SeedSweep.runSeeds(1, 60, threadCount, 1, seed -> new FaultSimulation(seed, line -> {}));

        assertThat(sweep.failureBySeed())
                .as("replay with ./tidemark simulate --seed N")
                .isEmpty();
        assertThat(sweep.counts().get("fenced epochs")).isPositive();
        assertThat(sweep.counts().get("checks near the limit of the funds")).isGreaterThan(60);
        assertThat(sweep.counts().get("fills in listed contracts")).isPositive();
        assertThat(sweep.counts().get("fills in contracts that later expired")).isPositive();
        assertThat(sweep.counts().get("orders that a change in force forbade")).isPositive();
        assertThat(sweep.counts())
                .containsKeys(
                        "checks of commands during a fault",
                        "checks of orders during a fault",
                        "checks of settings during a fault",
                        "checks of withdrawals during a fault",
                        "stops after a broken link",
                        "recoveries with lost fills",
                        "filled",
                        "replaced",
                        "withdraw",
                        "cancelled: gateway_fenced",
                        "cancelled: shortfall",
                        "rejected: insufficient_funds",
                        "rejected: member_position_limit",
                        "rejected: group_position_limit",
                        "rejected: margin_call",
                        "rejected: halted",
                        "rejected: credit_unavailable",
                        "rejected: engine_unavailable");
    }

    @Test
    void replicasAgreeOnTheBaselineOfAStep() throws InterruptedException {
        verifySeed(910_536);
    }

    @Test
    void requestsAreDecidedDuringAFaultOfOtherGroups() throws InterruptedException {
        for (long seed : new long[] {910_610, 910_619, 910_846}) {
            verifySeed(seed);
        }
    }

    @Test
    void cancelTakesAtMostOneSecondInAnOverloadOfTheDisk() {
        new FaultSimulation(1_503_575, line -> {}).run();
    }

    @Test
    void seedDeterminesRun() {
        assertThat(recordRun()).isEqualTo(recordRun());
    }

    private static List<String> recordRun() {
        List<String> lines = new ArrayList<>();
        lines.add(new FaultSimulation(1, lines::add).run().toString());
        return lines;
    }

    private static void verifySeed(long seed) throws InterruptedException {
        assertThat(SeedSweep.runSeeds(seed, 1, 1, 1, unused -> new FaultSimulation(seed, line -> {}))
                        .failureBySeed())
                .isEmpty();
    }
}
