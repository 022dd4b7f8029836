package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.net.httpserver.HttpExchange;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.Principal;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** An HTTP request that has matched a route and passed its access check. */
public final class Request {
    public static final int MAX_BODY_LENGTH = AdminCodec.MAX_REQUEST_LENGTH;

    private static final String BEARER_PREFIX = "Bearer ";

    private final HttpExchange exchange;
    private final Matcher path;
    private final @Nullable Principal principal;

    Request(HttpExchange exchange, Matcher path, @Nullable Principal principal) {
        this.exchange = exchange;
        this.path = path;
        this.principal = principal;
    }

    public Principal getPrincipal() {
        return requireNonNull(principal, "a public route has no principal");
    }

    /** Returns the bearer token, with which a handler can call other nodes on the user's behalf. */
    public String getToken() {
        return requireNonNull(findBearerToken(exchange), "a public route has no token");
    }

    /** Returns the path segment that the route's template calls {@code {name}}. */
    public String getPathParameter(String name) {
        return path.group(name);
    }

    public Map<String, String> getQueryParameters() {
        Map<String, String> parameters = new LinkedHashMap<>();
        String query = exchange.getRequestURI().getRawQuery();
        if (query != null && !query.isEmpty()) {
            for (String parameter : query.split("&", 0)) {
                String[] parts = parameter.split("=", 2);
                parameters.put(
                        URLDecoder.decode(parts[0], UTF_8),
                        parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8));
            }
        }
        return parameters;
    }

    public @Nullable String findHeader(String name) {
        return exchange.getRequestHeaders().getFirst(name);
    }

    /** Reads the body, or ends the request with status 413 if it is longer than {@link #MAX_BODY_LENGTH}. */
    public byte[] readBody() throws IOException {
        byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_LENGTH + 1);
        if (body.length > MAX_BODY_LENGTH) {
            throw new HttpException(
                    HTTP_ENTITY_TOO_LARGE, "the request body exceeds the limit of " + MAX_BODY_LENGTH + " bytes");
        }
        return body;
    }

    static @Nullable String findBearerToken(HttpExchange exchange) {
        String header = exchange.getRequestHeaders().getFirst("Authorization");
        boolean isBearer = header != null && header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
        return isBearer ? header.substring(BEARER_PREFIX.length()).strip() : null;
    }
}
