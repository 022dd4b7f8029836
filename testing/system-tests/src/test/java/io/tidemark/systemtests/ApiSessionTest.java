package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP API and the desk's commands on shared nodes. */
class ApiSessionTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 50, 50)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addMember("N", "1000")
            .addAccount("A", "M", 0, "")
            .addAccount("B", "N", 0, "")
            .build());

    private static TestCluster cluster;

    @TempDir
    private Path tokenDirectory;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster =
                TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3", "--set=max_connections_per_member=3");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void queriesAndTradingConnectionsOfAMemberDoNotLockEachOtherOut() throws Exception {
        String token = cluster.createMemberConfig("M").tokens().get(0);
        for (NodeReport node : cluster.listNodes()) {
            new ApiTestClient(node, token, Map.of()).readJson("/members/M/orders");
        }
        try (var first = MemberClient.connect(cluster.createMemberConfig("M"), event -> {});
                var second = MemberClient.connect(cluster.createMemberConfig("M"), event -> {})) {
            new ApiTestClient(cluster.listNodes().get(0), token, Map.of())
                    .expectStatus(200, "POST", "/members/M/cancel-all", "{}");
            assertThat(List.of(first, second))
                    .noneMatch(client -> client.getTermination().isDone());
        }
    }

    @Test
    void changeWithAQueryParameterIsRefused() throws Exception {
        var operator = ApiTestClient.create(cluster, cluster.listNodes().get(0), UserRole.OPERATOR);

        operator.expectStatus(400, "POST", "/settlements?dry_run=true", "{\"trading_day\": 1}");

        assertThat(operator.readJson("/exchange").get("trading_day").asInt()).isEqualTo(1);
    }

    @Test
    void changeThatWasAbandonedAtAPausedNodeIsDropped() throws Exception {
        NodeReport node = cluster.listNodes().get(0);
        var operator = ApiTestClient.create(cluster, node, UserRole.OPERATOR);
        String body = "{\"engaged\": true}";
        try (var socket = new Socket()) {
            socket.connect(Endpoint.parse(node.httpAddress()).resolveAddress());
            cluster.pauseNode(node);
            socket.getOutputStream()
                    .write(
                            "PUT /api/v1/kill-switches/member/N HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                                    .formatted(operator.token(), body.length(), body)
                                    .getBytes(US_ASCII));
            socket.shutdownOutput();
            cluster.resumeNode(node);

            assertThat(socket.getInputStream().readAllBytes())
                    .asString(US_ASCII)
                    .startsWith("HTTP/1.1 503");
        }
        assertThat(operator.readJson("/kill-switches").get("rows")).isEmpty();
    }

    @Test
    void clientClosesWhenItsTokenIsReplaced() throws Exception {
        try (var client = MemberClient.connect(cluster.createMemberConfig("N"), event -> {})) {
            cluster.runCommand("desk", "replace-token", "N", "--token-output", tokenDirectory.resolve("n"))
                    .assertSuccess();

            TestCluster.waitUntil("the client closes", client.getTermination()::isDone);
            assertThatThrownBy(client.getTermination()::join).hasMessageContaining("authentication_failed");
        }
    }

    @Test
    void concurrentAdditionsRecordEveryToken() throws Exception {
        List<String> members =
                IntStream.range(0, 16).mapToObj(index -> "NEW" + index).toList();
        var threads = Executors.newFixedThreadPool(8);
        try {
            List<Callable<CommandResult>> commands = members.stream()
                    .<Callable<CommandResult>>map(member -> () -> cluster.runCommand(
                            "desk", "add-member", member, "--token-output", tokenDirectory.resolve(member)))
                    .toList();
            for (Future<CommandResult> result : threads.invokeAll(commands)) {
                result.get().assertSuccess();
            }
        } finally {
            threads.shutdown();
        }

        assertThat(cluster.getDirectory()
                        .readCredentials()
                        .getTokens(UserRole.MEMBER)
                        .keySet())
                .containsAll(members);
    }
}
