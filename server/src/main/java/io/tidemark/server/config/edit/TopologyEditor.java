package io.tidemark.server.config.edit;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.ReplicaPlacement;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Changes keys of the replicas in a topology file, and keeps its other lines and comments. */
public final class TopologyEditor {
    private static final Pattern PLACEMENT_LINE = Pattern.compile("(?m)^[ \\t]*(process|loop)[ \\t]*=.*\\R?");

    private static final Pattern TABLE_START = Pattern.compile("(?m)^(?=[ \\t]*\\[)");

    private TopologyEditor() {}

    /** Replaces {@code file} atomically. A null {@code placement} gives each replica its own process. */
    public static void writePlacement(Path file, @Nullable ReplicaPlacement placement) throws IOException {
        Topology topology = Topology.read(file);
        String text = PLACEMENT_LINE.matcher(Files.readString(file)).replaceAll("");
        for (ReplicaDefinition node : topology.nodes()) {
            Matcher nameLine = matchNameLine(text, node.name());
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
        replaceFile(file, text, edited -> {});
    }

    /**
     * Replaces {@code file} atomically, unless {@code validator} throws for the result.
     *
     * @param valuesByNode by the name of a replica, the TOML literals of its keys. An empty one removes the key
     */
    public static void writeKeys(Path file, Map<String, Map<String, String>> valuesByNode, Consumer<Topology> validator)
            throws IOException {
        List<String> tables =
                Arrays.asList(TABLE_START.split(Files.readString(file).stripTrailing() + "\n", -1));
        valuesByNode.forEach((node, values) -> {
            int index = IntStream.range(0, tables.size())
                    .filter(table -> matchNameLine(tables.get(table), node).find())
                    .findFirst()
                    .orElseThrow(() -> new InvalidInputException(file + " has no line name = \"" + node
                            + "\"; write each node as a [[nodes]] table with one key a line"));
            values.forEach((key, literal) -> tables.set(index, setKey(tables.get(index), key, literal)));
        });
        replaceFile(file, String.join("", tables), validator);
    }

    private static String setKey(String table, String key, String literal) {
        String line = literal.isEmpty() ? "" : key + " = " + literal + "\n";
        Matcher oldLine =
                Pattern.compile("(?m)^[ \\t]*" + key + "[ \\t]*=.*\\R").matcher(table);
        if (oldLine.find()) {
            return oldLine.replaceFirst(Matcher.quoteReplacement(line));
        }
        String keys = table.stripTrailing();
        return keys + table.substring(keys.length()).replaceFirst("\\R", Matcher.quoteReplacement("\n" + line));
    }

    private static Matcher matchNameLine(String text, String node) {
        return Pattern.compile("(?m)^[ \\t]*name[ \\t]*=[ \\t]*[\"']" + node + "[\"'].*\\R")
                .matcher(text);
    }

    private static void replaceFile(Path file, String text, Consumer<Topology> validator) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        try {
            Files.writeString(draft, text);
            validator.accept(Topology.read(draft));
        } finally {
            Files.deleteIfExists(draft);
        }
        ClusterFiles.writePublicFile(file, text);
    }
}
