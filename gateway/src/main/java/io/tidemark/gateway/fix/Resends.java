package io.tidemark.gateway.fix;

import java.util.function.LongFunction;

/** Serves a client's requests for earlier messages. The first number of a request also shows where the client's sequence is. */
final class Resends {
    private final SequenceResets resets;
    private final FixSender sender;
    private final LongFunction<ConnectionListener> connections;

    Resends(SequenceResets resets, FixSender sender, LongFunction<ConnectionListener> connections) {
        this.resets = resets;
        this.sender = sender;
        this.connections = connections;
    }

    /** The connection skips evicted messages with a gap fill. A client cannot see that, so a News message says it. */
    void serveResendRequest(FixSession session, long firstSeqNum, long lastSeqNum) {
        Delivery delivery = session.delivery;
        if (delivery.isNewConnection && resets.hasDayChanged(session)) {
            // An engine that has restarted its sequence would take confirmed reports for new ones.
            delivery.skipsConfirmedReports = true;
            if (firstSeqNum == 1) {
                // It may have queued requests below the expected number.
                session.refuseEarlierRequests();
                session.inbound.rewindToFirstSeqNum();
            }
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
        if (firstResentSeqNum > firstSeqNum) {
            // The response ends the skipping.
            sender.sendTestRequest(session);
        }
    }
}
