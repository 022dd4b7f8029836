package io.tidemark.cli.warmup;

import io.tidemark.protocol.net.Endpoint;
import io.tidemark.server.config.ClusterPlan;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;

/**
 * Sockets that are bound but do not listen. The kernel assigns their ports to no other socket and refuses connections
 * to them, while a listener with {@code SO_REUSEADDR} can still bind them.
 */
final class PortReservations implements AutoCloseable {
    private final List<SocketChannel> sockets = new ArrayList<>();

    void reservePort(Endpoint endpoint) throws IOException {
        bindSocket(endpoint.resolveAddress());
    }

    Endpoint reserveLoopbackPort() throws IOException {
        return new Endpoint(
                ClusterPlan.LOOPBACK_HOST, bindSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(sockets);
    }

    private int bindSocket(InetSocketAddress address) throws IOException {
        SocketChannel socket = SocketChannel.open();
        sockets.add(socket);
        return socket.setOption(StandardSocketOptions.SO_REUSEADDR, true)
                .bind(address)
                .socket()
                .getLocalPort();
    }
}
