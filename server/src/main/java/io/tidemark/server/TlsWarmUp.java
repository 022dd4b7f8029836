package io.tidemark.server;

import io.tidemark.protocol.base.InvalidInputException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Connects a node to itself in memory before its event loop starts. This loads the TLS classes, which would otherwise
 * stall the loop at the first connections, and proves that the other nodes will accept the node's certificate chain.
 */
final class TlsWarmUp {
    private static final int BUFFER_LENGTH = 128 << 10;
    private static final int STEP_COUNT = 16;

    private TlsWarmUp() {}

    static void runHandshake(SSLContext context) {
        SSLEngine client = context.createSSLEngine();
        SSLEngine server = context.createSSLEngine();
        client.setUseClientMode(true);
        server.setUseClientMode(false);
        ByteBuffer toServer = ByteBuffer.allocate(BUFFER_LENGTH);
        ByteBuffer toClient = ByteBuffer.allocate(BUFFER_LENGTH);
        try {
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep(client, toClient, toServer);
                runStep(server, toServer, toClient);
            }
        } catch (SSLException e) {
            throw new InvalidInputException(
                    "the node's TLS certificate is not valid under ca.pem: " + e.getMessage(), e);
        }
    }

    /** Reads at most one record and writes at most one, which carries data once the handshake is complete. */
    private static void runStep(SSLEngine engine, ByteBuffer input, ByteBuffer output) throws SSLException {
        engine.unwrap(input.flip(), ByteBuffer.allocate(engine.getSession().getApplicationBufferSize()));
        input.compact();
        Runnable task = engine.getDelegatedTask();
        if (task != null) {
            task.run();
        }
        engine.wrap(ByteBuffer.allocate(1), output);
    }
}
