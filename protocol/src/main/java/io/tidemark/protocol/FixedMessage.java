package io.tidemark.protocol;

import io.tidemark.protocol.base.MessageSink;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A reusable message of one type and a fixed length, for the order path. Its header is written once, whereas {@link
 * MessageWriter} makes six calls through an interface for each message.
 */
public final class FixedMessage<E extends MessageEncoderFlyweight> {
    private final E encoder;
    private final int length;
    private final HeapBuffer buffer;
    private final MessageSink sink;

    public FixedMessage(E encoder, MessageSink sink) {
        length = Messages.HEADER_LENGTH + encoder.sbeBlockLength();
        buffer = new HeapBuffer(new byte[length]);
        this.encoder = Messages.wrapEncoder(encoder, buffer, 0);
        this.sink = sink;
    }

    /** The caller sets every field, because the encoder still holds the previous message. */
    public E getEncoder() {
        return encoder;
    }

    public void sendTo(int group) {
        sink.send(group, buffer, 0, length);
    }
}
