package io.tidemark.server.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.loop.LoopContext;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.SocketHandler;
import io.tidemark.server.loop.TcpListener;
import io.tidemark.server.loop.UnauthenticatedConnections;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;

/**
 * A listener's accepted sockets before their logon. A socket gets buffers only once it has input and one of the process's handshake
 * permits, so that a burst of connections waits instead of evicting the handshakes in progress. The addresses take turns, and the newest
 * socket of each is first, so that sockets which stall their handshakes delay a later one by one permit's time at most.
 */
public final class HandshakeQueue implements TcpListener.ChannelHandler, Poller, AutoCloseable {
    /** A longer handshake loses its permit. It continues, but may be evicted. */
    private static final long PERMIT_TIMEOUT_NS = MILLISECONDS.toNanos(1_000);

    private static final long RETRY_INTERVAL_NS = MILLISECONDS.toNanos(2);

    /** The heap of a channel and its selection key. */
    private static final int WAITING_SOCKET_BYTES = 1 << 10;

    /** A connection that reads its logon. {@code isPending} returns false once it is authenticated or closed. */
    public record Handshake(AutoCloseable connection, BooleanSupplier isPending) {}

    /** Takes over a channel that has input. After an exception the queue closes the channel. */
    @FunctionalInterface
    public interface HandshakeStarter {
        Handshake startHandshake(SocketChannel channel) throws IOException;
    }

    private record Permit(Handshake handshake, long expiryNs) {}

    private final LoopContext loop;
    private final InputBudget budget;
    private final HandshakeStarter starter;
    private final UnauthenticatedConnections unauthenticated = new UnauthenticatedConnections();
    private final List<Permit> permits = new ArrayList<>();

    /** In the order of their arrival. */
    private final Set<WaitingSocket> waitingSockets = new LinkedHashSet<>();

    /** The waiting sockets that have input, with the addresses in the order of their turns. */
    private final Map<InetAddress, Deque<WaitingSocket>> readableSockets = new LinkedHashMap<>();

    public HandshakeQueue(LoopContext loop, InputBudget budget, HandshakeStarter starter) {
        this.loop = loop;
        this.budget = budget;
        this.starter = starter;
    }

    @Override
    public void onAccepted(SocketChannel channel) throws IOException {
        try {
            var socket = new WaitingSocket(channel);
            waitingSockets.add(socket);
            if (!socket.reservation.tryResize(WAITING_SOCKET_BYTES)) {
                socket.close();
            }
        } catch (IOException error) {
            channel.close();
            throw error;
        }
    }

    /** Starts one handshake at most, so that a burst delays no order. */
    @Override
    public long poll(long nowNs) {
        if (waitingSockets.isEmpty() && permits.isEmpty()) {
            return unauthenticated.poll(nowNs);
        }
        int previousCount = permits.size();
        permits.removeIf(permit ->
                nowNs >= permit.expiryNs() || !permit.handshake().isPending().getAsBoolean());
        budget.releaseHandshakePermits(previousCount - permits.size());
        long deadlineNs = closeExpiredSockets(nowNs);
        if (!readableSockets.isEmpty()) {
            // Each listener gets one permit in any case, so that a flood of another one cannot stop it.
            boolean hasPermit = budget.tryAcquireHandshakePermit(/* ignoresLimit= */ permits.isEmpty());
            if (hasPermit) {
                startNextHandshake(nowNs);
            }
            deadlineNs = Math.min(deadlineNs, hasPermit ? nowNs : nowNs + RETRY_INTERVAL_NS);
        }
        deadlineNs = Math.min(deadlineNs, unauthenticated.poll(nowNs));
        return permits.isEmpty()
                ? deadlineNs
                : Math.min(deadlineNs, permits.get(0).expiryNs());
    }

    /** Closes the waiting sockets and returns the permits. The queue stays usable. */
    @Override
    public void close() {
        List.copyOf(waitingSockets).forEach(WaitingSocket::close);
        budget.releaseHandshakePermits(permits.size());
        permits.clear();
    }

    private long closeExpiredSockets(long nowNs) {
        while (!waitingSockets.isEmpty()) {
            WaitingSocket oldest = waitingSockets.iterator().next();
            if (nowNs < oldest.expiryNs) {
                return oldest.expiryNs;
            }
            oldest.close();
        }
        return NO_DEADLINE;
    }

    private void startNextHandshake(long nowNs) {
        InetAddress address = readableSockets.keySet().iterator().next();
        Deque<WaitingSocket> sockets = Objects.requireNonNull(readableSockets.remove(address));
        WaitingSocket socket = sockets.removeLast();
        if (!sockets.isEmpty()) {
            readableSockets.put(address, sockets);
        }
        waitingSockets.remove(socket);
        socket.reservation.close();
        try {
            Handshake handshake = starter.startHandshake(socket.channel);
            permits.add(new Permit(handshake, nowNs + PERMIT_TIMEOUT_NS));
            unauthenticated.addConnection(handshake.connection(), handshake.isPending(), nowNs);
        } catch (IOException refusal) {
            budget.releaseHandshakePermits(1);
            CloseHelper.quietClose(socket.channel);
        }
    }

    private final class WaitingSocket implements SocketHandler {
        final SocketChannel channel;
        final InetAddress address;
        final SelectionKey key;
        final InputBudget.Reservation reservation;
        final long expiryNs = loop.nanoTime() + UnauthenticatedConnections.TIMEOUT_NS;

        WaitingSocket(SocketChannel channel) throws IOException {
            this.channel = channel;
            address = channel.socket().getInetAddress();
            key = channel.configureBlocking(false).register(loop.getSelector(), SelectionKey.OP_READ);
            key.attach(loop.wrapHandler(this));
            reservation = budget.createReservation(address, () -> loop.execute(this::close));
        }

        @Override
        public void onSelected() {
            if (key.isValid()) {
                key.interestOps(0);
                readableSockets
                        .computeIfAbsent(address, unused -> new ArrayDeque<>())
                        .add(this);
            }
        }

        /** Does nothing once the handshake has started. */
        void close() {
            if (waitingSockets.remove(this)) {
                readableSockets.computeIfPresent(
                        address, (unused, sockets) -> sockets.remove(this) && sockets.isEmpty() ? null : sockets);
                reservation.close();
                CloseHelper.quietClose(channel);
            }
        }
    }
}
