package io.tidemark.server.config;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.server.config.tuning.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes topology files without the other files of a cluster. */
public final class PlacedTopologies {
    private PlacedTopologies() {}

    /** Returns a topology with one process on each of {@code hostCount} hosts of eight cores. */
    public static Topology createTopology(Path directory, GroupLayout layout, int hostCount) throws IOException {
        return Topology.read(writeTopology(directory, layout, hostCount, new ReplicaPlacement(layout, hostCount, 8)));
    }

    public static Path writeTopology(
            Path directory, GroupLayout layout, int hostCount, @Nullable ReplicaPlacement placement)
            throws IOException {
        List<String> hosts = IntStream.range(0, hostCount)
                .mapToObj(index -> "host" + index + ".example")
                .toList();
        var plan = new ClusterPlan(layout, hosts, 9_000, /* usesTls= */ false, Tuning.DEFAULTS, placement);
        return Files.writeString(directory.resolve(ClusterFiles.TOPOLOGY_FILE), plan.formatTopology(1));
    }
}
