package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.http.Access;
import io.tidemark.server.http.HttpCall;
import io.tidemark.server.http.Response;
import io.tidemark.server.http.Router;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Adds the routes under {@link #PREFIX}. Each class of request has its own concurrency limit, and a kill switch or
 * a cancel has none, so that no number of slow queries or withdrawals can delay it.
 */
public final class ApiRouter {
    public static final String PREFIX = "/api/v1";

    private static final int HTTP_TOO_MANY_REQUESTS = 429;

    @FunctionalInterface
    interface Operation {
        Response handleCall(ApiCall call) throws IOException;
    }

    private final ConcurrencyLimit memberQueries =
            new ConcurrencyLimit("queries of members", 8, /* isDividedAmongUsers= */ true);
    private final ConcurrencyLimit deskQueries = new ConcurrencyLimit("queries", 24, /* isDividedAmongUsers= */ false);
    private final ConcurrencyLimit changes = new ConcurrencyLimit("changes", 24, /* isDividedAmongUsers= */ false);
    private final Router router;
    private final UserSessions sessions;

    private ApiRouter(Router router, UserSessions sessions) {
        this.router = router;
        this.sessions = sessions;
    }

    public static void addRoutes(Router router, UserSessions sessions) {
        var api = new ApiRouter(router, sessions);
        QueryRoutes.addRoutes(api);
        ArchiveRoutes.addRoutes(api);
        ChangeRoutes.addRoutes(api);
        ListingRoutes.addRoutes(api);
        CancelRoutes.addRoutes(api);
        new OverviewRoutes(sessions.getTopology()).addRoutes(api);
    }

    void addQuery(String path, Access access, Operation operation) {
        router.addRoute("GET", PREFIX + path, access, request -> {
            boolean isMember = request.getPrincipal().role() == UserRole.MEMBER;
            return runWithinLimit(isMember ? memberQueries : deskQueries, request, operation);
        });
    }

    void addChange(String method, String path, Operation operation) {
        router.addRoute(method, PREFIX + path, Access.OPERATOR, request -> runWithinLimit(changes, request, operation));
    }

    void addUrgentChange(String method, String path, Access access, Operation operation) {
        router.addRoute(method, PREFIX + path, access, request -> runOperation(request, operation));
    }

    private Response runWithinLimit(ConcurrencyLimit limit, HttpCall request, Operation operation) {
        String user = request.getPrincipal().name();
        String message = limit.tryAcquirePermit(user);
        if (message != null) {
            return Response.createError(HTTP_TOO_MANY_REQUESTS, message).withHeader("Retry-After", "1");
        }
        try {
            return runOperation(request, operation);
        } finally {
            limit.releasePermit(user);
        }
    }

    private Response runOperation(HttpCall request, Operation operation) {
        try {
            return sessions.runAction(
                    request.getToken(), session -> operation.handleCall(new ApiCall(request, session)));
        } catch (IOException | UncheckedIOException error) {
            return Response.createError(HTTP_UNAVAILABLE, String.valueOf(error.getMessage()));
        }
    }
}
