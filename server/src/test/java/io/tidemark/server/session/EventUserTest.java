package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.ENGINE;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.TestFrames.encodeCancel;
import static io.tidemark.server.session.TestFrames.encodeOrder;
import static io.tidemark.server.session.TestFrames.encodeReplace;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The traders alice and bob share the accounts of their member. */
class EventUserTest {
    private SimulatedServers servers;
    private TestClient alice;
    private TestClient bob;

    @BeforeEach
    void placeOrderOfAlice(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "128"));
        servers.addUser("ALPHA", "alice", AccessRole.TRADER);
        servers.addUser("ALPHA", "bob", AccessRole.TRADER);
        alice = servers.openSession(GATEWAY, "alice");
        bob = servers.openSession(GATEWAY, "bob");
        alice.sendOrders(ALPHA_ACCOUNT, 1);
        bob.awaitEvents(1);
    }

    @Test
    void eventNamesTheSenderOfTheRequestThatItAnswers() {
        bob.sendRequests(encodeReplace(ALPHA_ACCOUNT, 1), encodeOrder(ALPHA_ACCOUNT, 1));
        alice.awaitEvents(3);
        bob.sendRequests(encodeCancel(ALPHA_ACCOUNT, 1));
        alice.sendRequests(encodeCancel(ALPHA_ACCOUNT, 1));
        alice.awaitEvents(5);
        servers.openSession(GATEWAY, "ALPHA").sendRequests(encodeCancel(ALPHA_ACCOUNT, 1));

        assertThat(alice.awaitEvents(6))
                .extracting(TestClient.Event::type)
                .containsExactly(
                        EventType.ACCEPTED,
                        EventType.REJECTED,
                        EventType.REPLACED,
                        EventType.CANCELLED,
                        EventType.CANCEL_REJECTED,
                        EventType.CANCEL_REJECTED);
        // The test servers poll alice's connection first.
        assertThat(alice.eventUsers).containsExactly("alice", "bob", "bob", "alice", "bob", "0");
    }

    @Test
    void cancelByAnotherTraderNamesThatTraderAndACancelAllNobody() {
        alice.sendOrders(ALPHA_ACCOUNT, 1);
        bob.awaitEvents(2);
        bob.sendRequests(encodeCancel(ALPHA_ACCOUNT, 1));
        bob.awaitEvents(3);
        servers.callGroup(ENGINE, "admin", new CancelRequest.CancelAll("ALPHA", null));

        bob.awaitEvents(4);
        assertThat(bob.eventUsers).containsExactly("alice", "alice", "bob", "-1");
    }

    @Test
    void dropCopyOfTheExchangeGetsItsEventsInBatches() {
        TestClient recorder = servers.logOn(servers.awaitLeader(GATEWAY), "monitor")
                .openSession(session -> session.dropCopy(Flag.TRUE));
        Set<Integer> observedCounts = new HashSet<>();
        long startNs = servers.getTimeNs();
        for (int count = 2; count <= 30; count++) {
            alice.sendOrders(ALPHA_ACCOUNT, 1);
            alice.awaitEvents(count);
            observedCounts.add(recorder.events.size());
        }

        assertThat(observedCounts)
                .hasSizeLessThan(15)
                .hasSizeLessThanOrEqualTo((int) ((servers.getTimeNs() - startNs) / 20_000_000) + 2);
        servers.runFor(Duration.ofMillis(25));
        assertThat(recorder.events).isEqualTo(alice.events);
    }

    @Test
    void regeneratedEventsHaveTheirOriginalTimesAndNameARemovedUser() {
        servers.runFor(Duration.ofSeconds(2));
        for (int count = 1; count < 200; count += 20) {
            alice.sendOrders(ALPHA_ACCOUNT, 20);
            bob.awaitEvents(count + 20);
        }
        servers.executeCommand(new Command.RemoveUser("ALPHA", "alice"));
        servers.restartGroup(GATEWAY);

        TestClient recorder = servers.openSession(GATEWAY, "monitor");

        recorder.awaitEvents(201);
        assertThat(recorder.eventUsers).containsOnly("alice");
        assertThat(recorder.eventTimesUs).isEqualTo(bob.eventTimesUs).isSorted();
        assertThat(bob.eventTimesUs.get(1) - bob.eventTimesUs.get(0)).isBetween(2_000_000L, 2_100_000L);
    }
}
