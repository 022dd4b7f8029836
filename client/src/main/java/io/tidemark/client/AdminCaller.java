package io.tidemark.client;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends admin requests and queries to the leader of any group. Thread-safe. */
public interface AdminCaller {
    GroupLayout getLayout();

    /**
     * Sends {@code request}, again after a failover. The future fails with an {@code InvalidInputException} if the
     * request is invalid or not authorized, and with an {@link OutcomeUnknownException} after {@code timeout}.
     */
    <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout);

    /** Like {@link #call}, but it also fails as soon as {@code group} is known to be unavailable. */
    default <R> CompletableFuture<R> callIfAvailable(int group, AdminRequest<R> request, Duration timeout) {
        return call(group, request, timeout);
    }
}
