package io.tidemark.replication.channel;

/**
 * Probes a peer group from which nothing arrives, so that an idle link finds a working route before it is needed. It counts
 * checks and not elapsed time, so a pause of this process counts as one check.
 */
final class SilenceMonitor {
    enum Action {
        NONE,
        PROBE_LEADER,
        SURVEY,
        /** No node of the group has responded to any survey. */
        REPORT_LOSS
    }

    /** With the default timeouts, the probe is sent after 300 ms of silence and the loss is reported after 800 ms. */
    private static final int SURVEY_COUNT = 4;

    private final ChannelConfig config;
    private boolean hasContact = true;
    private int checkCount;
    private long nextCheckNs;

    SilenceMonitor(ChannelConfig config) {
        this.config = config;
    }

    void recordContact() {
        hasContact = true;
    }

    Action pollAction(long nowNs) {
        if (hasContact) {
            hasContact = false;
            restart(nowNs);
        }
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

    long getDeadlineNs() {
        return nextCheckNs;
    }

    private void restart(long nowNs) {
        checkCount = 0;
        nextCheckNs = nowNs + config.probeTimeoutNs();
    }
}
