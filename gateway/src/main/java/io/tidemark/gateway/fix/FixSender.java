package io.tidemark.gateway.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.ByteBuffer;

/** Numbers and stores the messages of all sessions, at the time of the current log entry. */
final class FixSender {
    private final FieldWriter body = new FieldWriter();
    private long logTimeNs;
    private long wallTimeMs;
    private boolean hasSentInEntry;

    void beginEntry(long logTimeNs, long wallTimeUs) {
        this.logTimeNs = logTimeNs;
        wallTimeMs = wallTimeUs / 1_000;
        hasSentInEntry = false;
    }

    long getLogTimeNs() {
        return logTimeNs;
    }

    long getWallTimeMs() {
        return wallTimeMs;
    }

    boolean hasSentInEntry() {
        return hasSentInEntry;
    }

    FieldWriter beginBody() {
        return body.begin();
    }

    /** A session without a connection keeps the message for the resend that follows its next logon. */
    void send(FixSession session, char type, FieldWriter fields) {
        send(session, type, fields.encode());
    }

    void send(FixSession session, char type, ByteBuffer encodedBody) {
        if (Dictionary.isReport(type)) {
            session.delivery.lastReportSeqNum = session.store.getNextSeqNum();
        }
        if (Dictionary.isFill(type, encodedBody)) {
            session.delivery.lastFillSeqNum = session.store.getNextSeqNum();
        }
        session.store.append(type, wallTimeMs, encodedBody);
        session.lastSendTimeNs = logTimeNs;
        hasSentInEntry = true;
    }

    /** Tells the client of evicted messages, which it could not tell from skipped administrative ones. */
    void sendGapNotice(FixSession session, MessageStore store, long firstSeqNum, long lastSeqNum) {
        long lastEvictedSeqNum = Math.min(lastSeqNum, store.getFirstRecentSeqNum() - 1);
        if (firstSeqNum > lastEvictedSeqNum) {
            return;
        }
        String exception = firstSeqNum > store.getLastEvictedFillSeqNum() ? ", except all of their fills" : "";
        FieldWriter notice = beginBody()
                .addText(FIX44Tags.Headline, "resend_gap")
                .addInteger(FIX44Tags.NoLinesOfText, 1)
                .addText(
                        FIX44Tags.Text,
                        "messages " + firstSeqNum + " to " + lastEvictedSeqNum + " are no longer retained" + exception);
        send(session, FIX44MsgTypes.News, notice);
    }
}
