package io.tidemark.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.Arrays;

/**
 * Encodes the header fields with which a response returns to the sender of a request, such as {@code DeliverToCompID} for its
 * {@code OnBehalfOfCompID}. A cache shares equal results, so a recurring sender allocates nothing.
 */
public final class RoutingFields {
    public static final String NONE = "";

    private static final int CACHE_SIZE = 1 << 10;

    private final String[] cache = new String[CACHE_SIZE];
    private final StringBuilder text = new StringBuilder();

    /** The field of the latest message with which its routing fields exceed their limit, or 0. */
    private int excessTag;

    public RoutingFields() {
        Arrays.fill(cache, NONE);
    }

    /** Omits a field that is repeated or is no identifier. */
    public String encodeReverse(InboundMessage message) {
        text.setLength(0);
        excessTag = 0;
        for (int index = 0; index < message.fields.getFieldCount(); index++) {
            int tag = message.fields.getTag(index);
            int reverseTag = getReverseTag(tag);
            if (reverseTag != 0
                    && message.fields.findIndex(tag, 0) == index
                    && InboundMessage.isId(message.fields.getValue(index))) {
                text.append(reverseTag)
                        .append('=')
                        .append(message.fields.getValue(index))
                        .append('\1');
                excessTag = excessTag == 0 && text.length() > FixLimits.MAX_ROUTING_LENGTH ? tag : excessTag;
            }
        }
        return text.isEmpty() ? NONE : internText();
    }

    /** As {@link #encodeReverse}, for a request whose routing fields are retained with its {@code ClOrdID}. */
    public String encodeReverseWithinLimit(InboundMessage request) throws InvalidFieldException {
        String routing = encodeReverse(request);
        if (excessTag != 0) {
            throw InboundMessage.createValueError(
                    excessTag, "makes the routing fields longer than " + FixLimits.MAX_ROUTING_LENGTH + " bytes");
        }
        return routing;
    }

    private String internText() {
        int hash = 0;
        for (int index = 0; index < text.length(); index++) {
            hash = 31 * hash + text.charAt(index);
        }
        int slot = Math.floorMod(hash, CACHE_SIZE);
        if (!cache[slot].contentEquals(text)) {
            cache[slot] = text.toString();
        }
        return cache[slot];
    }

    /** Returns 0 if {@code tag} is no routing field. */
    private static int getReverseTag(int tag) {
        return switch (tag) {
            case FIX44Tags.SenderSubID -> FIX44Tags.TargetSubID;
            case FIX44Tags.SenderLocationID -> FIX44Tags.TargetLocationID;
            case FIX44Tags.TargetSubID -> FIX44Tags.SenderSubID;
            case FIX44Tags.TargetLocationID -> FIX44Tags.SenderLocationID;
            case FIX44Tags.OnBehalfOfCompID -> FIX44Tags.DeliverToCompID;
            case FIX44Tags.OnBehalfOfSubID -> FIX44Tags.DeliverToSubID;
            case FIX44Tags.OnBehalfOfLocationID -> FIX44Tags.DeliverToLocationID;
            case FIX44Tags.DeliverToCompID -> FIX44Tags.OnBehalfOfCompID;
            case FIX44Tags.DeliverToSubID -> FIX44Tags.OnBehalfOfSubID;
            case FIX44Tags.DeliverToLocationID -> FIX44Tags.OnBehalfOfLocationID;
            default -> 0;
        };
    }
}
