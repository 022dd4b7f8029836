package io.tidemark.protocol;

import io.tidemark.protocol.base.MessageSink;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes one message at a time and sends it: {@code writer.send(group, writer.begin(encoder).field(value))}. */
public final class MessageWriter {
    private final HeapBuffer buffer = new HeapBuffer(new byte[1 << 16]);
    private final MessageSink sink;

    public MessageWriter(MessageSink sink) {
        this.sink = sink;
    }

    /** Starts a message. The caller sets every field, because the buffer still holds the previous message. */
    public <E extends MessageEncoderFlyweight> E begin(E encoder) {
        return Messages.wrapEncoder(encoder, buffer, 0);
    }

    /** Sends the message last begun. It may be sent to several groups. */
    public void send(int group, MessageEncoderFlyweight encoder) {
        sink.send(group, buffer, 0, Messages.HEADER_LENGTH + encoder.encodedLength());
    }
}
