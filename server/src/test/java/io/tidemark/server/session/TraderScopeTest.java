package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.ENGINE;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.SimulatedServers.LEDGER;
import static io.tidemark.server.session.TestFrames.encodeCancel;
import static io.tidemark.server.session.TestFrames.encodeMassCancel;
import static io.tidemark.server.session.TestFrames.encodeOpenSession;
import static io.tidemark.server.session.TestFrames.encodeOrder;
import static io.tidemark.server.session.TestFrames.encodeReplace;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.ArchiveQuery;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import io.tidemark.protocol.wire.DirectoryDecoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.protocol.wire.ResumeGapDecoder;
import io.tidemark.server.session.TestClient.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The traders alice and bob of one member, with the accounts A1 and A3 on one gateway. */
class TraderScopeTest {
    private static final int ALICE_ACCOUNT = ALPHA_ACCOUNT;
    private static final int BOB_ACCOUNT = 3;
    private static final int ALL_ACCOUNTS = -1;

    private SimulatedServers servers;
    private TestClient alice;
    private TestClient bob;

    @BeforeEach
    void placeOneOrderEach(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "128"));
        servers.executeCommand(new Command.AddAccounts(List.of(new Command.NewAccount("A3", "ALPHA", GATEWAY, null))));
        servers.addUser("ALPHA", "alice", AccessRole.TRADER, "A1", "A2");
        servers.addUser("ALPHA", "bob", AccessRole.TRADER, "A3");
        alice = servers.openSession(GATEWAY, "alice");
        bob = servers.openSession(GATEWAY, "bob");
        alice.sendOrders(ALICE_ACCOUNT, 1);
        bob.sendOrders(BOB_ACCOUNT, 1);
        alice.awaitEvents(1);
        bob.awaitEvents(1);
    }

    @Test
    void anotherTradersAccountIsUnknown() {
        alice.sendRequests(
                encodeOrder(BOB_ACCOUNT, 2),
                encodeCancel(BOB_ACCOUNT, 1),
                encodeReplace(BOB_ACCOUNT, 1),
                encodeMassCancel(0, BOB_ACCOUNT));

        for (int index = 0; index < 4; index++) {
            assertThat(alice.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
        }
        servers.runFor(Duration.ofMillis(200));
        assertThat(alice.events).containsExactly(new Event(ALICE_ACCOUNT, 1, 1, EventType.ACCEPTED, Reason.NONE));
        assertThat(bob.events).containsExactly(new Event(BOB_ACCOUNT, 1, 1, EventType.ACCEPTED, Reason.NONE));
    }

    /** The larger count exceeds what a gateway cancels one by one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1_500})
    void massCancelOfAllAccountsCoversOnlyTheSenders(int furtherOrderCount) {
        placeOrders(alice, ALICE_ACCOUNT, furtherOrderCount);

        alice.sendRequests(encodeMassCancel(0, ALL_ACCOUNTS));

        assertThat(alice.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
        assertThat(listLiveAccounts()).containsExactly("A3");
    }

    @Test
    void cancelAllCoversOnlyTheSendersAccounts() {
        assertThatThrownBy(() -> servers.callGroup(ENGINE, "alice", new CancelRequest.CancelAll("ALPHA", "A3")))
                .hasMessageContaining("no account 'A3'");
        assertThat(listLiveAccounts()).containsExactly("A1", "A3");

        servers.callGroup(ENGINE, "alice", new CancelRequest.CancelAll("ALPHA", null));

        assertThat(listLiveAccounts()).containsExactly("A3");
    }

    /** An event has its request's id, from which a user of the same account can derive the client id. */
    @Test
    void clientIdOfAnotherUserCannotBeTakenOver() {
        bob.connection.onDisconnected();

        for (String user : List.of("alice", "ALPHA")) {
            TestClient other = servers.logOn(servers.awaitLeader(GATEWAY), user);
            other.send(encodeOpenSession(bob.clientId, session -> session.cancelOnDisconnect(Flag.TRUE)));
            other.assertClosedWith(ErrorCode.NOT_AUTHORIZED, "another user");
        }
        assertThat(listLiveAccounts()).containsExactly("A1", "A3");
    }

    @Test
    void queriesAndTheDirectoryOmitOtherAccounts() {
        Page.Cursor start = Page.Cursor.START;
        assertThat(servers.callGroup(GATEWAY, "bob", new GatewayQuery.ListOrders("ALPHA", null, start))
                        .rows())
                .extracting(GatewayQuery.OpenOrder::account)
                .containsExactly("A3");
        assertThat(servers.callGroup(LEDGER, "bob", new LedgerRequest.ListAccounts("ALPHA", start))
                        .rows())
                .extracting(ExchangeInfo.AccountInfo::account)
                .containsExactly("A3");
        assertThat(servers.callGroup(LEDGER, "bob", new LedgerRequest.LocateMember("ALPHA", null))
                        .gateways())
                .containsExactly(GATEWAY);
        bob.send(TestFrames.DIRECTORY_REQUEST);
        assertThat(bob.awaitFrame(new DirectoryDecoder()).toString())
                .contains("A3")
                .doesNotContain("A1", "A2", "B1");
    }

    @Test
    void queryOfAnotherUsersAccountFailsLikeThatOfAnUnknownOne() {
        List<Function<String, AdminRequest<?>>> queries = List.of(
                account -> new GatewayQuery.ListOrders("ALPHA", account, Page.Cursor.START),
                account -> new GatewayQuery.ListPositions("ALPHA", account, Page.Cursor.START),
                account -> new LedgerRequest.LocateMember("ALPHA", account),
                account -> new ArchiveQuery.ListFills(new ArchiveQuery.Selection("ALPHA", 1, account, null)),
                account -> new CancelRequest.ListAwaitedGateways("ALPHA", account));
        for (Function<String, AdminRequest<?>> query : queries) {
            assertThat(readError(query.apply("A1")).replace("A1", "NONE")).isEqualTo(readError(query.apply("NONE")));
        }
    }

    @Test
    void eventsFromTheLogAndAGapOmitOtherAccounts() {
        placeOrders(bob, BOB_ACCOUNT, 300);

        TestClient resumed = servers.openSession(GATEWAY, "alice");
        servers.runUntil(() -> resumed.nextPosition == 302);
        assertThat(resumed.events).isEqualTo(alice.events);

        servers.fillHeaps();
        TestClient late = servers.openSession(GATEWAY, "alice");
        assertThat(late.awaitFrame(new ResumeGapDecoder()).accountCount()).isOne();
        assertThat(late.awaitFrame(new AccountSnapshotDecoder()).account()).isEqualTo(ALICE_ACCOUNT);
    }

    @Test
    void changeOfAccountsBindsAnOpenSession() {
        servers.executeCommand(new Command.ChangeUser("ALPHA", "alice", null, List.of("A3"), null));

        alice.sendRequests(encodeCancel(ALICE_ACCOUNT, 1), encodeCancel(BOB_ACCOUNT, 1));
        servers.callGroup(ENGINE, "admin", new CancelRequest.CancelAll("ALPHA", "A1"));

        assertThat(alice.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
        assertThat(listLiveAccounts()).isEmpty();
        assertThat(alice.events.subList(1, alice.events.size()))
                .containsExactly(new Event(BOB_ACCOUNT, 2, 1, EventType.CANCELLED, Reason.CANCEL_REQUESTED));
    }

    /** The client holds the event until it has the account's name. */
    @Test
    void directoryNamesAnAccountThatTheUserHasGainedAndLostSinceItsLogon() {
        servers.executeCommand(new Command.ChangeUser("ALPHA", "bob", null, List.of("A1"), null));
        servers.executeCommand(new Command.ChangeUser("ALPHA", "bob", null, List.of("A3"), null));

        bob.send(TestFrames.DIRECTORY_REQUEST);

        assertThat(bob.awaitFrame(new DirectoryDecoder()).toString())
                .contains("A1", "A3")
                .doesNotContain("A2");
    }

    @Test
    void changeOfRoleEndsTheSessionAndAViewerSendsNothing() {
        servers.executeCommand(new Command.ChangeUser("ALPHA", "alice", AccessRole.VIEWER, null, null));
        alice.assertClosedWith(ErrorCode.NOT_AUTHORIZED, "role has changed to viewer");

        TestClient viewer = servers.openSession(GATEWAY, "alice");
        assertThat(viewer.awaitEvents(1)).isEqualTo(alice.events);
        viewer.sendRequests(encodeCancel(ALICE_ACCOUNT, 1));

        viewer.assertClosedWith(ErrorCode.NOT_AUTHORIZED, "member or trader");
        assertThat(listLiveAccounts()).containsExactly("A1", "A3");
    }

    @Test
    void removalEndsTheSessionsAndCancelsOnlyTheirCancelOnDisconnectOrders() {
        TestClient protectedSession = servers.logOn(servers.awaitLeader(GATEWAY), "alice")
                .openSession(session -> session.cancelOnDisconnect(Flag.TRUE));
        protectedSession.sendRequests(encodeOrder(ALICE_ACCOUNT, 2));
        assertThat(listLiveAccounts()).containsExactly("A1", "A1", "A3");

        servers.executeCommand(new Command.RemoveUser("ALPHA", "alice"));

        alice.assertClosedWith(ErrorCode.AUTHENTICATION_FAILED, "revoked");
        protectedSession.assertClosedWith(ErrorCode.AUTHENTICATION_FAILED, "revoked");
        assertThat(bob.connection.isClosing()).isFalse();
        assertThat(listLiveAccounts()).containsExactly("A1", "A3");
    }

    @Test
    void userSharesNoConnection() {
        servers.logOn(servers.awaitLeader(GATEWAY), "BETA", "alice")
                .assertClosedWith(ErrorCode.AUTHENTICATION_FAILED, "only members");
    }

    private void placeOrders(TestClient client, int account, int count) {
        for (int placedCount = 0; placedCount < count; placedCount += 20) {
            client.sendOrders(account, 20);
            client.awaitEvents(placedCount + 21);
        }
    }

    private String readError(AdminRequest<?> query) {
        int group = query.isServedBy(Role.GATEWAY) ? GATEWAY : query.isServedBy(Role.ENGINE) ? ENGINE : LEDGER;
        return assertThrows(InvalidInputException.class, () -> servers.callGroup(group, "bob", query))
                .getMessage();
    }

    private List<String> listLiveAccounts() {
        servers.runFor(Duration.ofMillis(500));
        return servers
                .callGroup(GATEWAY, "admin", new GatewayQuery.ListOrders("ALPHA", null, Page.Cursor.START))
                .rows()
                .stream()
                .map(GatewayQuery.OpenOrder::account)
                .toList();
    }
}
