package io.tidemark.simulation;

import io.tidemark.protocol.wire.Reason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A sent request and, once it has arrived, its response. */
public final class Call {
    private final SimulatedRequest request;
    private final long sendTimeNs;
    private @Nullable Reason reason;
    private long responseTimeNs;

    Call(SimulatedRequest request, long sendTimeNs) {
        this.request = request;
        this.sendTimeNs = sendTimeNs;
    }

    public SimulatedRequest getRequest() {
        return request;
    }

    public boolean isAnswered() {
        return reason != null;
    }

    /** Returns why the answered request was rejected, or {@code NONE} if it succeeded. */
    public Reason getReason() {
        return Objects.requireNonNull(reason, () -> request + " is unanswered");
    }

    /** Returns the simulated time that the answered request took. */
    public long getLatencyNs() {
        return responseTimeNs - sendTimeNs;
    }

    long getSendTimeNs() {
        return sendTimeNs;
    }

    void setResponse(Reason response, long timeNs) {
        reason = response;
        responseTimeNs = timeNs;
    }

    /** Returns the simulated time at which the client received the response. */
    public long getResponseTimeNs() {
        return responseTimeNs;
    }

    @Override
    public String toString() {
        return request + ": " + (reason == null ? "unanswered" : reason);
    }
}
