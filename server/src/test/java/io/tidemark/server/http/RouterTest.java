package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.User;
import io.tidemark.server.TestPorts;
import io.tidemark.server.loop.InputBudget;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RouterTest {
    private static final Endpoint ADDRESS = TestPorts.findFreeEndpoint();
    private static final String REQUEST_WITHOUT_BODY = "POST /api/v1/marks HTTP/1.1\r\nContent-Length: 9\r\n\r\n";
    private static final String OPERATOR_REQUEST = "GET /metrics HTTP/1.1\r\nAuthorization: Bearer admin\r\n\r\n";
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final Map<String, User> USERS_BY_TOKEN = Map.of(
            "member",
            User.createForMember(0, "M", ""),
            "dotted",
            User.createForMember(1, "M.1", ""),
            "monitor",
            new User(UserIds.NO_MEMBER, null, "monitor", AccessRole.READ_ONLY, null, ""),
            "admin",
            new User(UserIds.NO_MEMBER, null, "admin", AccessRole.OPERATOR, null, ""));
    /** Less than the server's read timeout, which would also close the connections. */
    private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(5);

    private static HttpListener listener;

    @BeforeAll
    static void startListener() throws Exception {
        Router router = new Router(token -> Optional.ofNullable(USERS_BY_TOKEN.get(token)));
        router.addPublicRoute("/health", request -> Response.createText(200, "ok"));
        router.addRoute(
                "GET",
                "/metrics",
                Permission.READ_EXCHANGE,
                request -> Response.createText(200, request.getUser().name()));
        router.addRoute(
                "GET",
                "/api/v1/members/{member}",
                Permission.READ_ACCOUNTS,
                request -> Response.createText(200, request.getPathParameter("member") + request.getQueryParameters()));
        router.addRoute("POST", "/api/v1/marks", Permission.OPERATE, request -> {
            throw new InvalidInputException("body length " + request.readBody().length);
        });
        listener = new HttpListener(ADDRESS, null, router, new HttpQuotas(new InputBudget(1L << 30, 10_000)));
        // Loads the JSON library, as a node does before it listens.
        assertThat(sendRequest("GET", "/metrics", null, 0).statusCode()).isEqualTo(401);
    }

    @AfterAll
    static void stopListener() {
        listener.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET  | /health                     |         | 200 | ok
            GET  | /metrics                    |         | 401 | Bearer TOKEN
            GET  | /metrics                    | unknown | 401 | not valid
            GET  | /metrics                    | member  | 403 | may not use
            GET  | /metrics                    | monitor | 200 | monitor
            GET  | /api/v1/members/M.1?a=b%20c | dotted  | 200 | M.1{a=b c}
            GET  | /api/v1/members/M?a=1&a=2   | member  | 400 | is repeated
            GET  | /api/v1/absent              |         | 401 | Bearer TOKEN
            GET  | /api/v1/absent              | member  | 404 | no resource
            GET  | /api/v1/marks               | admin   | 405 | supports POST
            POST | /api/v1/marks               | monitor | 403 | may not use
            POST | /api/v1/marks               | admin   | 400 | {"error":"body length 0"}
            """)
    void requestGetsItsStatus(String method, String path, String token, int expectedStatus, String expectedText)
            throws Exception {
        HttpResponse<String> response = sendRequest(method, path, token, 0);

        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(response.body()).contains(expectedText);
        assertThat(response.headers().firstValue("WWW-Authenticate").isPresent())
                .isEqualTo(expectedStatus == 401);
    }

    @Test
    void bodyAboveTheLimitIsRefused() throws Exception {
        assertThat(sendRequest("POST", "/api/v1/marks", "admin", HttpCall.MAX_BODY_LENGTH)
                        .body())
                .contains("body length " + HttpCall.MAX_BODY_LENGTH);
        assertThat(sendRequest("POST", "/api/v1/marks", "admin", 5 * HttpCall.MAX_BODY_LENGTH)
                        .statusCode())
                .isEqualTo(413);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GET /hea", "GET /health HTTP/1.1\r\n\r\n", REQUEST_WITHOUT_BODY})
    void stalledUnauthenticatedRequestsDelayNoOther(String incompleteRequest) throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < HttpListener.MAX_UNAUTHENTICATED_COUNT + 20) {
                Socket socket = new Socket(ADDRESS.host(), ADDRESS.port());
                sockets.add(socket);
                socket.getOutputStream().write(incompleteRequest.getBytes(StandardCharsets.US_ASCII));
                assertThat(sendRequest("GET", "/metrics", "monitor", 0).statusCode())
                        .isEqualTo(200);
            }

            long deadlineNs = System.nanoTime() + EVICTION_TIMEOUT.toNanos();
            long openCount;
            do {
                openCount = sockets.stream().filter(RouterTest::isOpen).count();
            } while (openCount > HttpListener.MAX_UNAUTHENTICATED_COUNT && System.nanoTime() - deadlineNs < 0);
            // If a request had waited for a thread, the stalled ones would have timed out first.
            assertThat((int) openCount)
                    .isBetween(HttpListener.MAX_UNAUTHENTICATED_COUNT / 2, HttpListener.MAX_UNAUTHENTICATED_COUNT);
        } finally {
            CloseHelper.closeAll(sockets);
        }
    }

    @Test
    void abandonedRequestsReleaseTheirConnections() throws IOException {
        for (int i = 0; i < 2 * HttpListener.MAX_UNAUTHENTICATED_COUNT; i++) {
            try (Socket socket = new Socket(ADDRESS.host(), ADDRESS.port())) {
                socket.getOutputStream().write(REQUEST_WITHOUT_BODY.getBytes(StandardCharsets.US_ASCII));
                socket.shutdownOutput();
                assertThat(socket.getInputStream().readAllBytes())
                        .asString(StandardCharsets.US_ASCII)
                        .startsWith("HTTP/1.1 401");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GET /api/v1/members/M HTTP/1.1\r\nAuthorization: Bearer member\r\n\r\n"})
    void idleConnectionsLockNoOperatorOut(String request) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (Socket earlierSocket = new Socket(ADDRESS.host(), ADDRESS.port())) {
            assertThat(exchangeText(earlierSocket, OPERATOR_REQUEST, "admin")).startsWith("HTTP/1.1 200");
            while (sockets.size() < HttpListener.MAX_AUTHENTICATED_COUNT + 50) {
                Socket socket = new Socket(ADDRESS.host(), ADDRESS.port());
                sockets.add(socket);
                exchangeText(socket, request, request.isEmpty() ? "" : "M{}");
            }

            try (Socket laterSocket = new Socket(ADDRESS.host(), ADDRESS.port())) {
                assertThat(exchangeText(laterSocket, OPERATOR_REQUEST, "admin")).startsWith("HTTP/1.1 200");
            }
            assertThat(exchangeText(earlierSocket, OPERATOR_REQUEST, "admin")).startsWith("HTTP/1.1 200");
            assertThat(isOpen(sockets.get(0))).isFalse();
        } finally {
            CloseHelper.closeAll(sockets);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /health?a=%zz HTTP/1.1                                            | 400
            GET /metrics HTTP/1.1;Authorization: Bearer admin;Authorization: none | 400
            GET /health HTTP/1.1;no colon                                         | 400
            POST /api/v1/marks HTTP/1.1;Content-Length: -1                        | 400
            POST /api/v1/marks HTTP/1.1;Content-Length: 1;Expect: 100-continue    | 100
            HEAD /health HTTP/1.0                                                 | 200
            """)
    void unusualRequestGetsAStatus(String lines, int expectedStatus) throws IOException {
        try (Socket socket = new Socket(ADDRESS.host(), ADDRESS.port())) {
            assertThat(exchangeText(socket, lines.replace(";", "\r\n") + "\r\n\r\n", "\r\n"))
                    .startsWith("HTTP/1.1 " + expectedStatus);
        }
    }

    /** Sends {@code request}, and reads up to {@code expectedSuffix}. */
    private static String exchangeText(Socket socket, String request, String expectedSuffix) throws IOException {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        var response = new StringBuilder();
        while (!response.toString().endsWith(expectedSuffix)) {
            int nextByte = socket.getInputStream().read();
            assertThat(nextByte).as("the byte after '%s'", response).isNotNegative();
            response.append((char) nextByte);
        }
        return response.toString();
    }

    private static boolean isOpen(Socket socket) {
        try {
            socket.setSoTimeout(1);
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            return false;
        } catch (IOException error) {
            return error instanceof SocketTimeoutException;
        }
    }

    private static HttpResponse<String> sendRequest(String method, String path, String token, int bodyLength)
            throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://" + ADDRESS + path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(new byte[bodyLength]));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
