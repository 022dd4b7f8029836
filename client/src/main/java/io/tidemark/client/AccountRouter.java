package io.tidemark.client;

import io.tidemark.client.core.Directory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request to its account's current gateway. While an account moves, its requests wait here in their order. A request
 * is sent again only if a gateway has refused it as {@code ACCOUNT_MOVED}, so none is applied twice. Thread-safe.
 */
final class AccountRouter {
    /** Fails an attempt that its gateway has not applied. */
    static final class AccountMovedException extends Exception {
        private static final long serialVersionUID = 1;

        AccountMovedException() {
            super("the account is moving", null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        }
    }

    /** The arrival of the account ends the wait earlier, unless it has preceded the session. */
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int NOT_SENT = -1;

    private static final class Request<T> {
        final CompletableFuture<T> response = new CompletableFuture<>();
        final long submitTimeNs = System.nanoTime();
        final Function<Directory.Account, CompletableFuture<T>> sender;
        final boolean isNewOrder;

        /** The gateway that has the request. */
        int gateway = NOT_SENT;

        boolean isRetracted;

        Request(Function<Directory.Account, CompletableFuture<T>> sender, boolean isNewOrder) {
            this.sender = sender;
            this.isNewOrder = isNewOrder;
        }
    }

    /** The unanswered requests of one account, in their order. */
    private static final class Route {
        final Set<Request<?>> requests = new LinkedHashSet<>();

        /** As of the latest attempt. */
        Directory.Account account;

        /** While the route waits, the only request that has been sent again. Its response lets the others follow. */
        @Nullable
        Request<?> probe;

        long retryTimeNs = System.nanoTime();

        Route(Directory.Account account) {
            this.account = account;
        }
    }

    private final DirectoryCache directory;
    private final long timeoutNs;
    private final Map<Integer, Route> routesByAccount = new HashMap<>();
    private final Set<Route> waitingRoutes = new LinkedHashSet<>();

    /** The completions that wait for the end of the lock, because they run the caller's code. */
    private final List<Runnable> completions = new ArrayList<>();

    private @Nullable IOException closeError;
    private boolean hasRetried;

    AccountRouter(DirectoryCache directory, Duration timeout) {
        this.directory = directory;
        timeoutNs = timeout.toNanos();
    }

    /** {@code sender} makes one attempt at the gateway of the account that it is given. */
    <T> CompletableFuture<T> submitRequest(
            Directory.Account account, boolean isNewOrder, Function<Directory.Account, CompletableFuture<T>> sender) {
        var request = new Request<>(sender, isNewOrder);
        runLocked(() -> {
            Route route = routesByAccount.computeIfAbsent(account.index(), index -> new Route(account));
            if (!route.requests.isEmpty()
                    && route.account.moveCount() != findCurrent(route).moveCount()) {
                waitingRoutes.add(route);
            }
            route.requests.add(request);
            if (closeError != null || !waitingRoutes.contains(route)) {
                sendRequest(route, request);
            }
        });
        return request.response;
    }

    /** Sends or expires the requests that wait. Returns whether the directory may be outdated. */
    boolean pollRoutes() {
        long nowNs = System.nanoTime();
        runLocked(() -> {
            hasRetried = false;
            List.copyOf(waitingRoutes).forEach(route -> pollRoute(route, nowNs));
        });
        return hasRetried;
    }

    /** Stops waiting for the responses of {@code lostGateway} to the requests of {@code account}, which has left it. */
    void abandonRequests(Directory.Account account, int lostGateway) {
        var error = new OutcomeUnknownException(
                "account " + account.name() + " has moved from the lost gateway " + lostGateway, null);
        runLocked(() -> Optional.ofNullable(routesByAccount.get(account.index()))
                .ifPresent(route -> failRequests(route, request -> request.gateway == lostGateway, error)));
    }

    /** Sends no new order of the selected accounts again. */
    void retractOrders(Predicate<Directory.Account> isSelected) {
        runLocked(() -> {
            for (Route route : routesByAccount.values()) {
                if (isSelected.test(route.account)) {
                    route.requests.forEach(request -> request.isRetracted = request.isNewOrder);
                }
            }
        });
    }

