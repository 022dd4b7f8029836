package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Shares a response among all callers for a second, so that the cluster's load does not grow with their number. */
final class CachedOperation implements ApiRouter.Operation {
    private static final long LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

    private final ApiRouter.Operation operation;
    private @Nullable Response response;
    private long responseTimeNs;

    CachedOperation(ApiRouter.Operation operation) {
        this.operation = operation;
    }

    @Override
    public synchronized Response handleCall(ApiCall call) {
        if (response == null || System.nanoTime() - responseTimeNs > LIFETIME_NS) {
            try {
                response = operation.handleCall(call);
            } catch (IOException error) {
                // A failure is shared too. Otherwise each waiting caller would add a timeout of its own.
                response = Response.createError(HTTP_UNAVAILABLE, String.valueOf(error.getMessage()));
            }
            responseTimeNs = System.nanoTime();
        }
        return response;
    }
}
