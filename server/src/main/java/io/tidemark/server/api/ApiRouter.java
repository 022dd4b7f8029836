package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.User;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.api.call.ApiContext;
import io.tidemark.server.api.call.ConcurrencyLimit;
import io.tidemark.server.http.HttpCall;
import io.tidemark.server.http.Response;
import io.tidemark.server.http.Router;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Function;

/**
 * Adds the routes under {@link #PREFIX}. Each class of request has its own concurrency limit, and a kill switch or
 * an operator's cancel has none, so that no number of slow queries or withdrawals can delay it.
 */
public final class ApiRouter {
    public static final String PREFIX = "/api/v1";

    private static final int HTTP_TOO_MANY_REQUESTS = 429;

    @FunctionalInterface
    interface Operation {
        Response handleCall(ApiCall call) throws IOException;
    }

    private final Router router;
    private final ApiContext context;
    private final Endpoint replicaAddress;

    private ApiRouter(Router router, ApiContext context, Endpoint replicaAddress) {
        this.router = router;
        this.context = context;
        this.replicaAddress = replicaAddress;
    }

    /** {@code replicaAddress} is the binary port of the replica that {@code router} belongs to, and {@code userDescriber} reads that replica's state. */
    public static void addRoutes(
            Router router, ApiContext context, Endpoint replicaAddress, Function<User, UserInfo> userDescriber) {
        var api = new ApiRouter(router, context, replicaAddress);
        QueryRoutes.addRoutes(api);
        UsageRoutes.addRoutes(api);
        ArchiveRoutes.addRoutes(api);
        TrailRoutes.addRoutes(api, context.sessions.getTopology());
        ChangeRoutes.addRoutes(api);
        ListingRoutes.addRoutes(api);
        MarkRoutes.addRoutes(api);
        LimitRoutes.addRoutes(api);
        SpreadRoutes.addRoutes(api);
        CorrectionRoutes.addRoutes(api);
        MoveRoutes.addRoutes(api);
        CancelRoutes.addRoutes(api);
        UserRoutes.addRoutes(api, userDescriber);
        new OverviewRoutes(context.sessions.getTopology()).addRoutes(api);
    }

    void addQuery(String path, Permission permission, Operation operation) {
        router.addRoute(
                "GET",
                PREFIX + path,
                permission,
                request -> runWithinLimit(selectLimit(request, context.deskQueries), request, operation));
    }

    /** Adds a change that only operators may make. */
    void addChange(String method, String path, Operation operation) {
        addChange(method, path, Permission.OPERATE, operation);
    }

    void addChange(String method, String path, Permission permission, Operation operation) {
        router.addRoute(
                method,
                PREFIX + path,
                permission,
                request -> runWithinLimit(selectLimit(request, context.changes), request, refuseParameters(operation)));
    }

    void addUrgentChange(String method, String path, Permission permission, Operation operation) {
        router.addRoute(
                method,
                PREFIX + path,
                permission,
                request -> request.getUser().member() != null
                        ? runWithinLimit(context.memberCancels, request, refuseParameters(operation))
                        : runOperation(request, refuseParameters(operation)));
    }

    private ConcurrencyLimit selectLimit(HttpCall request, ConcurrencyLimit exchangeLimit) {
        return switch (request.getUser().role()) {
            case OPERATOR, READ_ONLY, PRICE_FEED -> exchangeLimit;
            case RISK -> context.riskRequests;
            case MEMBER, TRADER, VIEWER -> context.memberQueries;
        };
    }

    /** No change has a query parameter, and one such as {@code dry_run} must not be ignored. */
    private static Operation refuseParameters(Operation operation) {
        return call -> {
            call.checkParameters();
            return operation.handleCall(call);
        };
    }

    private Response runWithinLimit(ConcurrencyLimit limit, HttpCall request, Operation operation) {
        String user = Principal.createFor(request.getUser()).name();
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
            return context.sessions.runAction(
                    request.getToken(),
                    request.getUser(),
                    session -> operation.handleCall(new ApiCall(request, session, replicaAddress)));
        } catch (IOException | UncheckedIOException error) {
            return Response.createError(HTTP_UNAVAILABLE, String.valueOf(error.getMessage()));
        }
    }
}
