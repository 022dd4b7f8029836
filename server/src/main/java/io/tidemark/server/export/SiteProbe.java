package io.tidemark.server.export;

import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.http.PlainHttpClient;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Finds out whether any process of a cluster runs. It asks all at once, and needs no token. */
public final class SiteProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Topology topology;
    private final PlainHttpClient client;

    public SiteProbe(Topology topology) {
        this.topology = topology;
        client = new PlainHttpClient(topology.createClientTlsContext());
    }

    /** Returns a replica that responds as one of this cluster. */
    public Optional<ReplicaDefinition> findRunningNode() {
        return findNode(node -> readStatus(node) == HttpURLConnection.HTTP_OK);
    }

    /** Also returns one that accepts a connection and does not respond, as a paused process does. */
    public Optional<ReplicaDefinition> findPossibleNode() {
        return findNode(node -> acceptsConnection(node) && readStatus(node) != HttpURLConnection.HTTP_CONFLICT);
    }

    /** A failed replica has no listener, so every one is asked. */
    private Optional<ReplicaDefinition> findNode(Predicate<ReplicaDefinition> condition) {
        List<CompletableFuture<Optional<ReplicaDefinition>>> results = topology.nodes().stream()
                .map(node -> CompletableFuture.supplyAsync(
                        () -> Optional.of(node).filter(condition), task -> new Thread(task, "site-probe").start()))
                .toList();
        return results.stream().flatMap(result -> result.join().stream()).findFirst();
    }

    private static boolean acceptsConnection(ReplicaDefinition node) {
        try (var socket = new Socket()) {
            socket.connect(node.httpAddress().resolveAddress(), Math.toIntExact(TIMEOUT.toMillis()));
            return true;
        } catch (IOException unreachable) {
            return false;
        }
    }

    private int readStatus(ReplicaDefinition node) {
        try {
            return client.sendGet(node.httpAddress(), ExportRoutes.formatPrefix(topology.clusterId()), null, TIMEOUT)
                    .status();
        } catch (IOException noResponse) {
            return HttpURLConnection.HTTP_UNAVAILABLE;
        }
    }
}
