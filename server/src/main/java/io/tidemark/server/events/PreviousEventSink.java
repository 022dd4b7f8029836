package io.tidemark.server.events;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.protocol.wire.Reason;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Translates the events for a client of release 0.1.0 or 0.2.0, whose decoder throws on a reason that it does not know. */
public record PreviousEventSink(FrameSink sink) implements FrameSink {
    /** The first schema version with {@link Reason#HALTED}. */
    private static final int HALTED_SINCE_VERSION = 3;

    /** Returns the sink for the events of a session that was opened with {@code schemaVersion}. */
    public static FrameSink adaptSink(FrameSink sink, int schemaVersion) {
        return schemaVersion >= HALTED_SINCE_VERSION ? sink : new PreviousEventSink(sink);
    }

    @Override
    public boolean canSend() {
        return sink.canSend();
    }

    /** Changes {@code buffer} in place: an {@link EventStream} builds each frame for one client. */
    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == EventBatchDecoder.TEMPLATE_ID) {
            for (int event = offset + Messages.getFixedLength(buffer, offset);
                    event < offset + length;
                    event += EventRing.EVENT_LENGTH) {
                int reasonOffset = event + Messages.HEADER_LENGTH + AccountEventDecoder.reasonEncodingOffset();
                if (buffer.getByte(reasonOffset) == Reason.HALTED.value()) {
                    ((MutableDirectBuffer) buffer).putByte(reasonOffset, (byte) Reason.KILL_SWITCH.value());
                }
            }
        }
        return sink.send(buffer, offset, length);
    }
}
