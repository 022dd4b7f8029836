package io.tidemark.systemtests.faults;

import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.simulation.process.PartitionProxy;
import io.tidemark.simulation.process.PartitionProxy.Partition;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A fault of the processes of some nodes, and its repair. */
enum Fault {
    KILL,
    /** A planned stop, in which a leader hands over. */
    TERMINATE,
    PAUSE,
    /** Cut off from the other nodes and from the clients. */
    ISOLATION,
    /** Cut off from the other nodes, while the clients still reach them. */
    PEER_PARTITION,
    INBOUND_PARTITION,
    OUTBOUND_PARTITION,
    DELETED_DISK,
    OLD_DISK,
    DAMAGED_DISK,
    FULL_DISK;

    /** Returns whether the three replicas of a group may suffer this fault together. */
    boolean keepsDiskIntact() {
        return compareTo(DELETED_DISK) < 0;
    }

    void injectFault(FaultRun run, List<ReplicaDefinition> nodes) throws Exception {
        FaultyCluster cluster = run.cluster;
        switch (this) {
            case KILL -> cluster.sendSignal("KILL", nodes);
            case TERMINATE -> cluster.sendSignal("TERM", nodes);
            case PAUSE -> cluster.sendSignal("STOP", nodes);
            case ISOLATION, PEER_PARTITION, INBOUND_PARTITION, OUTBOUND_PARTITION ->
                cluster.setPartition(createPartition(cluster.listAffectedNodes(nodes)));
            case DELETED_DISK -> {
                cluster.sendSignal("KILL", nodes);
                cluster.listDirectories(nodes).forEach(Disks::deleteDirectory);
            }
            case OLD_DISK -> {
                run.saveDisks(nodes);
                run.awaitProgress();
                cluster.sendSignal("KILL", nodes);
                run.restoreDisks(nodes);
            }
            case DAMAGED_DISK -> {
                cluster.sendSignal("KILL", nodes);
                for (Path directory : cluster.listDirectories(nodes)) {
                    Disks.damageFiles(directory, run.random);
                }
            }
            case FULL_DISK -> {
                for (ReplicaDefinition node : cluster.listOneNodeOfEachProcess(nodes)) {
                    cluster.failWrites(node);
                }
            }
        }
    }

    /** Returns when all nodes are ready again. */
    void repairFault(FaultRun run, List<ReplicaDefinition> nodes) throws Exception {
        switch (this) {
            case PAUSE -> run.cluster.sendSignal("CONT", nodes);
            case ISOLATION, PEER_PARTITION, INBOUND_PARTITION, OUTBOUND_PARTITION ->
                run.cluster.setPartition(Partition.NONE);
            default -> {
                for (ReplicaDefinition node : run.cluster.listOneNodeOfEachProcess(nodes)) {
                    run.cluster.startNode(node);
                }
            }
        }
        run.cluster.awaitAllReady();
    }

    private Partition createPartition(List<ReplicaDefinition> nodes) {
        Set<Integer> inside = nodes.stream().map(ReplicaDefinition::id).collect(Collectors.toSet());
        return (source, target) -> inside.contains(source) != inside.contains(target)
                && switch (this) {
                    case PEER_PARTITION -> source != PartitionProxy.CLIENT && target != PartitionProxy.CLIENT;
                    case INBOUND_PARTITION -> inside.contains(target) && source != PartitionProxy.CLIENT;
                    case OUTBOUND_PARTITION -> inside.contains(source) && target != PartitionProxy.CLIENT;
                    default -> true;
                };
    }
}
