package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.LogonEncoder;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test holds incomplete requests that are within the documented limits, and together longer than a node's heap. */
class InputLimitTest {
    private static final int REQUEST_LENGTH = 15_000_000;
    private static final int UPLOAD_COUNT = 30;
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 50, 50)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "")
            .build());

    private static TestCluster cluster;
    private static List<NodeReport> replicas;
    private static String operatorToken;

    private final List<Socket> sockets = new ArrayList<>();

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(
                directory,
                EXCHANGE,
                "--shards=1",
                "--nodes=3",
                "--cores=1",
                "--java-option=-Xmx320m",
                "--java-option=-Xmn32m");
        String process = cluster.listNodes().get(0).process();
        replicas = cluster.listNodes().stream()
                .filter(replica -> replica.process().equals(process))
                .toList();
        operatorToken = cluster.getDirectory().readCredentials().getFirstToken(UserRole.OPERATOR);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void closeSockets() {
        CloseHelper.quietCloseAll(sockets);
    }

    @Test
    void headersWithoutATokenStopNoNode() throws Exception {
        byte[] head =
                ("GET /health HTTP/1.1\r\n" + ("Padding: " + "p".repeat(8_000) + "\r\n").repeat(63)).getBytes(US_ASCII);
        for (NodeReport replica : replicas) {
            for (int index = 0; index < 200; index++) {
                sendParts(replica.httpAddress(), head);
            }
        }
        verifyKillSwitchPasses();
    }

    @Test
    void concurrentBodiesStopNoNode() throws Exception {
        byte[] head = "PUT /api/v1/market/halt HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(operatorToken, REQUEST_LENGTH)
                .getBytes(US_ASCII);
        for (int index = 0; index < UPLOAD_COUNT; index++) {
            sendParts(replicas.get(index % replicas.size()).httpAddress(), head, new byte[REQUEST_LENGTH - 1]);
        }
        verifyKillSwitchPasses();
    }

    @Test
    void concurrentFramesStopNoNode() throws Exception {
        byte[] logon = Messages.encode(
                new LogonEncoder(),
                message -> message.protocolVersion(SessionProtocol.VERSION)
                        .tokensCount(1)
                        .next()
                        .token(operatorToken));
        for (int index = 0; index < UPLOAD_COUNT; index++) {
            sendParts(
                    replicas.get(index % replicas.size()).address(),
                    encodeLength(logon.length),
                    logon,
                    encodeLength(REQUEST_LENGTH),
                    new byte[REQUEST_LENGTH - 1]);
        }
        verifyKillSwitchPasses();
    }

    private void sendParts(String address, byte[]... parts) throws IOException {
        var socket = new Socket();
        sockets.add(socket);
        try {
            // A write then returns only when the node has read most of it.
            socket.setSendBufferSize(128 << 10);
            socket.connect(Endpoint.parse(address).resolveAddress());
            for (byte[] part : parts) {
                socket.getOutputStream().write(part);
            }
        } catch (IOException closedByNode) {
            socket.close();
        }
    }

    private static byte[] encodeLength(int length) {
        return ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(length)
                .array();
    }

    private static void verifyKillSwitchPasses() throws Exception {
        assertThat(cluster.listNodes())
                .allSatisfy(
                        replica -> assertThat(replica.pid()).as(replica.node()).isNotNull());
        ApiTestClient.create(cluster, replicas.get(0), UserRole.OPERATOR)
                .expectStatus(200, "PUT", "/kill-switches/member/M", "{\"engaged\": true}");
    }
}
