package io.tidemark.server.peer;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.StoppedReplica;
import io.tidemark.server.loop.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Carries the messages of all replicas of one event loop over that loop's connections, and to the other loops of the
 * process. Each message is preceded by two uint16 values, the ids of its source and its destination.
 */
public final class MessageRouter implements Network.Listener {
    private static final int HEADER_LENGTH = 2 * Short.BYTES;
    private static final int DESTINATION_OFFSET = Short.BYTES;
    private static final int MESSAGE_TYPE = 1;

    /** A ring buffer takes messages of up to an eighth of its capacity, and only channel packets cross loops. */
    private static final int INBOX_CAPACITY = 4 << 20;

    private static final int MAX_QUEUED_LENGTH = INBOX_CAPACITY / 8;

    private final EventLoop loop;
    private final PeerRoutes routes;
    private final Network connections;
    private final @Nullable MessageRouter[] routersByReplica;
    private final Network.@Nullable Listener[] listenersByReplica;
    private final List<Network.Listener> listeners = new ArrayList<>();
    private final RingBuffer inbox = new ManyToOneRingBuffer(
            new UnsafeBuffer(ByteBuffer.allocateDirect(INBOX_CAPACITY + RingBufferDescriptor.TRAILER_LENGTH)));
    private final MessageHandler inboxHandler = this::onQueuedFrame;
    private final HeapBuffer queuedFrame = new HeapBuffer(new byte[MAX_QUEUED_LENGTH]);
    private final List<MessageRouter> routersToWake = new ArrayList<>();
    private final HeapBuffer frame = new HeapBuffer(new byte[HEADER_LENGTH + Network.MAX_MESSAGE_LENGTH]);

    /** {@code routersByReplica} is shared by the loops of the process, and is filled by {@link #addReplica}. */
    public MessageRouter(
            EventLoop loop, PeerRoutes routes, Network connections, @Nullable MessageRouter[] routersByReplica) {
        this.loop = loop;
        this.routes = routes;
        this.connections = connections;
        this.routersByReplica = routersByReplica;
        listenersByReplica = new Network.Listener[routes.getReplicaCount()];
    }

    /** The first call for a replica must precede the start of all loops of the process. A later one replaces its stopped predecessor. */
    public void addReplica(int replicaId, Network.Listener listener) {
        routersByReplica[replicaId] = this;
        listenersByReplica[replicaId] = listener;
        listeners.add(listener);
    }

    /** Tells the peers of a replica that it has stopped, now and in response to each later message. */
    public void stopReplica(int replicaId) {
        routersByReplica[replicaId] = this;
        listeners.remove(listenersByReplica[replicaId]);
        listenersByReplica[replicaId] = new StoppedReplica(replicaId, createNetwork(replicaId), loop);
    }

    /** Returns the network of one replica. The end of the loop's iteration flushes for all. */
    public Network createNetwork(int replicaId) {
        return new Network() {
            @Override
            public boolean send(int destination, DirectBuffer buffer, int offset, int length) {
                frame.putShort(0, (short) replicaId, LITTLE_ENDIAN);
                frame.putShort(DESTINATION_OFFSET, (short) destination, LITTLE_ENDIAN);
                frame.putBytes(HEADER_LENGTH, buffer, offset, length);
                int nextHop = routes.getNextHop(destination);
                return nextHop == PeerRoutes.LOCAL
                        ? enqueueFrame(destination, frame, 0, HEADER_LENGTH + length)
                        : connections.send(nextHop, frame, 0, HEADER_LENGTH + length);
            }

            @Override
            public void flush() {}
        };
    }

    /** Delivers what the loops of this process have queued. Call it before the replicas are polled. */
    public void drainInbox() {
        // A read ends at the end of the buffer, and may consume only padding. It also ends at a record that is still
        // being written, whose producer wakes this loop afterwards.
        while (inbox.size() > 0) {
            long position = inbox.consumerPosition();
            inbox.read(inboxHandler);
            if (inbox.consumerPosition() == position) {
                break;
            }
        }
    }

    /** Wakes each loop that this iteration has queued messages for, once. Call it after the replicas are polled. */
    public void wakeReceivers() {
        for (int i = 0; i < routersToWake.size(); i++) {
            routersToWake.get(i).loop.wakeUp();
        }
        routersToWake.clear();
    }

    @Override
    public void onMessage(int address, DirectBuffer buffer, int offset, int length) {
        int destination = readId(buffer, offset + DESTINATION_OFFSET);
        if (listenersByReplica[destination] != null) {
            deliverMessage(buffer, offset, length);
        } else {
            // If the inbox is full the packet is lost, and its channel sends it again.
            enqueueFrame(destination, buffer, offset, length);
        }
    }

    @Override
    public void onConnected(int address) {
        for (int replicaId = 0; replicaId < listenersByReplica.length; replicaId++) {
            for (int i = 0; routes.getNextHop(replicaId) == address && i < listeners.size(); i++) {
                listeners.get(i).onConnected(replicaId);
            }
        }
    }

    @Override
    public void onDisconnected(int address) {
        for (int replicaId = 0; replicaId < listenersByReplica.length; replicaId++) {
            for (int i = 0; routes.getNextHop(replicaId) == address && i < listeners.size(); i++) {
                listeners.get(i).onDisconnected(replicaId);
            }
        }
    }

    private boolean enqueueFrame(int destination, DirectBuffer buffer, int offset, int length) {
        MessageRouter receiver = routersByReplica[destination];
        RingBuffer queue = receiver == null ? null : receiver.inbox;
        if (queue == null || !queue.write(MESSAGE_TYPE, buffer, offset, length)) {
            return false;
        }
        if (!routersToWake.contains(receiver)) {
            routersToWake.add(receiver);
        }
        return true;
    }

    /** Listeners read byte arrays only, whereas a ring buffer must be aligned outside the heap. */
    private void onQueuedFrame(int type, DirectBuffer buffer, int offset, int length) {
        queuedFrame.putBytes(0, buffer, offset, length);
        deliverMessage(queuedFrame, 0, length);
    }

    private void deliverMessage(DirectBuffer buffer, int offset, int length) {
        Network.Listener listener = listenersByReplica[readId(buffer, offset + DESTINATION_OFFSET)];
        if (listener != null) {
            StoppedReplica.deliverMessage(
                    listener, readId(buffer, offset), buffer, offset + HEADER_LENGTH, length - HEADER_LENGTH);
        }
    }

    private static int readId(DirectBuffer buffer, int offset) {
        return Short.toUnsignedInt(buffer.getShort(offset, LITTLE_ENDIAN));
    }
}
