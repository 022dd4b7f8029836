package io.tidemark.cli.cluster;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ClusterPlan;
import java.io.IOException;
import java.net.BindException;
import java.nio.channels.ServerSocketChannel;
import java.util.concurrent.ThreadLocalRandom;

/** Checks and finds free TCP ports on this machine. */
public final class LocalPorts {
    private static final int MIN_RANDOM_PORT = 2_000;
    /** Far below the ports that the kernel assigns to outgoing connections. */
    private static final int MAX_RANDOM_PORT = 9_000;

    private static final int MAX_ATTEMPT_COUNT = 100;

    private LocalPorts() {}

    /** Returns a random base port for a temporary cluster of {@code layout}. */
    public static int findFreeRange(GroupLayout layout) throws IOException {
        return findFreeRange(layout, MIN_RANDOM_PORT, MAX_RANDOM_PORT);
    }

    /** The same, from {@code minBasePort} up to but excluding {@code maxBasePort}. */
    public static int findFreeRange(GroupLayout layout, int minBasePort, int maxBasePort) throws IOException {
        for (int attempt = 1; ; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(minBasePort, maxBasePort);
            try {
                checkRangeIsFree(layout, basePort);
                return basePort;
            } catch (BindException busy) {
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw busy;
                }
            }
        }
    }

    /** Throws a {@link BindException} that names the first busy port of a new cluster on loopback. */
    public static void checkRangeIsFree(GroupLayout layout, int basePort) throws IOException {
        int portCount = layout.getGroupCount() * ReplicaIds.REPLICA_COUNT * ClusterPlan.PORTS_PER_NODE;
        for (int port = basePort; port < basePort + portCount; port++) {
            checkIsFree(new Endpoint(ClusterPlan.LOOPBACK_HOST, port));
        }
    }

    static void checkIsFree(Endpoint endpoint) throws IOException {
        try (ServerSocketChannel socket = ServerSocketChannel.open()) {
            socket.bind(endpoint.resolveAddress());
        } catch (BindException error) {
            throw new BindException("cannot listen on " + endpoint + ": " + error.getMessage()
                    + "; stop the program that uses the port, or give a new cluster another --base-port");
        }
    }
}
