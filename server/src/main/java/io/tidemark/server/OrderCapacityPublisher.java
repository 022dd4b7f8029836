package io.tidemark.server;

import io.tidemark.replication.Replica;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.admission.Capacity;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Logs the capacity that fits the memory of all replicas of a group, so that they reject and evict alike. */
public final class OrderCapacityPublisher implements Poller {
    private static final long ANNOUNCEMENT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final RoleService service;
    private final Supplier<Capacity> capacitySource;
    private long nextAnnouncementNs = Long.MIN_VALUE;
    private long announcedTerm = -1;
    private long publishedTerm = -1;
    private @Nullable Capacity publishedCapacity;

    public OrderCapacityPublisher(RoleService service, Supplier<Capacity> capacitySource) {
        this.service = service;
        this.capacitySource = capacitySource;
    }

    @Override
    public long poll(long nowNs) {
        Replica<?> replica = service.getReplica();
        if (nowNs >= nextAnnouncementNs || announcedTerm != replica.getTerm()) {
            nextAnnouncementNs = nowNs + ANNOUNCEMENT_INTERVAL_NS;
            announcedTerm = replica.getTerm();
            service.getLeaderLink().announceCapacity(capacitySource.get());
        }
        Capacity capacity = service.getLeaderLink().getGroupCapacity();
        if (replica.isLeader() && (publishedTerm != replica.getTerm() || !capacity.equals(publishedCapacity))) {
            byte[] command = capacity.encodeMessage();
            if (replica.submit(new UnsafeBuffer(command), 0, command.length)) {
                publishedTerm = replica.getTerm();
                publishedCapacity = capacity;
                return nowNs;
            }
        }
        return nextAnnouncementNs;
    }
}
