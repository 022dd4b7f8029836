package io.tidemark.benchmarks.check;

import io.tidemark.protocol.base.MessageSink;
import io.tidemark.replication.channel.Outbox;
import org.agrona.DirectBuffer;

/** An outbox whose destinations always keep up. */
record ResponsiveOutbox(MessageSink sink) implements Outbox {
    @Override
    public void send(int group, DirectBuffer buffer, int offset, int length) {
        sink.send(group, buffer, offset, length);
    }

    @Override
    public boolean isResponsive(int group) {
        return true;
    }
}
