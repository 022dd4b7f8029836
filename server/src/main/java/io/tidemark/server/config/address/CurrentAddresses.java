package io.tidemark.server.config.address;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas' addresses that a process announces and dials. A replica on a renamed host can lead before its peers have restarted,
 * and clients learn its address only from those peers. The topology file is edited before the replica moves, so an edited
 * address replaces the announced one only when its incarnation has connected, or when it is reachable and the announced one is not.
 */
public final class CurrentAddresses {
    private static final Logger LOG = LoggerFactory.getLogger(CurrentAddresses.class);

    private final Incarnations incarnations;
    private final int[] announcedIncarnations;
    private volatile List<Endpoint> announcedAddresses;
    private Topology topology;
    private @Nullable FileTime readVersion;
    private boolean isFailureLogged;

    public CurrentAddresses(Topology topology) {
        this.topology = topology;
        incarnations = new Incarnations(topology);
        announcedIncarnations = topology.nodes().stream()
                .mapToInt(ReplicaDefinition::incarnation)
                .toArray();
        announcedAddresses =
                topology.nodes().stream().map(ReplicaDefinition::address).toList();
    }

    public Incarnations getIncarnations() {
        return incarnations;
    }

    /** Returns the addresses by replica id. Any thread may call. */
    public List<Endpoint> listAddresses() {
        return announcedAddresses;
    }

    /** Reads the topology file if it has changed, and probes the addresses that differ on {@code probeExecutor}. Blocks. */
    public synchronized void refreshAddresses(Predicate<Endpoint> isReachable, Executor probeExecutor) {
        Path file = topology.file();
        if (file == null) {
            return;
        }
        try {
            reloadFile(file);
            isFailureLogged = false;
        } catch (IOException | InvalidInputException error) {
            if (!isFailureLogged) {
                LOG.warn("keeping the previous addresses of the replicas: {}", error.toString());
            }
            isFailureLogged = true;
        }
        List<CompletableFuture<Endpoint>> selections = topology.nodes().stream()
                .map(replica -> selectAddress(replica, isReachable, probeExecutor))
                .toList();
        announcedAddresses = selections.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<Endpoint> selectAddress(
            ReplicaDefinition replica, Predicate<Endpoint> isReachable, Executor probeExecutor) {
        Endpoint announced = announcedAddresses.get(replica.id());
        if (replica.incarnation() > announcedIncarnations[replica.id()]
                && replica.incarnation() == incarnations.getIncarnation(replica.id())) {
            announcedIncarnations[replica.id()] = replica.incarnation();
            LOG.info("{} has the incarnation {} at {}", replica.name(), replica.incarnation(), replica.address());
            return CompletableFuture.completedFuture(replica.address());
        }
        // A probe does not identify the replica, so it proves nothing about an address that another replica has.
        if (announced.equals(replica.address()) || announcedAddresses.contains(replica.address())) {
            return CompletableFuture.completedFuture(announced);
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    if (!isReachable.test(replica.address()) || isReachable.test(announced)) {
                        return announced;
                    }
                    LOG.info("{} has moved from {} to {}", replica.name(), announced, replica.address());
                    return replica.address();
                },
                probeExecutor);
    }

    private void reloadFile(Path file) throws IOException {
        FileTime version = Files.getLastModifiedTime(file);
        if (!version.equals(readVersion)) {
            Topology edited = Topology.read(file);
            if (edited.clusterId() != topology.clusterId() || !edited.layout().equals(topology.layout())) {
                throw new InvalidInputException(
                        file + " has another cluster_id or other groups than the running cluster");
            }
            topology = edited;
            readVersion = version;
        }
    }
}
