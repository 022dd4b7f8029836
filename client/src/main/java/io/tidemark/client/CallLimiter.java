package io.tidemark.client;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits the sequences of calls that one client has in progress at each group. A node serves a member's calls one at a time, so without a
 * limit the second call of a sequence waits behind the first calls of all others. Thread-safe.
 */
public final class CallLimiter {
    private static final int MAX_CONCURRENT_COUNT = 16;

    /** The completions of each group's latest sequences, oldest first. */
    private final Map<Integer, Queue<CompletableFuture<Boolean>>> completionsByGroup = new HashMap<>();

    /** Starts {@code sequence} once an earlier one has made room, or after {@code maxWait}. */
    <T> CompletableFuture<T> runSequence(int group, Duration maxWait, Supplier<CompletableFuture<T>> sequence) {
        var completion = new CompletableFuture<Boolean>();
        return addCompletion(group, completion)
                .copy()
                .completeOnTimeout(true, maxWait.toNanos(), TimeUnit.NANOSECONDS)
                .thenCompose(unused -> sequence.get())
                .whenComplete((result, error) -> completion.complete(true));
    }

    /** Returns a view of {@code caller} in which each call is a sequence. */
    AdminCaller wrapCaller(AdminCaller caller, Duration maxWait) {
        return new AdminCaller() {
            @Override
            public GroupLayout getLayout() {
                return caller.getLayout();
            }

            @Override
            public <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout) {
                return runSequence(group, maxWait, () -> caller.call(group, request, timeout));
            }
        };
    }

    /** Returns the completion that the new sequence must wait for. */
    private synchronized CompletableFuture<Boolean> addCompletion(int group, CompletableFuture<Boolean> completion) {
        var completions = completionsByGroup.computeIfAbsent(group, unused -> new ArrayDeque<>());
        completions.add(completion);
        return completions.size() > MAX_CONCURRENT_COUNT
                ? completions.remove()
                : CompletableFuture.completedFuture(true);
    }
}
