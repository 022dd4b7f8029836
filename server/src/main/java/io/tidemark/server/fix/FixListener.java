package io.tidemark.server.fix;

import io.tidemark.fix.message.FixLimits;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.Tls;
import io.tidemark.protocol.net.Transport;
import io.tidemark.replication.Replica;
import io.tidemark.server.access.Authenticator;
import io.tidemark.server.connection.HandshakeQueue;
import io.tidemark.server.connection.HandshakeQueue.Handshake;
import io.tidemark.server.connection.PollQueue;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.loop.LoopContext;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.TcpListener;
import io.tidemark.server.loop.ThrottledLog;
import io.tidemark.server.session.GatewayService;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The FIX port of a gateway node. It is open only while the node leads: FIX has no redirect, and a stock initiator or a
 * TCP load balancer moves on to its next address only when a connection is refused.
 */
public final class FixListener implements Poller, AutoCloseable {
    private static final long BIND_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Exceeds the shared sessions plus the unauthenticated connections, so it binds only those that are closing. */
    private static final int MAX_SOCKET_COUNT = 2_048;

    private final LoopContext loop;
    private final Endpoint address;
    private final @Nullable SSLContext tlsContext;
    private final GatewayService service;
    private final Authenticator authenticator;
    private final InputBudget inputBudget;
    private final ThrottledLog log;
    private final MessageParser parser = new MessageParser();
    private final SecureRandom random = new SecureRandom();
    private final HandshakeQueue handshakes;
    private final PollQueue<FixSocket> sockets = new PollQueue<>();
    private @Nullable TcpListener tcpListener;
    private long checkedTokenVersion;
    private long listeningTerm;
    private long bindTimeNs;

    public FixListener(
            LoopContext loop,
            Endpoint address,
            @Nullable SSLContext tlsContext,
            GatewayService service,
            Authenticator authenticator,
            InputBudget inputBudget) {
        this.inputBudget = inputBudget;
        this.loop = loop;
        this.address = address;
        this.tlsContext = tlsContext;
        this.service = service;
        this.authenticator = authenticator;
        log = new ThrottledLog(FixListener.class, loop);
        handshakes = new HandshakeQueue(loop, inputBudget, this::startHandshake);
    }

    public boolean hasConnections() {
        return sockets.getConnectionCount() > 0;
    }

    @Override
    public long poll(long nowNs) {
        Replica<?> replica = service.getReplica();
        if (tcpListener != null && !(replica.isLeader() && replica.getTerm() == listeningTerm)) {
            tcpListener.close();
            tcpListener = null;
            handshakes.close();
            sockets.listConnections().forEach(FixSocket::close);
            // The selector releases a closed socket in its next selection.
            return nowNs;
        }
        if (tcpListener == null) {
            return replica.isLeader() ? tryListen(nowNs) : NO_DEADLINE;
        }
        if (checkedTokenVersion != authenticator.getVersion()) {
            checkedTokenVersion = authenticator.getVersion();
            sockets.requestAllPolls();
        }
        return Math.min(Math.min(tcpListener.poll(nowNs), handshakes.poll(nowNs)), sockets.poll(nowNs));
    }

    /** Returns the reservations of a replica that has stopped, whose sockets its agent closes. */
    @Override
    public void close() {
        handshakes.close();
        sockets.listConnections().forEach(FixSocket::releaseReservation);
    }

    private long tryListen(long nowNs) {
        if (nowNs >= bindTimeNs) {
            try {
                tcpListener = TcpListener.open(loop, address, handshakes);
                listeningTerm = service.getReplica().getTerm();
            } catch (IOException error) {
                log.logWarning("FIX is unavailable: {}", error.getMessage());
                bindTimeNs = nowNs + BIND_RETRY_DELAY_NS;
            }
        }
        return bindTimeNs;
    }

    /** The id is random, so that it differs from those in the entries of any other leader. */
    private Handshake startHandshake(SocketChannel channel) throws IOException {
        int guaranteedCount = FixLimits.GUARANTEED_SESSIONS_PER_MEMBER
                * service.getReferenceData().getMemberCount();
        if (sockets.getConnectionCount() >= MAX_SOCKET_COUNT + guaranteedCount) {
            throw new IOException("the FIX listener has reached its limit of sockets");
        }
        long id = random.nextLong(1, Long.MAX_VALUE);
        Transport transport =
                Transport.accept(channel, tlsContext, List.of(Tls.PROTOCOL, Tls.PREVIOUS_PROTOCOL), loop.getSelector());
        var socket = new FixSocket(
                transport,
                sockets,
                (output, pollRequester) -> new FixConnection(
                        id,
                        service,
                        authenticator,
                        parser,
                        cause -> log.logWarning("closed a FIX connection with {}", cause),
                        output,
                        pollRequester));
        transport.attach(loop.wrapHandler(socket));
        socket.reserveMemory(
                inputBudget.createReservation(
                        channel.socket().getInetAddress(), () -> loop.execute(socket::closeOverBudget)),
                tlsContext != null);
        return new Handshake(socket, socket::isAwaitingLogon);
    }
}
