package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.EventType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** B830: a user loses its right to an account while its orders wait at the gateway for their window. */
class ReadAheadScopeTest {
    private static final int ORDER_COUNT = 5_000;

    static Stream<Command> listChanges() {
        return Stream.of(
                new Command.ChangeUser("ALPHA", "alice", null, List.of("A2"), null),
                new Command.ChangeUser("ALPHA", "alice", AccessRole.VIEWER, null, null),
                new Command.SetUserToken("ALPHA", "alice", Tokens.hashToken("another")),
                new Command.RemoveUser("ALPHA", "alice"));
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void noOrderIsAcceptedAfterTheChangeHasCompleted(Command change, @TempDir Path directory) throws IOException {
        var servers = new SimulatedServers(directory, Map.of("max_requests_in_flight", "100"));
        servers.addUser("ALPHA", "alice", AccessRole.TRADER, "A1");
        TestClient observer = servers.openSession(GATEWAY, "ALPHA");
        TestClient alice = servers.openSession(GATEWAY, "alice");
        servers.getCluster().getGroupNodes(GATEWAY).forEach(node -> node.setMaxCpuWait(MILLISECONDS.toNanos(15)));
        for (int sentCount = 0; sentCount < ORDER_COUNT; sentCount += 100) {
            alice.sendOrders(ALPHA_ACCOUNT, 100);
        }
        observer.awaitEvents(1);

        assertThat(servers.executeCommand(change).status()).isEqualTo(Change.Status.COMPLETED);
        long acceptedCount = countAcceptedOrders(observer);
        servers.runFor(Duration.ofSeconds(3));

        assertThat(acceptedCount).isBetween(1L, ORDER_COUNT / 2L);
        assertThat(countAcceptedOrders(observer)).isEqualTo(acceptedCount);
    }

    private static long countAcceptedOrders(TestClient client) {
        return client.events.stream()
                .filter(event -> event.type() == EventType.ACCEPTED)
                .count();
    }
}
