package io.tidemark.gateway.fix;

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
    long lastFillSeqNum;

    /** The last message that an ended connection may have sent. */
    long lastSentSeqNum;

    /** Of the latest TestRequest on the current connection, whose {@code TestReqID} it is too. */
    long testRequestSeqNum;

    long testRequestTimeNs;

    /** Whether the client may lack reports from before this connection, for which it has requested no resend. */
    boolean mayHaveGap;

    /** Whether the client has neither confirmed a message nor requested a resend since its Logon. */
    boolean isNewConnection;

    /** The connection whose orderly close confirms {@link #lastSentSeqNum}. */
    long logoutConnectionId = FixSession.NO_CONNECTION;

    boolean hasUnconfirmedReports() {
        return lastReportSeqNum > confirmedSeqNum;
    }

    void confirmMessages(long lastSeqNum) {
        confirmedSeqNum = Math.max(confirmedSeqNum, lastSeqNum);
        mayHaveGap = false;
        isNewConnection = false;
    }

    void onLogon(long nowNs) {
        testRequestSeqNum = confirmedSeqNum;
        testRequestTimeNs = nowNs;
        isNewConnection = true;
        mayHaveGap = hasUnconfirmedReports();
        logoutConnectionId = FixSession.NO_CONNECTION;
    }

    void reset() {
        confirmedSeqNum = 0;
        lastReportSeqNum = 0;
        lastFillSeqNum = 0;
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
        output.writeLong(lastFillSeqNum);
        output.writeBoolean(isNewConnection);
    }

    void readSnapshot(DataInput input) throws IOException {
        confirmedSeqNum = input.readLong();
        lastReportSeqNum = input.readLong();
        lastSentSeqNum = input.readLong();
        testRequestSeqNum = input.readLong();
        testRequestTimeNs = input.readLong();
        mayHaveGap = input.readBoolean();
        logoutConnectionId = input.readLong();
        lastFillSeqNum = input.readLong();
        isNewConnection = input.readBoolean();
    }
}
