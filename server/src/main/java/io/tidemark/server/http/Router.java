package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.User;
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
import org.jspecify.annotations.Nullable;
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

    private record Route(
            String method,
            String template,
            Pattern path,
            @Nullable Permission permission,
            Handler handler) {}

    private final List<Route> routes = new ArrayList<>();
    private final Function<String, Optional<User>> authenticator;

    private final Function<String, Optional<User>> forwardingAuthenticator;

    /** {@code authenticator} returns the holder of a token. */
    public Router(Function<String, Optional<User>> authenticator) {
        this(authenticator, authenticator);
    }

    /** {@code forwardingAuthenticator} is for a cancel-all, which the engines check again, and which must work while this replica's group is down. */
    public Router(
            Function<String, Optional<User>> authenticator, Function<String, Optional<User>> forwardingAuthenticator) {
        this.forwardingAuthenticator = forwardingAuthenticator;
        this.authenticator = authenticator;
    }

    /**
     * Adds a route such as {@code /api/v1/members/{member}}. A user needs {@code permission}, for the path's member if it has one. Must be
     * called before the listener starts.
     */
    public void addRoute(String method, String pathTemplate, Permission permission, Handler handler) {
        putRoute(method, pathTemplate, permission, handler);
    }

    /** Adds a {@code GET} route that needs no token. */
    public void addPublicRoute(String pathTemplate, Handler handler) {
        putRoute("GET", pathTemplate, /* permission= */ null, handler);
    }

    private void putRoute(String method, String pathTemplate, @Nullable Permission permission, Handler handler) {
        String expression = Pattern.quote(pathTemplate).replaceAll("\\{(\\p{Alpha}+)}", "\\\\E(?<$1>[^/]+)\\\\Q");
        routes.add(new Route(method, pathTemplate, Pattern.compile(expression), permission, handler));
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
                    User user = null;
                    if (route.permission() != null) {
                        user = authenticateRequest(message, route.permission());
                        checkPermission(
                                user,
                                route.permission(),
                                route.template().contains("{member}") ? matcher.group("member") : user.member());
                        authenticationListener.accept(Principal.createFor(user));
                    }
                    return route.handler().handleRequest(new HttpCall(message, matcher, user, probe));
                }
                allowedMethods.add(route.method());
            }
        }
        if (path.startsWith("/api/")) {
            authenticateRequest(message, Permission.READ_MARKET);
        }
        if (allowedMethods.isEmpty()) {
            throw new HttpException(HTTP_NOT_FOUND, "no resource has this path");
        }
        String allowed = String.join(", ", allowedMethods);
        return Response.createError(HTTP_BAD_METHOD, "this resource supports " + allowed)
                .withHeader("Allow", allowed);
    }

    private User authenticateRequest(ClassicHttpRequest message, Permission permission) {
        String token = HttpCall.findBearerToken(message);
        if (token == null) {
            throw new HttpException(HTTP_UNAUTHORIZED, "the header 'Authorization: Bearer TOKEN' is required");
        }
        return (permission == Permission.CANCEL_ALL ? forwardingAuthenticator : authenticator)
                .apply(token)
                .orElseThrow(() -> new HttpException(HTTP_UNAUTHORIZED, "the token is not valid for this cluster"));
    }

    private static void checkPermission(User user, Permission permission, @Nullable String member) {
        if (!permission.isGrantedTo(user, member)) {
            throw new HttpException(
                    HTTP_FORBIDDEN, user + " may not use this resource: " + permission.describeDenial(user));
        }
    }
}
