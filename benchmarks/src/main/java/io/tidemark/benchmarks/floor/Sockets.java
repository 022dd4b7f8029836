package io.tidemark.benchmarks.floor;

import static java.net.StandardSocketOptions.TCP_NODELAY;

import io.tidemark.benchmarks.reference.Placement;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Socket operations of the floor's nodes and client. */
final class Sockets {
    private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(120);
    private static final long CONNECT_RETRY_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long WRITE_RETRY_NS = TimeUnit.MICROSECONDS.toNanos(50);

    private Sockets() {}

    static InetSocketAddress getAddress(Placement placement, int node) {
        return new InetSocketAddress(placement.getHost(node), placement.basePort() + node);
    }

    /** Returns a non-blocking connection. It retries, because nodes start in any order. */
    static SocketChannel connectToNode(Placement placement, int node) throws IOException {
        InetSocketAddress address = getAddress(placement, node);
        long startNs = System.nanoTime();
        while (true) {
            try {
                return configureChannel(SocketChannel.open(address));
            } catch (ConnectException e) {
                if (System.nanoTime() - startNs > CONNECT_TIMEOUT_NS) {
                    throw new IOException("floor node " + node + " does not listen on " + address, e);
                }
                LockSupport.parkNanos(CONNECT_RETRY_NS);
            }
        }
    }

    static SocketChannel configureChannel(SocketChannel channel) throws IOException {
        channel.setOption(TCP_NODELAY, true).configureBlocking(false);
        return channel;
    }

    /** Returns false if the other end has closed or reset the connection. */
    static boolean tryRead(SocketChannel channel, ByteBuffer input) {
        try {
            return channel.read(input) >= 0;
        } catch (IOException reset) {
            return false;
        }
    }

    /** Writes all of {@code bytes}, or closes {@code channel} if the other end has gone. */
    static void writeUnlessClosed(SocketChannel channel, ByteBuffer bytes) throws IOException {
        try {
            while (bytes.hasRemaining()) {
                if (channel.write(bytes) == 0) {
                    LockSupport.parkNanos(WRITE_RETRY_NS);
                }
            }
        } catch (IOException reset) {
            channel.close();
        }
    }
}
