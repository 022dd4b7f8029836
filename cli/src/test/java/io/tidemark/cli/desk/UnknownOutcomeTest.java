package io.tidemark.cli.desk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.cli.Tidemark;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The desk's commands against a node whose responses are scripted. */
@Timeout(60)
class UnknownOutcomeTest {
    private static final int CLOSE_CONNECTION = 0;
    private static final int NO_RESPONSE = 1;
    private static final int TRUNCATED_SUCCESS = 2;

    private final Queue<Integer> statuses = new ConcurrentLinkedQueue<>();
    private final BlockingQueue<String> receivedKeys = new LinkedBlockingQueue<>();
    private final StringWriter errorOutput = new StringWriter();

    @TempDir
    Path directory;

    private HttpServer node;

    @BeforeEach
    void startNode() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", this::sendResponse);
        LedgerTimeStub.addTo(node);
        node.start();
    }

    @AfterEach
    void stopNode() {
        node.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"503, 429", "503, 401", "503, 404", "503, 422", "0, 429", "2, 2"})
    void failureAfterAnUnknownOutcomePrintsTheId(int firstStatus, int secondStatus) throws Exception {
        statuses.addAll(List.of(firstStatus, secondStatus));

        assertThat(runDesk("deposit", "ACME", "100")).isOne();

        assertThat(errorOutput.toString()).contains("the outcome is unknown", "--id " + receivedKeys.take());
    }

    @Test
    void tokenFileIsKeptAfterAnUnknownOutcome() throws Exception {
        statuses.addAll(List.of(503, 429));
        Path tokenFile = directory.resolve("new.token");

        assertThat(runDesk("replace-token", "ACME", "--token-output", tokenFile.toString()))
                .isOne();

        assertThat(errorOutput.toString()).contains("the outcome is unknown", "--key " + receivedKeys.take());
        assertThat(tokenFile).exists();
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 422, 429})
    void refusalOfTheFirstAttemptIsFinal(int status) throws Exception {
        statuses.add(status);

        assertThat(runDesk("deposit", "ACME", "100")).isOne();

        assertThat(errorOutput.toString())
                .contains(status == 401 ? "token" : "scripted")
                .doesNotContain("unknown");
        assertThat(receivedKeys).hasSize(1);
    }

    @Test
    void terminatedCommandPrintsTheId() throws Exception {
        statuses.add(NO_RESPONSE);
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Tidemark.class.getName()));
        command.addAll(listArguments("deposit", "ACME", "100"));
        Process process = new ProcessBuilder(command).start();
        String transferId = receivedKeys.take();

        process.toHandle().destroy();

        assertThat(process.getErrorStream()).asString(UTF_8).contains("the outcome is unknown", "--id " + transferId);
    }

    @Test
    void unwritableOutputOfAnAppliedTransferPrintsTheId() throws Exception {
        statuses.add(200);
        var fullDisk = new PrintWriter(new FileOutputStream("/dev/full"), false, UTF_8);

        Tidemark.createCommandLine()
                .setOut(fullDisk)
                .setErr(new PrintWriter(errorOutput))
                .execute(listArguments("deposit", "ACME", "100").toArray(String[]::new));

        assertThat(errorOutput.toString()).contains("Deposited 100.00", "transfer id " + receivedKeys.take());
    }

    private int runDesk(String... arguments) throws IOException {
        return Tidemark.createCommandLine()
                .setErr(new PrintWriter(errorOutput))
                .execute(listArguments(arguments).toArray(String[]::new));
    }

    private List<String> listArguments(String... deskArguments) throws IOException {
        List<String> arguments = new ArrayList<>(List.of("desk"));
        arguments.addAll(List.of(deskArguments));
        arguments.add("--url=http://127.0.0.1:" + node.getAddress().getPort());
        arguments.add("--token-file=" + Files.writeString(directory.resolve("operator.token"), "secret"));
        return arguments;
    }

    private void sendResponse(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().readAllBytes();
        receivedKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
        int status = statuses.remove();
        if (status == NO_RESPONSE) {
            return;
        }
        if (status != CLOSE_CONNECTION) {
            byte[] body = (status == TRUNCATED_SUCCESS ? "{\"transfer" : "{\"error\": \"scripted\"}").getBytes(UTF_8);
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(status == TRUNCATED_SUCCESS ? 200 : status, body.length);
            exchange.getResponseBody().write(body);
        }
        exchange.close();
    }
}
