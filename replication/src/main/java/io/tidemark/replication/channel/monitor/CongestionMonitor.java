package io.tidemark.replication.channel.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.replication.channel.packet.ChannelConfig;

/** Decides whether a channel's receiver runs, but gets more than it can apply. {@code journal/overload.md} explains the constants. */
public final class CongestionMonitor {
    private static final long MAX_DELAY_NS = MILLISECONDS.toNanos(200);
    private static final int MIN_LIMIT_BYTES = 4096;

    /** A backlog may exceed its limit for this long, unless the channel has been congested within {@link #MEMORY_NS}. */
    private static final long BURST_DURATION_NS = MILLISECONDS.toNanos(50);

    private static final long MEMORY_NS = MILLISECONDS.toNanos(1_000);

    /** After a stall or a failover, the backlog is congestion only if it grows further by this factor. */
    private static final double CATCH_UP_FACTOR = 1.25;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final DrainRate drainRate = new DrainRate();
    private final long stallTimeoutNs;
    private long lastAckPosition;
    private long catchUpLimit;
    private long excessStartNs = NEVER;
    private long lastCongestedNs = NEVER;
    private boolean isCongested;
    private boolean isAckUrgent;

    public CongestionMonitor(ChannelConfig config, long ackPosition) {
        stallTimeoutNs = config.stallTimeoutNs();
        lastAckPosition = ackPosition;
    }

    public void update(long ackPosition, long endPosition, long nowNs) {
        boolean wasCongested = nowNs - lastCongestedNs < MEMORY_NS;
        if (ackPosition > lastAckPosition) {
            if (isSilent(nowNs) && !wasCongested) {
                catchUpLimit = (long) (CATCH_UP_FACTOR * (endPosition - lastAckPosition));
            }
            drainRate.recordProgress(ackPosition - lastAckPosition, nowNs);
            lastAckPosition = ackPosition;
        }
        long length = endPosition - ackPosition;
        long limit = Math.max(MIN_LIMIT_BYTES, drainRate.computeQueueLength(MAX_DELAY_NS));
        isAckUrgent = length > limit / 2;
        // A catch-up has not ended at the limit, which one late acknowledgement would exceed again.
        if (length <= limit / 2 || wasCongested) {
            catchUpLimit = 0;
        }
        if (length <= Math.max(limit, catchUpLimit)) {
            excessStartNs = NEVER;
            isCongested = false;
            return;
        }
        excessStartNs = excessStartNs == NEVER ? nowNs : excessStartNs;
        boolean isStarting = !isSilent(excessStartNs) && nowNs - excessStartNs >= BURST_DURATION_NS;
        isCongested = (isStarting || wasCongested) && nowNs - drainRate.getLastProgressNs() < stallTimeoutNs;
        lastCongestedNs = isCongested ? nowNs : lastCongestedNs;
    }

    public boolean isCongested() {
        return isCongested;
    }

    /** Returns whether a delayed acknowledgement could pass for congestion. */
    public boolean isAckUrgent() {
        return isAckUrgent;
    }

    /** The usual traffic takes twice this long to reach the limit, so a receiver that has stopped is silent by then. */
    private boolean isSilent(long timeNs) {
        return timeNs - drainRate.getLastProgressNs() > MAX_DELAY_NS / 2;
    }
}
