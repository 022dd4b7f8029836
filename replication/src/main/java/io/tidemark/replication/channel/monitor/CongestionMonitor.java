package io.tidemark.replication.channel.monitor;

import io.tidemark.protocol.flow.DrainRate;
import io.tidemark.replication.channel.packet.ChannelConfig;

/**
 * Decides whether a channel's receiver gets more than it can apply: whether the unacknowledged bytes exceed what it drains in one and a
 * half periods, plus a margin for bursts. While the receiver is silent, that limit grows at twice its previous rate, so the usual traffic passes a stall or a failover.
 */
public final class CongestionMonitor {
    private static final double PERIOD_COUNT = 1.5;

    /** The usual margin is seconds of a thin channel, so it shrinks to the bytes below once a message has waited this long. */
    private static final long LATE_ACK_NS = 6 * DrainRate.PERIOD_NS;

    private static final int LATE_MARGIN_BYTES = 4 << 10;

    private static final double STALL_RATE_FACTOR = 2;

    /** The room of a stall shrinks by this part of the drained bytes, which is slower than a backlog does below 87% of the capacity. */
    private static final int STALL_DECAY_DIVISOR = 8;

    private final DrainRate drainRate = new DrainRate();
    private final int minCongestedBytes;
    private long lastAckPosition;
    private long silenceStartNs;
    private long length;

    // One position at a time is timed until its acknowledgement.
    private long timedPosition;
    private long timedStartNs;
    private boolean isLate;

    // The room of the earlier stalls, and that of the current silence.
    private long stallBytes;
    private long silenceBytes;

    // Since the backlog was last short.
    private long peakLength;
    private boolean wasCongested;

    /** A silence is a stall if the receiver has kept up before it, or has applied half of the backlog of an earlier stall. */
    private boolean isSilenceAStall = true;

    public CongestionMonitor(ChannelConfig config, long ackPosition) {
        minCongestedBytes = config.minCongestedBytes();
        lastAckPosition = ackPosition;
    }

    public void update(long ackPosition, long endPosition, long nowNs) {
        silenceStartNs = length == 0 ? nowNs : silenceStartNs;
        long stallNs = isSilenceAStall ? Math.max(0, nowNs - silenceStartNs - DrainRate.PERIOD_NS) : 0;
        silenceBytes = (long) (STALL_RATE_FACTOR * drainRate.getAmountPerPeriod() * stallNs / DrainRate.PERIOD_NS);
        length = endPosition - ackPosition;
        peakLength = Math.max(peakLength, length);
        timeAcknowledgement(ackPosition, endPosition, nowNs);
        if (ackPosition > lastAckPosition) {
            onAck(ackPosition - lastAckPosition, nowNs);
            lastAckPosition = ackPosition;
        }
    }

    public boolean isCongested() {
        return length > computeLimit() + stallBytes + silenceBytes;
    }

    /** Returns whether a delayed acknowledgement could pass for congestion. */
    public boolean isAckUrgent() {
        return length > computeLimit() / 2;
    }

    private void timeAcknowledgement(long ackPosition, long endPosition, long nowNs) {
        boolean isOverdue = timedPosition > lastAckPosition && nowNs - timedStartNs > LATE_ACK_NS;
        if (ackPosition < timedPosition) {
            isLate |= isOverdue;
        } else {
            isLate = isOverdue && length > 0;
            timedPosition = endPosition;
            timedStartNs = nowNs;
        }
    }

    private void onAck(long drainedBytes, long nowNs) {
        drainRate.recordProgress(drainedBytes, nowNs);
        stallBytes = Math.max(0, Math.min(length, stallBytes + silenceBytes - drainedBytes / STALL_DECAY_DIVISOR));
        silenceBytes = 0;
        silenceStartNs = nowNs;
        boolean isShort = !isAckUrgent();
        peakLength = isShort ? 0 : peakLength;
        wasCongested = !isShort && (wasCongested || isCongested());
        isSilenceAStall = isShort || (!wasCongested && length <= peakLength / 2);
    }

    private long computeLimit() {
        long marginBytes = isLate ? Math.min(minCongestedBytes, LATE_MARGIN_BYTES) : minCongestedBytes;
        return marginBytes + (long) (PERIOD_COUNT * drainRate.getAmountPerPeriod());
    }
}
