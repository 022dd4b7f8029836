package io.tidemark.server.config;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas' addresses as the topology file has them now. A replica on a renamed host can lead before its peers have
 * restarted, and clients learn its address only from those peers. Thread-safe.
 */
public final class CurrentAddresses {
    private static final Logger LOG = LoggerFactory.getLogger(CurrentAddresses.class);

    private Topology topology;
    private @Nullable FileTime readVersion;
    private boolean isFailureLogged;

    public CurrentAddresses(Topology topology) {
        this.topology = topology;
    }

    /** Returns the addresses by replica id: the previous ones while the file is unreadable or invalid. Blocks on file I/O. */
    public synchronized List<Endpoint> listAddresses() {
        Path file = topology.file();
        if (file != null) {
            try {
                reloadFile(file);
                isFailureLogged = false;
            } catch (IOException | InvalidInputException error) {
                if (!isFailureLogged) {
                    LOG.warn("keeping the previous addresses of the replicas: {}", error.toString());
                }
                isFailureLogged = true;
            }
        }
        return topology.nodes().stream().map(ReplicaDefinition::address).toList();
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
