package io.tidemark.systemtests.faults;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.PeerHelloDecoder;
import io.tidemark.replication.NodeIds;
import io.tidemark.server.config.NodeConfig;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A TCP proxy in front of every node's port, which partitions the network without root. The topology advertises the
 * proxy's loopback address, and the nodes bind another. A cut direction delivers nothing, not even a close, until it is
 * healed, just as TCP behaves when its packets are dropped.
 */
final class PartitionProxy implements AutoCloseable {
    /** The node id of every client. */
    static final int CLIENT = -1;

    /** The replicas of this group are further apart than a sync takes, so that its followers answer clients too. */
    private static final int DISTANT_GROUP = 0;

    private static final long DISTANT_DELAY_MS = 2;

    @FunctionalInterface
    interface Partition {
        Partition NONE = (source, target) -> false;

        boolean isCut(int source, int target);
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<AutoCloseable> sockets = ConcurrentHashMap.newKeySet();
    private Partition partition = Partition.NONE;
    private int discardCount;

    PartitionProxy(List<NodeConfig> nodes) throws IOException {
        for (NodeConfig node : nodes) {
            var listener = new ServerSocket();
            sockets.add(listener);
            listener.bind(node.address().resolveAddress());
            threads.execute(() -> acceptConnections(listener, node));
        }
    }

    synchronized void setPartition(Partition newPartition) {
        partition = newPartition;
        notifyAll();
    }

    /** Closes the connections that the partition stalls, so that their bytes never arrive. */
    synchronized void discardStalledBytes() {
        discardCount++;
        notifyAll();
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(sockets);
        threads.shutdownNow();
    }

    private void acceptConnections(ServerSocket listener, NodeConfig node) {
        try {
            while (true) {
                Socket inbound = listener.accept();
                threads.execute(() -> relayConnection(inbound, node));
            }
        } catch (IOException error) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException(error);
            }
        }
    }

    private void relayConnection(Socket inbound, NodeConfig node) {
        sockets.add(inbound);
        try (inbound;
                var outbound = new Socket()) {
            outbound.connect(node.getBindAddress(node.address()).resolveAddress());
            var input = new DataInputStream(inbound.getInputStream());
            int encodedLength = input.readInt();
            byte[] firstFrame = new byte[Integer.reverseBytes(encodedLength)];
            input.readFully(firstFrame);
            int source = findSourceNode(new UnsafeBuffer(firstFrame));
            awaitOpenPath(source, node.id());
            var output = new DataOutputStream(outbound.getOutputStream());
            output.writeInt(encodedLength);
            output.write(firstFrame);
            threads.execute(() -> relayBytes(outbound, inbound, node.id(), source));
            relayBytes(inbound, outbound, source, node.id());
        } catch (IOException | InterruptedException closed) {
            // The node is down or the other end has left. Closing the sockets passes that on.
        } finally {
            sockets.remove(inbound);
        }
    }

    private void relayBytes(Socket input, Socket output, int source, int target) {
        try (input;
                output) {
            output.setTcpNoDelay(true);
            byte[] buffer = new byte[16 << 10];
            while (true) {
                int length = readOrEnd(input, buffer);
                if (isDistant(source) && isDistant(target)) {
                    Thread.sleep(DISTANT_DELAY_MS);
                }

                awaitOpenPath(source, target);
                if (length < 0) {
                    return;
                }
                output.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException | InterruptedException closed) {
            // Closing both sockets ends the opposite direction too.
        }
    }

    private static boolean isDistant(int node) {
        return node != CLIENT && NodeIds.getGroup(node) == DISTANT_GROUP;
    }

    private static int readOrEnd(Socket input, byte[] buffer) {
        try {
            return input.getInputStream().read(buffer);
        } catch (IOException reset) {
            return -1;
        }
    }

    private synchronized void awaitOpenPath(int source, int target) throws IOException, InterruptedException {
        int initialDiscardCount = discardCount;
        while (partition.isCut(source, target)) {
            wait();
            if (discardCount != initialDiscardCount) {
                throw new IOException("the stalled bytes are discarded");
            }
        }
    }

    private static int findSourceNode(UnsafeBuffer firstFrame) {
        return Messages.getTemplateId(firstFrame, 0) == PeerHelloDecoder.TEMPLATE_ID
                ? Messages.wrapDecoder(new PeerHelloDecoder(), firstFrame, 0).sourceNode()
                : CLIENT;
    }
}
