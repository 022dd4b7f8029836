package io.tidemark.gateway.fix;

import java.util.concurrent.TimeUnit;

/** Restarts a session's sequence numbers at 1, and moves the reports that its client may lack to the new sequence. */
final class SequenceResets {
    // The leader writes all moved reports again. A reset is charged for each, and is refused while the session's
    // charges reach further than BURST_NS into the future.
    private static final long CHARGE_PER_MESSAGE_NS = TimeUnit.MICROSECONDS.toNanos(10);
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final FixSender sender;
    private final ClOrdIdArchive archive;

    SequenceResets(FixSender sender, ClOrdIdArchive archive) {
        this.sender = sender;
        this.archive = archive;
    }

    /**
     * An engine with a daily schedule starts its day at number 1 without {@code ResetSeqNumFlag}. Each Logon that does not
     * arrive consumes a number, so the first one that does can have any.
     */
    boolean hasDayChanged(FixSession session) {
        return session.sequenceTradingDay != archive.getTradingDay() || session.sequenceEpochDay != getEpochDay();
    }

    void recordSequenceStart(FixSession session) {
        session.sequenceTradingDay = archive.getTradingDay();
        session.sequenceEpochDay = getEpochDay();
    }

    boolean isResetAllowed(FixSession session) {
        return session.resetChargeEndNs <= sender.getLogTimeNs() + BURST_NS;
    }

    /** {@code logonSeqNum} is the number of the client's Logon. */
    void resetInboundSequence(FixSession session, long logonSeqNum) {
        session.mergeAppliedRequests();
        session.inbound.resetSequence();
        recordSequenceStart(session);
        if (logonSeqNum == 1) {
            session.resendCutoffTimeUs = FixSession.NO_TIME;
        } else {
            // The gateway will request the earlier numbers. A client that has not restarted has old orders there.
            session.refuseEarlierRequests();
        }
    }

    /** Sends {@code logon} with {@code logonSeqNum}, and behind it the unconfirmed reports. */
    void moveReports(FixSession session, long logonSeqNum, FieldWriter logon) {
        long chargeNs = CHARGE_PER_MESSAGE_NS * sender.sendLogonAndReports(session, logonSeqNum, logon);
        session.resetChargeEndNs = Math.max(session.resetChargeEndNs, sender.getLogTimeNs()) + chargeNs;
    }

    private long getEpochDay() {
        return TimeUnit.MILLISECONDS.toDays(sender.getWallTimeMs());
    }
}
