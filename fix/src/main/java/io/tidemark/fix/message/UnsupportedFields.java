package io.tidemark.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;

/** The fields of a request that are valid FIX, but that the gateway cannot honour. */
public final class UnsupportedFields {
    public static final int NO_TAG = 0;

    /** Instructions that would change how an order executes, so that ignoring them is not safe. */
    private static final IntHashSet UNSUPPORTED_TAGS = IntStream.of(
                    FIX44Tags.ExecInst,
                    FIX44Tags.StopPx,
                    FIX44Tags.MinQty,
                    FIX44Tags.MaxFloor,
                    FIX44Tags.MaxShow,
                    FIX44Tags.ExpireTime,
                    FIX44Tags.ExpireDate,
                    FIX44Tags.EffectiveTime,
                    FIX44Tags.CashOrderQty,
                    FIX44Tags.OrderPercent,
                    FIX44Tags.PegOffsetValue,
                    FIX44Tags.DiscretionInst,
                    FIX44Tags.DiscretionOffsetValue,
                    FIX44Tags.TargetStrategy,
                    FIX44Tags.PutOrCall,
                    FIX44Tags.StrikePrice,
                    1084, // DisplayMethod
                    1089, // MatchIncrement
                    1090, // MaxPriceLevels
                    1094, // PegPriceType
                    1100, // TriggerType
                    1138, // DisplayQty
                    2362, // SelfMatchPreventionID
                    2964 // SelfMatchPreventionInstruction
                    )
            .collect(IntHashSet::new, IntHashSet::add, IntHashSet::addAll);

    private UnsupportedFields() {}

    /** Returns the first unsupported tag of an order or a replace, or {@link #NO_TAG}. */
    public static int findTag(InboundMessage message) throws InvalidFieldException {
        for (int index = 0; index < message.fields.getFieldCount(); index++) {
            int tag = message.fields.getTag(index);
            if (tag == FIX44Tags.ExpireTime || tag == FIX44Tags.EffectiveTime) {
                // A session-level error takes precedence.
                message.getEpochSecond(tag);
            }
            if (!isSupported(tag, message.fields.getValue(index).charAt(0))
                    || (tag == SelfMatchFields.INSTRUCTION_TAG && !message.hasField(SelfMatchFields.ID_TAG))) {
                return tag;
            }
        }
        return NO_TAG;
    }

    public static boolean isSupported(int tag, char value) {
        return switch (tag) {
            case FIX44Tags.Side, FIX44Tags.OrdType -> value == '1' || value == '2';
            case FIX44Tags.TimeInForce -> value == '0' || value == '3';
            case FIX44Tags.PositionEffect -> value == 'O' || value == 'C';
            case FIX44Tags.MassCancelRequestType -> value == '1' || value == '7';
            default -> !UNSUPPORTED_TAGS.contains(tag);
        };
    }
}
