package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Finds the handler of a request, checks its bearer token, and turns exceptions into {@code {"error": message}}. */
public final class Router implements HttpHandler {
    private static final Map<String, String> DEFAULT_HEADERS = Map.of(
            "Cache-Control", "no-store",
            "Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'",
            "X-Content-Type-Options", "nosniff");

    /** Runs on an HTTP thread and may block. An {@link InvalidInputException} becomes status 400. */
    @FunctionalInterface
    public interface Handler {
        Response handleRequest(Request request) throws IOException;
    }

    private record Route(String method, String template, Pattern path, Access access, Handler handler) {}

    private final List<Route> routes = new ArrayList<>();
    private final ExchangeThreads threads = new ExchangeThreads();
    private final Function<String, Optional<Principal>> authenticator;

    /** {@code authenticator} returns the holder of a token. */
    public Router(Function<String, Optional<Principal>> authenticator) {
        this.authenticator = authenticator;
    }

    /** Adds a route such as {@code /api/v1/members/{member}}. Must be called before the listener starts. */
    public void addRoute(String method, String pathTemplate, Access access, Handler handler) {
        String expression = Pattern.quote(pathTemplate).replaceAll("\\{(\\p{Alpha}+)}", "\\\\E(?<$1>[^/]+)\\\\Q");
        routes.add(new Route(method, pathTemplate, Pattern.compile(expression), access, handler));
    }

    /** Lists the routes in the form {@code GET /api/v1/members/{member}}. */
    public List<String> listRoutes() {
        return routes.stream()
                .map(route -> route.method() + " " + route.template())
                .toList();
    }

    /** Returns the executor on which {@link #handle} must run. */
    Executor getExecutor() {
        return threads;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = createResponse(exchange);
            DEFAULT_HEADERS.forEach(exchange.getResponseHeaders()::set);
            response.headers().forEach(exchange.getResponseHeaders()::set);
            boolean hasBody =
                    response.body().length > 0 && !exchange.getRequestMethod().equals("HEAD");
            exchange.sendResponseHeaders(response.status(), hasBody ? response.body().length : -1);
            if (hasBody) {
                exchange.getResponseBody().write(response.body());
                exchange.getResponseBody().flush();
            }
            // Closing the exchange would swallow a failure to drain the body, and the dead connection would still count
            // toward the server's limit.
            exchange.getRequestBody().close();
        }
    }

    private Response createResponse(HttpExchange exchange) throws IOException {
        try {
            return routeRequest(exchange);
        } catch (HttpException e) {
            Response error = Response.createError(e.getStatus(), String.valueOf(e.getMessage()));
            return e.getStatus() == HTTP_UNAUTHORIZED ? error.withHeader("WWW-Authenticate", "Bearer") : error;
        } catch (InvalidInputException e) {
            return Response.createError(HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(Router.class)
                    .error("a request for {} failed", exchange.getRequestURI().getRawPath(), e);
            return Response.createError(HTTP_INTERNAL_ERROR, "internal error; the node's log has the cause");
        }
    }

    private Response routeRequest(HttpExchange exchange) throws IOException {
        String path = String.valueOf(exchange.getRequestURI().getPath());
        String method = exchange.getRequestMethod().equals("HEAD") ? "GET" : exchange.getRequestMethod();
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Matcher matcher = route.path().matcher(path);
            if (matcher.matches()) {
                if (route.method().equals(method)) {
                    Principal principal =
                            route.access() == Access.PUBLIC ? null : authorizeRequest(exchange, route.access());
                    var request = new Request(exchange, matcher, principal);
                    return principal == null
                            ? route.handler().handleRequest(request)
                            : threads.runAuthenticated(route.handler(), request);
                }
                allowedMethods.add(route.method());
            }
        }
        if (path.startsWith("/api/")) {
            authorizeRequest(exchange, Access.AUTHENTICATED);
        }
        if (allowedMethods.isEmpty()) {
            throw new HttpException(HTTP_NOT_FOUND, "no resource has this path");
        }
        String allowed = String.join(", ", allowedMethods);
        return Response.createError(HTTP_BAD_METHOD, "this resource supports " + allowed)
                .withHeader("Allow", allowed);
    }

    private Principal authorizeRequest(HttpExchange exchange, Access access) {
        String token = Request.findBearerToken(exchange);
        if (token == null) {
            throw new HttpException(HTTP_UNAUTHORIZED, "the header 'Authorization: Bearer TOKEN' is required");
        }
        Principal principal = authenticator
                .apply(token)
                .orElseThrow(() -> new HttpException(HTTP_UNAUTHORIZED, "the token is not valid for this cluster"));
        if (!access.allowsRole(principal.role())) {
            throw new HttpException(HTTP_FORBIDDEN, principal + " may not use this resource");
        }
        return principal;
    }
}
