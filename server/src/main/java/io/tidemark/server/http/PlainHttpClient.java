package io.tidemark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.net.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Sends blocking {@code GET} requests on connections that stay open. Thread-safe. */
public final class PlainHttpClient {
    /** A whole response. */
    @SuppressWarnings("ArrayRecordComponent") // A response is never compared.
    public record Result(int status, byte[] body, HttpURLConnection connection) {
        public String getText() {
            return new String(body, UTF_8);
        }

        public String getHeader(String name) {
            return Objects.requireNonNull(connection.getHeaderField(name), name);
        }
    }

    private final @Nullable SSLSocketFactory tlsSockets;

    public PlainHttpClient(@Nullable SSLContext tlsContext) {
        tlsSockets = tlsContext == null ? null : tlsContext.getSocketFactory();
    }

    /** {@code timeout} limits the connect and each silence, and not the whole transfer. */
    public Result sendGet(Endpoint address, String path, @Nullable String token, Duration timeout) throws IOException {
        URI url = URI.create((tlsSockets == null ? "http://" : "https://") + address + path);
        var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
        if (tlsSockets != null && connection instanceof HttpsURLConnection tlsConnection) {
            tlsConnection.setSSLSocketFactory(tlsSockets);
        }
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout(Math.toIntExact(timeout.toMillis()));
        connection.setReadTimeout(Math.toIntExact(timeout.toMillis()));
        if (token != null) {
            connection.setRequestProperty("Authorization", "Bearer " + token);
        }
        int status = connection.getResponseCode();
        try (InputStream input = status < HttpURLConnection.HTTP_BAD_REQUEST
                ? connection.getInputStream()
                : connection.getErrorStream()) {
            byte[] body = input == null ? new byte[0] : input.readAllBytes();
            // The stream also ends without an error if the connection closes early.
            if (body.length < connection.getContentLengthLong()) {
                throw new IOException("the response ends after " + body.length + " bytes");
            }
            return new Result(status, body, connection);
        }
    }
}