    void close(IOException error) {
        runLocked(() -> {
            closeError = error;
            List.copyOf(waitingRoutes)
                    .forEach(route -> failRequests(route, request -> request.gateway == NOT_SENT, error));
        });
    }

    private void pollRoute(Route route, long nowNs) {
        Request<?> first = route.requests.stream()
                .filter(request -> request.gateway == NOT_SENT)
                .findFirst()
                .orElse(null);
        if (first != null && nowNs - first.submitTimeNs >= timeoutNs) {
            failRequests(
                    route,
                    request -> request.gateway == NOT_SENT && nowNs - request.submitTimeNs >= timeoutNs,
                    createMovingError(route));
        } else if (first != null && route.requests.stream().allMatch(request -> request.gateway == NOT_SENT)) {
            boolean hasMoved = findCurrent(route).moveCount() != route.account.moveCount();
            if (hasMoved || nowNs - route.retryTimeNs >= 0) {
                hasRetried |= !hasMoved;
                route.probe = first;
                sendRequest(route, first);
            }
        } else if (route.requests.isEmpty()) {
            waitingRoutes.remove(route);
        }
    }

    private <T> void sendRequest(Route route, Request<T> request) {
        if (request.isRetracted) {
            failRequest(route, request, new RequestNotSentException("cancelAtEngines retracted the order", null));
            return;
        }
        route.account = findCurrent(route);
        request.gateway = route.account.gateway();
        var unused = request.sender
                .apply(route.account)
                .whenComplete((result, error) -> runLocked(() -> onAttemptEnded(route, request, result, error)));
    }

    private <T> void onAttemptEnded(Route route, Request<T> request, @Nullable T result, @Nullable Throwable error) {
        if (!route.requests.contains(request)) {
            return;
        }
        if (error instanceof AccountMovedException && closeError == null) {
            request.gateway = NOT_SENT;
            route.probe = null;
            route.retryTimeNs = System.nanoTime() + RETRY_DELAY_NS;
            waitingRoutes.add(route);
        } else if (error != null) {
            failRequest(
                    route,
                    request,
                    error instanceof AccountMovedException ? Objects.requireNonNull(closeError) : error);
        } else {
            if (request.isNewOrder && waitingRoutes.contains(route)) {
                // The account has arrived between two requests, and an earlier one must not follow this order.
                route.requests.stream()
                        .takeWhile(earlier -> earlier != request)
                        .filter(earlier -> earlier.gateway == NOT_SENT)
                        .toList()
                        .forEach(earlier -> failRequest(route, earlier, createMovingError(route)));
            }
            route.requests.remove(request);
            completions.add(() -> request.response.complete(result));
            if (route.probe == request) {
                route.probe = null;
                waitingRoutes.remove(route);
                List.copyOf(route.requests).forEach(waiting -> sendRequest(route, waiting));
            }
        }
    }

    private void failRequests(Route route, Predicate<Request<?>> isSelected, Throwable error) {
        route.requests.stream().filter(isSelected).toList().forEach(request -> failRequest(route, request, error));
    }

    private void failRequest(Route route, Request<?> request, Throwable error) {
        route.requests.remove(request);
        completions.add(() -> request.response.completeExceptionally(error));
    }

    private Directory.Account findCurrent(Route route) {
        return Objects.requireNonNull(directory.getDirectory().findAccount(route.account.index()));
    }

    private static RequestNotSentException createMovingError(Route route) {
        return new RequestNotSentException("account " + route.account.name() + " is moving to another gateway", null);
    }

    /** Each thread runs the completions that it has caused, so that a response completes on the I/O thread. */
    private void runLocked(Runnable action) {
        if (Thread.holdsLock(this)) {
            action.run();
            return;
        }
        List<Runnable> dueCompletions;
        synchronized (this) {
            action.run();
            dueCompletions = List.copyOf(completions);
            completions.clear();
        }
        dueCompletions.forEach(Runnable::run);
    }
}
