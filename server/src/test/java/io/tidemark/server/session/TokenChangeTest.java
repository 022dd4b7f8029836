package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.LogonAcceptedDecoder;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.Tokens;
import io.tidemark.server.config.edit.TokenEdits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenChangeTest {
    private static final String NEW_TOKEN = "new-token";

    private SimulatedServers servers;
    private int leader;
    private int follower;

    @BeforeEach
    void startServers(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of());
        leader = servers.awaitLeader(GATEWAY);
        follower = (leader + 1) % 3;
        servers.runFor(Duration.ofMillis(300));
    }

    @Test
    void revocationInOneFollowersFileReachesEveryReplicaOfEveryGroup() {
        String token = servers.getToken("admin");
        editFile(follower, new Principal("admin", UserRole.OPERATOR), Set.of(Tokens.hashToken(token)));
        servers.runFor(Duration.ofSeconds(1));

        assertThat(servers.getCluster().getNodes())
                .allSatisfy(node -> assertThat(
                                servers.getServer(node.getId()).authenticator().authenticateToken(token))
                        .isNull());
    }

    @Test
    void orderAfterTheReplacementOfItsTokenIsNotLogged() {
        TestClient client = servers.openSession(GATEWAY, "ALPHA");
        assertThat(setToken("ALPHA", NEW_TOKEN).status()).isEqualTo(Change.Status.COMPLETED);

        client.sendOrders(ALPHA_ACCOUNT, 1);
        servers.runFor(Duration.ofMillis(50));

        assertThat(servers.getServer(leader).service().getEventPosition()).isZero();
        client.assertClosedWith(ErrorCode.AUTHENTICATION_FAILED, "revoked");
    }

    @Test
    void laggingReplicaDecidesOnAMembersTokenOnlyWhenItHasCaughtUp() {
        servers.getCluster().getNodes().get(follower).pauseProcess();
        setToken("ALPHA", NEW_TOKEN);

        TestClient newClient = logOn(follower, NEW_TOKEN);
        TestClient oldClient = logOn(follower, servers.getToken("ALPHA"));
        servers.runFor(Duration.ofMillis(100));
        servers.resumeNodes();

        newClient.awaitFrame(new LogonAcceptedDecoder());
        oldClient.assertClosedWith(ErrorCode.AUTHENTICATION_FAILED, "not valid");
    }

    @Test
    void replicaWithoutAMajorityRefusesMembersRetryablyAndAdmitsOperators() {
        servers.pauseFollowers(GATEWAY);

        logOn(leader, NEW_TOKEN).assertClosedWith(ErrorCode.LIMIT_EXCEEDED, "may be behind");
        logOn(leader, servers.getToken("ALPHA")).assertClosedWith(ErrorCode.LIMIT_EXCEEDED, "may be behind");
        logOn(leader, servers.getToken("admin")).awaitFrame(new LogonAcceptedDecoder());
    }

    @Test
    void hashThatIsEmptyInUseOrRevokedIsRefused() {
        setToken("ALPHA", "first-token");
        setToken("ALPHA", NEW_TOKEN);

        for (String token : List.of(
                "",
                NEW_TOKEN,
                "first-token",
                servers.getToken("ALPHA"),
                servers.getToken("BETA"),
                servers.getToken("admin"))) {
            for (Change change : List.of(
                    setToken("ALPHA", token),
                    setToken("BETA", token),
                    servers.executeCommand(new Command.AddMember("NEW", Tokens.hashToken(token))))) {
                assertThat(change.status()).isEqualTo(Change.Status.REJECTED);
                assertThat(change.detail()).contains("token_hash");
            }
        }
    }

    @Test
    void fileCannotGiveAMembersTokenToAnOperator() {
        setToken("ALPHA", NEW_TOKEN);
        editFile(leader, new Principal("night-desk", UserRole.OPERATOR), Set.of());

        assertThat(servers.getServer(leader).authenticator().authenticateToken(NEW_TOKEN))
                .isEqualTo(new Principal("ALPHA", UserRole.MEMBER));
    }

    @Test
    void newTokenStaysValidIfAGatewayReadsItFromTheFileFirst() {
        setToken("ALPHA", "first-token");
        editFile(leader, new Principal("ALPHA", UserRole.MEMBER), Set.of());
        servers.getCluster().blockGroupLink(GATEWAY, SimulatedServers.LEDGER);
        servers.runFor(Duration.ofSeconds(1));
        servers.getCluster().healFaults();

        assertThat(setToken("ALPHA", NEW_TOKEN).status()).isEqualTo(Change.Status.COMPLETED);
        servers.runFor(Duration.ofSeconds(1));
        assertThat(servers.getServer(leader).authenticator().authenticateToken(NEW_TOKEN))
                .isNotNull();
    }

    private void editFile(int node, Principal user, Set<String> removedHashes) {
        servers.getServer(node)
                .authenticator()
                .setCredentials(
                        NodeCredentials.generate(servers.getCredentials().withToken(user, NEW_TOKEN)),
                        new TokenEdits(Set.of(Tokens.hashToken(NEW_TOKEN)), removedHashes));
    }

    private Change setToken(String member, String token) {
        return servers.executeCommand(new Command.SetMemberToken(member, Tokens.hashToken(token)));
    }

    private TestClient logOn(int node, String token) {
        TestClient client = servers.connect(node);
        client.send(TestFrames.encodeLogon(1, token));
        return client;
    }
}
