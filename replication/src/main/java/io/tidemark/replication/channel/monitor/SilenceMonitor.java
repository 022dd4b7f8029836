package io.tidemark.replication.channel.monitor;

import io.tidemark.replication.channel.packet.ChannelConfig;
import io.tidemark.replication.channel.packet.ChannelPacket;

/**
 * Probes a peer group from which nothing arrives, so that an idle link finds a working route before it is needed. It counts
 * checks and not elapsed time, so a pause of this process counts as one check.
 *
 * <p>A silence starts when the last packet was sent. A link that heals delivers old packets, whose sender may have stopped since.
 */
public final class SilenceMonitor {
    public enum Action {
        NONE,
        PROBE_LEADER,
        SURVEY,
        /** No node of the group has responded to any survey. */
        REPORT_LOSS
    }

    /** With the default timeouts, the probe is sent after 300 ms of silence and the loss is reported after 800 ms. */
    private static final int SURVEY_COUNT = 4;

    private final ChannelConfig config;
    private boolean hasContact;
    private long latestSendNs = ChannelPacket.NO_TIME;

    /** Late packets postpone the loss again only once their times advance. Those of a stopped peer end at the same time on all links. */
    private long nextPostponingSendNs = Long.MIN_VALUE;

    private int checkCount;
    private long nextCheckNs = ChannelPacket.NO_TIME;

    public SilenceMonitor(ChannelConfig config) {
        this.config = config;
    }

    /** {@code sendNs} is a lower bound on this leader's clock. */
    public void recordContact(long sendNs) {
        hasContact = true;
        latestSendNs = Math.max(latestSendNs, sendNs);
    }

    public Action pollAction(long nowNs) {
        if (nextCheckNs == ChannelPacket.NO_TIME) {
            restart(nowNs);
        } else if (hasContact) {
            revertChecks(nowNs);
        }
        hasContact = false;
        if (nowNs < nextCheckNs) {
            return Action.NONE;
        }
        if (checkCount > SURVEY_COUNT) {
            restart(nowNs);
            return Action.REPORT_LOSS;
        }
        nextCheckNs = nowNs + config.getRouteTimeoutNs();
        return checkCount++ == 0 ? Action.PROBE_LEADER : Action.SURVEY;
    }

    public long getDeadlineNs() {
        return nextCheckNs;
    }

    /** Reverts the checks that the latest packet has answered, and at least the last survey, so a slow peer is not lost. */
    private void revertChecks(long nowNs) {
        long intervalNs = config.getRouteTimeoutNs();
        if (latestSendNs == ChannelPacket.NO_TIME) {
            checkCount = Math.min(checkCount, SURVEY_COUNT);
            return;
        }
        if (checkCount > SURVEY_COUNT && latestSendNs >= nextPostponingSendNs) {
            checkCount = SURVEY_COUNT;
            nextPostponingSendNs = latestSendNs + intervalNs / 4;
        }
        // A packet with a delay of less than half an interval counts from its arrival.
        long probeNs = Math.min(nowNs, latestSendNs + intervalNs / 2) + config.probeTimeoutNs();
        if (probeNs > nextCheckNs - checkCount * intervalNs) {
            checkCount = Math.toIntExact(Math.min(checkCount, Math.max(0, (nowNs - probeNs) / intervalNs)));
            nextCheckNs = probeNs + checkCount * intervalNs;
        }
    }

    private void restart(long nowNs) {
        checkCount = 0;
        nextCheckNs = nowNs + config.probeTimeoutNs();
    }
}
