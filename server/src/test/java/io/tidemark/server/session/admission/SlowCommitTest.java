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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** 20,000 orders/s at a gateway whose commits take about 100 ms and whose requests cost no CPU time. */
class SlowCommitTest {
    private static final int ORDERS_PER_STEP = 200;
    private static final int STEP_COUNT = 300;

    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(
            value = "B834: a window holds 50 ms of requests, so longer commits limit the rate of an idle gateway",
            withExceptions = AssertionError.class)
    void defaultWindowRejectsNothing() throws IOException {
        assertThat(countRejections(Map.of())).isZero();
    }

    @Test
    void largerWindowRejectsNothing() throws IOException {
        assertThat(countRejections(Map.of("max_requests_in_flight", "262144"))).isZero();
    }

    private long countRejections(Map<String, String> settings) throws IOException {
        var servers = new SimulatedServers(directory, settings);
        TestClient alpha = servers.openSession(GATEWAY, "ALPHA");
        for (int step = 0; step < 2 * STEP_COUNT; step++) {
            if (step == STEP_COUNT) {
                servers.getCluster()
                        .getGroupNodes(GATEWAY)
                        .forEach(node -> node.setMaxCpuWait(MILLISECONDS.toNanos(45)));
            }
            alpha.sendOrders(ALPHA_ACCOUNT, ORDERS_PER_STEP);
            servers.runFor(Duration.ofMillis(10));
        }

        return alpha.awaitEvents(2 * STEP_COUNT * ORDERS_PER_STEP).stream()
                .filter(event -> event.reason() == Reason.OVERLOADED)
                .count();
    }
}
