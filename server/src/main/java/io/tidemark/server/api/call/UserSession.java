package io.tidemark.server.api.call;

import io.tidemark.client.OperatorClient;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.NodeStatus;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.server.config.address.CurrentAddresses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** One user's connections to the cluster, each opened at its first use. Thread-safe. */
public final class UserSession implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    private final ClientConfig config;
    private final CurrentAddresses nodeAddresses;
    /** Separate, so that a probe of a paused node does not delay a command. */
    private final Object probeLock = new Object();

    private @Nullable OperatorClient client;
    private @Nullable NodeProbe probe;
    private List<Endpoint> probedAddresses = List.of();

    UserSession(ClientConfig config, CurrentAddresses nodeAddresses) {
        this.config = config;
        this.nodeAddresses = nodeAddresses;
    }

    /** A new client reads the directory from {@code seed}. */
    synchronized RiskDesk getDesk(Endpoint seed) throws IOException {
        if (client == null || client.isClosed()) {
            client = OperatorClient.connect(
                    ClientConfig.create(List.of(seed), config.tokens()).withTls(config.tlsContext()));
        }
        return new RiskDesk(client);
    }

    /** Returns the status of each node by id, which is empty if the node does not answer. */
    public List<Optional<NodeStatus>> queryStatuses() throws IOException {
        synchronized (probeLock) {
            List<Endpoint> addresses = nodeAddresses.listAddresses();
            if (probe == null || !addresses.equals(probedAddresses)) {
                CloseHelper.quietClose(probe);
                probe = new NodeProbe(config, addresses);
                probedAddresses = addresses;
            }
            return probe.queryStatuses(STATUS_TIMEOUT);
        }
    }

    /** No request may be using the session. */
    @Override
    public synchronized void close() {
        CloseHelper.quietCloseAll(client, probe);
    }
}
