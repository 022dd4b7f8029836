package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.User;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.jspecify.annotations.Nullable;

/** An HTTP request that has matched a route and passed its access check. */
public final class HttpCall {
    public static final int MAX_BODY_LENGTH = AdminCodec.MAX_REQUEST_LENGTH;

    /** Holds the longest list of a user's accounts, and a batch of marks of every contract. */
    private static final int MAX_RISK_BODY_LENGTH = 1_000_000;

    private static final int MAX_OTHER_BODY_LENGTH = 60_000;

    @FunctionalInterface
    interface ClientProbe {
        boolean hasClosed() throws IOException;
    }

    private static final String BEARER_PREFIX = "Bearer ";

    private final ClassicHttpRequest message;
    private final Matcher path;
    private final @Nullable User user;
    private final ClientProbe probe;

    HttpCall(ClassicHttpRequest message, Matcher path, @Nullable User user, ClientProbe probe) {
        this.probe = probe;
        this.message = message;
        this.path = path;
        this.user = user;
    }

    /** Returns whether the client has closed its end of the connection. Blocks for 1 ms. */
    public boolean isAbandoned() throws IOException {
        return probe.hasClosed();
    }

    public User getUser() {
        return requireNonNull(user, "a public route has no user");
    }

    /** Returns the bearer token, with which a handler can call other nodes on the user's behalf. */
    public String getToken() {
        return requireNonNull(findBearerToken(message), "a public route has no token");
    }

    /** Returns the path segment that the route's template calls {@code {name}}. */
    public String getPathParameter(String name) {
        return path.group(name);
    }

    public Map<String, String> getQueryParameters() {
        Map<String, String> parameters = new LinkedHashMap<>();
        String query = parseTarget(message).getRawQuery();
        if (query != null && !query.isEmpty()) {
            for (String parameter : query.split("&", 0)) {
                String[] parts = parameter.split("=", 2);
                String name = URLDecoder.decode(parts[0], UTF_8);
                if (parameters.put(name, parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8)) != null) {
                    throw new InvalidInputException("the query parameter " + Decimals.quote(name) + " is repeated");
                }
            }
        }
        return parameters;
    }

    public @Nullable String findHeader(String name) {
        return findHeader(message, name);
    }

    /** Reads the body, or ends the request with status 413 if it exceeds the limit of the user's role. */
    public byte[] readBody() throws IOException {
        int maxLength = switch (getUser().role()) {
            case OPERATOR -> MAX_BODY_LENGTH;
            case RISK, PRICE_FEED -> MAX_RISK_BODY_LENGTH;
            default -> MAX_OTHER_BODY_LENGTH;
        };
        HttpEntity entity = message.getEntity();
        byte[] body = entity == null ? new byte[0] : entity.getContent().readNBytes(maxLength + 1);
        if (body.length > maxLength) {
            throw new HttpException(
                    HTTP_ENTITY_TOO_LARGE, "the request body exceeds the limit of " + maxLength + " bytes");
        }
        return body;
    }

    static URI parseTarget(ClassicHttpRequest message) {
        try {
            return new URI(message.getPath());
        } catch (URISyntaxException error) {
            throw new InvalidInputException("the request target is malformed: " + error.getReason(), error);
        }
    }

    private static @Nullable String findHeader(ClassicHttpRequest message, String name) {
        Header[] headers = message.getHeaders(name);
        if (headers.length > 1) {
            throw new InvalidInputException("the header " + name + " is repeated");
        }
        return headers.length == 0 ? null : headers[0].getValue();
    }

    static @Nullable String findBearerToken(ClassicHttpRequest message) {
        String header = findHeader(message, "Authorization");
        return header != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? header.substring(BEARER_PREFIX.length()).strip()
                : null;
    }
}
