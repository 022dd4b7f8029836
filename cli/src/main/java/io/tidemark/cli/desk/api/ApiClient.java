package io.tidemark.cli.desk.api;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.api.ApiRouter;
import io.tidemark.server.api.ChangeRoutes;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the HTTP API of the first node that answers. Every request is idempotent, so it may go to several in turn. */
public final class ApiClient {
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    /** Exceeds the time for which a node waits for a withdrawal. */
    private static final int RESPONSE_TIMEOUT_MS = 60_000;

    private static final JsonMapper JSON = new JsonMapper();

    private final List<URI> nodes;
    private final String token;
    private final @Nullable SSLSocketFactory tlsSockets;

    ApiClient(List<URI> nodes, String token, @Nullable SSLContext tlsContext) {
        this.nodes = nodes;
        this.token = token;
        tlsSockets = tlsContext == null ? null : tlsContext.getSocketFactory();
    }

    private ApiClient(ApiClient source, String token) {
        nodes = source.nodes;
        this.token = token;
        tlsSockets = source.tlsSockets;
    }

    public ApiClient withToken(String otherToken) {
        return new ApiClient(this, otherToken);
    }

    /** Acts as the cluster's first operator. It prefers the ledger's nodes, for which no order waits. */
    public static ApiClient create(ClusterDirectory cluster) {
        return new ApiClient(
                listNodeUrls(cluster.topology()),
                cluster.readCredentials().getFirstToken(UserRole.OPERATOR),
                cluster.topology().createClientTlsContext());
    }

    /** Joins {@code segments} to a path under the API's prefix, and escapes them. */
    public static String formatPath(Object... segments) {
        return Stream.of(segments)
                .map(segment -> "/" + escapeText(segment.toString()))
                .collect(Collectors.joining());
    }

    /** Returns {@code path} with a further query parameter, or unchanged if {@code value} is null. */
    public static String addParameter(String path, String name, @Nullable Object value) {
        return value == null
                ? path
                : path + (path.contains("?") ? "&" : "?") + name + "=" + escapeText(value.toString());
    }

    /** Returns {@code member}, or if that is null the caller's member, which is null for a user of the exchange. */
    public @Nullable String findMember(@Nullable String member) throws IOException {
        if (member != null) {
            Bounds.checkIdentifier("member", member);
            return member;
        }
        return readJson("/user").path("member").stringValue(null);
    }

    public JsonNode readJson(String path) throws IOException {
        return parseJson(readBytes(path));
    }

    /** Throws an {@link IOException} if the outcome may be unknown. Any other exception means that nothing changed. */
    public JsonNode sendChange(String method, String path, String key, Object body) throws IOException {
        return sendChange(method, path, key, body, Map.of());
    }

    JsonNode sendChange(String method, String path, String key, Object body, Map<String, String> extraHeaders)
            throws IOException {
        Map<String, String> headers = new HashMap<>(extraHeaders);
        headers.put(ChangeRoutes.KEY_HEADER, key);
        headers.put("Content-Type", "application/json");
        return parseJson(sendRequest(method, path, headers, AdminJson.write(body)));
    }

    public byte[] readBytes(String path) throws IOException {
        return sendRequest("GET", path, Map.of(), new byte[0]);
    }

    /** Follows the pages of a list until it has {@code maxRowCount} rows. */
    public List<JsonNode> readRows(String path, int maxRowCount) throws IOException {
        return readRows(path, maxRowCount, page -> {});
    }

    public List<JsonNode> readRows(String path, int maxRowCount, Consumer<JsonNode> pageListener) throws IOException {
        List<JsonNode> rows = new ArrayList<>();
        String cursor = null;
        do {
            JsonNode page = readJson(addParameter(path, "cursor", cursor));
            pageListener.accept(page);
            page.get("rows").forEach(rows::add);
            cursor = page.hasNonNull("next_cursor") ? page.get("next_cursor").asString() : null;
        } while (cursor != null && rows.size() < maxRowCount);
        return rows.subList(0, Math.min(rows.size(), maxRowCount));
    }

    /** Returns the first node that reports ready, or the first node if none does. */
    public URI selectNode() {
        return nodes.size() == 1
                ? nodes.get(0)
                : nodes.stream().filter(this::isReady).findFirst().orElse(nodes.get(0));
    }

