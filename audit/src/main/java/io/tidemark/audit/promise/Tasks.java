package io.tidemark.audit.promise;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Waits for checks that run on other threads. */
public final class Tasks {
    private Tasks() {}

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
