package io.tidemark.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.Dictionary;
import io.tidemark.fix.message.InboundMessage;
import io.tidemark.fix.message.RoutingFields;
import io.tidemark.fix.state.Delivery;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.store.FieldWriter;
import io.tidemark.fix.store.MessageStore;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Numbers and stores the messages of all sessions, at the time of the current log entry. */
public final class FixSender {
    public final RoutingFields routingFields = new RoutingFields();

    private final FieldWriter body = new FieldWriter();
    private final LongFunction<ConnectionListener> connections;
    private long logTimeNs;
    private long wallTimeMs;
    private int entryMessageCount;

    public FixSender(LongFunction<ConnectionListener> connections) {
        this.connections = connections;
    }

    public void beginEntry(long logTimeNs, long wallTimeUs) {
        this.logTimeNs = logTimeNs;
        wallTimeMs = wallTimeUs / 1_000;
        entryMessageCount = 0;
    }

    public long getLogTimeNs() {
        return logTimeNs;
    }

    public long getWallTimeMs() {
        return wallTimeMs;
    }

    public int getEntryMessageCount() {
        return entryMessageCount;
    }

    public FieldWriter beginBody() {
        return body.begin();
    }

    /** Starts a body with the reversed routing fields of {@code message}. */
    FieldWriter beginResponse(InboundMessage message) {
        return beginBody().setRouting(routingFields.encodeReverse(message));
    }

    /** A session without a connection keeps the message for the resend that follows its next logon. */
    public void send(FixSession session, char type, FieldWriter fields) {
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
        recordSend(session);
    }

    /** The response shows that the client is alive, and confirms every earlier message. */
    void sendTestRequest(FixSession session) {
        long seqNum = session.store.getNextSeqNum();
        session.delivery.testRequestSeqNum = seqNum;
        session.delivery.testRequestTimeNs = logTimeNs;
        send(session, FIX44MsgTypes.TestRequest, beginBody().addInteger(FIX44Tags.TestReqID, seqNum));
    }

    /**
     * Sends {@code logon} with {@code logonSeqNum}, and behind it the unconfirmed reports under new numbers. Returns how
     * many of those there are.
     */
    long sendLogonAndReports(FixSession session, long logonSeqNum, FieldWriter logon) {
        MessageStore store = session.store;
        Delivery delivery = session.delivery;
        long firstSeqNum = delivery.confirmedSeqNum + 1;
        store.setLogon(logonSeqNum, wallTimeMs, logon.encode());
        FieldWriter notice = createGapNotice(store, firstSeqNum, delivery.lastReportSeqNum);
        store.renumberReports(firstSeqNum, delivery.lastSentSeqNum, logonSeqNum + (notice == null ? 1 : 2));
        if (notice != null) {
            store.prependNotice(wallTimeMs, notice.encode());
        }
        long lastSeqNum = store.getNextSeqNum() - 1;
        delivery.onRenumbered(logonSeqNum, lastSeqNum);
        recordSend(session);
        return lastSeqNum - logonSeqNum;
    }

    /** Tells the client of evicted reports, which it could not tell from skipped administrative messages. */
    void sendGapNotice(FixSession session, long firstSeqNum, long lastSeqNum) {
        FieldWriter notice = createGapNotice(session.store, firstSeqNum, lastSeqNum);
        if (notice != null) {
            send(session, FIX44MsgTypes.News, notice);
        }
    }

    FieldWriter createNews(String headline, String text) {
        return beginBody()
                .addText(FIX44Tags.Headline, headline)
                .addInteger(FIX44Tags.NoLinesOfText, 1)
                .addText(FIX44Tags.Text, text);
    }

    private void recordSend(FixSession session) {
        session.lastSendTimeNs = logTimeNs;
        entryMessageCount++;
        connections.apply(session.connectionId).onMessageStored();
    }

    /** Returns null if every report of the range is retained. */
    private @Nullable FieldWriter createGapNotice(MessageStore store, long firstSeqNum, long lastSeqNum) {
        long lastEvictedSeqNum = Math.min(lastSeqNum, store.getLastEvictedReportSeqNum());
        if (firstSeqNum > lastEvictedSeqNum) {
            return null;
        }
        String exception = firstSeqNum > store.getLastEvictedFillSeqNum() ? ", except all of their fills" : "";
        return createNews(
                "resend_gap",
                "messages " + firstSeqNum + " to " + lastEvictedSeqNum + " are no longer retained" + exception);
    }
}
