package io.tidemark.server.config.edit;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.ReplicaPlacement;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Changes the keys {@code process} and {@code loop} of a topology file, and keeps its other lines and comments. */
public final class TopologyEditor {
    private static final Pattern PLACEMENT_LINE = Pattern.compile("(?m)^[ \\t]*(process|loop)[ \\t]*=.*\\R?");

    private TopologyEditor() {}

    /** Replaces {@code file} atomically. A null {@code placement} gives each replica its own process. */
    public static void writePlacement(Path file, @Nullable ReplicaPlacement placement) throws IOException {
        Topology topology = Topology.read(file);
        String text = PLACEMENT_LINE.matcher(Files.readString(file)).replaceAll("");
        for (ReplicaDefinition node : topology.nodes()) {
            Matcher nameLine = Pattern.compile("(?m)^[ \\t]*name[ \\t]*=[ \\t]*[\"']" + node.name() + "[\"'].*\\R")
                    .matcher(text);
            if (!nameLine.find()) {
                throw new InvalidInputException(
                        file + " has no line name = \"" + node.name()
                                + "\"; write each node as a [[nodes]] table with one key a line, or edit process and loop by hand");
            }
            if (placement != null) {
                text = text.substring(0, nameLine.end())
                        + placement.formatKeys(node.id())
                        + text.substring(nameLine.end());
            }
        }
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try {
            Files.writeString(draft, text);
            Topology.read(draft);
        } finally {
            Files.deleteIfExists(draft);
        }
        ClusterFiles.writePublicFile(file, text);
    }
}
