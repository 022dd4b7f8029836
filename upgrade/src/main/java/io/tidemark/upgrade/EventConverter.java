package io.tidemark.upgrade;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.EventType;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Appends the fields that the events of a frozen gateway lack. Its members had no users besides their own tokens. */
public final class EventConverter implements PreviousReleases.EventSink {
    private final PreviousReleases.EventSink sink;
    private final UnsafeBuffer event =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + AccountEventEncoder.BLOCK_LENGTH]);
    private final AccountEventEncoder encoder = Messages.wrapEncoder(new AccountEventEncoder(), event, 0);
    private final AccountEventDecoder decoder = Messages.wrapDecoder(new AccountEventDecoder(), event, 0);
    private long wallTimeUs;

    public EventConverter(PreviousReleases.EventSink sink) {
        this.sink = sink;
    }

    @Override
    public void setWallTimeUs(long wallTimeUs) {
        this.wallTimeUs = wallTimeUs;
    }

    @Override
    public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        event.putBytes(
                Messages.HEADER_LENGTH, buffer, offset + Messages.HEADER_LENGTH, length - Messages.HEADER_LENGTH);
        boolean hasUser =
                decoder.requestId() != 0 || (decoder.eventType() == EventType.FILLED && decoder.orderId() != 0);
        encoder.timeUs(wallTimeUs).userNumber(hasUser ? 0 : UserIds.NO_NUMBER);
        sink.onAccountEvent(position, member, event, 0, event.capacity());
    }
}
