package io.tidemark.server.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.replication.io.Network;
import io.tidemark.server.loop.Poller;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Enforces the {@link RestoreRequirement} on the connections of one event loop. It drops every received message, so no entry
 * commits: a process never has two replicas of one group. It also sends the cause on every connection, present or future, so that the
 * requirement reaches all processes, also one that was stopped or cut off.
 */
public final class RestoreGuard implements Network.Listener, Poller {
    /** Starts a notice, and is followed by the cause. Any other message starts with two replica ids, which are lower. */
    private static final int NOTICE_MARKER = -1;

    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final RestoreRequirement requirement;
    private final Network connections;
    private final Network.Listener listener;

    /** The addresses of the open connections that have not carried the notice. */
    private final BitSet unnotifiedAddresses = new BitSet();

    public RestoreGuard(RestoreRequirement requirement, Network connections, Network.Listener listener) {
        this.requirement = requirement;
        this.connections = connections;
        this.listener = listener;
    }

    @Override
    public void onMessage(int address, DirectBuffer buffer, int offset, int length) {
        if (buffer.getInt(offset) == NOTICE_MARKER) {
            byte[] cause = new byte[length - Integer.BYTES];
            buffer.getBytes(offset + Integer.BYTES, cause);
            requirement.setCause(new String(cause, UTF_8));
        } else if (!requirement.isActive()) {
            listener.onMessage(address, buffer, offset, length);
        }
    }

    @Override
    public void onConnected(int address) {
        unnotifiedAddresses.set(address);
        // The notice precedes any message on this connection.
        sendNotices();
        listener.onConnected(address);
    }

    @Override
    public void onDisconnected(int address) {
        unnotifiedAddresses.clear(address);
        listener.onDisconnected(address);
    }

    @Override
    public long poll(long nowNs) {
        return sendNotices() ? NO_DEADLINE : nowNs + RETRY_DELAY_NS;
    }

    /** Returns false if a connection had no room for its notice. */
    private boolean sendNotices() {
        String cause = requirement.findCause();
        if (cause == null || unnotifiedAddresses.isEmpty()) {
            return true;
        }
        byte[] text = cause.getBytes(UTF_8);
        var notice = new UnsafeBuffer(ByteBuffer.allocate(Integer.BYTES + text.length)
                .putInt(NOTICE_MARKER)
                .put(text)
                .array());
        for (int address : unnotifiedAddresses.stream().toArray()) {
            unnotifiedAddresses.set(address, !connections.send(address, notice, 0, notice.capacity()));
        }
        return unnotifiedAddresses.isEmpty();
    }
}