    private byte[] sendRequest(String method, String path, Map<String, String> headers, byte[] body)
            throws IOException {
        try {
            return sendToNode(selectNode(), method, path, headers, body);
        } catch (IOException nodeFailure) {
            URI node = selectNode();
            try {
                return sendToNode(node, method, path, headers, body);
            } catch (IOException error) {
                error.addSuppressed(nodeFailure);
                throw new IOException(node + ": " + error.getMessage(), error);
            } catch (InvalidInputException | CommandFailedException refusal) {
                if (method.equals("GET") || nodeFailure instanceof ConnectException) {
                    throw refusal;
                }
                // A refusal of the repetition says nothing about the first request.
                throw new IOException(
                        "the first attempt failed (" + nodeFailure.getMessage() + "), and the second was refused ("
                                + refusal.getMessage() + ")",
                        refusal);
            }
        }
    }

    private byte[] sendToNode(URI node, String method, String path, Map<String, String> headers, byte[] body)
            throws IOException {
        HttpURLConnection connection = openConnection(node.resolve(ApiRouter.PREFIX + path), RESPONSE_TIMEOUT_MS);
        connection.setRequestMethod(method);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        headers.forEach(connection::setRequestProperty);
        if (body.length > 0) {
            connection.setDoOutput(true);
            // Without streaming, HttpURLConnection repeats a request whose connection closes, and hides the first
            // attempt.
            connection.setFixedLengthStreamingMode(body.length);
            try (OutputStream output = connection.getOutputStream()) {
                output.write(body);
            }
        }
        return readResponse(connection);
    }

    private static byte[] readResponse(HttpURLConnection connection) throws IOException {
        int status = connection.getResponseCode();
        if (status == HTTP_OK || status == HTTP_ACCEPTED) {
            try (InputStream input = connection.getInputStream()) {
                return input.readAllBytes();
            }
        }
        // A streamed request has no error stream after status 401.
        String message = (status == HTTP_UNAUTHORIZED ? "the token is invalid: " : "") + "HTTP status " + status;
        try (InputStream input = connection.getErrorStream()) {
            if (input != null && "application/json".equals(connection.getContentType())) {
                JsonNode error = parseJson(input.readAllBytes());
                message = Repetitions.formatPrefix(error) + error.path("error").asString(message);
            }
        }
        if (status >= HTTP_INTERNAL_ERROR) {
            throw new IOException(message);
        }
        if (status == HTTP_UNAUTHORIZED) {
            throw new InvalidTokenException(message);
        }
        throw status == HTTP_BAD_REQUEST || status == HTTP_NOT_FOUND
                ? new InvalidInputException(message)
                : new CommandFailedException(message);
    }

    private static JsonNode parseJson(byte[] response) throws IOException {
        try {
            return JSON.readValue(response, JsonNode.class);
        } catch (JacksonException error) {
            throw new IOException("the response is not valid JSON: " + error.getOriginalMessage(), error);
        }
    }

    private boolean isReady(URI node) {
        try (InputStream input =
                openConnection(node.resolve("/ready"), CONNECT_TIMEOUT_MS).getInputStream()) {
            return input.readAllBytes().length > 0;
        } catch (IOException notReady) {
            return false;
        }
    }

    private HttpURLConnection openConnection(URI url, int responseTimeoutMs) throws IOException {
        var connection = (HttpURLConnection) url.toURL().openConnection();
        if (tlsSockets != null && connection instanceof HttpsURLConnection tlsConnection) {
            tlsConnection.setSSLSocketFactory(tlsSockets);
        }
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout(CONNECT_TIMEOUT_MS);
        connection.setReadTimeout(responseTimeoutMs);
        return connection;
    }

    private static List<URI> listNodeUrls(Topology topology) {
        String scheme = topology.tlsDirectory() == null ? "http://" : "https://";
        return topology.nodes().stream()
                .sorted(Comparator.comparingInt(ReplicaDefinition::id).reversed())
                .map(node -> URI.create(scheme + node.httpAddress()))
                .toList();
    }

    private static String escapeText(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
