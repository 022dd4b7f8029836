package io.tidemark.fix.session;

import io.tidemark.fix.state.ClOrdIdArchive;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.store.FieldWriter;
import java.util.concurrent.TimeUnit;

/** Restarts a session's sequence numbers at 1, and moves the reports that its client may lack to the new sequence. */
public final class SequenceResets {
    // The leader writes all moved reports again. A reset is charged for each, and is refused while the session's
    // charges reach further than BURST_NS into the future.
    private static final long CHARGE_PER_MESSAGE_NS = TimeUnit.MICROSECONDS.toNanos(10);
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final FixSender sender;
    private final ClOrdIdArchive archive;

    public SequenceResets(FixSender sender, ClOrdIdArchive archive) {
        this.sender = sender;
        this.archive = archive;
    }

    /** Returns whether a settlement or midnight UTC has passed since the sequence started. */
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

    /**
     * A Logon that is older than another message of the session comes from a host with another clock, or from a connection that
     * the client has abandoned. In that case the client continues its sequence, and resends the requests that were applied in it.
     */
    void resetInboundSequence(FixSession session, long logonTimeUs) {
        session.inbound.resetSequence();
        recordSequenceStart(session);
        session.delivery.needsRenumbering = logonTimeUs < session.maxSendingTimeUs;
        if (session.delivery.needsRenumbering) {
            session.raiseResendCutoff(session.lastRequestTimeUs);
        } else {
            session.resendCutoffTimeUs = FixSession.NO_TIME;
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
