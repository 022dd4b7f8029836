package io.tidemark.server.config;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One process of the topology.
 *
 * @param name such as {@code node-2}. A process with one replica has that replica's name
 * @param loops for each event loop, the ids of its replicas in ascending order
 * @param dataDirectory holds the write-ahead log. A process with one replica uses that replica's directory
 */
public record ProcessConfig(String name, List<List<Integer>> loops, Path dataDirectory) {
    private static final Pattern SHARED_NAME = Pattern.compile("node-(0|[1-9][0-9]{0,2})");

    /** Returns whether {@code name} can be the value of the key {@code process}. */
    public static boolean isValidName(String name) {
        return SHARED_NAME.matcher(name).matches();
    }

    static String formatName(int index) {
        return "node-" + index;
    }

    /** The inverse of {@link #formatName}, for a shared process. */
    int getIndex() {
        return Integer.parseInt(name.substring(name.indexOf('-') + 1));
    }

    public List<Integer> listReplicaIds() {
        return loops.stream().flatMap(List::stream).sorted().toList();
    }

    /** Returns whether the process has a name and a directory of its own, rather than its only replica's. */
    public boolean isShared() {
        return isValidName(name);
    }

    /** Returns the ids of the replicas on the loop of {@code replicaId}. */
    public List<Integer> getLoop(int replicaId) {
        return loops.stream()
                .filter(loop -> loop.contains(replicaId))
                .findFirst()
                .orElseThrow();
    }
}
