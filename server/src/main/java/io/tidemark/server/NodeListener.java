package io.tidemark.server;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.net.FrameHandler;
import io.tidemark.protocol.net.FramedConnection;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.PeerHelloDecoder;
import io.tidemark.server.connection.ClientConnection;
import io.tidemark.server.connection.ClientRegistry;
import io.tidemark.server.connection.HandshakeQueue;
import io.tidemark.server.connection.HandshakeQueue.Handshake;
import io.tidemark.server.connection.PollQueue;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.loop.LoopContext;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.SocketHandler;
import io.tidemark.server.loop.TcpListener;
import io.tidemark.server.loop.ThrottledLog;
import io.tidemark.server.peer.TcpNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The node port, which clients and peers share. It passes a connection that starts with {@code PeerHello} to the network,
 * and moves the frames of all others between their sockets and their {@link ClientConnection}s.
 */
final class NodeListener implements TcpListener.ChannelHandler, Poller, AutoCloseable {
    /** Small, because unsent events wait in the shared ring. */
    private static final int SEND_BUFFER_LIMIT = 128 << 10;

    /** Bounds one client's share of a loop iteration. It covers the responses to as many requests as one iteration reads. */
    private static final int MAX_FLUSH_COUNT = 6;

    private final LoopContext loop;
    private final @Nullable SSLContext tlsContext;
    private final TcpNetwork network;
    private final ClientRegistry registry;
    private final InputBudget inputBudget;
    private final ThrottledLog log;
    private final HandshakeQueue handshakes;
    private final PollQueue<ClientSocket> pollQueue = new PollQueue<>();

    NodeListener(
            LoopContext loop,
            @Nullable SSLContext tlsContext,
            TcpNetwork network,
            ClientRegistry registry,
            InputBudget inputBudget) {
        this.inputBudget = inputBudget;
        this.loop = loop;
        this.tlsContext = tlsContext;
        this.network = network;
        this.registry = registry;
        log = new ThrottledLog(NodeListener.class, loop);
        handshakes = new HandshakeQueue(loop, inputBudget, this::startHandshake);
    }

    @Override
    public void onAccepted(SocketChannel channel) throws IOException {
        handshakes.onAccepted(channel);
    }

    private Handshake startHandshake(SocketChannel channel) throws IOException {
        var limits = new FramedConnection.Limits(SessionProtocol.MAX_REQUEST_FRAME_LENGTH, SEND_BUFFER_LIMIT);
        var socket = new ClientSocket(
                FramedConnection.accept(channel, tlsContext, loop.getSelector(), limits),
                channel.socket().getInetAddress());
        return new Handshake(socket::closeUnauthenticated, socket::isAwaitingAuthentication);
    }

    /** Returns the reservations of a replica that has stopped, whose sockets its agent closes. */
    @Override
    public void close() {
        handshakes.close();
        pollQueue.listConnections().forEach(socket -> socket.reservation.close());
    }

    @Override
    public long poll(long nowNs) {
        return Math.min(handshakes.poll(nowNs), pollQueue.poll(nowNs));
    }

    private final class ClientSocket implements SocketHandler, FrameHandler, Poller {
        private final FramedConnection connection;
        private final PollQueue<ClientSocket>.Entry entry = pollQueue.addConnection(this);
        private final ClientConnection client;
        private final InputBudget.Reservation reservation;
        private boolean hasLoggedOn;
        private boolean isPeer;
        private BooleanSupplier isPeerAuthenticated = () -> false;

        ClientSocket(FramedConnection connection, InetAddress remoteAddress) {
            this.connection = connection;
            client = registry.openConnection(connection, entry::requestPoll, connection.describeRemoteAddress());
            reservation = inputBudget.createReservation(remoteAddress, () -> loop.execute(this::closeOverBudget));
            connection.attach(loop.wrapHandler(this));
        }

