package io.tidemark.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import io.tidemark.fix.state.Delivery;
import io.tidemark.fix.state.FixSession;
import java.util.function.LongFunction;

/** Serves a client's requests for earlier messages. */
public final class Resends {
    private final SequenceResets resets;
    private final FixSender sender;
    private final LongFunction<ConnectionListener> connections;

    public Resends(SequenceResets resets, FixSender sender, LongFunction<ConnectionListener> connections) {
        this.resets = resets;
        this.sender = sender;
        this.connections = connections;
    }

    /** The connection skips evicted messages with a gap fill. A client cannot see that, so a News message says it. */
    public void serveResendRequest(FixSession session, long firstSeqNum, long lastSeqNum) {
        Delivery delivery = session.delivery;
        boolean needsNotice = false;
        if (delivery.isNewConnection && resets.hasDayChanged(session)) {
            // An engine that has restarted without ResetSeqNumFlag, or since the backup of a restored gateway, would
            // take confirmed reports for new ones.
            delivery.skipsConfirmedReports = true;
            needsNotice = firstSeqNum == 1;
        }
        long firstResentSeqNum =
                delivery.skipsConfirmedReports ? Math.max(firstSeqNum, delivery.confirmedSeqNum + 1) : firstSeqNum;
        connections.apply(session.connectionId).onResendRequested(firstSeqNum, firstResentSeqNum, lastSeqNum);
        delivery.mayHaveGap &= lastSeqNum < delivery.lastReportSeqNum;
        delivery.isNewConnection = false;
        if (firstSeqNum <= delivery.firstUnsentSeqNum) {
            delivery.firstUnsentSeqNum = 0;
        }
        if (firstSeqNum <= delivery.testRequestSeqNum) {
            // A gap fill replaces the TestRequest, so the reports before it need another.
            delivery.testRequestSeqNum = delivery.confirmedSeqNum;
        }
        sender.sendGapNotice(session, firstResentSeqNum, lastSeqNum);
        if (needsNotice) {
            sender.send(
                    session,
                    FIX44MsgTypes.News,
                    sender.createNews(
                            "sequence_continued",
                            "the Logon lacked ResetSeqNumFlag=Y, so both sequences continue. If the client has restarted at 1, its requests below MsgSeqNum "
                                    + session.inbound.getExpectedSeqNum()
                                    + " that have no response were not applied"));
        }
        if (firstResentSeqNum > firstSeqNum) {
            // The response ends the skipping.
            sender.sendTestRequest(session);
        }
    }
}
