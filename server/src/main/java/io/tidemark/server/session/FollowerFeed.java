package io.tidemark.server.session;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.protocol.wire.FollowerBatchEncoder;
import io.tidemark.protocol.wire.SubscribeDecoder;
import io.tidemark.server.events.EventRing;
import io.tidemark.server.events.EventStream;
import io.tidemark.server.loop.Poller;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection the events of a gateway follower that commits before its leader. The client's session receives
 * them too, so the feed only saves time: it ends without notice when it cannot, and the next status offers a new one.
 */
final class FollowerFeed implements Poller, FrameSink {
    private static final int HEADER_LENGTH = Messages.HEADER_LENGTH + FollowerBatchEncoder.BLOCK_LENGTH;

    private final RoleService service;
    private final Identity identity;
    private final FrameSink output;
    private final EventBatchDecoder eventBatch = new EventBatchDecoder();
    private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    private final FollowerBatchEncoder header = Messages.wrapEncoder(new FollowerBatchEncoder(), frame, 0);
    private EventStream.@Nullable Subscription subscription;
    private long eventIndex;

    FollowerFeed(RoleService service, Identity identity, FrameSink output) {
        this.service = service;
        this.identity = identity;
        this.output = output;
    }

    boolean isOffered() {
        return subscription == null && service.getReplica().commitsEarly();
    }

    void onSubscribe(SubscribeDecoder request) throws ProtocolViolationException {
        if (!(service instanceof GatewayService gateway)) {
            throw ProtocolViolationException.createUnexpected("a Subscribe must be sent to a gateway");
        }
        long position = FrameChecks.checkRange("position", request.position(), 0, Long.MAX_VALUE / 2);
        eventIndex = request.eventIndex();
        subscription =
                gateway.getEventStream().subscribe(position, identity::canRead, this, (buffer, offset, nowNs) -> {});
    }

    @Override
    public long poll(long nowNs) {
        if (subscription != null
                && (subscription.isBehindRing() || !service.getReplica().commitsEarly())) {
            subscription = null;
        }
        return subscription == null ? NO_DEADLINE : subscription.poll(nowNs);
    }

    @Override
    public boolean canSend() {
        return output.canSend();
    }

    /** Sends the events of an {@code EventBatch} as a {@code FollowerBatch}, unless the leader already has. */
    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
        int eventsLength = length - Messages.getFixedLength(buffer, offset);
        header.nextPosition(Messages.wrapDecoder(eventBatch, buffer, offset).nextPosition())
                .eventIndex(eventIndex);
        frame.putBytes(HEADER_LENGTH, buffer, offset + length - eventsLength, eventsLength);
        eventIndex += eventsLength / EventRing.EVENT_LENGTH;
        return !service.getReplica().isAheadOfLeader() || output.send(frame, 0, HEADER_LENGTH + eventsLength);
    }
}
