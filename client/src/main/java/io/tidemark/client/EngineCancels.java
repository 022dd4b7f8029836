package io.tidemark.client;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.base.InvalidInputException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Cancels the orders of a member or an account at all engines, without a gateway or a ledger shard. */
public final class EngineCancels {
    /** Covers several failovers of an engine. */
    private static final Duration ENGINE_TIMEOUT = Duration.ofSeconds(10);

    /** A healthy gateway acknowledges within two commits. A lost one must not delay the result. */
    private static final long GATEWAY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The time from an engine's response to the arrival of a cancel that may be abandoned. */
    private static final Duration INITIAL_VALIDITY = Duration.ofMillis(250);

    /** The earlier cancels may be waiting for an engine that is lost. */
    private static final Duration MAX_LIMITER_WAIT = Duration.ofSeconds(5);

    private static final Executor POLL_DELAY =
            CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS, Runnable::run);

    private EngineCancels() {}

    public static CompletableFuture<CancelAllResult> cancelAll(
            AdminCaller caller, String member, @Nullable String account) {
        return cancelAll(caller, new CancelRequest.CancelAll(member, account));
    }

    /** The future fails with an {@link OutcomeUnknownException} that names an engine which did not respond. */
    public static CompletableFuture<CancelAllResult> cancelAll(AdminCaller caller, CancelRequest.CancelAll request) {
        return cancelAtEachEngine(
                caller, request.member(), request.account(), engine -> caller.call(engine, request, ENGINE_TIMEOUT));
    }

    /**
     * For a sender that may abandon its request. Sends the cancel to an engine only once that has responded to a query, and
     * {@code abandonmentCheck} has then not thrown. The engine refuses a cancel that arrives late or at another leader, and the
     * sequence starts again. So no cancel applies after it has waited in a queue or a socket for the end of a fault.
     */
    public static CompletableFuture<CancelAllResult> cancelAllUnlessAbandoned(
            AdminCaller caller,
            CallLimiter limiter,
            String member,
            @Nullable String account,
            Runnable abandonmentCheck) {
        // The polls for acknowledgements wait behind the cancels of the other requests.
        return cancelAtEachEngine(
                limiter.wrapCaller(caller, MAX_LIMITER_WAIT),
                member,
                account,
                engine -> limiter.runSequence(
                        engine,
                        MAX_LIMITER_WAIT,
                        () -> cancelWithDeadline(caller, engine, member, account, abandonmentCheck, INITIAL_VALIDITY)));
    }

    /** Doubles {@code validity} after each refusal, so that the cancel also passes a slow link or node. */
    private static CompletableFuture<List<Integer>> cancelWithDeadline(
            AdminCaller caller,
            int engine,
            String member,
            @Nullable String account,
            Runnable abandonmentCheck,
            Duration validity) {
        return caller.call(engine, new AdminRequest.GetLeaderTime(), ENGINE_TIMEOUT)
                .thenCompose(time -> {
                    abandonmentCheck.run();
                    var request = new CancelRequest.CancelAll(member, account, null, time.addDuration(validity));
                    return caller.call(engine, request, ENGINE_TIMEOUT);
                })
                .exceptionallyCompose(error -> isExpiry(error)
                        ? cancelWithDeadline(
                                caller, engine, member, account, abandonmentCheck, validity.multipliedBy(2))
                        : CompletableFuture.failedFuture(error));
    }

    /** {@code error} is the {@code CompletionException} of a dependent stage. */
    private static boolean isExpiry(Throwable error) {
        return error.getCause() instanceof InvalidInputException refusal
                && CancelRequest.CancelAll.EXPIRED_MESSAGE.equals(refusal.getMessage());
    }

    private static CompletableFuture<CancelAllResult> cancelAtEachEngine(
            AdminCaller caller,
            String member,
            @Nullable String account,
            IntFunction<CompletableFuture<List<Integer>>> cancelAtEngine) {
        var query = new CancelRequest.ListAwaitedGateways(member, account);
        List<CompletableFuture<List<Integer>>> calls = caller.getLayout()
                .listGroups(Role.ENGINE)
                .mapToObj(engine -> cancelAtEngine
                        .apply(engine)
                        .thenCompose(gateways ->
                                awaitGateways(caller, engine, query, gateways, System.nanoTime() + GATEWAY_TIMEOUT_NS)))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
                .thenApply(unused -> new CancelAllResult(calls.stream()
                        .flatMap(call -> call.join().stream())
                        .distinct()
                        .sorted()
                        .map(caller.getLayout()::getGroupName)
                        .toList()));
    }

    /** Waits for the acknowledgements, so that an order which the caller places after the result is not cancelled. */
    private static CompletableFuture<List<Integer>> awaitGateways(
            AdminCaller caller, int engine, CancelRequest query, List<Integer> gateways, long deadlineNs) {
        if (gateways.isEmpty() || System.nanoTime() - deadlineNs >= 0) {
            return CompletableFuture.completedFuture(gateways);
        }
        return CompletableFuture.completedFuture(query)
                .thenComposeAsync(request -> caller.call(engine, request, ENGINE_TIMEOUT), POLL_DELAY)
                .thenCompose(remaining -> awaitGateways(caller, engine, query, remaining, deadlineNs));
    }
}
