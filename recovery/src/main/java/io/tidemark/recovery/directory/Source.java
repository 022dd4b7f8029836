package io.tidemark.recovery.directory;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.recovery.checkpoint.StoredLog;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.directory.DataDirectoryLock;
import io.tidemark.server.directory.ReplicaDisks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** A directory from which to recover: a backup, a standby, or what remains of a cluster or one of its hosts. The functions take a group. */
public record Source(Topology topology, IntFunction<List<StoredLog>> logs, IntFunction<List<Disk>> archives) {
    /** Verifies a backup, and refuses the directory of a running node or of another cluster's. */
    public static Source open(Path path) throws IOException {
        OutputDirectory.checkIsComplete(path);
        boolean isCopy = Files.exists(path.resolve(CopyLayout.GROUPS_DIRECTORY))
                || Files.exists(path.resolve(Manifest.FILE_NAME));
        if (isCopy && !StandbyLock.isStandby(path)) {
            Manifest.verifyFiles(path);
        }
        if (!Files.exists(path.resolve(ClusterFiles.TOPOLOGY_FILE))) {
            throw new InvalidInputException(path + " has no " + ClusterFiles.TOPOLOGY_FILE
                    + "; expected a backup, a standby, or the directory of a cluster or a host");
        }
        Topology topology = Topology.read(path.toRealPath().resolve(ClusterFiles.TOPOLOGY_FILE));
        if (isCopy) {
            var copy = new CopyLayout(path, topology.layout());
            return new Source(topology, copy::listLogs, copy::listArchives);
        }
        for (ReplicaDefinition replica : topology.nodes()) {
            DataDirectoryLock.checkIsStoppedReplica(replica.dataDirectory(), replica.name(), topology.clusterId());
        }
        return openReplicas(topology);
    }

    /** Opens those replicas of {@code topology} whose directories this machine has, whether they run or not. */
    public static Source openReplicas(Topology topology) throws IOException {
        Map<Integer, Disk> disks = ReplicaDisks.openDisks(topology);
        IntFunction<List<ReplicaDefinition>> survivors = group -> topology.nodes().stream()
                .filter(replica -> ReplicaIds.getGroup(replica.id()) == group && disks.containsKey(replica.id()))
                .toList();
        return new Source(
                topology,
                group -> survivors.apply(group).stream()
                        .map(replica -> StoredLog.createForReplica(
                                requireNonNull(disks.get(replica.id())), ReplicaIds.getReplica(replica.id())))
                        .toList(),
                group -> survivors.apply(group).stream()
                        .<Disk>map(replica -> Directories.openDisk(replica.getArchiveDirectory()))
                        .toList());
    }
}
