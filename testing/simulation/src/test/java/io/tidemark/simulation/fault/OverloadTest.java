package io.tidemark.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.Call;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OverloadTest {

    @ParameterizedTest
    @CsvSource({
        "GATEWAY, 1.5",
        "GATEWAY, 5",
        "ENGINE, 1.5",
        "ENGINE, 5",
        "SHARD, 1.5",
        "SHARD, 5",
        "DISK, 1.5",
        "DISK, 5"
    })
    void excessOrdersAreRejectedAndAllOtherRequestsStayTimely(Bottleneck bottleneck, double load) {
        int durationSeconds = Integer.getInteger("overload.seconds", 4);

        long rejectedCount = new OverloadRun(1, bottleneck).verifyOverload(load, Duration.ofSeconds(durationSeconds));

        double excessCount = (load - 1) * Bottleneck.ORDERS_PER_SECOND * durationSeconds;
        assertThat((double) rejectedCount).isGreaterThan(excessCount / 2);
    }

    @Test
    @ExpectedToFail(
            value = "B572: a mild overload becomes the baseline and counts as a catch-up, so a cancel takes over 1 s",
            withExceptions = AssertionError.class)
    void requestsStayTimelyInAMildOverloadOfTheDisk() {
        new OverloadRun(1, Bottleneck.DISK).verifyOverload(/* load= */ 1.25, Duration.ofSeconds(4));
    }

    /** The simulated client sends every order, as a FIX engine does. */
    @Test
    @ExpectedToFail(
            value = "B62: cancels wait behind excess that takes longer to reject than to send",
            withExceptions = AssertionError.class)
    void requestsStayTimelyWhenTheRejectionsAloneExceedTheGateway() {
        new OverloadRun(1, Bottleneck.GATEWAY).verifyOverload(/* load= */ 20, Duration.ofSeconds(2));
    }

    @ParameterizedTest
    @EnumSource
    void openingBurstStallsAndFailoversAtNormalPeakRejectNothing(Bottleneck bottleneck) {
        verifyNormalPeakRejectsNothing(new OverloadRun(1, bottleneck));
    }

    @Test
    void stallsAndFailoversRejectNothingWithOtherSeeds() {
        for (int seed : List.of(5, 6)) {
            verifyNormalPeakRejectsNothing(new OverloadRun(seed, Bottleneck.SHARD));
        }
    }

    private static void verifyNormalPeakRejectsNothing(OverloadRun run) {
        List<Call> calls = run.sendTraffic(0.95, Duration.ofMillis(500));

        for (int group = 0; group < run.exchange.getLayout().getGroupCount(); group++) {
            List<? extends SimulatedNode<?>> nodes = run.exchange.getCluster().getGroupNodes(group);
            for (int stallMs : List.of(50, 200)) {
                nodes.forEach(SimulatedNode::pauseProcess);
                calls.addAll(run.sendTraffic(OverloadRun.PEAK_LOAD, Duration.ofMillis(stallMs)));
                nodes.forEach(SimulatedNode::resumeProcess);
                calls.addAll(run.sendTraffic(OverloadRun.PEAK_LOAD, Duration.ofMillis(4L * stallMs)));
            }
            run.exchange.getCluster().findLeader(group).orElseThrow().losePower();
            calls.addAll(run.sendTraffic(OverloadRun.PEAK_LOAD, Duration.ofSeconds(2)));
        }
        run.exchange.waitUntilQuiescent();

        assertThat(calls.stream()
                        .filter(call -> call.getReason() != Reason.NONE)
                        .limit(3))
                .isEmpty();
    }
}
