package io.tidemark.gateway.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * How far a session's messages have reached its client, which decides what a sequence reset sends again. FIX has no
 * acknowledgement. The evidence is the response to a TestRequest, and a Logout exchange that the client completes.
 */
final class Delivery {
    /** The client has every message up to this one. */
    long confirmedSeqNum;

    long lastReportSeqNum;

    /** The last message that an ended connection may have sent. */
    long lastSentSeqNum;

    /** Of the latest TestRequest on the current connection, whose {@code TestReqID} it is too. */
    long testRequestSeqNum;

    long testRequestTimeNs;

    /** Whether the client may lack reports from before this connection, for which it has requested no resend. */
    boolean mayHaveGap;

    /** The connection whose orderly close confirms {@link #lastSentSeqNum}. */
    long logoutConnectionId = FixSession.NO_CONNECTION;

    boolean hasUnconfirmedReports() {
        return lastReportSeqNum > confirmedSeqNum;
    }

    void confirmMessages(long lastSeqNum) {
        confirmedSeqNum = Math.max(confirmedSeqNum, lastSeqNum);
        mayHaveGap = false;
    }

    void onLogon(long nowNs) {
        testRequestSeqNum = confirmedSeqNum;
        testRequestTimeNs = nowNs;
        mayHaveGap = hasUnconfirmedReports();
        logoutConnectionId = FixSession.NO_CONNECTION;
    }

    void reset() {
        confirmedSeqNum = 0;
        lastReportSeqNum = 0;
        lastSentSeqNum = 0;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(confirmedSeqNum);
        output.writeLong(lastReportSeqNum);
        output.writeLong(lastSentSeqNum);
        output.writeLong(testRequestSeqNum);
        output.writeLong(testRequestTimeNs);
        output.writeBoolean(mayHaveGap);
        output.writeLong(logoutConnectionId);
    }

    void readSnapshot(DataInput input) throws IOException {
        confirmedSeqNum = input.readLong();
        lastReportSeqNum = input.readLong();
        lastSentSeqNum = input.readLong();
        testRequestSeqNum = input.readLong();
        testRequestTimeNs = input.readLong();
        mayHaveGap = input.readBoolean();
        logoutConnectionId = input.readLong();
    }

    /** A snapshot of version 1 has no evidence, so the reports since the last Logon or Logout count as unconfirmed. */
    void deriveFromStore(MessageStore store) {
        var message = new StoredMessage();
        lastSentSeqNum = store.getNextSeqNum() - 1;
        for (confirmedSeqNum = lastSentSeqNum; confirmedSeqNum >= store.getFirstSeqNum(); confirmedSeqNum--) {
            char type = store.readMessage(confirmedSeqNum, message).getType();
            if (type == FIX44MsgTypes.Logon || type == FIX44MsgTypes.Logout) {
                return;
            }
            if (Dictionary.isReport(type)) {
                lastReportSeqNum = Math.max(lastReportSeqNum, confirmedSeqNum);
            }
        }
    }
}
