package io.tidemark.server.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.store.FieldWriter;
import io.tidemark.fix.store.MessageStore;
import io.tidemark.fix.store.StoredMessage;
import java.nio.ByteBuffer;

/** One connection's cursor in its session's {@link MessageStore}, and the resend that it owes. */
final class SessionOutput {
    /** The administrative messages, which a resend replaces with a gap fill. */
    private static final String SKIPPED_TYPES = "" + FIX44MsgTypes.Heartbeat + FIX44MsgTypes.TestRequest
            + FIX44MsgTypes.ResendRequest + FIX44MsgTypes.Logout + FIX44MsgTypes.Logon;

    /** Bounds the retained messages that are read for one gap fill, and with that the work of one loop iteration. */
    private static final int MAX_SKIPPED_COUNT = 32;

    /** An older message gets the current {@code SendingTime}, because a client rejects one that is far from its clock. */
    private static final long MAX_SENDING_DELAY_MS = 10_000;

    private final MessageStore store;
    private final MessageFramer framer;
    private final ReportScope scope;
    private final FieldWriter gapFill = new FieldWriter();
    private final StoredMessage message = new StoredMessage();
    private long nextSeqNum;
    private boolean hasSentLogon;

    /**
     * The end of the reports that a reset has put behind the Logon. Some may be evicted however fast the client reads, so they
     * are skipped, and the client requests the gap.
     */
    private long backlogEndSeqNum;

    /** Whether the client has yet to request a skipped part of the backlog. */
    private boolean hasSkippedBacklog;

    // The range to resend, exclusive at its end.
    private long resendSeqNum;
    private long resendEndSeqNum;

    /** A resend replaces the earlier messages with a gap fill. */
    private long minResentSeqNum = Long.MAX_VALUE;

    // The evictions that the gap notice of the current resend covers.
    private long announcedReportSeqNum;
    private long announcedFillSeqNum;

    private boolean hasUnannouncedLoss;

    SessionOutput(MessageStore store, MessageFramer framer, ReportScope scope, long firstSeqNum) {
        this.scope = scope;
        this.store = store;
        this.framer = framer;
        nextSeqNum = firstSeqNum;
    }

    /** Overlapping requests are merged. The client ignores the duplicates that this may cause. */
    void addResend(long firstSeqNum, long firstResentSeqNum, long lastSeqNum) {
        minResentSeqNum = Math.min(minResentSeqNum, firstResentSeqNum);
        boolean isResending = resendSeqNum < resendEndSeqNum;
        if (!isResending) {
            announcedReportSeqNum = store.getLastEvictedReportSeqNum();
            // A notice whose range has an evicted fill promises none of the fills.
            announcedFillSeqNum = firstResentSeqNum > store.getLastEvictedFillSeqNum()
                    ? store.getLastEvictedFillSeqNum()
                    : announcedReportSeqNum;
        }
        hasSkippedBacklog &= lastSeqNum < nextSeqNum - 1;
        resendSeqNum = isResending ? Math.min(resendSeqNum, firstSeqNum) : firstSeqNum;
        resendEndSeqNum = isResending ? Math.max(resendEndSeqNum, lastSeqNum + 1) : lastSeqNum + 1;
    }

    /**
     * Returns whether a message was evicted before this connection sent it for the first time, or between the request and
     * its resend. The connection then closes, and the client's next request gets a gap notice.
     */
    boolean hasFallenBehind() {
        return hasUnannouncedLoss
                || (nextSeqNum >= backlogEndSeqNum
                        && nextSeqNum < store.getFirstRecentSeqNum()
                        && store.readNext(nextSeqNum, message) > nextSeqNum);
    }

    boolean hasMessage() {
        return !hasFallenBehind() && (resendSeqNum < resendEndSeqNum || nextSeqNum < store.getNextSeqNum());
    }

    /** Writes as many messages as fit. A resend waits for the Logon and for the originals of its range. */
    void writeMessages(ByteBuffer output, long wallTimeMs) {
        while (hasMessage() && output.remaining() >= FixLimits.MAX_MESSAGE_LENGTH) {
            if (resendSeqNum < resendEndSeqNum && resendEndSeqNum <= nextSeqNum && hasSentLogon) {
                writeResend(output, wallTimeMs);
            } else {
                long seqNum = store.readNext(nextSeqNum, message);
                hasSkippedBacklog |= seqNum > nextSeqNum;
                if (seqNum == store.getNextSeqNum()) {
                    nextSeqNum = seqNum;
                    continue;
                }
                nextSeqNum = seqNum + 1;
                backlogEndSeqNum = hasSentLogon ? backlogEndSeqNum : store.getNextSeqNum();
                if (hasSkippedBacklog && message.getType() == FIX44MsgTypes.Logout) {
                    // QuickFIX C++ would count the Logout in place of the first skipped report.
                    continue;
                }
                if (!scope.includesMessage(message)) {
                    writeGapFill(seqNum, nextSeqNum, output, wallTimeMs);
                    continue;
                }
                boolean isLate = wallTimeMs - message.getSendingTimeMs() > MAX_SENDING_DELAY_MS;
                framer.beginHeader(message.getType(), seqNum, isLate ? wallTimeMs : message.getSendingTimeMs());
                framer.writeMessage(message.getBody(), output);
                hasSentLogon = true;
            }
        }
    }

    private void writeResend(ByteBuffer output, long wallTimeMs) {
        long seqNum = resendSeqNum;
        long gapEndSeqNum = findGapEnd();
        if (skipsUnannouncedEviction(Math.max(seqNum, minResentSeqNum), gapEndSeqNum)) {
            hasUnannouncedLoss = true;
        } else if (gapEndSeqNum > seqNum) {
            writeGapFill(seqNum, gapEndSeqNum, output, wallTimeMs);
            resendSeqNum = gapEndSeqNum;
        } else {
            store.readNext(resendSeqNum++, message);
            framer.beginDuplicateHeader(message.getType(), seqNum, message.getSendingTimeMs(), wallTimeMs);
            framer.writeMessage(message.getBody(), output);
        }
    }

    private void writeGapFill(long seqNum, long endSeqNum, ByteBuffer output, long wallTimeMs) {
        framer.beginDuplicateHeader(FIX44MsgTypes.SequenceReset, seqNum, wallTimeMs, wallTimeMs);
        framer.writeMessage(
                gapFill.begin()
                        .addChar(FIX44Tags.GapFillFlag, 'Y')
                        .addInteger(FIX44Tags.NewSeqNo, endSeqNum)
                        .encode(),
                output);
    }

    /** The range is exclusive at its end. */
    private boolean skipsUnannouncedEviction(long firstSeqNum, long endSeqNum) {
        return Math.max(firstSeqNum, announcedReportSeqNum + 1)
                        < Math.min(endSeqNum, store.getLastEvictedReportSeqNum() + 1)
                || Math.max(firstSeqNum, announcedFillSeqNum + 1)
                        < Math.min(endSeqNum, store.getLastEvictedFillSeqNum() + 1);
    }

    /** Returns the number behind the evicted, administrative and withheld messages with which the range starts. */
    private long findGapEnd() {
        long seqNum = store.readNext(Math.max(resendSeqNum, minResentSeqNum), message);
        long endSeqNum = Math.min(resendEndSeqNum, seqNum + MAX_SKIPPED_COUNT);
        while (seqNum < endSeqNum
                && (SKIPPED_TYPES.indexOf(message.getType()) >= 0 || !scope.includesMessage(message))) {
            seqNum = store.readNext(seqNum + 1, message);
        }
        return Math.min(seqNum, resendEndSeqNum);
    }
}
