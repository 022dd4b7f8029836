package io.tidemark.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.Dictionary;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.message.InboundMessage;
import io.tidemark.fix.message.InvalidFieldException;
import io.tidemark.fix.message.MessageFields;
import io.tidemark.fix.state.FixSession;

/** The checks of the FIX session layer that do not depend on the purpose of a message. */
public final class MessageChecks {
    private MessageChecks() {}

    /** Checks the header fields whose wrong value ends the session, and returns {@code SendingTime} in microseconds. */
    public static long checkOrigin(FixSession session, InboundMessage message, long wallTimeMs)
            throws InvalidFieldException {
        checkCompId(message, FIX44Tags.SenderCompID, session.senderCompId);
        checkCompId(message, FIX44Tags.TargetCompID, session.targetCompId);
        long sendingTimeUs = checkSendingTime(message, wallTimeMs);
        if (message.hasValue(FIX44Tags.PossDupFlag, "Y")
                && message.hasField(FIX44Tags.OrigSendingTime)
                && message.getEpochSecond(FIX44Tags.OrigSendingTime) > Math.floorDiv(sendingTimeUs, 1_000_000)) {
            throw new InvalidFieldException(
                    FIX44Tags.OrigSendingTime,
                    SessionRejectReasonValues.SendingTimeAccuracyProblem,
                    "is later than SendingTime");
        }
        return sendingTimeUs;
    }

    /** Returns {@code SendingTime} in microseconds. */
    static long checkSendingTime(InboundMessage message, long wallTimeMs) throws InvalidFieldException {
        long sendingTimeUs = message.getEpochTimeUs(FIX44Tags.SendingTime);
        long skewSeconds = Math.abs(Math.floorDiv(sendingTimeUs, 1_000_000) - wallTimeMs / 1_000);
        if (skewSeconds > FixLimits.MAX_CLOCK_SKEW_SECONDS) {
            throw new InvalidFieldException(
                    FIX44Tags.SendingTime,
                    SessionRejectReasonValues.SendingTimeAccuracyProblem,
                    "differs from the gateway's clock by " + skewSeconds + " s, and the limit is "
                            + FixLimits.MAX_CLOCK_SKEW_SECONDS + " s");
        }
        return sendingTimeUs;
    }

    static void checkLength(InboundMessage message) throws InvalidFieldException {
        if (message.isTruncated()) {
            throw InboundMessage.createValueError(
                    FIX44Tags.BodyLength,
                    "exceeds " + FixLimits.MAX_MESSAGE_LENGTH + ", or the body has a field that is not tag=value");
        }
    }

    /** Checks the length of the message, the order of its fields, and what is required of every field. */
    public static void checkStructure(InboundMessage message) throws InvalidFieldException {
        checkLength(message);
        MessageFields fields = message.fields;
        char type = message.getType();
        // Requests and the messages of recovery may have additional fields, as engines add their own to them.
        boolean hasFixedBody = type == FIX44MsgTypes.Heartbeat || type == FIX44MsgTypes.TestRequest;
        boolean isInBody = false;
        for (int index = 0; index < fields.getFieldCount(); index++) {
            int tag = fields.getTag(index);
            boolean isHeaderField = Dictionary.isHeaderField(tag);
            if (tag < 1 || (hasFixedBody && tag > Dictionary.MAX_TAG)) {
                throw new InvalidFieldException(tag, SessionRejectReasonValues.InvalidTagNumber, "is not defined");
            }
            if (fields.getValue(index).isEmpty()) {
                throw new InvalidFieldException(tag, SessionRejectReasonValues.TagSpecifiedWithoutAValue, "is empty");
            }
            if (isHeaderField && isInBody) {
                throw new InvalidFieldException(
                        tag, SessionRejectReasonValues.TagSpecifiedOutOfRequiredOrder, "must precede the body");
            }
            if (hasFixedBody && !isHeaderField && !Dictionary.isTrailerField(tag) && tag != FIX44Tags.TestReqID) {
                throw new InvalidFieldException(
                        tag,
                        SessionRejectReasonValues.TagNotDefinedForThisMessageType,
                        "is not defined for MsgType " + type);
            }
            // A user-defined tag may belong to either part.
            isInBody |= !isHeaderField && tag <= Dictionary.MAX_TAG;
            if (Dictionary.getGroupDelimiter(tag) != 0) {
                checkGroupCount(message, tag);
            }
        }
    }

    private static void checkGroupCount(InboundMessage message, int countTag) throws InvalidFieldException {
        long declaredCount = message.getDecimal(countTag, 0);
        int entryCount = 0;
        for (int index = 0; index < message.fields.getFieldCount(); index++) {
            entryCount += message.fields.getTag(index) == Dictionary.getGroupDelimiter(countTag) ? 1 : 0;
        }
        if (entryCount != declaredCount) {
            throw new InvalidFieldException(
                    countTag,
                    SessionRejectReasonValues.IncorrectNumInGroupCountForRepeatingGroup,
                    "is " + declaredCount + ", but the group has " + entryCount + " entries");
        }
    }

    private static void checkCompId(InboundMessage message, int tag, String expected) throws InvalidFieldException {
        if (!expected.contentEquals(message.getId(tag))) {
            throw new InvalidFieldException(
                    tag, SessionRejectReasonValues.CompIDProblem, "must be " + expected + ", as in the Logon");
        }
    }
}
