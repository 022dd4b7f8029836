package io.tidemark.replication.simulated;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.Network;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One process's sockets on a {@link SimulatedNetwork}. */
final class SimulatedEndpoint implements Network {
    private static final int BUFFER_BYTES = 2 * MAX_MESSAGE_LENGTH;
    private static final long CONNECT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SimulatedNetwork network;
    private final Scheduler scheduler;
    private final int localNode;
    private final Runnable wakeUp;
    private final @Nullable Pipe[] pipes;
    private final boolean[] connecting;
    private final long[] nextConnectNs;
    private final Queue<Consumer<Listener>> unreadEvents = new ArrayDeque<>();
    private boolean isProcessRunning = true;
    private boolean isHostRunning = true;

    SimulatedEndpoint(SimulatedNetwork network, int localNode, int nodeCount, Runnable wakeUp) {
        this.network = network;
        this.localNode = localNode;
        this.wakeUp = wakeUp;
        scheduler = network.getScheduler();
        pipes = new Pipe[nodeCount];
        connecting = new boolean[nodeCount];
        nextConnectNs = new long[nodeCount];
    }

    @Override
    public boolean send(int node, DirectBuffer buffer, int offset, int length) {
        Invariant.check(length <= MAX_MESSAGE_LENGTH, "message length is within its limit", length);
        Pipe pipe = pipes[node];
        if (pipe == null) {
            startConnecting(node);
            return false;
        }
        return pipe.write(buffer, offset, length);
    }

    @Override
    public void flush() {}

    void readEvents(Listener listener) {
        while (!unreadEvents.isEmpty()) {
            unreadEvents.remove().accept(listener);
        }
    }

    /** Ends the process. Its host closes the connections. */
    void crashProcess() {
        isProcessRunning = false;
        scheduler.schedule(network.drawLatencyNs(), this::closeConnections);
    }

    /** Ends the process without any notice to its peers. */
    void losePower() {
        isProcessRunning = false;
        isHostRunning = false;
    }

    void closeConnections() {
        for (int node = 0; node < pipes.length; node++) {
            closeConnection(node);
        }
    }

    void closeConnection(int node) {
        Pipe pipe = pipes[node];
        if (pipe != null) {
            pipes[node] = null;
            pipe.packets.clear();
            addEvent(listener -> listener.onDisconnected(node));
            pipe.destination.closeConnection(localNode);
        }
    }

    void resumeDelivery() {
        for (Pipe pipe : pipes) {
            if (pipe != null && !pipe.packets.isEmpty()) {
                scheduler.schedule(network.drawLatencyNs(), pipe::deliverArrivedPackets);
            }
        }
    }

    private void startConnecting(int node) {
        if (!connecting[node]) {
            connecting[node] = true;
            long startNs = Math.max(scheduler.nanoTime(), nextConnectNs[node]);
            nextConnectNs[node] = startNs + CONNECT_INTERVAL_NS;
            scheduler.scheduleAt(startNs + 2 * network.drawLatencyNs(), () -> finishConnecting(node));
        }
    }

    private void finishConnecting(int node) {
        connecting[node] = false;
        if (!isProcessRunning || pipes[node] != null) {
            return;
        }
        SimulatedEndpoint peer = network.getEndpoint(node);
        if (network.isBlocked(localNode, node)
                || network.isBlocked(node, localNode)
                || (peer != null && !peer.isHostRunning)) {
            startConnecting(node);
        } else if (peer == null || !peer.isProcessRunning) {
            addEvent(listener -> listener.onDisconnected(node));
        } else {
            openPipe(peer);
            peer.openPipe(this);
        }
    }

    private void openPipe(SimulatedEndpoint peer) {
        pipes[peer.localNode] = new Pipe(peer);
        addEvent(listener -> listener.onConnected(peer.localNode));
    }

    private void addEvent(Consumer<Listener> event) {
        if (isProcessRunning) {
            unreadEvents.add(event);
            wakeUp.run();
        }
    }

    private record Packet(long arrivalNs, DirectBuffer content) {}

    /** The outgoing direction of a connection. */
    private final class Pipe {
        private final SimulatedEndpoint destination;
        private final Queue<Packet> packets = new ArrayDeque<>();
        private int unreadByteCount;

        Pipe(SimulatedEndpoint destination) {
            this.destination = destination;
        }

        boolean write(DirectBuffer buffer, int offset, int length) {
            if (unreadByteCount + length > BUFFER_BYTES) {
                return false;
            }
            unreadByteCount += length;
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            var packet = new Packet(
                    scheduler.nanoTime()
                            + network.drawLatencyNs()
                            + network.getLinkDelayNs(localNode, destination.localNode),
                    new UnsafeBuffer(bytes));
            packets.add(packet);
            scheduler.scheduleAt(packet.arrivalNs(), this::deliverArrivedPackets);
            return true;
        }

        void deliverArrivedPackets() {
            while (!packets.isEmpty()
                    && packets.element().arrivalNs() <= scheduler.nanoTime()
                    && !network.isBlocked(localNode, destination.localNode)) {
                DirectBuffer content = packets.remove().content();
                destination.addEvent(listener -> {
                    unreadByteCount -= content.capacity();
                    listener.onMessage(localNode, content, 0, content.capacity());
                });
            }
        }
    }
}
