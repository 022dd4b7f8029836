package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.slf4j.LoggerFactory;

/** Finds the handler of a request, checks its bearer token, and turns exceptions into {@code {"error": message}}. */
public final class Router {
    private static final Map<String, String> DEFAULT_HEADERS = Map.of(
            "Cache-Control", "no-store",
            "Content-Security-Policy", "default-src 'none'; frame-ancestors 'none'",
            "X-Content-Type-Options", "nosniff");

    /** Runs on an HTTP thread and may block. An {@link InvalidInputException} becomes status 400. */
    @FunctionalInterface
    public interface Handler {
        Response handleRequest(HttpCall request) throws IOException;
    }

    private record Route(String method, String template, Pattern path, Access access, Handler handler) {}

    private final List<Route> routes = new ArrayList<>();
    private final Function<String, Optional<Principal>> authenticator;

    private final Function<String, Optional<Principal>> forwardingAuthenticator;

    /** {@code authenticator} returns the holder of a token. */
    public Router(Function<String, Optional<Principal>> authenticator) {
        this(authenticator, authenticator);
    }

    /** {@code forwardingAuthenticator} is for the routes with {@link Access#FORWARDED}. */
    public Router(
            Function<String, Optional<Principal>> authenticator,
            Function<String, Optional<Principal>> forwardingAuthenticator) {
        this.forwardingAuthenticator = forwardingAuthenticator;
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

    /** Tells {@code authenticationListener} of a valid token before the handler runs. */
    Response createResponse(
            ClassicHttpRequest message, Consumer<Principal> authenticationListener, HttpCall.ClientProbe probe)
            throws IOException {
        Response response = runHandler(message, authenticationListener, probe);
        Map<String, String> headers = new HashMap<>(DEFAULT_HEADERS);
        headers.putAll(response.headers());
        return new Response(response.status(), headers, response.body());
    }

    private Response runHandler(
            ClassicHttpRequest message, Consumer<Principal> authenticationListener, HttpCall.ClientProbe probe)
            throws IOException {
        try {
            return routeRequest(message, authenticationListener, probe);
        } catch (HttpException e) {
            Response error = Response.createError(e.getStatus(), String.valueOf(e.getMessage()));
            return e.getStatus() == HTTP_UNAUTHORIZED ? error.withHeader("WWW-Authenticate", "Bearer") : error;
        } catch (InvalidInputException e) {
            return Response.createError(HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(Router.class).error("a request for {} failed", message.getPath(), e);
            return Response.createError(HTTP_INTERNAL_ERROR, "internal error; the node's log has the cause");
        }
    }

    private Response routeRequest(
            ClassicHttpRequest message, Consumer<Principal> authenticationListener, HttpCall.ClientProbe probe)
            throws IOException {
        String path = String.valueOf(HttpCall.parseTarget(message).getPath());
        String method = message.getMethod().equals("HEAD") ? "GET" : message.getMethod();
        List<String> allowedMethods = new ArrayList<>();
        for (Route route : routes) {
            Matcher matcher = route.path().matcher(path);
            if (matcher.matches()) {
                if (route.method().equals(method)) {
                    Principal principal =
                            route.access() == Access.PUBLIC ? null : authorizeRequest(message, route.access());
                    if (principal != null) {
                        authenticationListener.accept(principal);
                    }
                    return route.handler().handleRequest(new HttpCall(message, matcher, principal, probe));
                }
                allowedMethods.add(route.method());
            }
        }
        if (path.startsWith("/api/")) {
            authorizeRequest(message, Access.AUTHENTICATED);
        }
        if (allowedMethods.isEmpty()) {
            throw new HttpException(HTTP_NOT_FOUND, "no resource has this path");
        }
        String allowed = String.join(", ", allowedMethods);
        return Response.createError(HTTP_BAD_METHOD, "this resource supports " + allowed)
                .withHeader("Allow", allowed);
    }

    private Principal authorizeRequest(ClassicHttpRequest message, Access access) {
        String token = HttpCall.findBearerToken(message);
        if (token == null) {
            throw new HttpException(HTTP_UNAUTHORIZED, "the header 'Authorization: Bearer TOKEN' is required");
        }
        Principal principal = (access == Access.FORWARDED ? forwardingAuthenticator : authenticator)
                .apply(token)
                .orElseThrow(() -> new HttpException(HTTP_UNAUTHORIZED, "the token is not valid for this cluster"));
        if (!access.allowsRole(principal.role())) {
            throw new HttpException(HTTP_FORBIDDEN, principal + " may not use this resource");
        }
        return principal;
    }
}