        @Override
        public void onSelected() {
            entry.requestPoll();
            try {
                connection.poll(this);
            } catch (IOException e) {
                onFailure(e);
                return;
            }
            if (isPeer) {
                isPeerAuthenticated = network.adoptConnection(connection);
            } else {
                updateReservation();
            }
        }

        @Override
        public boolean onFrame(UnsafeBuffer buffer, int offset, int length) {
            if (hasLoggedOn || client.isClosing()) {
                return client.onFrame(buffer, offset, length);
            }
            isPeer = length >= Messages.HEADER_LENGTH
                    && Messages.getTemplateId(buffer, offset) == PeerHelloDecoder.TEMPLATE_ID;
            if (isPeer) {
                return false;
            }
            boolean isHandled = client.onFrame(buffer, offset, length);
            Principal user = client.findUser();
            hasLoggedOn = user != null;
            if (user != null && !reservation.tryAssignUser(user)) {
                client.closeWithError(ErrorCode.LIMIT_EXCEEDED, InputBudget.EXHAUSTION_MESSAGE);
            }
            connection.setLimits(new FramedConnection.Limits(client.getMaxFrameLength(), SEND_BUFFER_LIMIT));
            return isHandled;
        }

        @Override
        public long poll(long nowNs) {
            long deadlineNs = isDetached() ? NO_DEADLINE : pollClient(nowNs);
            if (isPeerAuthenticated.getAsBoolean() || (connection.isClosed() && !client.hasPendingCalls())) {
                reservation.close();
                entry.removeConnection();
            } else if (isDetached()) {
                entry.requestPoll();
            }
            return deadlineNs;
        }

        private long pollClient(long nowNs) {
            long deadlineNs;
            boolean wasFull;
            int flushCount = 0;
            do {
                deadlineNs = client.poll(nowNs);
                wasFull = !connection.canSend();
                try {
                    connection.flush();
                } catch (IOException e) {
                    onFailure(e);
                }
            } while (wasFull && connection.canSend() && ++flushCount < MAX_FLUSH_COUNT);
            if (client.isCloseDue(nowNs)) {
                close();
            }
            updateReservation();
            boolean hasSubmitted = client.isBlocked() && retryBlockedFrame();
            return hasSubmitted || connection.isClosed() || (wasFull && connection.canSend()) ? nowNs : deadlineNs;
        }

        boolean isDetached() {
            return isPeer || connection.isClosed();
        }

        boolean isAwaitingAuthentication() {
            return !hasLoggedOn && !isPeerAuthenticated.getAsBoolean() && !connection.isClosed();
        }

        private void updateReservation() {
            long tlsBytes = tlsContext == null ? 0 : InputBudget.TLS_BYTES;
            if (!reservation.tryResize(tlsBytes + connection.getBufferBytes() + client.getRetainedBytes())) {
                closeOverBudget();
            }
        }

        /** Does not linger, because the buffers of an open socket would grow further. */
        private void closeOverBudget() {
            if (connection.isClosed() || isPeerAuthenticated.getAsBoolean()) {
                return;
            }
            if (!isPeer) {
                client.closeWithError(ErrorCode.LIMIT_EXCEEDED, InputBudget.EXHAUSTION_MESSAGE);
                CloseHelper.quietClose(connection::flush);
            }
            close();
        }

        private boolean retryBlockedFrame() {
            long progressCount = client.getProgressCount();
            onSelected();
            return client.getProgressCount() != progressCount;
        }

        private void onFailure(IOException cause) {
            if (cause instanceof ProtocolException && !client.isClosing()) {
                client.closeWithError(ErrorCode.MALFORMED_FRAME, String.valueOf(cause.getMessage()));
                return;
            }
            if (cause instanceof SSLException) {
                log.logWarning("TLS with {} failed: {}", connection.describeRemoteAddress(), cause.getMessage());
            }
            close();
        }

        void closeUnauthenticated() {
            connection.close();
            entry.requestPoll();
        }

        private void close() {
            entry.requestPoll();
            connection.close();
            client.onDisconnected();
        }
    }
}
