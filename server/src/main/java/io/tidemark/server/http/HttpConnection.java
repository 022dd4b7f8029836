package io.tidemark.server.http;

import io.tidemark.protocol.admin.Principal;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.impl.io.HttpService;
import org.apache.hc.core5.http.impl.io.SocketHolder;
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
record HttpConnection(Socket socket, Router router, RequestMeter meter, Consumer<Principal> authenticationListener) {
    private static final int READ_TIMEOUT_MS = 30_000;
    private static final Http1Config LIMITS =
            Http1Config.custom().setMaxLineLength(8_192).setMaxHeaderCount(64).build();

    /** A client that is still sending a refused body would otherwise see a reset instead of the status. */
    private static final long MAX_DRAINED_LENGTH = 16L * HttpCall.MAX_BODY_LENGTH;

    /** Returns when either side has closed the connection. */
    void serveRequests(@Nullable SSLContext tlsContext) {
        try (var connection = new MeteredConnection(tlsContext == null ? "http" : "https")) {
            var service = new HttpService(
                    new DefaultHttpProcessor(new ResponseDate(), new ResponseContent(), new ResponseConnControl()),
                    new BasicHttpServerExpectationDecorator(
                            (request, trigger, context) -> serveRequest(request, trigger, connection::isStale)));
            meter.beginRequest();
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(READ_TIMEOUT_MS);
            connection.bindMetered(
                    tlsContext == null
                            ? socket
                            : tlsContext
                                    .getSocketFactory()
                                    .createSocket(socket, /* consumed= */ null, /* autoClose= */ true),
                    meter);
            while (connection.isOpen()) {
                service.handleRequest(connection, HttpCoreContext.create());
                meter.beginRequest();
            }
        } catch (IOException | org.apache.hc.core5.http.HttpException | RuntimeException error) {
            // Any remote party can cause these, and an uncaught exception would halt the node.
            LoggerFactory.getLogger(HttpConnection.class).debug("an HTTP connection failed", error);
        }
    }

    private void serveRequest(ClassicHttpRequest request, ResponseTrigger trigger, HttpCall.ClientProbe probe)
            throws IOException, org.apache.hc.core5.http.HttpException {
        meter.endHead();
        HttpEntity body = request.getEntity();
        if (body != null) {
            request.setEntity(
                    new InputStreamEntity(new BoundedDrain(body.getContent(), meter), /* contentType= */ null));
        }
        Response response = router.createResponse(request, authenticationListener.andThen(meter::assignUser), probe);
        meter.releaseBody(response.body().length);
        var message = new BasicClassicHttpResponse(response.status());
        response.headers().forEach(message::setHeader);
        message.setEntity(new ByteArrayEntity(response.body(), /* contentType= */ null));
        trigger.submitResponse(message);
    }

    private static final class MeteredConnection extends DefaultBHttpServerConnection {
        MeteredConnection(String scheme) {
            super(scheme, LIMITS);
        }

        void bindMetered(Socket stream, RequestMeter meter) throws IOException {
            bind(new SocketHolder(stream) {
                @Override
                protected InputStream getInputStream(Socket source) throws IOException {
                    return meter.wrapInput(source.getInputStream());
                }
            });
        }
    }

    /** A request body. The service closes it after the response, which would otherwise read it to its end. */
    private static final class BoundedDrain extends FilterInputStream {
        private static final int CHUNK_LENGTH = 4_096;

        private final RequestMeter meter;

        BoundedDrain(InputStream body, RequestMeter meter) {
            super(body);
            this.meter = meter;
        }

        @Override
        public void close() throws IOException {
            for (long drainedLength = 0; drainedLength < MAX_DRAINED_LENGTH; drainedLength += CHUNK_LENGTH) {
                if (skip(CHUNK_LENGTH) < CHUNK_LENGTH) {
                    return;
                }
                meter.releaseBody(0);
            }
            throw new IOException("the unread request body exceeds " + MAX_DRAINED_LENGTH + " bytes");
        }
    }
}
