package io.tidemark.replication.channel.monitor;

import io.tidemark.replication.channel.packet.ChannelConfig;

/**
 * Decides when to probe a peer and when it is stalled. Like TCP's retransmission timer, it times one position of the
 * stream at a time, and so needs no state per message.
 */
public final class AckMonitor {
    /** Elapsed time alone proves nothing if this process was itself paused, so a stall also takes unanswered probes. */
    private static final int MIN_STALL_PROBE_COUNT = 2;

    private final ChannelConfig config;
    private boolean isStalled;
    private boolean isTiming;
    private long timedPosition;
    private long startNs;
    private long nextProbeNs;
    private int probeCount;
    private long lastAckPosition;
    private long lastProgressNs = Long.MIN_VALUE;

    public AckMonitor(ChannelConfig config, boolean isStalled) {
        this.config = config;
        this.isStalled = isStalled;
    }

    public void update(long ackPosition, long endPosition, long nowNs) {
        if (ackPosition > lastAckPosition) {
            lastAckPosition = ackPosition;
            lastProgressNs = nowNs;
        }
        if (isTiming) {
            if (ackPosition >= timedPosition) {
                isTiming = false;
                // A late acknowledgement shows that the peer is alive, but not that it has caught up.
                isStalled &= nowNs >= getOverdueTimeNs(startNs);
            } else {
                isStalled |= nowNs >= getStallDeadlineNs();
            }
        }
        if (ackPosition == endPosition) {
            isStalled = false;
        } else if (!isTiming) {
            isTiming = true;
            timedPosition = endPosition;
            startNs = nowNs;
            nextProbeNs = nowNs + config.probeTimeoutNs();
            probeCount = 0;
        }
    }

    /** Returns whether a probe is due, and if so counts it as sent. */
    public boolean pollProbe(long nowNs) {
        if (!isTiming || nowNs < nextProbeNs) {
            return false;
        }
        nextProbeNs = nowNs + config.probeTimeoutNs();
        probeCount++;
        return true;
    }

    public boolean isStalled() {
        return isStalled;
    }

    public long getDeadlineNs() {
        if (!isTiming) {
            return Long.MAX_VALUE;
        }
        return isStalled ? nextProbeNs : Math.min(nextProbeNs, getStallDeadlineNs());
    }

    /** A peer that is behind does not become stalled while its acknowledgements advance. */
    private long getStallDeadlineNs() {
        return getOverdueTimeNs(Math.max(startNs, lastProgressNs));
    }

    private long getOverdueTimeNs(long sinceNs) {
        return probeCount >= MIN_STALL_PROBE_COUNT ? sinceNs + config.stallTimeoutNs() : Long.MAX_VALUE;
    }
}
