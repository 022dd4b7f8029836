package io.tidemark.server.api.call;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidemark.server.http.Response;
import org.jspecify.annotations.Nullable;

/**
 * Marks the response to a request whose key or transfer id was already used, and which therefore changed nothing.
 *
 * @param firstTimeUs the Unix time at which the first request was decided, or null if that is not stored
 * @param superseded whether a later command has changed what the first request set
 */
public record Repetition(@Nullable Long firstTimeUs, boolean superseded) {
    record Body(
            @JsonUnwrapped Object result,
            @JsonInclude(Include.NON_NULL) @Nullable Repetition repetition) {}

    /** {@code repetition} is null for a first request. */
    public static Response createResponse(int status, Object result, @Nullable Repetition repetition) {
        return Response.createJson(status, new Body(result, repetition));
    }
}
