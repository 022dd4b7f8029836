package io.tidemark.client;

import io.tidemark.client.core.ClientCore;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The futures of the requests that wait for a response of type {@code T}. Only the I/O thread may call. */
final class PendingRequests<T> {
    /** Queues a request in the core and returns its id, or {@link ClientCore#QUEUE_FULL}. */
    @FunctionalInterface
    interface Sender {
        long send(ClientCore core);
    }

    /** Decides when a request fails with an unknown outcome. */
    @FunctionalInterface
    interface Expiry {
        /** Returns the cause of the failure, or null while the request may still wait after {@code elapsedNs}. */
        @Nullable
        String findCause(long elapsedNs);

        /** Returns the time before which {@link #findCause} returns null. */
        default long getMinWaitNs() {
            return 0;
        }
    }

    /** Fails a request after {@code timeout}. {@code awaitedGroup} describes the group that has not responded. */
    record Timeout(Duration timeout, Supplier<String> awaitedGroup) implements Expiry {
        @Override
        public @Nullable String findCause(long elapsedNs) {
            return elapsedNs < getMinWaitNs()
                    ? null
                    : "no answer within " + timeout.toMillis() + " ms from " + awaitedGroup.get();
        }

        @Override
        public long getMinWaitNs() {
            return timeout.toNanos();
        }
    }

    /** One request from its submission, on any thread, to its response. */
    final class Request {
        final CompletableFuture<T> response = new CompletableFuture<>();
        final long submitTimeNs = System.nanoTime();
        private final int group;
        private final Expiry expiry;
        private final Sender sender;

        private Request(int group, Expiry expiry, Sender sender) {
            this.group = group;
            this.expiry = expiry;
            this.sender = sender;
        }

        private long getElapsedNs(long nowNs) {
            return nowNs - submitTimeNs;
        }

        void sendTo(ClientCore core) {
            try {
                long requestId = sender.send(core);
                if (requestId == ClientCore.QUEUE_FULL) {
                    response.completeExceptionally(
                            new RequestNotSentException("the queue is full for " + core.describeGroup(group), null));
                } else {
                    requestsById.put(requestId, this);
                    limitNextExpiry(this);
                }
            } catch (InvalidInputException error) {
                response.completeExceptionally(error);
            }
        }
    }

    /** Is told of each request whose timeout has expired. */
    @FunctionalInterface
    interface TimeoutListener {
        void onTimeout(int group, long requestId);
    }

    private final Map<Long, Request> requestsById = new LinkedHashMap<>();
    private final long originNs = System.nanoTime();
    /** No request expires earlier, counted from {@link #originNs}. A scan of a long backlog would delay the requests that can still succeed. */
    private long nextExpiryNs = Long.MAX_VALUE;

    /** Any thread may call. */
    Request createRequest(int group, Expiry expiry, Sender sender) {
        return new Request(group, expiry, sender);
    }

    /** Returns the future of the request, unless it has been answered or has timed out. */
    Optional<CompletableFuture<T>> removeRequest(long requestId) {
        return Optional.ofNullable(requestsById.remove(requestId)).map(request -> request.response);
    }

    /** Returns false if further requests have expired than one {@link TimeSlice} allows. */
    boolean expireRequests(long nowNs, TimeoutListener listener) {
        if (nowNs - originNs < nextExpiryNs) {
            return true;
        }
        nextExpiryNs = Long.MAX_VALUE;
        var slice = new TimeSlice();
        for (var entries = requestsById.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<Long, Request> entry = entries.next();
            Request request = entry.getValue();
            String cause = request.expiry.findCause(request.getElapsedNs(nowNs));
            if (cause == null) {
                limitNextExpiry(request);
            } else {
                if (!slice.tryContinue()) {
                    limitNextExpiry(request);
                    return false;
                }
                listener.onTimeout(request.group, entry.getKey());
                entries.remove();
                request.response.completeExceptionally(new OutcomeUnknownException(cause, null));
            }
        }
        return true;
    }

    private void limitNextExpiry(Request request) {
        nextExpiryNs = Math.min(nextExpiryNs, request.submitTimeNs - originNs + request.expiry.getMinWaitNs());
    }

    void failAll(IOException error) {
        requestsById.values().forEach(request -> request.response.completeExceptionally(error));
        requestsById.clear();
    }
}
