package io.tidemark.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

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
    void oldestConnectionIsClosedAtTheLimit() {
        addConnections(514);

        assertThat(closedIndexes).containsExactly(0, 1);
    }

    private void addConnections(int count) {
        for (int index = 0; index < count; index++) {
            int connectionIndex = index;
            connections.addConnection(() -> closedIndexes.add(connectionIndex), () -> true, /* nowNs= */ 0);
        }
    }
}
