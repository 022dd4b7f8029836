package io.tidemark.server.warning;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.server.session.client.Identity;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Removes the figures of rejections that a session must not get: all for a client of an earlier release, and the member's use for a user with a list of accounts. */
public final class ExcessFilter implements FrameSink {
    private static final int FIRST_VERSION_WITH_FIGURES = 5;

    private final FrameSink sink;
    private final Identity identity;
    private final boolean isEarlierClient;
    private final AccountEventDecoder event = new AccountEventDecoder();

    public ExcessFilter(FrameSink sink, Identity identity, int schemaVersion) {
        this.sink = sink;
        this.identity = identity;
        isEarlierClient = schemaVersion < FIRST_VERSION_WITH_FIGURES;
    }

    @Override
    public boolean canSend() {
        return sink.canSend();
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
        if ((!isEarlierClient && identity.getPrimaryUser().accounts() == null)
                || Messages.getTemplateId(buffer, offset) != EventBatchDecoder.TEMPLATE_ID) {
            return sink.send(buffer, offset, length);
        }
        UnsafeBuffer copy = null;
        for (int start = Messages.getFixedLength(buffer, offset);
                start < length;
                start += Messages.getFixedLength(buffer, offset + start)) {
            Messages.wrapDecoder(event, buffer, offset + start);
            if (Messages.getTemplateId(buffer, offset + start) == AccountEventDecoder.TEMPLATE_ID
                    && LimitExcess.hasFigures(event.eventType(), event.reason())
                    && (isEarlierClient || LimitExcess.isShared(event.reason()))) {
                if (copy == null) {
                    copy = new UnsafeBuffer(new byte[length]);
                    copy.putBytes(0, buffer, offset, length);
                }
                new AccountEventEncoder()
                        .wrap(copy, start + Messages.HEADER_LENGTH)
                        .tradeId(isEarlierClient ? 0 : LimitExcess.UNKNOWN_USE)
                        .amount(isEarlierClient ? 0 : event.amount());
            }
        }
        return copy == null ? sink.send(buffer, offset, length) : sink.send(copy, 0, length);
    }
}
