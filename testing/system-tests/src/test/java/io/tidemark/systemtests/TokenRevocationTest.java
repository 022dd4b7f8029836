package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Tokens;
import io.tidemark.server.config.Topology;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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
            ClusterFiles.writeSecretFile(file, originalCredentials.getBytes(UTF_8));
            waitForStatusCode(cluster, REVOKED_TOKEN, 200);
            ClusterFiles.writeSecretFile(file, currentCredentials.getBytes(UTF_8));
            waitForStatusCode(cluster, REVOKED_TOKEN, 401);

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
            String token = cluster.getDirectory().readCredentials().getFirstToken(UserRole.OPERATOR);
            Path file = cluster.getDirectory().topology().nodeCredentialsFile();
            String credentials =
                    Files.readString(file).replace(Tokens.hashToken(token), Tokens.hashToken("replacement"));
            cluster.runCommand("cluster", "stop").assertSuccess();
            ClusterFiles.writeSecretFile(file, credentials.getBytes(UTF_8));

            CommandResult result = cluster.runCommand("cluster", "start", "--timeout=60");

            assertThat(result.errorOutput())
                    .contains("refuses the operator token", ClusterFiles.USER_CREDENTIALS_FILE, "is not valid");
            assertThat(result.exitCode()).isEqualTo(2);
        }
    }

    @Test
    void editAppliesOnceItsModeIsCorrectedAndARestoreRevivesNoToken(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3")) {
            Topology topology = cluster.getDirectory().topology();
            Path file = topology.nodeCredentialsFile();
            String memberToken = cluster.getDirectory().readCredentials().getFirstToken(UserRole.MEMBER);
            String currentCredentials = Files.readString(file);
            String originalCredentials = currentCredentials.replace(
                    "[read_only]", "night-desk = \"" + Tokens.hashToken(REVOKED_TOKEN) + "\"\n[read_only]");
            ClusterFiles.writeSecretFile(file, originalCredentials.getBytes(UTF_8));
            waitForStatusCode(cluster, REVOKED_TOKEN, 200);

            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
            Files.writeString(file, currentCredentials);
            Path logFile = cluster.getDirectory()
                    .path()
                    .resolve("logs")
                    .resolve(topology.processes().get(0).name() + ".log");
            TestCluster.waitUntil(
                    "the mode is refused", () -> Files.readString(logFile).contains("chmod 600"));
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
            waitForStatusCode(cluster, REVOKED_TOKEN, 401);
            cluster.runCommand("desk", "replace-token", "M", "--token-output", directory.resolve("m.token"))
                    .assertSuccess();
            cluster.runCommand("cluster", "stop").assertSuccess();

            // The oldest possible backup: empty logs, and the credentials file before its edit.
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
