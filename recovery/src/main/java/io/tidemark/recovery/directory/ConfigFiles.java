package io.tidemark.recovery.directory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.server.access.RevocationFile;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Copies what a cluster needs besides its logs. The copies have the default names, whatever the topology calls the originals. */
public final class ConfigFiles {
    private ConfigFiles() {}

    /** Takes each credential and certificate from the first of {@code sources} that has it, and the revoked hashes of all. Omits the topology file. */
    public static void copyFiles(
            Path exchangeFile, List<Topology> sources, Collection<String> furtherRevokedHashes, Path target)
            throws IOException {
        Map<Path, Path> sourcesByCopy =
                new LinkedHashMap<>(Map.of(target.resolve(ClusterFiles.EXCHANGE_FILE), exchangeFile));
        Set<String> revokedHashes = new TreeSet<>(furtherRevokedHashes);
        for (Topology source : sources) {
            listFiles(source).forEach((name, file) -> {
                if (Files.isRegularFile(file)) {
                    sourcesByCopy.putIfAbsent(target.resolve(name), file);
                }
            });
            revokedHashes.addAll(RevocationFile.readHashes(source.nodeCredentialsFile()));
        }
        for (Map.Entry<Path, Path> file : sourcesByCopy.entrySet()) {
            Directories.createDisk(Objects.requireNonNull(file.getKey().getParent()));
            ClusterFiles.writeSecretFile(file.getKey(), Files.readAllBytes(file.getValue()));
        }
        ClusterFiles.writeSecretFile(
                target.resolve(RevocationFile.FILE_NAME),
                String.join("\n", revokedHashes).concat("\n").getBytes(ISO_8859_1));
    }

    /** Returns the text of the topology file without the keys that name paths. */
    public static String readTopologyText(Topology topology) throws IOException {
        return removeKeys(
                Files.readString(Objects.requireNonNull(topology.file())),
                "data_directory|exchange_file|node_credentials_file|tls_directory");
    }

    /** {@code keys} is a regular expression. */
    public static String removeKeys(String topologyText, String keys) {
        return topologyText.replaceAll("(?m)^[ \\t]*(" + keys + ")[ \\t]*=.*\\R?", "");
    }

    private static Map<String, Path> listFiles(Topology topology) throws IOException {
        Map<String, Path> files = new LinkedHashMap<>();
        files.put(ClusterFiles.NODE_CREDENTIALS_FILE, topology.nodeCredentialsFile());
        files.put(
                ClusterFiles.USER_CREDENTIALS_FILE,
                Objects.requireNonNull(topology.file()).resolveSibling(ClusterFiles.USER_CREDENTIALS_FILE));
        if (topology.tlsDirectory() != null) {
            for (Path file : Directories.listEntries(topology.tlsDirectory())) {
                files.put(ClusterFiles.TLS_DIRECTORY + "/" + file.getFileName(), file);
            }
        }
        return files;
    }
}
