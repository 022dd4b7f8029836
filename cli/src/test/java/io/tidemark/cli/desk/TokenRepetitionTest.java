package io.tidemark.cli.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.Tidemark;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.tuning.Tuning;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated {@code replace-token} against a node that completes the change, and then gives a scripted status. */
@Timeout(60)
class TokenRepetitionTest {
    private final String token = Tokens.generateToken();
    private final StringWriter errorOutput = new StringWriter();

    @TempDir
    Path directory;

    private volatile int tokenCheckStatus;
    private HttpServer node;
    private ClusterDirectory cluster;

    @BeforeEach
    void startNode() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", this::sendResponse);
        LedgerTimeStub.addTo(node);
        node.start();
        var exchange = new Exchange(ReferenceData.builder()
                .addProduct("P", "0.1", "0", 50, 20)
                .addContract("C", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addMember("ACME", "1000")
                .addAccount("A", "ACME", 0, "")
                .build());
        // The client prefers the last replica. Its ports are the last three, and the second of them is for HTTP.
        var layout = new GroupLayout(1, 1, 1);
        int basePort = node.getAddress().getPort() - 1 - (3 * layout.getGroupCount() - 1) * ClusterPlan.PORTS_PER_NODE;
        cluster = ClusterDirectory.create(
                directory.resolve("data"), ClusterPlan.createLocal(layout, basePort, Tuning.DEFAULTS), exchange);
    }

    @AfterEach
    void stopNode() {
        node.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"200, true", "401, false"})
    void recordsTheTokenUnlessItIsInvalid(int status, boolean isRecorded) throws IOException {
        tokenCheckStatus = status;

        assertThat(repeatCommand()).isZero();

        assertThat(cluster.readCredentials().getTokens(UserRole.MEMBER).containsValue(token))
                .isEqualTo(isRecorded);
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void failsIfTheTokenCannotBeChecked(int status) throws IOException {
        tokenCheckStatus = status;

        assertThat(repeatCommand()).isOne();

        assertThat(errorOutput.toString()).contains("credentials.toml", "scripted", "--key first");
        assertThat(directory.resolve("new.token")).hasContent(token);
    }

    private int repeatCommand() throws IOException {
        return Tidemark.createCommandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errorOutput))
                .execute(
                        "desk",
                        "replace-token",
                        "ACME",
                        "--key=first",
                        "--data=" + cluster.path(),
                        "--token-output=" + Files.writeString(directory.resolve("new.token"), token));
    }

    private void sendResponse(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        boolean isTokenCheck =
                ("Bearer " + token).equals(exchange.getRequestHeaders().getFirst("Authorization"));
        byte[] body = """
                {"status": "completed", "detail": "", "description": "replace token", "error": "scripted"}
                """.getBytes(UTF_8);
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.sendResponseHeaders(isTokenCheck ? tokenCheckStatus : 200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }
}
