package io.tidemark.protocol.flow;

import java.util.concurrent.TimeUnit;

/**
 * Decides when the first order of a backlog is refused. A stall delays no order by more than its own length, so only a load above the
 * capacity makes the wait much longer than the longest stall. That starts an overload, either of the closed groups or of the gateway.
 *
 * <p>{@code excessWaitNs} is the part of the backlog's wait that neither a stall nor a single burst explains.
 */
public final class WaitLimit {
    /** The excess wait that starts an overload, and the time without a refusal that ends it. */
    public static final long MAX_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private long groupOverloadEndNs = Long.MIN_VALUE;
    private long gatewayOverloadEndNs = Long.MIN_VALUE;

    /** Until then the backlog has orders that waited behind those for a closed group, which is no sign of the gateway's overload. */
    private long groupBacklogEndNs = Long.MIN_VALUE;

    /** Returns whether to refuse an order for a closed group. In an overload none waits, or all would reach the group when it opens. */
    public boolean checkClosedGroup(long excessWaitNs, long nowNs) {
        if (nowNs >= groupOverloadEndNs) {
            if (excessWaitNs < MAX_WAIT_NS) {
                return false;
            }
            groupBacklogEndNs = nowNs + MAX_WAIT_NS;
        }
        groupOverloadEndNs = nowNs + MAX_WAIT_NS;
        return true;
    }

    /** Returns whether to refuse an order that has waited {@code waitNs} for a full window. In an overload it waits for one period. */
    public boolean checkFullWindow(long waitNs, long excessWaitNs, long nowNs) {
        boolean isExpired = isGatewayOverloaded(nowNs)
                ? waitNs >= DrainRate.PERIOD_NS
                : excessWaitNs >= MAX_WAIT_NS && nowNs >= groupBacklogEndNs;
        gatewayOverloadEndNs = isExpired ? nowNs + MAX_WAIT_NS : gatewayOverloadEndNs;
        return isExpired;
    }

    /** Continues the overload of an earlier connection, of either kind. */
    public void continueOverload(long nowNs) {
        groupOverloadEndNs = nowNs + MAX_WAIT_NS;
        gatewayOverloadEndNs = groupOverloadEndNs;
    }

    public boolean isGatewayOverloaded(long nowNs) {
        return nowNs < gatewayOverloadEndNs;
    }
}
