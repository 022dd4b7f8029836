package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the new orders in transit to one gateway by its recent responses. The gateway reads a cancel only after it has decided all
 * orders ahead of it, and an order that has a request id can no longer be left out.
 */
final class SendWindow {
    enum Decision {
        SEND,
        WAIT,
        REFUSE
    }

    /** A quicker rejection starts nothing: it has waited for no backlog, and may be due to a limit on live orders. */
    static final long MIN_REJECTION_DELAY_NS = MILLISECONDS.toNanos(300);

    static final int MIN_SIZE = 1_024;

    /** The window holds the responses of this time. That is twice the gateway's own queue, so the gateway notices an overload. */
    private static final long PERIOD_NS = MILLISECONDS.toNanos(400);

    /** The gateway's own overload lasts as long after its last congestion. */
    private static final long OVERLOAD_TIMEOUT_NS = SECONDS.toNanos(2);

    /** The requests in the window may be applied, but wait for an engine or a shard. The response to one more order shows that. */
    private static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(20);

    /** The longest delay that the gateway too attributes to a stall or a burst. */
    private static final long MAX_STALL_NS = SECONDS.toNanos(3);

    /** Precedes {@link #MAX_STALL_NS}, after which the whole backlog would be sent. */
    private static final long MAX_OVERFLOW_WAIT_NS = MILLISECONDS.toNanos(2_500);

    private record Position(String account, String contract, Side side) {}

    private record Close(long requestId, long quantity) {}

    /** The latest possible close of each position that has passed a full window. */
    private final Map<Position, Close> closesByPosition = new HashMap<>();

    private long overloadEndNs;
    private long periodEndNs;
    private long nextProbeNs;
    private long responseCount;
    private long previousResponseCount;

    SendWindow(long nowNs) {
        overloadEndNs = nowNs;
        periodEndNs = nowNs;
        nextProbeNs = nowNs;
    }

    void recordResponse(long nowNs) {
        advancePeriod(nowNs);
        responseCount++;
    }

    /** Notes an {@code overloaded} rejection that has taken {@code delayNs}. */
    void recordRejection(long delayNs, long nowNs) {
        if (!isOverloaded(nowNs)) {
            closesByPosition.clear();
        }
        if (isOverloaded(nowNs) || delayNs >= MIN_REJECTION_DELAY_NS) {
            overloadEndNs = nowNs + OVERLOAD_TIMEOUT_NS;
        }
    }

    /**
     * Notes an order that found the queue full, whose first request has waited for {@code waitNs}. That is a lasting overload, which the
     * window can hide from the gateway.
     */
    void recordOverflow(long waitNs, long nowNs) {
        if (waitNs >= MAX_OVERFLOW_WAIT_NS) {
            recordRejection(waitNs, nowNs);
        }
    }

    /**
     * Decides on {@code order}, which would get {@code requestId} while the gateway has applied the requests below {@code appliedId}. As
     * at the gateway, one close of each position passes an overload at a time. So does a smaller one, since the position may not cover the first.
     */
    Decision decideOrder(Order order, long requestId, long appliedId, long nowNs) {
        advancePeriod(nowNs);
        boolean hasRoom = requestId - appliedId < Math.max(MIN_SIZE, Math.max(responseCount, previousResponseCount));
        if (hasRoom || (!isOverloaded(nowNs) && nowNs - nextProbeNs >= 0)) {
            nextProbeNs = nowNs + PROBE_INTERVAL_NS;
            return Decision.SEND;
        }
        if (!isOverloaded(nowNs)) {
            return Decision.WAIT;
        }
        if (order.effect() == Effect.OPEN) {
            return Decision.REFUSE;
        }
        var position = new Position(order.account(), order.contract(), order.side());
        Close earlier = closesByPosition.get(position);
        // An order that found the queue full has left its id to this one.
        if (earlier != null
                && earlier.requestId() >= appliedId
                && earlier.requestId() != requestId
                && earlier.quantity() <= order.quantity()) {
            return Decision.REFUSE;
        }
        closesByPosition.put(position, new Close(requestId, order.quantity()));
        return Decision.SEND;
    }

    /**
     * Returns the time after which a waiting order is sent in any case. Later cancels then wait behind all such orders, so the time is short
     * only while the gateway gives few responses.
     */
    long getMaxWaitNs(long requestTimeoutNs) {
        boolean isDraining = Math.max(responseCount, previousResponseCount) >= MIN_SIZE;
        return isDraining ? requestTimeoutNs : Math.min(MAX_STALL_NS, requestTimeoutNs);
    }

    private boolean isOverloaded(long nowNs) {
        return nowNs - overloadEndNs < 0;
    }

    private void advancePeriod(long nowNs) {
        if (nowNs - periodEndNs >= 0) {
            previousResponseCount = nowNs - periodEndNs < PERIOD_NS ? responseCount : 0;
            responseCount = 0;
            periodEndNs = nowNs + PERIOD_NS;
        }
    }
}
