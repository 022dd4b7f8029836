package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.access.RevocationFile;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenRevocationTest {
    private static final String REVOKED_TOKEN = "night-desk-token";
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 50, 50)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "")
            .build());

    private final HttpClient httpClient = HttpClient.newHttpClient();

    @Test
    void revokedTokenIsRefusedByAReplacedNodeThatHasTheOriginalCredentials(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3")) {
            Topology topology = cluster.getDirectory().topology();
            Path file = topology.nodeCredentialsFile();
            String currentCredentials = Files.readString(file);
            String originalCredentials = currentCredentials.replace(
                    "[read_only]", "night-desk = \"" + Tokens.hashToken(REVOKED_TOKEN) + "\"\n[read_only]");
            addAndRemoveOperator(cluster);

            cluster.runCommand("cluster", "stop").assertSuccess();
            ProcessConfig replacedNode = topology.processes().get(0);
            IoUtil.delete(replacedNode.dataDirectory().toFile(), false);
            topology.listReplicas(replacedNode)
                    .forEach(replica -> IoUtil.delete(replica.dataDirectory().toFile(), false));
            ClusterFiles.writeSecretFile(file, originalCredentials.getBytes(UTF_8));
            cluster.startMissingNodes();

            for (NodeReport node : cluster.listNodes()) {
                assertThat(readStatusCode(node, REVOKED_TOKEN)).isEqualTo(401);
                assertThat(readStatusCode(
                                node, cluster.getDirectory().readCredentials().getFirstToken(UserRole.OPERATOR)))
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void startWithARevokedOperatorTokenNamesTheCauseBeforeItsTimeout(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3")) {
            Path file = cluster.getDirectory().path().resolve(ClusterFiles.USER_CREDENTIALS_FILE);
            byte[] outdatedCredentials = Files.readAllBytes(file);
            assertThat(cluster.runCommand(
                                    "desk",
                                    "replace-user-token",
                                    "admin",
                                    "--token-output",
                                    directory.resolve("admin.token"))
                            .assertSuccess())
                    .isEqualToIgnoringNewLines("Replace the token of user admin: completed");
            cluster.runCommand("cluster", "stop").assertSuccess();
            ClusterFiles.writeSecretFile(file, outdatedCredentials);

            CommandResult result = cluster.runCommand("cluster", "start", "--timeout=60");

            assertThat(result.errorOutput())
                    .contains("refuses the operator token", ClusterFiles.USER_CREDENTIALS_FILE, "is not valid");
            assertThat(result.exitCode()).isEqualTo(2);
        }
    }

    @Test
    void restoreRevivesNoToken(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3")) {
            Topology topology = cluster.getDirectory().topology();
            Path file = topology.nodeCredentialsFile();
            String memberToken = cluster.getDirectory().readCredentials().getFirstToken(UserRole.MEMBER);
            String currentCredentials = Files.readString(file);
            String originalCredentials = currentCredentials.replace(
                    "[read_only]", "night-desk = \"" + Tokens.hashToken(REVOKED_TOKEN) + "\"\n[read_only]");
            addAndRemoveOperator(cluster);
            cluster.runCommand("desk", "replace-token", "M", "--token-output", directory.resolve("m.token"))
                    .assertSuccess();
            TestCluster.waitUntil(
                    "the revocation is recorded",
                    () -> Files.readString(file.resolveSibling(RevocationFile.FILE_NAME))
                            .contains(Tokens.hashToken(memberToken)));
            cluster.runCommand("cluster", "stop").assertSuccess();

            // The oldest possible backup: empty logs, and a credentials file with both tokens.
            topology.processes()
                    .forEach(process -> IoUtil.delete(process.dataDirectory().toFile(), false));
            topology.nodes()
                    .forEach(replica -> IoUtil.delete(replica.dataDirectory().toFile(), false));
            ClusterFiles.writeSecretFile(file, originalCredentials.getBytes(UTF_8));
            cluster.startMissingNodes();

            for (NodeReport node : cluster.listNodes()) {
                assertThat(readStatusCode(node, memberToken)).isEqualTo(401);
                assertThat(readStatusCode(node, REVOKED_TOKEN)).isEqualTo(401);
            }
        }
    }

    private void addAndRemoveOperator(TestCluster cluster) throws Exception {
        try (var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
            var addition =
                    new Command.AddUser(null, "night-desk", AccessRole.OPERATOR, null, Tokens.hashToken(REVOKED_TOKEN));
            new RiskDesk(operator).executeCommand("addition", addition);
        }
        waitForStatusCode(cluster, REVOKED_TOKEN, 200);
        cluster.runCommand("desk", "remove-user", "night-desk").assertSuccess();
        waitForStatusCode(cluster, REVOKED_TOKEN, 401);
    }

    private void waitForStatusCode(TestCluster cluster, String token, int expectedCode) throws Exception {
        for (NodeReport node : cluster.listNodes()) {
            TestCluster.waitUntil("the token gets " + expectedCode, () -> readStatusCode(node, token) == expectedCode);
        }
    }

    private int readStatusCode(NodeReport node, String token) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://" + node.httpAddress() + "/api/v1/user"))
                .header("Authorization", "Bearer " + token);
        return httpClient
                .send(request.build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
