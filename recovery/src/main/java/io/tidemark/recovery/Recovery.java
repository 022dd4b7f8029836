package io.tidemark.recovery;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.recovery.checkpoint.Checkpoint;
import io.tidemark.recovery.checkpoint.LostInterval;
import io.tidemark.recovery.checkpoint.RecoveryEntry;
import io.tidemark.recovery.checkpoint.StateFactory;
import io.tidemark.recovery.directory.ConfigFiles;
import io.tidemark.recovery.directory.Directories;
import io.tidemark.recovery.directory.Origin;
import io.tidemark.recovery.directory.Source;
import io.tidemark.recovery.directory.StandbyLock;
import io.tidemark.replication.io.Disk;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.export.SiteProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.agrona.CloseHelper;
import org.agrona.concurrent.SystemEpochMicroClock;

/** Writes a new, halted cluster from the latest checkpoint that some sources hold between them. */
public final class Recovery {
    /**
     * What a recovery has written.
     *
     * @param checkpointTimesUs see {@link Checkpoint#getWallTimesUs}
     * @param firstEnd see {@link Checkpoint#describeFirstEnd()}
     * @param hasNewAuthority whether the certificates had to be replaced
     */
    public record Result(
            Topology topology,
            LongSummaryStatistics checkpointTimesUs,
            String firstEnd,
            LostInterval lost,
            boolean hasNewAuthority) {}

    private final List<Source> sources = new ArrayList<>();
    private final List<StandbyLock> standbyLocks = new ArrayList<>();

    private Recovery() {}

    /**
     * Fills the empty {@code directory}. The first source decides the topology.
     *
     * @param hosts replaces the topology's hosts, unless it is empty
     * @param isPrimaryOff the operator's assertion, without which no standby is promoted
     */
    public static Result recoverCluster(
            List<Path> sourcePaths, List<String> hosts, boolean isPrimaryOff, Path directory) throws IOException {
        var recovery = new Recovery();
        try {
            for (Path path : sourcePaths) {
                recovery.addSource(path);
            }
            recovery.checkOldClusterIsOff(isPrimaryOff);
            return recovery.writeCluster(hosts, directory);
        } finally {
            CloseHelper.quietCloseAll(recovery.standbyLocks);
        }
    }

    private void addSource(Path path) throws IOException {
        if (StandbyLock.isStandby(path)) {
            standbyLocks.add(new StandbyLock(path));
        }
        Source source = Source.open(path);
        sources.add(source);
        if (source.topology().clusterId() != sources.get(0).topology().clusterId()) {
            throw new InvalidInputException(source.topology().file() + " has another cluster_id than "
                    + sources.get(0).topology().file() + "; all sources must be of one cluster");
        }
    }

    private void checkOldClusterIsOff(boolean isPrimaryOff) throws IOException {
        for (Topology topology : listTopologies()) {
            new SiteProbe(topology).findPossibleNode().ifPresent(node -> {
                throw new InvalidInputException(node.name() + " of the old cluster accepts connections at "
                        + node.httpAddress() + "; stop all of its nodes, because two clusters must never both trade");
            });
        }
        if (!standbyLocks.isEmpty() && !isPrimaryOff) {
            throw new InvalidInputException(
                    "the first site does not respond, but it still trades if it is only cut off."
                            + " Make sure that it is off, and repeat with --primary-is-off");
        }
    }

    /** A copy's origin precedes it, and has the later addresses and credentials. */
    private List<Topology> listTopologies() throws IOException {
        List<Topology> topologies = new ArrayList<>();
        for (Source source : sources) {
            Origin.findTopology(source).ifPresent(topologies::add);
            topologies.add(source.topology());
        }
        return topologies;
    }

    private Result writeCluster(List<String> hosts, Path directory) throws IOException {
        Topology first = sources.get(0).topology();
        List<Topology> topologies = listTopologies();
        String topologyText = RecoveredTopology.formatTopology(first, hosts);
        Checkpoint checkpoint = Checkpoint.find(StateFactory.create(first), combineSources(Source::logs));
        LongSummaryStatistics timesUs = checkpoint.getWallTimesUs();
        String firstEnd = checkpoint.describeFirstEnd();
        for (StandbyLock lock : standbyLocks) {
            lock.markPromoted();
        }
        Topology topology = RecoveredTopology.writeTopology(topologyText, directory);
        IntFunction<List<Disk>> logDisks = createLogDisks(topology);
        RecoveryEntry.writeSnapshots(checkpoint, new SystemEpochMicroClock().microTime(), logDisks);
        checkpoint.readArchives(
                combineSources(Source::archives),
                (group, name, content) -> storeArchiveFile(topology, group, name, content));
        LostInterval lost = LostInterval.read(checkpoint);
        LossReport.writeFiles(lost, directory);
        ConfigFiles.copyFiles(first.exchangeFile(), topologies, lost.revokedHashes(), directory);
        return new Result(topology, timesUs, firstEnd, lost, RecoveredTopology.completeCertificates(topology));
    }

    private <T> IntFunction<List<T>> combineSources(Function<Source, IntFunction<List<T>>> part) {
        return group -> sources.stream()
                .flatMap(source -> part.apply(source).apply(group).stream())
                .toList();
    }

    private static IntFunction<List<Disk>> createLogDisks(Topology topology) throws IOException {
        Map<Integer, List<Disk>> disksByGroup = new HashMap<>();
        for (ReplicaDefinition replica : topology.nodes()) {
            disksByGroup
                    .computeIfAbsent(replica.getGroup(), group -> new ArrayList<>())
                    .add(Directories.createDisk(replica.dataDirectory()));
        }
        return group -> disksByGroup.getOrDefault(group, List.of());
    }

    private static void storeArchiveFile(Topology topology, int group, String name, byte[] content) throws IOException {
        for (ReplicaDefinition replica : topology.nodes()) {
            if (replica.getGroup() == group) {
                Directories.writeFile(replica.getArchiveDirectory(), name, content);
            }
        }
    }
}
