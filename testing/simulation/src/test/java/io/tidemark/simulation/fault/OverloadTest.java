package io.tidemark.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.fault.OverloadRun.ClientKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

class OverloadTest {

    @CartesianTest
    void excessOrdersAreRejectedAndAllOtherRequestsStayTimely(
            @CartesianTest.Enum Bottleneck bottleneck,
            @CartesianTest.Values(doubles = {1.5, 5}) double load,
            @CartesianTest.Enum ClientKind clientKind) {
        int durationSeconds = Integer.getInteger("overload.seconds", 4);

        var run = new OverloadRun(1, bottleneck, clientKind);

        long rejectedCount = run.verifyOverload(load, Duration.ofSeconds(durationSeconds));

        double excessCount = (load - 1) * Bottleneck.ORDERS_PER_SECOND * durationSeconds;
        if (bottleneck == Bottleneck.SHARD) {
            // A rejection can leave one order of the other side resting, which costs the shard nothing either.
            assertThat((double) rejectedCount + Math.min(rejectedCount, run.countUntradedOrders()))
                    .isGreaterThan(0.9 * excessCount);
        } else {
            assertThat((double) rejectedCount).isGreaterThan(excessCount / 2);
        }
    }

    /** B572. */
    @ParameterizedTest
    @EnumSource
    void requestsStayTimelyInAMildOverloadOfTheDisk(ClientKind clientKind) {
        new OverloadRun(1, Bottleneck.DISK, clientKind).verifyOverload(/* load= */ 1.25, Duration.ofSeconds(4));
    }

    /** B62. */
    @Test
    void requestsStayTimelyAtTwentyTimesTheCapacity() {
        new OverloadRun(1, Bottleneck.GATEWAY, ClientKind.WITH_WINDOW)
                .verifyOverload(/* load= */ 20, Duration.ofSeconds(2));
    }

    @Test
    @ExpectedToFail(
            value = "B62: without a window, cancels wait behind excess that takes longer to reject than to send",
            withExceptions = AssertionError.class)
    void requestsStayTimelyWhenTheRejectionsAloneExceedTheGateway() {
        new OverloadRun(1, Bottleneck.GATEWAY, ClientKind.WITHOUT_WINDOW)
                .verifyOverload(/* load= */ 20, Duration.ofSeconds(2));
    }

    @CartesianTest
    void openingBurstStallsAndFailoversAtNormalPeakRejectNothing(
            @CartesianTest.Enum Bottleneck bottleneck, @CartesianTest.Enum ClientKind clientKind) {
        verifyNormalPeakRejectsNothing(new OverloadRun(1, bottleneck, clientKind));
    }

    @CartesianTest
    void stallsAndFailoversRejectNothingWithOtherSeeds(
            @CartesianTest.Values(ints = {5, 6}) int seed, @CartesianTest.Enum ClientKind clientKind) {
        verifyNormalPeakRejectsNothing(new OverloadRun(seed, Bottleneck.SHARD, clientKind));
    }

    private static void verifyNormalPeakRejectsNothing(OverloadRun run) {
        List<Call> calls = run.sendTraffic(0.95, Duration.ofMillis(500));

        for (int group = 0; group < run.exchange.getLayout().getGroupCount(); group++) {
            List<? extends SimulatedNode<?>> nodes = run.exchange.getCluster().getGroupNodes(group);
            for (int stallMs : List.of(50, 200, 300)) {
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
