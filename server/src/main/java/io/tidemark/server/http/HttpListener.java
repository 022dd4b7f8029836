package io.tidemark.server.http;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.server.loop.TcpListener;
import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Accepts HTTP connections and gives each a thread. Connections that have sent no valid token have their own quota, so
 * they cannot displace those of users. {@code journal/http-server.md} compares the HTTP libraries.
 */
public final class HttpListener implements AutoCloseable {
    /** Shared among remote addresses. */
    static final int MAX_UNAUTHENTICATED_COUNT = 256;

    /** Shared among users. */
    static final int MAX_AUTHENTICATED_COUNT = 256;

    private static final int ACCEPT_BACKLOG = 1_024;
    private static final long ACCEPT_RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final ExecutorService threads = Executors.newCachedThreadPool(Worker.createThreadFactory("http"));
    private final ServerSocket serverSocket = new ServerSocket();
    private final @Nullable SSLContext tlsContext;
    private final Router router;
    private final HttpQuotas quotas;

    /** Binds {@code address} and starts to serve {@code router}. */
    public HttpListener(Endpoint address, @Nullable SSLContext tlsContext, Router router, HttpQuotas quotas)
            throws IOException {
        this.quotas = quotas;
        this.tlsContext = tlsContext;
        this.router = router;
        try {
            serverSocket.bind(address.resolveAddress(), ACCEPT_BACKLOG);
        } catch (IOException e) {
            close();
            throw TcpListener.createBindError(address, e);
        }
        threads.execute(this::acceptConnections);
    }

    @Override
    public void close() {
        CloseHelper.quietClose(serverSocket);
        threads.shutdown();
        CloseHelper.quietCloseAll(sockets);
    }

    private void acceptConnections() {
        while (!serverSocket.isClosed()) {
            try {
                startConnection(serverSocket.accept());
            } catch (IOException error) {
                if (!serverSocket.isClosed()) {
                    LoggerFactory.getLogger(HttpListener.class)
                            .warn("cannot accept an HTTP connection: {}", error.toString());
                    LockSupport.parkNanos(ACCEPT_RETRY_DELAY_NS);
                }
            }
        }
    }

    private void startConnection(Socket socket) {
        sockets.add(socket);
        quotas.unauthenticated.addConnection(socket, socket.getInetAddress());
        try {
            threads.execute(() -> serveConnection(socket));
        } catch (RejectedExecutionException listenerClosed) {
            closeConnection(socket);
        }
    }

    private void serveConnection(Socket socket) {
        try (var reservation =
                quotas.inputBudget.createReservation(socket.getInetAddress(), () -> CloseHelper.quietClose(socket))) {
            new HttpConnection(
                            socket,
                            router,
                            new RequestMeter(reservation, tlsContext != null),
                            principal -> onAuthenticated(socket, principal))
                    .serveRequests(tlsContext);
        } finally {
            closeConnection(socket);
        }
    }

    private void closeConnection(Socket socket) {
        CloseHelper.quietClose(socket);
        sockets.remove(socket);
        quotas.unauthenticated.removeConnection(socket);
        quotas.authenticated.removeConnection(socket);
    }

    private void onAuthenticated(Socket socket, Principal principal) {
        quotas.unauthenticated.removeConnection(socket);
        quotas.authenticated.addConnection(socket, principal);
    }
}
