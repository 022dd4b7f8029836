package io.tidemark.server.http;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.server.loop.TcpListener;
import java.io.IOException;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The JDK's HTTP server with bounded resources. {@code journal/http-server.md} compares it with Javalin. */
public final class HttpListener implements AutoCloseable {
    static final int MAX_CONNECTION_COUNT = 256;

    /** The server's only configuration interface. It reads them once, when its first instance is created. */
    private static final Map<String, String> SERVER_PROPERTIES = Map.of(
            "jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTION_COUNT),
            "sun.net.httpserver.maxReqHeaderSize", "16384",
            "sun.net.httpserver.maxReqTime", "10",
            "sun.net.httpserver.maxRspTime", "120",
            // A client that is still sending a refused body would otherwise see a reset instead of the status.
            "sun.net.httpserver.drainAmount", Integer.toString(16 * Request.MAX_BODY_LENGTH),
            "sun.net.httpserver.nodelay", "true");

    private final HttpServer server;

    /** Binds {@code address} and starts to serve {@code router}. */
    public HttpListener(Endpoint address, @Nullable SSLContext tlsContext, Router router) throws IOException {
        SERVER_PROPERTIES.forEach(System.getProperties()::putIfAbsent);
        server = tlsContext == null ? HttpServer.create() : createTlsServer(tlsContext);
        try {
            server.bind(address.resolveAddress(), 0);
        } catch (IOException e) {
            close();
            throw TcpListener.createBindError(address, e);
        }
        server.setExecutor(router.getExecutor());
        server.createContext("/", router);
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static HttpServer createTlsServer(SSLContext tlsContext) throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
        return server;
    }
}
