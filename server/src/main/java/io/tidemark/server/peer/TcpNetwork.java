package io.tidemark.server.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.FramedConnection;
import io.tidemark.replication.io.Network;
import io.tidemark.server.loop.EventLoop;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.ThrottledLog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one event loop: at most one to each other loop, opened by whichever end first has something to send. A
 * loop is addressed by the id of its first replica. The connections to its {@linkplain PeerRoutes partners} are kept open.
 */
public final class TcpNetwork implements Network, Poller {
    public static final FramedConnection.Limits HANDSHAKE_LIMITS = PeerLink.HANDSHAKE_LIMITS;

    private static final long MIN_RECONNECT_DELAY_NS = MILLISECONDS.toNanos(50);
    private static final long MAX_RECONNECT_DELAY_NS = MILLISECONDS.toNanos(800);

    private final PeerIdentity identity;
    private final Supplier<List<Endpoint>> addresses;
    private final @Nullable SSLContext tlsContext;
    private final EventLoop loop;
    private final ThrottledLog log;
    private final Peer[] peers;
    private final LinkOwner linkOwner = new LinkOwner();
    private final List<PeerLink> unflushedLinks = new ArrayList<>();

    /** Linked in advance, because linking a lambda when a peer fails would discard the compiled code of {@link #flush}. */
    private final BiConsumer<PeerLink, IOException> failureReporter;

    private @Nullable Listener listener;
    private long nextTickNs;
    private long nextConnectNs;
    private long sentByteCount;
    private long receivedByteCount;

    /** {@code addresses} supplies the current ones, by node id. */
    public TcpNetwork(
            PeerIdentity identity,
            Supplier<List<Endpoint>> addresses,
            IntPredicate isPartner,
            @Nullable SSLContext tlsContext,
            EventLoop loop) {
        this.identity = identity;
        this.addresses = addresses;
        this.tlsContext = tlsContext;
        this.loop = loop;
        failureReporter = (link, cause) -> loop.execute(() -> linkOwner.onFailure(link, cause));
        log = new ThrottledLog(TcpNetwork.class, loop);
        peers = new Peer[addresses.get().size()];
        for (int node = 0; node < peers.length; node++) {
            peers[node] = new Peer(node, isPartner.test(node));
        }
    }

    /** Must be called before the loop runs. */
    public void setListener(Listener listener) {
        this.listener = listener;
    }

    /**
     * Takes over an inbound connection whose next frame is a {@code PeerHello}.
     *
     * @return tells whether the peer is authenticated. Until then the caller enforces the handshake's timeout
     */
    public BooleanSupplier adoptConnection(FramedConnection connection) {
        var link = new PeerLink(connection, identity, PeerHandshake.UNKNOWN_NODE, linkOwner);
        link.onSelected();
        return link::isAuthenticated;
    }

    @Override
    public boolean send(int node, DirectBuffer buffer, int offset, int length) {
        Invariant.check(length > 0 && length <= MAX_MESSAGE_LENGTH, "message length is within its limits", length);
        PeerLink link = peers[node].link;
        if (link == null) {
            peers[node].requestConnection();
            return false;
        }
        boolean isSent = link.send(buffer, offset, length);
        sentByteCount += isSent ? length : 0;
        return isSent;
    }

    @Override
    public void flush() {
        for (int i = 0; i < unflushedLinks.size(); i++) {
            PeerLink link = unflushedLinks.get(i);
            try {
                link.flush();
            } catch (IOException e) {
                // The listener may be the caller, so it is told later.
                link.close();
                failureReporter.accept(link, e);
            }
        }
        unflushedLinks.clear();
    }

    /** Runs the timers and flushes. It is the loop's last poller, so that each socket is written once an iteration. */
    @Override
    public long poll(long nowNs) {
        if (nowNs >= Math.min(nextTickNs, nextConnectNs)) {
            runTimers(nowNs);
        }
        flush();
        return Math.min(nextTickNs, nextConnectNs);
    }

    public int countConnectedPeers() {
        int count = 0;
        for (Peer peer : peers) {
            count += peer.isConnected() ? 1 : 0;
        }
        return count;
    }

    public long getSentByteCount() {
        return sentByteCount;
    }

    public long getReceivedByteCount() {
        return receivedByteCount;
    }

    private void runTimers(long nowNs) {
        boolean isTick = nowNs >= nextTickNs;
        if (isTick) {
            nextTickNs = nowNs + MILLISECONDS.toNanos(PeerLink.TICK_MS);
        }
        nextConnectNs = NO_DEADLINE;
        for (Peer peer : peers) {
            if (isTick && peer.link != null) {
                peer.link.onTick();
            }
            peer.connectIfDue(nowNs);
        }
    }

