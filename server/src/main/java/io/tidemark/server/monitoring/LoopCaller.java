package io.tidemark.server.monitoring;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.tidemark.server.http.HttpException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Lets an HTTP thread read state that belongs to the event loop. */
public record LoopCaller(Executor loop) {
    private static final int TIMEOUT_SECONDS = 5;

    /** Runs {@code reader} on the loop and waits for its result, or ends the request with status 503. */
    public <T> T readOnLoop(Supplier<T> reader) {
        return awaitOnLoop(() -> CompletableFuture.completedFuture(reader.get()));
    }

    /** Like {@link #readOnLoop}, for a result that the loop completes later. */
    public <T> T awaitOnLoop(Supplier<CompletableFuture<T>> starter) {
        try {
            return CompletableFuture.completedFuture(starter)
                    .thenComposeAsync(Supplier::get, loop)
                    .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException) {
                throw new HttpException(
                        HTTP_UNAVAILABLE, "the event loop did not respond within " + TIMEOUT_SECONDS + " s");
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
