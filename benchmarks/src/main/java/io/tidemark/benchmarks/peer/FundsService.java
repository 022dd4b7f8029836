package io.tidemark.benchmarks.peer;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import io.tidemark.benchmarks.reference.Reservation;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Checks and lowers one balance for each request. It keeps no orders, positions or request ids. */
final class FundsService implements ClusteredService {
    /** Nothing is ever released, so a balance must outlast any tape. */
    private static final long OPENING_BALANCE = 1_000_000_000_000_000L;

    private final Long2LongHashMap balances = new Long2LongHashMap(-1);
    private final UnsafeBuffer response = new UnsafeBuffer(new byte[Reservation.RESPONSE_LENGTH]);
    private IdleStrategy idleStrategy = NoOpIdleStrategy.INSTANCE;

    @Override
    public void onStart(Cluster cluster, @Nullable Image snapshot) {
        idleStrategy = cluster.idleStrategy();
    }

    @Override
    public void onSessionMessage(
            ClientSession session, long timestamp, DirectBuffer request, int offset, int length, Header header) {
        long member = Reservation.getMember(request, offset);
        long remainder = balances.getOrDefault(member, OPENING_BALANCE) - Reservation.getAmount(request, offset);
        if (remainder >= 0) {
            balances.put(member, remainder);
        }
        Reservation.writeResponse(response, 0, Reservation.getRequestId(request, offset), remainder >= 0);
        idleStrategy.reset();
        while (isRetryable(session.offer(response, 0, response.capacity()))) {
            idleStrategy.idle();
        }
    }

    private static boolean isRetryable(long offerResult) {
        return offerResult == Publication.BACK_PRESSURED || offerResult == Publication.ADMIN_ACTION;
    }

    @Override
    public void onTakeSnapshot(ExclusivePublication publication) {
        throw new UnsupportedOperationException("the peer always starts from an empty directory and has no snapshots");
    }

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onRoleChange(Cluster.Role role) {}

    @Override
    public void onTerminate(Cluster cluster) {}
}