    /** Another node: the current link to it, and the schedule for opening one. */
    private final class Peer {
        final int node;

        final boolean isPartner;

        @Nullable
        PeerLink link;

        boolean isConnectionRequested;
        boolean isResolving;
        long earliestConnectNs;
        long reconnectDelayNs = MIN_RECONNECT_DELAY_NS;

        Peer(int node, boolean isPartner) {
            this.node = node;

            this.isPartner = isPartner;
            isConnectionRequested = isPartner;
        }

        boolean isConnected() {
            return link != null && link.isAuthenticated();
        }

        void requestConnection() {
            isConnectionRequested = true;
            nextConnectNs = Math.min(nextConnectNs, earliestConnectNs);
        }

        void connectIfDue(long nowNs) {
            if (!isConnectionRequested || isResolving || link != null) {
                return;
            }
            if (nowNs < earliestConnectNs) {
                requestConnection();
                return;
            }
            earliestConnectNs = nowNs + reconnectDelayNs;
            if (!isPartner) {
                reconnectDelayNs = Math.min(2 * reconnectDelayNs, MAX_RECONNECT_DELAY_NS);
            }
            isResolving = true;
            Endpoint address = addresses.get().get(node);
            var unused = address.lookUpAddress()
                    .whenComplete((resolved, failure) -> loop.execute(() -> onResolved(address, resolved)));
        }

        void onResolved(Endpoint address, @Nullable InetSocketAddress socketAddress) {
            isResolving = false;
            if (link != null) {
                return;
            }
            if (socketAddress == null) {
                log.logWarning("cannot resolve the host of peer {}", address);
                reportDisconnect();
                return;
            }
            try {
                var connection = FramedConnection.connect(
                        socketAddress, tlsContext, loop.getSelector(), PeerLink.HANDSHAKE_LIMITS);
                link = new PeerLink(connection, identity, node, linkOwner);
            } catch (IOException e) {
                reportDisconnect();
            }
        }

        /**
         * If both ends connect at once, both keep the connection that the lower node opened. That connection may
         * instead be the remnant of a peer that lost power: the keepalive then provokes the reset that ends it.
         */
        void adoptLink(PeerLink newLink) {
            PeerLink oldLink = link;
            if (oldLink != null && oldLink != newLink) {
                if (oldLink.isAuthenticated()
                        && oldLink.isOutbound()
                        && identity.node() < node
                        && oldLink.getRemoteIncarnation() == newLink.getRemoteIncarnation()) {
                    newLink.close();
                    oldLink.sendKeepalive();
                    return;
                }
                oldLink.close();
                if (oldLink.isAuthenticated()) {
                    reportDisconnect();
                }
            }
            link = newLink;
            reconnectDelayNs = MIN_RECONNECT_DELAY_NS;
            requireNonNull(listener).onConnected(node);
        }

        void reportDisconnect() {
            link = null;
            isConnectionRequested = false;
            if (isPartner) {
                requestConnection();
            }
            requireNonNull(listener).onDisconnected(node);
            // A timeout is detected after the listener's poller has run in this iteration.
            loop.wakeUp();
        }
    }

    private final class LinkOwner implements PeerLink.Owner {
        @Override
        public void onAuthenticated(PeerLink link) {
            peers[link.getRemoteNode()].adoptLink(link);
        }

        @Override
        public void onMessage(PeerLink link, DirectBuffer buffer, int offset, int length) {
            receivedByteCount += length;
            requireNonNull(listener).onMessage(link.getRemoteNode(), buffer, offset, length);
        }

        @Override
        public void onFailure(PeerLink link, IOException cause) {
            boolean isRefusal = cause instanceof ProtocolException || cause instanceof SSLException;
            if (isRefusal || (link.isAuthenticated() && cause instanceof SocketTimeoutException)) {
                log.logWarning(
                        "closed the connection with peer {}: {}", link.describeRemoteAddress(), cause.getMessage());
            }
            link.close();
            boolean isRemoteNodeKnown = link.isOutbound() || link.isAuthenticated();
            if (isRemoteNodeKnown && peers[link.getRemoteNode()].link == link) {
                peers[link.getRemoteNode()].reportDisconnect();
            }
        }

        @Override
        public void onOutput(PeerLink link) {
            unflushedLinks.add(link);
        }
    }
}
