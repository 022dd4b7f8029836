package io.tidemark.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class UnauthenticatedConnectionsTest {
    private final UnauthenticatedConnections connections = new UnauthenticatedConnections();
    private final List<Integer> closedIndexes = new ArrayList<>();

    @Test
    void connectionIsClosedAfterTenSecondsWithoutAuthentication() {
        addConnections(1);
        connections.poll(TimeUnit.SECONDS.toNanos(9));
        assertThat(closedIndexes).isEmpty();

        connections.poll(TimeUnit.SECONDS.toNanos(10));
        assertThat(closedIndexes).containsExactly(0);
    }

    @Test
    @ExpectedToFail(value = "B523: simultaneous handshakes evict each other", withExceptions = AssertionError.class)
    void simultaneousConnectionsEvictNoHandshakeThatHasJustBegun() {
        addConnections(5_000);

        assertThat(closedIndexes.size()).isZero();
    }

    private void addConnections(int count) {
        for (int index = 0; index < count; index++) {
            int connectionIndex = index;
            connections.addConnection(() -> closedIndexes.add(connectionIndex), () -> true, /* nowNs= */ 0);
        }
    }
}
