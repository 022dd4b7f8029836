package io.tidemark.audit.promise;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Waits for checks that run on other threads. */
public final class Tasks {
    private Tasks() {}

    /** Applies {@code task} to 0 to {@code count - 1} in parallel. Of several exceptions, it throws that of the lowest index. */
    public static <T> List<T> mapInParallel(int count, IntFunction<T> task) {
        ExecutorService executor =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
        try {
            // The last groups, the shards and the engines, take longest, so they start first.
            Deque<CompletableFuture<T>> results = new ArrayDeque<>();
            IntStream.range(0, count)
                    .forEach(index -> results.addFirst(
                            CompletableFuture.supplyAsync(() -> task.apply(count - 1 - index), executor)));
            return results.stream().map(Tasks::awaitResult).toList();
        } finally {
            executor.shutdownNow();
        }
    }

    /** Returns the result of {@code task}, or throws its own exception, such as a {@link Violation}. */
    public static <T> T awaitResult(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof Error error) {
                throw error;
            }
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
