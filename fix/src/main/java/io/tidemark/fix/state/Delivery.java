package io.tidemark.fix.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * How far a session's messages have reached its client, which decides what a sequence reset sends again. FIX has no
 * acknowledgement. The only evidence is the response to a TestRequest.
 */
public final class Delivery {
    /** The client has every message up to this one. */
    public long confirmedSeqNum;

    public long lastReportSeqNum;
    public long lastFillSeqNum;

    /** The last message that an ended connection may have sent. */
    public long lastSentSeqNum;

    /** Of the latest TestRequest on the current connection, whose {@code TestReqID} it is too. */
    public long testRequestSeqNum;

    public long testRequestTimeNs;

    /** Whether the client may lack reports from before this connection, for which it has requested no resend. */
    public boolean mayHaveGap;

    /** Whether the client has neither confirmed a message nor requested a resend since its Logon. */
    public boolean isNewConnection;

    /** Whether the client is closing the gap before its Logon of a new day, and so gets no confirmed report. */
    public boolean skipsConfirmedReports;

    /** The connection that has ended with a Logout of the client, and may still respond to a TestRequest. */
    public long logoutConnectionId = FixSession.NO_CONNECTION;

    /** The first message that no connection has sent and that the client has not requested, or 0. */
    public long firstUnsentSeqNum;

    /** Whether the client has sent nothing behind its Logon. */
    public boolean isAwaitingFirstMessage;

    /**
     * Whether the client may expect a higher number than that of an unconfirmed report, and would never request it. The
     * next Logon then moves those reports behind itself.
     */
    public boolean needsRenumbering;

    /** The number that the client expects, if it has refused a lower one. */
    public long minLogonSeqNum;

    public boolean hasUnconfirmedReports() {
        return lastReportSeqNum > confirmedSeqNum;
    }

    public void confirmMessages(long lastSeqNum) {
        confirmedSeqNum = Math.max(confirmedSeqNum, lastSeqNum);
        mayHaveGap = false;
        isNewConnection = false;
        skipsConfirmedReports = false;
    }

    /** {@code nextSeqNum} is that of the first message that the new connection sends. */
    public void onLogon(long nowNs, long nextSeqNum) {
        testRequestSeqNum = confirmedSeqNum;
        testRequestTimeNs = nowNs;
        isNewConnection = true;
        skipsConfirmedReports = false;
        isAwaitingFirstMessage = true;
        mayHaveGap = hasUnconfirmedReports();
        logoutConnectionId = FixSession.NO_CONNECTION;
        if (firstUnsentSeqNum == 0 && lastSentSeqNum + 1 < nextSeqNum) {
            firstUnsentSeqNum = lastSentSeqNum + 1;
        }
    }

    /** The unconfirmed reports now follow {@code logonSeqNum}, up to {@code lastSeqNum}. */
    public void onRenumbered(long logonSeqNum, long lastSeqNum) {
        lastReportSeqNum = lastSeqNum > logonSeqNum ? lastSeqNum : 0;
        lastFillSeqNum = lastFillSeqNum > confirmedSeqNum ? lastReportSeqNum : 0;
        confirmedSeqNum = logonSeqNum - 1;
        testRequestSeqNum = confirmedSeqNum;
        lastSentSeqNum = confirmedSeqNum;
        firstUnsentSeqNum = 0;
        minLogonSeqNum = 0;
        mayHaveGap = false;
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
        output.writeLong(firstUnsentSeqNum);
        output.writeBoolean(isAwaitingFirstMessage);
        output.writeBoolean(needsRenumbering);
        output.writeLong(minLogonSeqNum);
        output.writeBoolean(skipsConfirmedReports);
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
        firstUnsentSeqNum = input.readLong();
        isAwaitingFirstMessage = input.readBoolean();
        needsRenumbering = input.readBoolean();
        minLogonSeqNum = input.readLong();
        skipsConfirmedReports = input.readBoolean();
    }
}
