package io.tidemark.server.peer;

import io.tidemark.protocol.net.FrameHandler;
import io.tidemark.protocol.net.FramedConnection;
import io.tidemark.replication.io.Network;
import io.tidemark.server.loop.SocketHandler;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One connection to another node, from its handshake to its end.
 *
 * <p>TCP retransmits ever more slowly during a partition, so a connection that outlived one would stay stalled long
 * after it has healed. A link is therefore closed when what it sent gets no response, and a link that only receives
 * responds with an empty frame. An idle link sends nothing. Timeouts count ticks of the local event loop, so that a
 * pause of this process is not attributed to the peer.
 */
final class PeerLink implements SocketHandler, FrameHandler {
    static final int TICK_MS = 250;
    static final FramedConnection.Limits HANDSHAKE_LIMITS = new FramedConnection.Limits(256, 1_024);

    private static final FramedConnection.Limits LIMITS =
            new FramedConnection.Limits(Network.MAX_MESSAGE_LENGTH, 4 << 20);
    private static final int CONNECT_TIMEOUT_TICKS = 1_000 / TICK_MS;
    private static final int HANDSHAKE_TIMEOUT_TICKS = 10_000 / TICK_MS;
    private static final int KEEPALIVE_TICKS = 1_000 / TICK_MS;
    private static final int RESPONSE_TIMEOUT_TICKS = 2_500 / TICK_MS;
    private static final DirectBuffer EMPTY_FRAME = new UnsafeBuffer(new byte[0]);

    /** Receives the events of a link. */
    interface Owner {
        void onAuthenticated(PeerLink link);

        void onMessage(PeerLink link, DirectBuffer buffer, int offset, int length);

        void onFailure(PeerLink link, IOException cause);

        /** The link has frames to write. Not called again before its {@link PeerLink#flush}. */
        void onOutput(PeerLink link);
    }

    private final FramedConnection connection;
    private final PeerHandshake handshake;
    private final Owner owner;
    private boolean isAuthenticated;
    private boolean isFlushPending;
    private boolean isAwaitingResponse;
    private boolean owesResponse;
    private int awaitedTickCount;
    private int owedTickCount;

    PeerLink(FramedConnection connection, PeerIdentity identity, int remoteNode, Owner owner) {
        this.connection = connection;
        this.handshake = new PeerHandshake(identity, remoteNode, connection);
        this.owner = owner;
        connection.setLimits(HANDSHAKE_LIMITS);
        connection.attach(this);
        requestFlush();
    }

    int getRemoteNode() {
        return handshake.getRemoteNode();
    }

    boolean isOutbound() {
        return handshake.isInitiator();
    }

    boolean isAuthenticated() {
        return isAuthenticated;
    }

    int getRemoteIncarnation() {
        return handshake.getRemoteIncarnation();
    }

    String describeRemoteAddress() {
        return connection.describeRemoteAddress();
    }

    boolean send(DirectBuffer buffer, int offset, int length) {
        if (!isAuthenticated) {
            return false;
        }
        isAwaitingResponse |= length > 0;
        owesResponse = false;
        owedTickCount = 0;
        requestFlush();
        return connection.send(buffer, offset, length);
    }

    void sendKeepalive() {
        send(EMPTY_FRAME, 0, 0);
    }

    void flush() throws IOException {
        isFlushPending = false;
        connection.flush();
    }

    void onTick() {
        try {
            if (isAuthenticated) {
                handshake.checkIsNotReplaced();
            }
        } catch (ProtocolException e) {
            owner.onFailure(this, e);
            return;
        }
        int handshakeTimeoutTicks = connection.isConnected() ? HANDSHAKE_TIMEOUT_TICKS : CONNECT_TIMEOUT_TICKS;
        int timeoutTicks = isAuthenticated ? RESPONSE_TIMEOUT_TICKS : handshakeTimeoutTicks;
        if ((isAwaitingResponse || !isAuthenticated) && ++awaitedTickCount > timeoutTicks) {
            owner.onFailure(this, new SocketTimeoutException("no response within " + timeoutTicks * TICK_MS + " ms"));
        } else if (owesResponse && ++owedTickCount >= KEEPALIVE_TICKS) {
            sendKeepalive();
        }
    }

    void close() {
        connection.close();
    }

    @Override
    public void onSelected() {
        try {
            connection.poll(this);
        } catch (IOException e) {
            owner.onFailure(this, e);
        }
    }

    @Override
    public boolean onFrame(UnsafeBuffer buffer, int offset, int length) {
        isAwaitingResponse = false;
        awaitedTickCount = 0;
        if (!isAuthenticated) {
            continueHandshake(buffer, offset, length);
        } else if (length > 0) {
            owesResponse = true;
            owner.onMessage(this, buffer, offset, length);
        }
        return true;
    }

    private void continueHandshake(DirectBuffer buffer, int offset, int length) {
        try {
            isAuthenticated = handshake.onFrame(buffer, offset, length);
        } catch (ProtocolException e) {
            refusePeer(e);
            return;
        }
        requestFlush();
        if (isAuthenticated) {
            connection.setLimits(LIMITS);
            owner.onAuthenticated(this);
        }
    }

    private void refusePeer(ProtocolException cause) {
        try {
            connection.flush();
        } catch (IOException e) {
            cause.addSuppressed(e);
        }
        owner.onFailure(this, cause);
    }

    private void requestFlush() {
        if (!isFlushPending) {
            isFlushPending = true;
            owner.onOutput(this);
        }
    }
}
