package io.tidemark.server;

import io.tidemark.protocol.net.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports for a test's listeners. */
public final class TestPorts {
    private TestPorts() {}

    /** Chooses below the ephemeral range, where no outgoing connection takes the port before the test binds it. */
    public static Endpoint findFreeEndpoint() {
        int port = ThreadLocalRandom.current()
                .ints(100, 1_100, 7_000)
                .filter(TestPorts::isFree)
                .findFirst()
                .orElseThrow();
        return new Endpoint("127.0.0.1", port);
    }

    private static boolean isFree(int port) {
        try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}
