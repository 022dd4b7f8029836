package io.tidemark.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/** What the acceptor needs of the FIX 4.4 data dictionary. */
public final class Dictionary {
    /** The highest tag that FIX 4.4 defines. */
    public static final int MAX_TAG = FIX44Tags.LegInterestAccrualDate;

    /** The types of FIX 4.4, and the user-defined ones, which start with U. */
    private static final Pattern MESSAGE_TYPE = Pattern.compile("[0-9A-HJ-NP-TV-Za-z]|A[A-Z]|B[A-H]|U.*");

    private static final String EXEC_TYPE_PREFIX = "\1" + FIX44Tags.ExecType + "=";

    private Dictionary() {}

    public static boolean isMessageType(CharSequence type) {
        return MESSAGE_TYPE.matcher(type).matches();
    }

    /** Returns whether a message of {@code type} tells the client about an order, a request or a loss of reports. */
    public static boolean isReport(char type) {
        return type == FIX44MsgTypes.ExecutionReport
                || type == FIX44MsgTypes.OrderCancelReject
                || type == FIX44MsgTypes.OrderMassCancelReport
                || type == FIX44MsgTypes.News
                || isReject(type);
    }

    public static boolean isReject(char type) {
        return type == FIX44MsgTypes.Reject || type == FIX44MsgTypes.BusinessMessageReject;
    }

    public static boolean isFill(char type, ByteBuffer body) {
        int index = type == FIX44MsgTypes.ExecutionReport ? findValueIndex(body, EXEC_TYPE_PREFIX) : -1;
        return index >= 0 && body.get(index) == ExecTypeValues.Trade;
    }

    /** Returns the index behind the first {@code prefix}, which is a separator, a tag and '=', or -1. */
    public static int findValueIndex(ByteBuffer body, String prefix) {
        int matchedCount = 0;
        for (int index = 0; index < body.limit(); index++) {
            if (matchedCount == prefix.length()) {
                return index;
            }
            matchedCount = body.get(index) == prefix.charAt(matchedCount) ? matchedCount + 1 : 0;
        }
        return -1;
    }

    public static boolean isHeaderField(int tag) {
        return switch (tag) {
            case FIX44Tags.BeginString,
                    FIX44Tags.BodyLength,
                    FIX44Tags.MsgType,
                    FIX44Tags.SenderCompID,
                    FIX44Tags.TargetCompID,
                    FIX44Tags.OnBehalfOfCompID,
                    FIX44Tags.DeliverToCompID,
                    FIX44Tags.SecureDataLen,
                    FIX44Tags.SecureData,
                    FIX44Tags.MsgSeqNum,
                    FIX44Tags.SenderSubID,
                    FIX44Tags.SenderLocationID,
                    FIX44Tags.TargetSubID,
                    FIX44Tags.TargetLocationID,
                    FIX44Tags.OnBehalfOfSubID,
                    FIX44Tags.OnBehalfOfLocationID,
                    FIX44Tags.DeliverToSubID,
                    FIX44Tags.DeliverToLocationID,
                    FIX44Tags.PossDupFlag,
                    FIX44Tags.PossResend,
                    FIX44Tags.SendingTime,
                    FIX44Tags.OrigSendingTime,
                    FIX44Tags.XmlDataLen,
                    FIX44Tags.XmlData,
                    FIX44Tags.MessageEncoding,
                    FIX44Tags.LastMsgSeqNumProcessed,
                    FIX44Tags.NoHops,
                    FIX44Tags.HopCompID,
                    FIX44Tags.HopSendingTime,
                    FIX44Tags.HopRefID -> true;
            default -> false;
        };
    }

    public static boolean isTrailerField(int tag) {
        return tag == FIX44Tags.SignatureLength || tag == FIX44Tags.Signature;
    }

    /** Returns whether {@code tag} holds arbitrary bytes, whose count is the value of {@code previousTag}. */
    static boolean isDataField(int previousTag, int tag) {
        return switch (tag) {
            case FIX44Tags.Signature -> previousTag == FIX44Tags.SignatureLength;
            case FIX44Tags.SecureData,
                    FIX44Tags.RawData,
                    FIX44Tags.XmlData,
                    FIX44Tags.EncodedIssuer,
                    FIX44Tags.EncodedSecurityDesc,
                    FIX44Tags.EncodedListExecInst,
                    FIX44Tags.EncodedText,
                    FIX44Tags.EncodedSubject,
                    FIX44Tags.EncodedHeadline,
                    FIX44Tags.EncodedAllocText,
                    FIX44Tags.EncodedUnderlyingIssuer,
                    FIX44Tags.EncodedUnderlyingSecurityDesc,
                    FIX44Tags.EncodedListStatusText,
                    FIX44Tags.EncodedLegIssuer,
                    FIX44Tags.EncodedLegSecurityDesc -> previousTag == tag - 1;
            default -> false;
        };
    }

    /** Returns the tag that starts each entry of an order's repeating group {@code countTag}, or 0 for another tag. */
    public static int getGroupDelimiter(int countTag) {
        return switch (countTag) {
            case FIX44Tags.NoPartyIDs -> FIX44Tags.PartyID;
            case FIX44Tags.NoAllocs -> FIX44Tags.AllocAccount;
            case FIX44Tags.NoTradingSessions -> FIX44Tags.TradingSessionID;
            case FIX44Tags.NoSecurityAltID -> FIX44Tags.SecurityAltID;
            default -> 0;
        };
    }
}
