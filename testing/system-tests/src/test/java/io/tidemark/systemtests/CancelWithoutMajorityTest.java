package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.SessionRefusedException;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CancelWithoutMajorityTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 50, 50)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addMember("R", "1000")
            .addAccount("A", "M", 0, "")
            .build());

    private static TestCluster cluster;
    private static NodeReport lastReplica;

    @BeforeAll
    static void startClusterAndKillTwoGatewayReplicas(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, EXCHANGE, "--shards=1");
        List<NodeReport> replicas = cluster.listNodes().stream()
                .filter(node -> node.group().equals("gateway-0"))
                .toList();
        lastReplica = replicas.get(0);
        cluster.killNode(replicas.get(1));
        cluster.killNode(replicas.get(2));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void lastReplicaOfAGatewayForwardsAMembersCancelAll() throws Exception {
        ApiTestClient.create(cluster, lastReplica, UserRole.MEMBER)
                .expectStatus(200, "POST", "/members/M/cancel-all", "{}");
    }

    @Test
    void lastReplicaOfAGatewayServesAsAMembersSeed() throws Exception {
        var config = ClientConfig.create(
                lastReplica.address(), cluster.createMemberConfig("M").tokens().get(0));

        try (var client = MemberClient.connect(config, event -> {})) {
            assertThat(client.cancelAtEngines("M", null)).succeedsWithin(TestCluster.TIMEOUT);
        }
    }

    /** The last replica cannot commit the replacement, so it still names the other groups. Its own refusal is {@code LIMIT_EXCEEDED}. */
    @Test
    void tokenThatWasReplacedSinceIsRefusedByTheGroupsThatTheLastReplicaNames() throws Exception {
        String token = cluster.createMemberConfig("R").tokens().get(0);
        try (var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
            new RiskDesk(operator).submitCommand("replace", new Command.SetMemberToken("R", Tokens.hashToken("next")));
        }
        for (NodeReport node : cluster.listNodes()) {
            if (!node.group().equals(lastReplica.group())) {
                var nodeConfig = ClientConfig.create(node.address(), token);
                TestCluster.waitUntil(
                        node.node() + " refuses the token",
                        () -> catchThrowable(() -> NodeProbe.fetchDirectory(nodeConfig))
                                        instanceof SessionRefusedException refusal
                                && refusal.getErrorCode() == ErrorCode.AUTHENTICATION_FAILED);
            }
        }
        var config = ClientConfig.create(lastReplica.address(), token);

        assertThatThrownBy(() -> MemberClient.connect(config, event -> {}))
                .isInstanceOfSatisfying(
                        SessionRefusedException.class,
                        refusal -> assertThat(refusal.getErrorCode()).isEqualTo(ErrorCode.AUTHENTICATION_FAILED));
    }

    /** A client that had learned another group's address would fail there with {@code AUTHENTICATION_FAILED}. */
    @Test
    void invalidTokenIsRefusedAndLearnsNoAddress() {
        var config = ClientConfig.create(lastReplica.address(), "invalid-token");

        assertThatThrownBy(() -> MemberClient.connect(config, event -> {}))
                .isInstanceOfSatisfying(
                        SessionRefusedException.class,
                        refusal -> assertThat(refusal.getErrorCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }
}
