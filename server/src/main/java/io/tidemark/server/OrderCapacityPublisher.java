package io.tidemark.server;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.OrderCapacityEncoder;
import io.tidemark.replication.Replica;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.session.RoleService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;

/** Logs the order capacity that fits the heaps of all replicas of a group, so that they reject the same orders. */
final class OrderCapacityPublisher implements Poller {
    private static final long ANNOUNCEMENT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final RoleService service;
    private final IntUnaryOperator capacityOfAccountCount;
    private long nextAnnouncementNs = Long.MIN_VALUE;
    private long announcedTerm = -1;
    private long publishedTerm = -1;
    private int publishedCapacity;

    OrderCapacityPublisher(RoleService service, IntUnaryOperator capacityOfAccountCount) {
        this.service = service;
        this.capacityOfAccountCount = capacityOfAccountCount;
    }

    @Override
    public long poll(long nowNs) {
        Replica<?> replica = service.getReplica();
        if (nowNs >= nextAnnouncementNs || announcedTerm != replica.getTerm()) {
            nextAnnouncementNs = nowNs + ANNOUNCEMENT_INTERVAL_NS;
            announcedTerm = replica.getTerm();
            service.getLeaderLink()
                    .announceOrderCapacity(capacityOfAccountCount.applyAsInt(
                            service.getReferenceData().getAccountCount()));
        }
        int capacity = service.getLeaderLink().getGroupOrderCapacity();
        if (replica.isLeader() && (publishedTerm != replica.getTerm() || publishedCapacity != capacity)) {
            byte[] command = Messages.encode(new OrderCapacityEncoder(), message -> message.maxOrderCount(capacity));
            if (replica.submit(new UnsafeBuffer(command), 0, command.length)) {
                publishedTerm = replica.getTerm();
                publishedCapacity = capacity;
                return nowNs;
            }
        }
        return nextAnnouncementNs;
    }
}
