package io.tidemark.server.http;

import io.tidemark.protocol.admin.Principal;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.impl.io.HttpService;
import org.apache.hc.core5.http.io.HttpServerRequestHandler.ResponseTrigger;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.apache.hc.core5.http.io.support.BasicHttpServerExpectationDecorator;
import org.apache.hc.core5.http.message.BasicClassicHttpResponse;
import org.apache.hc.core5.http.protocol.DefaultHttpProcessor;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.http.protocol.ResponseConnControl;
import org.apache.hc.core5.http.protocol.ResponseContent;
import org.apache.hc.core5.http.protocol.ResponseDate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one socket with blocking calls.
 *
 * @param authenticationListener is told the user of each request that has a valid token
 */
record HttpConnection(Socket socket, Router router, Consumer<Principal> authenticationListener) {
    private static final int READ_TIMEOUT_MS = 30_000;
    private static final Http1Config LIMITS =
            Http1Config.custom().setMaxLineLength(8_192).setMaxHeaderCount(64).build();

    /** A client that is still sending a refused body would otherwise see a reset instead of the status. */
    private static final long MAX_DRAINED_LENGTH = 16L * HttpCall.MAX_BODY_LENGTH;

    /** Returns when either side has closed the connection. */
    void serveRequests(@Nullable SSLContext tlsContext) {
        var service = new HttpService(
                new DefaultHttpProcessor(new ResponseDate(), new ResponseContent(), new ResponseConnControl()),
                new BasicHttpServerExpectationDecorator((request, trigger, context) -> serveRequest(request, trigger)));
        try (var connection = new DefaultBHttpServerConnection(tlsContext == null ? "http" : "https", LIMITS)) {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(READ_TIMEOUT_MS);
            if (tlsContext == null) {
                connection.bind(socket);
            } else {
                Socket tlsSocket =
                        tlsContext.getSocketFactory().createSocket(socket, /* consumed= */ null, /* autoClose= */ true);
                connection.bind((SSLSocket) tlsSocket, socket);
            }
            while (connection.isOpen()) {
                service.handleRequest(connection, HttpCoreContext.create());
            }
        } catch (IOException | org.apache.hc.core5.http.HttpException | RuntimeException error) {
            // Any remote party can cause these, and an uncaught exception would halt the node.
            LoggerFactory.getLogger(HttpConnection.class).debug("an HTTP connection failed", error);
        }
    }

    private void serveRequest(ClassicHttpRequest request, ResponseTrigger trigger)
            throws IOException, org.apache.hc.core5.http.HttpException {
        HttpEntity body = request.getEntity();
        if (body != null) {
            request.setEntity(new InputStreamEntity(new BoundedDrain(body.getContent()), /* contentType= */ null));
        }
        Response response = router.createResponse(request, authenticationListener);
        var message = new BasicClassicHttpResponse(response.status());
        response.headers().forEach(message::setHeader);
        message.setEntity(new ByteArrayEntity(response.body(), /* contentType= */ null));
        trigger.submitResponse(message);
    }

    /** A request body. The service closes it after the response, which would otherwise read it to its end. */
    private static final class BoundedDrain extends FilterInputStream {
        BoundedDrain(InputStream body) {
            super(body);
        }

        @Override
        public void close() throws IOException {
            if (skip(MAX_DRAINED_LENGTH) == MAX_DRAINED_LENGTH || read() >= 0) {
                throw new IOException("the unread request body exceeds " + MAX_DRAINED_LENGTH + " bytes");
            }
        }
    }
}
