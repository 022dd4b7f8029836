package io.tidemark.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.LogImplementation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FaultSimulationTest {
    @Test
    void fixedSeedsKeepEveryPromiseAndReachHardCases() throws InterruptedException {
        SeedSweep sweep =
                SeedSweep.runSeeds(1, 60, 2, 1, seed -> new FaultSimulation(seed, LogImplementation.RAFT, line -> {}));

        assertThat(sweep.failureBySeed())
                .as("replay with ./tidemark simulate --seed N")
                .isEmpty();
        assertThat(sweep.counts().get("fenced epochs")).isPositive();
        assertThat(sweep.counts())
                .containsKeys(
                        "filled",
                        "replaced",
                        "withdraw",
                        "cancelled: gateway_fenced",
                        "cancelled: shortfall",
                        "rejected: insufficient_funds",
                        "rejected: member_position_limit",
                        "rejected: group_position_limit",
                        "rejected: margin_call",
                        "rejected: credit_unavailable",
                        "rejected: engine_unavailable");
    }

    @ParameterizedTest
    @EnumSource
    void seedDeterminesRun(LogImplementation log) {
        assertThat(recordRun(log)).isEqualTo(recordRun(log));
    }

    private static List<String> recordRun(LogImplementation log) {
        List<String> lines = new ArrayList<>();
        lines.add(new FaultSimulation(1, log, lines::add).run().toString());
        return lines;
    }
}
