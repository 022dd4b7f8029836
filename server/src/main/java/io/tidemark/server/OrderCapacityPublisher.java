package io.tidemark.server;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.OrderCapacityEncoder;
import io.tidemark.replication.Replica;
import io.tidemark.server.loop.Poller;
import org.agrona.concurrent.UnsafeBuffer;

/** Logs the order capacity of a leader's {@link MemoryBudget} once in each term, so that every replica applies the same one. */
final class OrderCapacityPublisher implements Poller {
    private final Replica<?> replica;
    private final UnsafeBuffer command;
    private long publishedTerm = -1;

    OrderCapacityPublisher(Replica<?> replica, int maxOrderCount) {
        this.replica = replica;
        command = new UnsafeBuffer(
                Messages.encode(new OrderCapacityEncoder(), capacity -> capacity.maxOrderCount(maxOrderCount)));
    }

    @Override
    public long poll(long nowNs) {
        if (replica.isLeader()
                && publishedTerm != replica.getTerm()
                && replica.submit(command, 0, command.capacity())) {
            publishedTerm = replica.getTerm();
            return nowNs;
        }
        return NO_DEADLINE;
    }
}
