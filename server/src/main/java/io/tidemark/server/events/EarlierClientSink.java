package io.tidemark.server.events;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Sends events to a client of release 0.4.0 or earlier, which fails on the reasons of the desk's corrections. It gets their fills without
 * a reason, and their cancels and rejects as {@code cancel_requested}.
 */
public final class EarlierClientSink implements FrameSink {
    public static final int MAX_SCHEMA_VERSION = 4;

    private final FrameSink sink;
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
        UnsafeBuffer copy = null;
        for (int start = EventBatchWriter.HEADER_LENGTH; start < length; start += EventRing.EVENT_LENGTH) {
            Reason reason =
                    Messages.wrapDecoder(decoder, buffer, offset + start).reason();
            if (DeskOrderIds.isKind(reason) || reason == Reason.ACCOUNT_REGROUPED) {
                if (copy == null) {
                    copy = new UnsafeBuffer(new byte[length]);
                    copy.putBytes(0, buffer, offset, length);
                }
                new AccountEventEncoder()
                        .wrap(copy, start + Messages.HEADER_LENGTH)
                        .reason(decoder.eventType() == EventType.FILLED ? Reason.NONE : Reason.CANCEL_REQUESTED);
            }
        }
        return copy == null ? sink.send(buffer, offset, length) : sink.send(copy, 0, length);
    }
}
