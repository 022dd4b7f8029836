package io.tidemark.replication.io;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Receives the messages for a replica that has stopped in a running process. The shared connections stay open, so it sends
 * empty messages, which {@link #deliverMessage} reports as the disconnection that the end of a process causes.
 */
public final class StoppedReplica implements Network.Listener {
    /** A peer may respond to a disconnection with a new message at once. */
    private static final long MIN_NOTICE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final DirectBuffer notice = new UnsafeBuffer(new byte[0]);
    private final Map<Integer, Long> nextNoticeTimesNs = new HashMap<>();
    private final Network network;
    private final NanoClock clock;

    /** Notifies the other replicas of the group at once. {@code network} is that of {@code replicaId}. */
    public StoppedReplica(int replicaId, Network network, NanoClock clock) {
        this.network = network;
        this.clock = clock;
        for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
            if (replica != ReplicaIds.getReplica(replicaId)) {
                sendNotice(ReplicaIds.getNode(ReplicaIds.getGroup(replicaId), replica));
            }
        }
    }

    /** Passes a message from a connection that replicas share to {@code listener}. */
    public static void deliverMessage(
            Network.Listener listener, int source, DirectBuffer buffer, int offset, int length) {
        if (length == 0) {
            listener.onDisconnected(source);
        } else {
            listener.onMessage(source, buffer, offset, length);
        }
    }

    @Override
    public void onMessage(int node, DirectBuffer buffer, int offset, int length) {
        sendNotice(node);
    }

    @Override
    public void onConnected(int node) {}

    @Override
    public void onDisconnected(int node) {}

    private void sendNotice(int node) {
        long nowNs = clock.nanoTime();
        if (nowNs >= nextNoticeTimesNs.getOrDefault(node, Long.MIN_VALUE)) {
            nextNoticeTimesNs.put(node, nowNs + MIN_NOTICE_INTERVAL_NS);
            network.send(node, notice, 0, 0);
        }
    }
}
