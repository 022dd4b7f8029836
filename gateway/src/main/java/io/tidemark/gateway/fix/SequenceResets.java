package io.tidemark.gateway.fix;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Restarts a session's sequence numbers at 1, and moves the reports that its client may lack to the new sequence. */
final class SequenceResets {
    private static final ByteBuffer POSS_RESEND = ByteBuffer.wrap("97=Y\1".getBytes(US_ASCII));

    // Moving reports takes log time. A reset is charged several times that, and is refused while the session's charges
    // reach further than BURST_NS into the future.
    private static final long CHARGE_PER_MESSAGE_NS = TimeUnit.MICROSECONDS.toNanos(10);
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final FixSender sender;
    private final ClOrdIdArchive archive;
    private final StoredMessage message = new StoredMessage();
    private final ByteBuffer markedBody = ByteBuffer.allocate(MessageStore.MAX_BODY_LENGTH);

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

    /** Sends {@code logon} as message 1, and behind it the unconfirmed reports. */
    void resetSequences(FixSession session, FieldWriter logon) {
        Delivery delivery = session.delivery;
        long firstSeqNum = delivery.confirmedSeqNum + 1;
        long lastSeqNum = delivery.lastReportSeqNum;
        long lastSentSeqNum = delivery.lastSentSeqNum;
        MessageStore previousStore = session.store.takeMessages();
        delivery.reset();
        delivery.onLogon(sender.getLogTimeNs());
        session.inbound.advanceTo(1);
        session.inbound.clearGap();
        recordSequenceStart(session);

        sender.send(session, FIX44MsgTypes.Logon, logon);
        sender.sendGapNotice(session, previousStore, firstSeqNum, lastSeqNum);
        long chargeNs = 0;
        for (long seqNum = previousStore.readNext(firstSeqNum, message);
                seqNum <= lastSeqNum;
                seqNum = previousStore.readNext(seqNum + 1, message)) {
            if (Dictionary.isReport(message.type)) {
                sender.send(session, message.type, seqNum <= lastSentSeqNum ? markResend(message.body) : message.body);
            }
            chargeNs += CHARGE_PER_MESSAGE_NS;
        }
        previousStore.reset();
        session.resetChargeEndNs = Math.max(session.resetChargeEndNs, sender.getLogTimeNs()) + chargeNs;
    }

    /** {@code PossResend} comes first, where it continues the header. An earlier reset may have added it. */
    private ByteBuffer markResend(ByteBuffer body) {
        if (body.mismatch(POSS_RESEND) == POSS_RESEND.capacity()) {
            return body;
        }
        return markedBody.clear().put(POSS_RESEND.array()).put(body).flip();
    }

    private long getEpochDay() {
        return TimeUnit.MILLISECONDS.toDays(sender.getWallTimeMs());
    }
}
