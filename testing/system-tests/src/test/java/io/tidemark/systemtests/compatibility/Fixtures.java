package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.systemtests.ForkPorts;
import io.tidemark.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The recorded cluster directories: one zip file for each release that changed a stored format. */
final class Fixtures {
    static final Path DIRECTORY = Path.of("src/test/fixtures");
    static final Path LOADED_DIRECTORY = DIRECTORY.resolve("loaded");

    private Fixtures() {}

    static List<Path> listFixtures(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".zip"))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the file with the {@link FixtureReplay#computeHashes} of the release that recorded {@code fixture}. */
    static Path getHashFile(Path fixture) {
        return Path.of(fixture.toString().replace(".zip", "-hashes.txt"));
    }

    /** Stores a stopped cluster, with placeholders for its secrets, and the files {@code extraNames} of its directory. */
    static void packCluster(ClusterDirectory directory, Path fixture, String... extraNames) throws IOException {
        assertThat(fixture).doesNotExist();
        replaceSecrets(directory);
        Files.write(getHashFile(fixture), new FixtureReplay(directory.topology()).computeHashes());
        List<String> names = new ArrayList<>(List.of(extraNames));
        names.addAll(List.of(
                ClusterFiles.TOPOLOGY_FILE,
                ClusterFiles.EXCHANGE_FILE,
                ClusterFiles.USER_CREDENTIALS_FILE,
                ClusterFiles.NODE_CREDENTIALS_FILE,
                ClusterFiles.DATA_DIRECTORY));
        try (FileSystem zip = FileSystems.newFileSystem(fixture, Map.of("create", true))) {
            for (String name : names) {
                copyTree(directory.path().resolve(name), zip.getPath(name));
            }
        }
    }

    /** Unpacks {@code fixture} into the new directory {@code path}. */
    static ClusterDirectory unpackCluster(Path fixture, Path path) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(fixture)) {
            copyTree(zip.getPath("/"), path);
        }
        for (String name : List.of(ClusterFiles.USER_CREDENTIALS_FILE, ClusterFiles.NODE_CREDENTIALS_FILE)) {
            Files.setPosixFilePermissions(path.resolve(name), PosixFilePermissions.fromString("rw-------"));
        }
        return ClusterDirectory.open(path);
    }

    /** Like {@link #unpackCluster}, and moves the cluster to free ports. */
    static ClusterDirectory restoreCluster(Path fixture, Path path) throws IOException {
        ClusterDirectory recorded = unpackCluster(fixture, path);
        int portOffset = ForkPorts.findFreeRange(recorded.topology().layout())
                - recorded.topology().nodes().get(0).address().port();
        String topology = Pattern.compile("(?<=port = )[0-9]+")
                .matcher(Files.readString(recorded.getTopologyFile()))
                .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + portOffset));
        Files.writeString(recorded.getTopologyFile(), topology);
        return ClusterDirectory.open(path);
    }

    /** Returns the configuration of one client that trades for all members of {@link LoadedExchange}. */
    static ClientConfig createConfigOfAllMembers(TestCluster cluster) {
        Map<String, String> tokens =
                new HashMap<>(cluster.getDirectory().readCredentials().getTokens(UserRole.MEMBER));
        tokens.put("M3", LoadedExchange.REPLACED_TOKEN);
        return cluster.createOperatorConfig()
                .withTokens(LoadedExchange.MEMBERS.stream().map(tokens::get).toList());
    }

    private static void replaceSecrets(ClusterDirectory directory) throws IOException {
        Path userFile = directory.path().resolve(ClusterFiles.USER_CREDENTIALS_FILE);
        Files.writeString(
                userFile, Files.readString(userFile).replaceAll("(\\w+)(\"? = \")\\w+", "$1$2placeholder-$1"));
        Path nodeFile = directory.topology().nodeCredentialsFile();
        NodeCredentials.generate(directory.readCredentials()).write(nodeFile);
        Files.writeString(
                nodeFile,
                Files.readString(nodeFile).replaceFirst("(peer_secret = \")\\w+", "$1" + "placeholder".repeat(3)));
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path).toString()));
            }
        }
    }
}
