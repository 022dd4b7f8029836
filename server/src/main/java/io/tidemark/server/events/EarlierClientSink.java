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
import org.agrona.ExpandableArrayBuffer;

/**
 * Sends events to a client of release 0.4.0 or earlier, which fails on the reasons of the desk's corrections. It gets their fills without
 * a reason, and their cancels and rejects as {@code cancel_requested}. Of a move it gets no notice, and the same cancels.
 */
public final class EarlierClientSink implements FrameSink {
    private static final int FIRST_VERSION_WITH_CORRECTIONS = 5;

    private final FrameSink sink;
    private final ExpandableArrayBuffer copy = new ExpandableArrayBuffer();
    private final AccountEventDecoder decoder = new AccountEventDecoder();

    private EarlierClientSink(FrameSink sink) {
        this.sink = sink;
    }

    /** Returns {@code sink} itself for a current client. */
    public static FrameSink adaptSink(FrameSink sink, int schemaVersion) {
        return schemaVersion < FIRST_VERSION_WITH_CORRECTIONS ? new EarlierClientSink(sink) : sink;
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
                copy.putBytes(copyLength, buffer, offset + start, EventRing.EVENT_LENGTH);
                replaceReason(copyLength);
                copyLength += EventRing.EVENT_LENGTH;
            }
        }
        return sink.send(copy, 0, copyLength);
    }

    private void replaceReason(int offset) {
        Reason reason = Messages.wrapDecoder(decoder, copy, offset).reason();
        if (DeskOrderIds.isKind(reason) || reason == Reason.ACCOUNT_REGROUPED || reason == Reason.ACCOUNT_MOVED) {
            new AccountEventEncoder()
                    .wrap(copy, offset + Messages.HEADER_LENGTH)
                    .reason(decoder.eventType() == EventType.FILLED ? Reason.NONE : Reason.CANCEL_REQUESTED);
        }
    }
}
