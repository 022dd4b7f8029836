package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT_ON_OTHER_GATEWAY;
import static io.tidemark.server.session.SimulatedServers.BETA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.ENGINE;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.SimulatedServers.LEDGER;
import static io.tidemark.server.session.TestFrames.DIRECTORY_REQUEST;
import static io.tidemark.server.session.TestFrames.HANDOVER_REQUEST;
import static io.tidemark.server.session.TestFrames.encodeBatch;
import static io.tidemark.server.session.TestFrames.encodeCancel;
import static io.tidemark.server.session.TestFrames.encodeDeposit;
import static io.tidemark.server.session.TestFrames.encodeLogon;
import static io.tidemark.server.session.TestFrames.encodeMark;
import static io.tidemark.server.session.TestFrames.encodeMassCancel;
import static io.tidemark.server.session.TestFrames.encodeOpenSession;
import static io.tidemark.server.session.TestFrames.encodeOrder;
import static io.tidemark.server.session.TestFrames.encodeReplace;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.AdminReplyDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.DirectoryDecoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LogonAcceptedDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.session.TestClient.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessControlTest {
    private SimulatedServers servers;
    private int gatewayLeader;

    @BeforeEach
    void startServers(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of("max_connections", "3", "max_connections_per_member", "2"));
        gatewayLeader = servers.awaitLeader(GATEWAY);
    }

    @Test
    void logonNeedsTheVersionAndValidTokens() {
        String token = servers.getToken("ALPHA");
        sendFirstFrame(encodeLogon(2, token)).assertClosedWith(ErrorCode.UNSUPPORTED_VERSION, "protocolVersion is 2");
        sendFirstFrame(encodeLogon(1, token, "other"))
                .assertClosedWith(ErrorCode.AUTHENTICATION_FAILED, "token 2 of 2");
        sendFirstFrame(encodeLogon(1)).assertClosedWith(ErrorCode.MALFORMED_FRAME, "the number of tokens is 0");
        sendFirstFrame(DIRECTORY_REQUEST).assertClosedWith(ErrorCode.UNEXPECTED_MESSAGE, "must be a Logon");
        servers.logOn(gatewayLeader, "ALPHA", "admin")
                .assertClosedWith(ErrorCode.AUTHENTICATION_FAILED, "only members");
    }

    @Test
    void memberNeitherTradesNorSeesAnotherMembersAccount() {
        TestClient alpha = servers.openSession(GATEWAY, "ALPHA");
        TestClient beta = servers.openSession(GATEWAY, "BETA");
        beta.sendOrders(BETA_ACCOUNT, 1);
        beta.awaitEvents(1);

        alpha.sendRequests(
                encodeOrder(BETA_ACCOUNT, 2),
                encodeCancel(BETA_ACCOUNT, 1),
                encodeReplace(BETA_ACCOUNT, 1),
                encodeOrder(ALPHA_ACCOUNT_ON_OTHER_GATEWAY, 1),
                encodeOrder(99, 1),
                encodeMassCancel(1, -1),
                encodeOrder(ALPHA_ACCOUNT, 1));
        for (int index = 0; index < 6; index++) {
            RequestResultDecoder result = alpha.awaitFrame(new RequestResultDecoder());
            assertThat(result.requestId()).isEqualTo(alpha.clientId + index);
            assertThat(result.reason()).isEqualTo(index < 5 ? Reason.UNKNOWN_ACCOUNT : Reason.UNKNOWN_MEMBER);
        }
        alpha.sendRequests(encodeMassCancel(0, BETA_ACCOUNT));
        assertThat(alpha.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
        servers.runFor(Duration.ofMillis(200));

        assertThat(alpha.events).containsExactly(new Event(ALPHA_ACCOUNT, 1, 1, EventType.ACCEPTED, Reason.NONE));
        assertThat(beta.events).containsExactly(new Event(BETA_ACCOUNT, 1, 1, EventType.ACCEPTED, Reason.NONE));
    }

    @Test
    void severalMembersShareAConnectionAndAReadOnlyUserSeesAll() {
        TestClient both = servers.openSession(GATEWAY, "ALPHA", "BETA");
        both.sendRequests(encodeOrder(ALPHA_ACCOUNT, 1), encodeOrder(BETA_ACCOUNT, 1));

        assertThat(both.awaitEvents(2)).extracting(Event::account).containsExactly(ALPHA_ACCOUNT, BETA_ACCOUNT);
        assertThat(servers.openSession(GATEWAY, "monitor").awaitEvents(2)).isEqualTo(both.events);
    }

    @Test
    void directoryListsOnlyTheMembersOwnAccounts() {
        assertThat(readDirectory("ALPHA")).contains("ESH7", "ALPHA", "A1", "A2").doesNotContain("BETA", "B1");
        assertThat(readDirectory("monitor")).contains("ALPHA", "A1", "BETA", "B1");
    }

    @Test
    void operationsOutsideTheRoleAreRefused() {
        assertRefused(servers.openSession(LEDGER, "ALPHA"), encodeDeposit(1, 100), "operator");
        assertRefused(servers.openSession(LEDGER, "monitor"), encodeDeposit(1, 100), "operator");
        assertRefused(servers.openSession(ENGINE, "ALPHA"), encodeBatch(1, 1, encodeMark(0)), "operator");
        assertRefused(servers.openSession(GATEWAY, "monitor"), HANDOVER_REQUEST, "operator");
        byte[] orders = encodeBatch(1, 1, encodeOrder(ALPHA_ACCOUNT, 1));
        assertRefused(servers.openSession(GATEWAY, "admin"), orders, "member");
        assertRefused(
                servers.logOn(gatewayLeader, "ALPHA").openSession(session -> session.dropCopy(Flag.TRUE)),
                orders,
                "drop-copy");
    }

    @Test
    void memberQueriesOnlyItsOwnFunds() {
        TestClient alpha = servers.logOn(gatewayLeader, "ALPHA");
        alpha.send(AdminCodec.encodeCall(1, new AdminRequest.GetHeldFunds("BETA")));
        assertThat(alpha.awaitFrame(new AdminReplyDecoder()).status()).isEqualTo(AdminStatus.NOT_AUTHORIZED);
        alpha.send(AdminCodec.encodeCall(2, new AdminRequest.GetHeldFunds("ALPHA")));
        assertThat(alpha.awaitFrame(new AdminReplyDecoder()).status()).isEqualTo(AdminStatus.OK);
    }

    @Test
    void sessionIsReplacedOnlyByItsOwnUser() {
        TestClient first = servers.openSession(GATEWAY, "ALPHA");
        assertRefused(
                servers.logOn(gatewayLeader, "BETA"), encodeOpenSession(first.clientId, session -> {}), "another user");
        assertThat(first.connection.isClosing()).isFalse();

        servers.logOn(gatewayLeader, "ALPHA").openSession(session -> session.clientId(first.clientId));
        first.assertClosedWith(ErrorCode.SESSION_REPLACED, "clientId");
    }

    @Test
    void connectionLimitsLeaveRoomForOtherMembersAndOperators() {
        TestClient first = servers.openSession(GATEWAY, "ALPHA");
        servers.openSession(GATEWAY, "ALPHA");
        servers.logOn(gatewayLeader, "ALPHA")
                .assertClosedWith(ErrorCode.LIMIT_EXCEEDED, "max_connections_per_member = 2");
        servers.openSession(GATEWAY, "BETA");
        servers.logOn(gatewayLeader, "BETA").assertClosedWith(ErrorCode.LIMIT_EXCEEDED, "max_connections = 3");
        servers.openSession(GATEWAY, "admin");

        first.connection.onDisconnected();
        assertThat(servers.openSession(GATEWAY, "ALPHA").connection.isLoggedOn())
                .isTrue();
    }

    @Test
    void directoryRequestsOfOneMemberDelayAnothersByOneTask() {
        TestClient alpha = servers.logOn(gatewayLeader, "ALPHA");
        TestClient beta = servers.logOn(gatewayLeader, "BETA");
        servers.runFor(Duration.ofMillis(100));
        servers.setBackgroundTaskDuration(Duration.ofMillis(200));
        for (int index = 0; index < 16; index++) {
            alpha.send(DIRECTORY_REQUEST);
        }
        servers.runFor(Duration.ofMillis(900));

        long startNs = servers.getTimeNs();
        beta.send(DIRECTORY_REQUEST);
        beta.awaitFrame(new DirectoryDecoder());

        assertThat(Duration.ofNanos(servers.getTimeNs() - startNs)).isLessThan(Duration.ofMillis(600));
    }

    @Test
    void replacedTokenEndsItsConnections() {
        TestClient alpha = servers.openSession(GATEWAY, "ALPHA");
        TestClient beta = servers.openSession(GATEWAY, "BETA");
        servers.executeCommand(new Command.SetMemberToken("ALPHA", Tokens.hashToken("new-token")));

        alpha.assertClosedWith(ErrorCode.AUTHENTICATION_FAILED, "revoked");
        assertThat(beta.connection.isClosing()).isFalse();
        assertThat(sendFirstFrame(encodeLogon(1, "new-token"))
                        .awaitFrame(new LogonAcceptedDecoder())
                        .userRole())
                .isEqualTo(UserRole.MEMBER);
    }

    private TestClient sendFirstFrame(byte[] frame) {
        TestClient client = servers.connect(gatewayLeader);
        client.send(frame);
        return client;
    }

    private String readDirectory(String user) {
        TestClient client = servers.logOn(gatewayLeader, user);
        client.send(DIRECTORY_REQUEST);
        return client.awaitFrame(new DirectoryDecoder()).toString();
    }

    private static void assertRefused(TestClient client, byte[] frame, String expectedText) {
        client.send(frame);
        client.assertClosedWith(ErrorCode.NOT_AUTHORIZED, expectedText);
    }
}
