package io.tidemark.server.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.OrderCapacityDecoder;
import io.tidemark.protocol.wire.ReadIndexRequestDecoder;
import io.tidemark.protocol.wire.ReadIndexRequestEncoder;
import io.tidemark.protocol.wire.ReadIndexResponseDecoder;
import io.tidemark.protocol.wire.ReadIndexResponseEncoder;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaExtension;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.server.session.admission.Capacity;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** What a replica asks of its group's leader: Raft's read index, and an order capacity that
 * fits its heap. Event-loop thread only. */
public final class LeaderLink implements ReplicaExtension {
    public static final long CATCH_UP_TIMEOUT_MS = 2_000;

    /** Each request costs the group a log entry, and any remote party can cause one. */
    private static final long MIN_REQUEST_INTERVAL_NS = MILLISECONDS.toNanos(5);

    private static final long RETRY_INTERVAL_NS = MILLISECONDS.toNanos(50);
    private static final long UNKNOWN_INDEX = Long.MAX_VALUE;

    private static final class Waiter {
        final CompletableFuture<Boolean> result = new CompletableFuture<>();
        final long firstRequestId;
        final long deadlineNs;
        final BooleanSupplier condition;
        long readIndex = UNKNOWN_INDEX;

        Waiter(long firstRequestId, long deadlineNs, BooleanSupplier condition) {
            this.condition = condition;
            this.firstRequestId = firstRequestId;
            this.deadlineNs = deadlineNs;
        }
    }

    private final Replica<?> replica;
    private final int group;
    private final int ownId;
    private final Network network;
    private final NanoClock clock;
    private final Deque<Waiter> waiters = new ArrayDeque<>();

    /** Starts at the clock, so that a response to an earlier process matches no request. */
    private long nextRequestId;

    private long lastRequestNs;
    private final Capacity[] capacitiesByReplica = new Capacity[ReplicaIds.REPLICA_COUNT];
    private Capacity groupCapacity = Capacity.UNLIMITED;

    LeaderLink(Replica<?> replica, ServiceContext context) {
        this.replica = replica;
        group = context.getGroup();
        ownId = context.replicaConfig().node();
        network = context.environment().network();
        clock = context.environment().clock();
        Arrays.fill(capacitiesByReplica, Capacity.UNLIMITED);
        nextRequestId = clock.nanoTime();
        lastRequestNs = clock.nanoTime() - RETRY_INTERVAL_NS;
    }

    /**
     * Completes with true once this replica has applied every entry that was committed before the call and {@code condition} holds, and with false after
     * {@link #CATCH_UP_TIMEOUT_MS}.
     */
    public CompletableFuture<Boolean> startCatchUp(BooleanSupplier condition) {
        var waiter = new Waiter(nextRequestId, clock.nanoTime() + MILLISECONDS.toNanos(CATCH_UP_TIMEOUT_MS), condition);
        waiters.add(waiter);
        return waiter.result;
    }

    /** Tells both peers, so that either knows it as a later leader, also while this replica is down. */
    public void announceCapacity(Capacity capacity) {
        setCapacity(ownId, capacity);
        byte[] message = capacity.encodeMessage();
        for (int peer = 0; peer < ReplicaIds.REPLICA_COUNT; peer++) {
            if (ReplicaIds.getNode(group, peer) != ownId) {
                sendMessage(ReplicaIds.getNode(group, peer), message);
            }
        }
    }

    /** Returns the smallest capacity that a replica of the group has last announced. */
    public Capacity getGroupCapacity() {
        return groupCapacity;
    }

    private void setCapacity(int node, Capacity capacity) {
        capacitiesByReplica[ReplicaIds.getReplica(node)] = capacity;
        groupCapacity = Arrays.stream(capacitiesByReplica).reduce(Capacity.UNLIMITED, Capacity::computeMinimum);
    }

    @Override
    public long poll() {
        if (waiters.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long nowNs = clock.nanoTime();
        for (Iterator<Waiter> remaining = waiters.iterator(); remaining.hasNext(); ) {
            Waiter waiter = remaining.next();
            boolean hasCaughtUp = hasCaughtUp(waiter);
            if (hasCaughtUp || nowNs >= waiter.deadlineNs) {
                remaining.remove();
                waiter.result.complete(hasCaughtUp);
            }
        }
        if (waiters.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= getRequestTimeNs()) {
            lastRequestNs = nowNs;
            requestReadIndex(nextRequestId++);
        }
        return Math.min(getRequestTimeNs(), waiters.element().deadlineNs);
    }

    @Override
    public boolean onPeerMessage(int node, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case ReadIndexRequestDecoder.TEMPLATE_ID -> {
                long requestId = Messages.wrapDecoder(new ReadIndexRequestDecoder(), buffer, offset)
                        .requestId();
                confirmReadIndex(readIndex -> sendMessage(
                        node,
                        Messages.encode(
                                new ReadIndexResponseEncoder(),
                                response -> response.requestId(requestId).readIndex(readIndex))));
            }
            case ReadIndexResponseDecoder.TEMPLATE_ID -> {
                var response = Messages.wrapDecoder(new ReadIndexResponseDecoder(), buffer, offset);
                onReadIndex(response.requestId(), response.readIndex());
            }
            case OrderCapacityDecoder.TEMPLATE_ID ->
                setCapacity(
                        node, Capacity.decodeMessage(Messages.wrapDecoder(new OrderCapacityDecoder(), buffer, offset)));
            default -> {
                return false;
            }
        }
        return true;
    }

    @Override
    public boolean isIncomplete() {
        return false;
    }

    private boolean hasCaughtUp(Waiter waiter) {
        return replica.getAppliedIndex() >= waiter.readIndex && waiter.condition.getAsBoolean();
    }

    private long getRequestTimeNs() {
        Waiter newest = waiters.getLast();
        return newest.readIndex != UNKNOWN_INDEX
                ? Long.MAX_VALUE
                : lastRequestNs
                        + (newest.firstRequestId == nextRequestId ? MIN_REQUEST_INTERVAL_NS : RETRY_INTERVAL_NS);
    }

    private void requestReadIndex(long requestId) {
        if (replica.isLeader()) {
            confirmReadIndex(readIndex -> onReadIndex(requestId, readIndex));
        } else {
            sendToLeader(Messages.encode(new ReadIndexRequestEncoder(), request -> request.requestId(requestId)));
        }
    }

    /** A leader has applied whatever another group or a client knows to be committed. Another replica does not respond. */
    private void confirmReadIndex(LongConsumer indexHandler) {
        if (replica.isLeader()) {
            long readIndex = replica.getAppliedIndex();
            replica.addReadBarrier(isCurrent -> {
                if (isCurrent) {
                    indexHandler.accept(readIndex);
                }
            });
        }
    }

    private void onReadIndex(long requestId, long readIndex) {
        for (Waiter waiter : waiters) {
            if (waiter.firstRequestId <= requestId && requestId < nextRequestId) {
                waiter.readIndex = Math.min(waiter.readIndex, readIndex);
            }
        }
    }

    private void sendToLeader(byte[] message) {
        int leader = replica.getLeaderReplica();
        if (leader != ReplicatedLog.NO_LEADER && ReplicaIds.getNode(group, leader) != ownId) {
            sendMessage(ReplicaIds.getNode(group, leader), message);
        }
    }

    private void sendMessage(int node, byte[] message) {
        network.send(node, new UnsafeBuffer(message), 0, message.length);
    }
}
