package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.SimulatedServers.LEDGER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.LogonAcceptedDecoder;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.replication.simulated.SimulatedNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
    void removalReachesEveryReplicaOfEveryGroup() {
        String token = servers.getToken("monitor");
        servers.executeCommand(new Command.RemoveUser(null, "monitor"));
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
    void fileCannotGiveAMembersTokenToAnOperator() throws IOException {
        setToken("ALPHA", NEW_TOKEN);
        servers.restartWithFile(LEDGER, 1, new Principal("night-desk", UserRole.OPERATOR), NEW_TOKEN);

        assertThat(listHolders(NEW_TOKEN)).containsOnly("member ALPHA");
    }

    @Test
    void newTokenStaysValidIfAGatewayReadsItFromTheFileFirst() throws IOException {
        setToken("ALPHA", "first-token");
        servers.restartWithFile(GATEWAY, 0, new Principal("ALPHA", UserRole.MEMBER), NEW_TOKEN);
        servers.getCluster().blockGroupLink(GATEWAY, SimulatedServers.LEDGER);
        servers.runFor(Duration.ofSeconds(1));
        servers.getCluster().healFaults();

        assertThat(setToken("ALPHA", NEW_TOKEN).status()).isEqualTo(Change.Status.COMPLETED);
        servers.runFor(Duration.ofSeconds(1));
        assertThat(servers.getServer(leader).authenticator().authenticateToken(NEW_TOKEN))
                .isNotNull();
    }

    @Test
    void fileOfAnImportedRevisionNeitherAddsNorRevokesAToken() throws IOException {
        servers.restartWithFile(LEDGER, 0, new Principal("admin", UserRole.OPERATOR), "former-token");

        assertThat(listHolders("former-token")).containsOnly("null");
        assertThat(listHolders(servers.getToken("admin"))).containsOnly("operator admin");
    }

    @Test
    void fileOfAHigherRevisionReplacesALostOperatorTokenAndRevivesNoOther() throws IOException {
        servers.executeCommand(new Command.RemoveUser(null, "monitor"));
        setToken("ALPHA", "replaced");

        servers.restartWithFile(LEDGER, 1, new Principal("admin", UserRole.OPERATOR), NEW_TOKEN);

        assertThat(listHolders(NEW_TOKEN)).containsOnly("operator admin");
        assertThat(listHolders("replaced")).containsOnly("member ALPHA");
        for (String name : List.of("admin", "monitor", "ALPHA")) {
            assertThat(listHolders(servers.getToken(name))).as(name).containsOnly("null");
        }
    }

    @Test
    void everyHostRecordsARevocationOnce() throws IOException {
        setToken("ALPHA", NEW_TOKEN);
        servers.restartGroup(GATEWAY);

        for (var node : servers.getCluster().getNodes()) {
            assertThat(Files.readString(servers.getRevocationFile(node.getId())).strip())
                    .isEqualTo(Tokens.hashToken(servers.getToken("ALPHA")));
        }
    }

    /** The file has a revocation that the state lacks, as after a restore. */
    @Test
    void revocationFileOfShardZeroRevokesARevivedTokenInEveryGroup() throws IOException {
        servers.addUser("ALPHA", "alice", AccessRole.TRADER);
        for (var node : servers.getCluster().getGroupNodes(LEDGER)) {
            Files.writeString(servers.getRevocationFile(node.getId()), Tokens.hashToken("alice") + "\n");
        }

        servers.restartGroup(LEDGER);

        assertThat(listHolders("alice")).containsOnly("null");
        servers.executeCommand(new Command.SetUserToken("ALPHA", "alice", Tokens.hashToken(NEW_TOKEN)));
        servers.runFor(Duration.ofSeconds(1));
        assertThat(listHolders(NEW_TOKEN)).containsOnly("trader ALPHA/alice");
    }

    @Test
    void usersLogOnWhileShardZeroIsDown() {
        servers.addUser("ALPHA", "alice", AccessRole.TRADER, "A1");
        servers.getCluster().getGroupNodes(LEDGER).forEach(SimulatedNode::pauseProcess);
        servers.runFor(Duration.ofSeconds(8));

        for (String name : List.of("alice", "ALPHA", "admin")) {
            logOn(follower, servers.getToken(name)).awaitFrame(new LogonAcceptedDecoder());
        }
    }

    /** Returns what each replica takes {@code token} for. */
    private List<String> listHolders(String token) {
        return servers.getCluster().getNodes().stream()
                .map(node -> String.valueOf(
                        servers.getServer(node.getId()).authenticator().authenticateToken(token)))
                .toList();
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
