package io.tidemark.recovery.directory;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

/** A copy's record of the topology file that it was made with. The credentials and revocations beside that are later than the copy's. */
public final class Origin {
    private static final String FILE_NAME = "origin";

    private Origin() {}

    public static void writeOrigin(Topology topology, Path copy) throws IOException {
        ClusterFiles.writePublicFile(copy.resolve(FILE_NAME), Objects.requireNonNull(topology.file()) + "\n");
    }

    /** Returns that topology, if this machine still has it. */
    public static Optional<Topology> findTopology(Source source) throws IOException {
        Path file = Objects.requireNonNull(source.topology().file()).resolveSibling(FILE_NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        Path topologyFile = Path.of(Files.readString(file).stripTrailing());
        try {
            return Optional.of(topologyFile)
                    .filter(Files::isReadable)
                    .map(Topology::read)
                    .filter(topology ->
                            topology.clusterId() == source.topology().clusterId());
        } catch (InvalidInputException damagedFile) {
            return Optional.empty();
        }
    }
}
