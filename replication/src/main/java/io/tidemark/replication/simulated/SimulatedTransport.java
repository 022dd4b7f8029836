package io.tidemark.replication.simulated;

import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.StoppedReplica;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Carries the messages of all replicas of a process on one connection to each other process, so that they share its order,
 * its buffer and its failures. Each message is preceded by the ids of its source and its destination.
 */
final class SimulatedTransport implements Network.Listener {
    private static final int HEADER_LENGTH = 2 * Integer.BYTES;

    private final List<? extends SimulatedNode<?>> clusterNodes;
    private final SimulatedEndpoint endpoint;
    private final Map<Integer, Queue<Consumer<Network.Listener>>> unreadEventsByNode = new LinkedHashMap<>();
    private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();

    SimulatedTransport(
            List<? extends SimulatedNode<?>> clusterNodes,
            List<SimulatedNode<?>> localNodes,
            SimulatedEndpoint endpoint) {
        this.clusterNodes = clusterNodes;
        this.endpoint = endpoint;
        localNodes.forEach(node -> unreadEventsByNode.put(node.getId(), new ArrayDeque<>()));
    }

    Network createNetwork(int source) {
        return new Network() {
            @Override
            public boolean send(int destination, DirectBuffer buffer, int offset, int length) {
                frame.putInt(0, source);
                frame.putInt(Integer.BYTES, destination);
                frame.putBytes(HEADER_LENGTH, buffer, offset, length);
                int address = clusterNodes.get(destination).getAddress();
                if (unreadEventsByNode.containsKey(destination)) {
                    onMessage(address, frame, 0, HEADER_LENGTH + length);
                    return true;
                }
                return endpoint.send(address, frame, 0, HEADER_LENGTH + length);
            }

            @Override
            public void flush() {}
        };
    }

    void readEvents(int node, Network.Listener listener) {
        Queue<Consumer<Network.Listener>> events = Objects.requireNonNull(unreadEventsByNode.get(node));
        while (!events.isEmpty()) {
            events.remove().accept(listener);
        }
    }

    @Override
    public void onMessage(int address, DirectBuffer buffer, int offset, int length) {
        int source = buffer.getInt(offset);
        var message = new UnsafeBuffer(new byte[length - HEADER_LENGTH]);
        buffer.getBytes(offset + HEADER_LENGTH, message.byteArray());
        addEvent(
                buffer.getInt(offset + Integer.BYTES),
                listener -> StoppedReplica.deliverMessage(listener, source, message, 0, message.capacity()));
    }

    @Override
    public void onConnected(int address) {
        listNodesAt(address).forEach(peer -> broadcastEvent(listener -> listener.onConnected(peer)));
    }

    @Override
    public void onDisconnected(int address) {
        listNodesAt(address).forEach(peer -> broadcastEvent(listener -> listener.onDisconnected(peer)));
    }

    private List<Integer> listNodesAt(int address) {
        return clusterNodes.stream()
                .filter(node -> node.getAddress() == address)
                .map(SimulatedNode::getId)
                .toList();
    }

    private void broadcastEvent(Consumer<Network.Listener> event) {
        unreadEventsByNode.keySet().forEach(node -> addEvent(node, event));
    }

    private void addEvent(int node, Consumer<Network.Listener> event) {
        Objects.requireNonNull(unreadEventsByNode.get(node)).add(event);
        clusterNodes.get(node).wakeUp();
    }
}
