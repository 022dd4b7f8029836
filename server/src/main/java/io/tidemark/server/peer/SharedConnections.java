package io.tidemark.server.peer;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.io.Network;
import io.tidemark.server.loop.EventLoop;
import io.tidemark.server.loop.Poller;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * The one connection from a process to each process with which it shares no group. All loops queue their messages for those
 * here, and the <em>owner</em> loop sends them, so that a packet carries the messages of all channels between two processes.
 *
 * <p>A queued message is lost if its connection is closed or full. Its channel sends it again.
 */
public final class SharedConnections {
    private static final int QUEUE_CAPACITY = 8 << 20;

    /** Where a hop outlasts a sync, packets are scarce and a commit takes several of these (journal/shared-nodes.md). */
    private static final long SLOW_NETWORK_INTERVAL_NS = 1_500_000;

    private static final long PACED_PERIOD_NS = 1_000_000_000;

    private record Client(EventLoop loop, PeerRoutes routes, Network.Listener listener) {}

    private final RingBuffer queue = new ManyToOneRingBuffer(
            new UnsafeBuffer(ByteBuffer.allocateDirect(QUEUE_CAPACITY + RingBufferDescriptor.TRAILER_LENGTH)));
    private final List<Client> clients = new CopyOnWriteArrayList<>();
    private volatile @Nullable EventLoop ownerLoop;
    private volatile boolean isOwnerIdle = true;
    private volatile boolean isNetworkSlow;

    /** Paces the next second of packets. Any thread may call, and often. */
    public void markNetworkSlow() {
        if (!isNetworkSlow) {
            isNetworkSlow = true;
        }
    }

    /** Returns a network that sends to the partners of a loop over its own {@code connections}, and queues the rest. */
    public Network createNetwork(PeerRoutes routes, Network connections) {
        return new Network() {
            @Override
            public boolean send(int address, DirectBuffer buffer, int offset, int length) {
                return routes.isPartner(address)
                        ? connections.send(address, buffer, offset, length)
                        : enqueueMessage(address, buffer, offset, length);
            }

            @Override
            public void flush() {
                connections.flush();
            }
        };
    }

    /** Has {@code listener} told, on {@code loop}, when one of the shared connections opens or closes. */
    public void addListener(EventLoop loop, PeerRoutes routes, Network.Listener listener) {
        clients.add(new Client(loop, routes, listener));
    }

    /**
     * Makes {@code loop} the owner.
     *
     * @return the poller that sends. It runs before that of {@code connections}
     */
    public Poller attachOwner(EventLoop loop, TcpNetwork connections) {
        ownerLoop = loop;
        return new Sender(connections);
    }

    /** Returns the listener of the owner's connections, which calls {@code listener} and those of {@link #addListener}. */
    public Network.Listener createOwnerListener(Network.Listener listener) {
        return new EventForwarder(listener);
    }

    private boolean enqueueMessage(int address, DirectBuffer buffer, int offset, int length) {
        // A message type must be positive.
        boolean isQueued = queue.write(address + 1, buffer, offset, length);
        VarHandle.fullFence();
        EventLoop owner = ownerLoop;
        if (isOwnerIdle && owner != null) {
            isOwnerIdle = false;
            owner.wakeUp();
        }
        return isQueued;
    }

    private final class Sender implements Poller, MessageHandler {
        private final HeapBuffer message = new HeapBuffer(new byte[queue.maxMsgLength()]);
        private final Network connections;
        private long nextSendNs;
        private long pacedUntilNs;

        Sender(Network connections) {
            this.connections = connections;
        }

        @Override
        public long poll(long nowNs) {
            if (nowNs < nextSendNs) {
                return nextSendNs;
            }
            isOwnerIdle = true;
            if (queue.size() == 0) {
                return NO_DEADLINE;
            }
            isOwnerIdle = false;
            // A read ends at the end of the buffer.
            queue.read(this);
            queue.read(this);
            if (nowNs >= pacedUntilNs && isNetworkSlow) {
                isNetworkSlow = false;
                pacedUntilNs = nowNs + PACED_PERIOD_NS;
            }
            nextSendNs = nowNs < pacedUntilNs ? nowNs + SLOW_NETWORK_INTERVAL_NS : nowNs;
            return nextSendNs;
        }

        @Override
        public void onMessage(int type, MutableDirectBuffer buffer, int offset, int length) {
            message.putBytes(0, buffer, offset, length);
            connections.send(type - 1, message, 0, length);
        }
    }

    private final class EventForwarder implements Network.Listener {
        private final Network.Listener owner;

        EventForwarder(Network.Listener owner) {
            this.owner = owner;
        }

        @Override
        public void onMessage(int address, DirectBuffer buffer, int offset, int length) {
            owner.onMessage(address, buffer, offset, length);
        }

        @Override
        public void onConnected(int address) {
            owner.onConnected(address);
            forwardEvent(address, listener -> listener.onConnected(address));
        }

        @Override
        public void onDisconnected(int address) {
            owner.onDisconnected(address);
            forwardEvent(address, listener -> listener.onDisconnected(address));
        }

        private void forwardEvent(int address, Consumer<Network.Listener> event) {
            for (Client client : clients) {
                if (!client.routes().isPartner(address)) {
                    client.loop().execute(() -> event.accept(client.listener()));
                }
            }
        }
    }
}
