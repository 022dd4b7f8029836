package io.tidemark.replication;

import io.tidemark.protocol.base.MessageSink;
import io.tidemark.replication.channel.Outbox;
import org.agrona.DirectBuffer;

/** Passes every sent message to {@code observer} as well. */
public record ObservedOutbox(Outbox outbox, MessageSink observer) implements Outbox {
    @Override
    public void send(int group, DirectBuffer buffer, int offset, int length) {
        outbox.send(group, buffer, offset, length);
        observer.send(group, buffer, offset, length);
    }

    @Override
    public boolean isResponsive(int group) {
        return outbox.isResponsive(group);
    }

    @Override
    public boolean isFull(int group) {
        return outbox.isFull(group);
    }

    @Override
    public long getSentPosition(int group) {
        return outbox.getSentPosition(group);
    }

    @Override
    public long getAcknowledgedPosition(int group) {
        return outbox.getAcknowledgedPosition(group);
    }
}
