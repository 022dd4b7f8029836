package io.tidemark.server.session.admission;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.server.session.SimulatedServers;
import io.tidemark.server.session.TestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B834: 20,000 orders/s whose requests cost no CPU time, while commits take two to three times the longest CPU wait. */
class SlowCommitTest {
    private static final int ORDERS_PER_STEP = 200;
    private static final int STEP_COUNT = 300;

    /** Group 0 is the gateway, and group 2 the engine. */
    @ParameterizedTest
    @CsvSource({"0, 25, 300", "0, 45, 300", "0, 45, 1000", "0, 70, 300", "2, 45, 300"})
    void slowCommitsRejectNothing(int group, int maxCpuWaitMs, int slowStepCount, @TempDir Path directory)
            throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        TestClient alpha = servers.openSession(GATEWAY, "ALPHA");
        for (int step = 0; step < STEP_COUNT + slowStepCount; step++) {
            if (step == STEP_COUNT) {
                servers.getCluster()
                        .getGroupNodes(group)
                        .forEach(node -> node.setMaxCpuWait(MILLISECONDS.toNanos(maxCpuWaitMs)));
            }
            alpha.sendOrders(ALPHA_ACCOUNT, ORDERS_PER_STEP);
            servers.runFor(Duration.ofMillis(10));
        }

        assertThat(alpha.awaitEvents((STEP_COUNT + slowStepCount) * ORDERS_PER_STEP).stream()
                        .filter(event -> event.reason() == Reason.OVERLOADED)
                        .count())
                .isZero();
    }
}
