package io.tidemark.simulation.process;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.PeerHelloDecoder;
import io.tidemark.server.config.ReplicaDefinition;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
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
 * A TCP proxy in front of the nodes' ports, with which tests and benchmarks partition a local cluster without root. A
 * cut direction delivers nothing, not even a close, until it is healed, just as TCP behaves when its packets are dropped.
 * The proxy reads the source of a connection from its first frame, so the cluster must not use TLS.
 */
public final class PartitionProxy implements AutoCloseable {
    /** The node id of every client. */
    public static final int CLIENT = -1;

    /** Relays the connections to the port of {@code node} on {@code listenHost} to the same port on {@code targetHost}. */
    public record Route(ReplicaDefinition node, String listenHost, String targetHost) {}

    /** The one-way latency that the proxy adds between two node ids. */
    @FunctionalInterface
    public interface Delay {
        Delay NONE = (source, target) -> 0;

        long getDelayMs(int source, int target);
    }

    /** The directions between two node ids that deliver nothing. */
    @FunctionalInterface
    public interface Partition {
        Partition NONE = (source, target) -> false;

        boolean isCut(int source, int target);
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<AutoCloseable> sockets = ConcurrentHashMap.newKeySet();
    private final Delay delay;
    private Partition partition = Partition.NONE;
    private int discardCount;

    public PartitionProxy(List<Route> routes, Delay delay) throws IOException {
        this.delay = delay;
        try {
            for (Route route : routes) {
                var listener = new ServerSocket();
                sockets.add(listener);
                listener.bind(new InetSocketAddress(
                        route.listenHost(), route.node().address().port()));
                threads.execute(() -> acceptConnections(listener, route));
            }
        } catch (IOException error) {
            close();
            throw error;
        }
    }

    public synchronized void setPartition(Partition newPartition) {
        partition = newPartition;
        notifyAll();
    }

    /** Closes the connections that the partition stalls, so that their bytes never arrive. */
    public synchronized void discardStalledBytes() {
        discardCount++;
        notifyAll();
    }

    @Override
    public void close() {
        CloseHelper.quietCloseAll(sockets);
        threads.shutdownNow();
    }

    private void acceptConnections(ServerSocket listener, Route route) {
        try {
            while (true) {
                Socket inbound = listener.accept();
                threads.execute(() -> relayConnection(inbound, route));
            }
        } catch (IOException error) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException(error);
            }
        }
    }

    private void relayConnection(Socket inbound, Route route) {
        ReplicaDefinition node = route.node();
        sockets.add(inbound);
        try (inbound;
                var outbound = new Socket()) {
            outbound.connect(
                    new InetSocketAddress(route.targetHost(), node.address().port()));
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
                long delayMs = delay.getDelayMs(source, target);
                if (delayMs > 0) {
                    Thread.sleep(delayMs);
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
