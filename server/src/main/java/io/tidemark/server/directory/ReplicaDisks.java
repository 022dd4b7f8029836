package io.tidemark.server.directory;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.replication.log.store.WalRecovery;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Read-only views of the replicas' directories that exist on this machine. */
public final class ReplicaDisks {
    private ReplicaDisks() {}

    /** Returns them by replica id. The latest entries of a process that is running or was killed are only in its write-ahead log. */
    public static Map<Integer, Disk> openDisks(Topology topology) throws IOException {
        Map<Integer, Disk> disks = new HashMap<>();
        for (ProcessConfig process : topology.processes()) {
            Map<Integer, Disk> replicaDisks = new HashMap<>();
            for (ReplicaDefinition replica : topology.listReplicas(process)) {
                openDisk(replica.dataDirectory()).ifPresent(disk -> replicaDisks.put(replica.id(), disk));
            }
            Optional<Disk> logDisk = openDisk(process.dataDirectory());
            disks.putAll(logDisk.isPresent() ? WalRecovery.overlayLog(logDisk.get(), replicaDisks) : replicaDisks);
        }
        return disks;
    }

    private static Optional<Disk> openDisk(Path directory) {
        return Files.isDirectory(directory) ? Optional.of(new FileDisk(directory, () -> {})) : Optional.empty();
    }
}
