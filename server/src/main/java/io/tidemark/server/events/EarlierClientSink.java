package io.tidemark.server.events;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.MessageHeaderEncoder;
import io.tidemark.protocol.wire.Reason;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Sends events to a client of release 0.4.0 or earlier, which fails on a later reason. It gets the fills of the desk's corrections without
 * a reason, and cancels and rejects with the nearest reason that it knows. It gets no notice of a move, and not the fields that it would skip.
 */
public final class EarlierClientSink implements FrameSink {
    public static final int MAX_SCHEMA_VERSION = 4;

    /** An event of that schema ends before its time. */
    private static final int BLOCK_LENGTH = AccountEventDecoder.timeUsEncodingOffset();

    private final FrameSink sink;
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final ExpandableArrayBuffer copy = new ExpandableArrayBuffer();
    private final AccountEventDecoder decoder = new AccountEventDecoder();

    public EarlierClientSink(FrameSink sink) {
        this.sink = sink;
    }

    @Override
    public boolean canSend() {
        return sink.canSend();
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) != EventBatchDecoder.TEMPLATE_ID) {
            return sink.send(buffer, offset, length);
        }
        int copyLength = EventBatchWriter.HEADER_LENGTH;
        copy.putBytes(0, buffer, offset, copyLength);
        for (int start = copyLength; start < length; start += EventRing.EVENT_LENGTH) {
            if (Messages.getTemplateId(buffer, offset + start) == AccountEventDecoder.TEMPLATE_ID) {
                copy.putBytes(copyLength, buffer, offset + start, Messages.HEADER_LENGTH + BLOCK_LENGTH);
                header.wrap(copy, copyLength).blockLength(BLOCK_LENGTH).version(MAX_SCHEMA_VERSION);
                replaceReason(copyLength);
                copyLength += Messages.HEADER_LENGTH + BLOCK_LENGTH;
            }
        }
        return sink.send(copy, 0, copyLength);
    }

    private void replaceReason(int offset) {
        Reason reason = Messages.wrapDecoder(decoder, copy, offset).reason();
        Reason earlierReason = toEarlierReason(reason);
        if (earlierReason != reason) {
            new AccountEventEncoder()
                    .wrap(copy, offset + Messages.HEADER_LENGTH)
                    .reason(decoder.eventType() == EventType.FILLED ? Reason.NONE : earlierReason);
        }
    }

    public static Reason toEarlierReason(Reason reason) {
        return switch (reason) {
            case LIQUIDATION,
                    TRADE_BUSTED,
                    TRADE_ENTERED,
                    POSITION_TRANSFERRED,
                    ACCOUNT_REGROUPED,
                    ACCOUNT_MOVED,
                    SELF_MATCH -> Reason.CANCEL_REQUESTED;
            case ACCOUNT_CREDIT_LIMIT -> Reason.INSUFFICIENT_FUNDS;
            case ACCOUNT_POSITION_LIMIT, PRODUCT_NOT_ALLOWED, CLOSE_ONLY -> Reason.MEMBER_POSITION_LIMIT;
            case ACCOUNT_ORDER_SIZE, MAX_ORDER_VALUE -> Reason.MAX_ORDER_SIZE;
            case PRICE_BAND -> Reason.PRICE_LIMIT;
            case RATE_LIMIT -> Reason.OVERLOADED;
            default -> reason;
        };
    }
}
