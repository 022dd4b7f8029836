package io.tidemark.model.escrow;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.CreditRequestDecoder;
import io.tidemark.protocol.wire.CreditReturnDecoder;
import io.tidemark.protocol.wire.DenialDecoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/** An encoded escrow message and the group that it is addressed to. */
record WireMessage(int receiver, Bytes bytes) {
    static WireMessage copyOf(int receiver, DirectBuffer buffer, int offset, int length) {
        byte[] copy = new byte[length];
        buffer.getBytes(offset, copy);
        return new WireMessage(receiver, Bytes.copyOf(copy));
    }

    UnsafeBuffer toBuffer() {
        return new UnsafeBuffer(bytes.toArray());
    }

    MessageDecoderFlyweight createDecoder() {
        MessageDecoderFlyweight decoder = switch (Messages.getTemplateId(toBuffer(), 0)) {
            case CreditRequestDecoder.TEMPLATE_ID -> new CreditRequestDecoder();
            case CreditReturnDecoder.TEMPLATE_ID -> new CreditReturnDecoder();
            case AllocationDecoder.TEMPLATE_ID -> new AllocationDecoder();
            case DenialDecoder.TEMPLATE_ID -> new DenialDecoder();
            default -> throw new IllegalStateException("the template is not an escrow message");
        };
        return Messages.wrapDecoder(decoder, toBuffer(), 0);
    }

    /** Returns this message with {@code change} applied if it is of the type of {@code encoder}. */
    <E extends MessageEncoderFlyweight> WireMessage withChange(E encoder, Consumer<E> change) {
        UnsafeBuffer buffer = toBuffer();
        if (Messages.getTemplateId(buffer, 0) == encoder.sbeTemplateId()) {
            change.accept(Messages.wrapEncoder(encoder, buffer, 0));
        }
        return copyOf(receiver, buffer, 0, buffer.capacity());
    }

    /** Returns the decoder's text without the header fields. */
    @Override
    public String toString() {
        return createDecoder().toString().replaceFirst("\\(.*\\):", " ");
    }
}
