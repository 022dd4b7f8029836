package io.tidemark.server.config.address;

import io.tidemark.protocol.net.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** Tests whether an address accepts a connection and, with TLS, presents a certificate for its host. Blocks. */
public record AddressProbe(@Nullable SSLContext tlsContext) implements Predicate<Endpoint> {
    private static final int TIMEOUT_MS = 1_000;

    @Override
    public boolean test(Endpoint address) {
        try (var socket = new Socket()) {
            socket.connect(address.resolveAddress(), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            if (tlsContext != null) {
                try (var tlsSocket = (SSLSocket) tlsContext
                        .getSocketFactory()
                        .createSocket(socket, address.host(), address.port(), /* autoClose= */ true)) {
                    SSLParameters parameters = tlsSocket.getSSLParameters();
                    parameters.setEndpointIdentificationAlgorithm("HTTPS");
                    tlsSocket.setSSLParameters(parameters);
                    tlsSocket.startHandshake();
                }
            }
            return true;
        } catch (IOException error) {
            return false;
        }
    }
}
