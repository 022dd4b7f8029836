package io.tidemark.cli.cluster;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.recovery.directory.Directories;
import io.tidemark.server.access.RevocationFile;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes a directory for each host of a cluster, to be copied to that host: the topology, the opening data, the node
 * credentials, the host's own TLS key and a systemd unit for each of its nodes. No bundle holds a user's token or
 * another host's key.
 *
 * @param installDirectory where the hosts have the unpacked archive
 * @param stateDirectory where the hosts have their bundle, and the nodes their data
 * @param user the account that runs the nodes
 */
public record HostBundles(Path installDirectory, Path stateDirectory, String user) {
    public static final String HOSTS_DIRECTORY = "hosts";

    private static final Pattern UNIT_SETTINGS =
            Pattern.compile("(?ms)^User=(\\S+)$.*^ExecStart=(\\S+)/tidemark node --config (\\S+)/");

    private static final String SERVICE_UNIT = """
            [Unit]
            Description=Tidemark node %1$s
            PartOf=tidemark.target
            Wants=network-online.target
            # Units stop in reverse order, so "systemctl stop tidemark.target" waits for the node.
            After=network-online.target tidemark.target
            # Restarts never stop, so the node returns when a full disk or a busy port is free again.
            StartLimitIntervalSec=0
            # A node would take a directory whose volume is not mounted yet for an empty disk.
            %7$s

            [Service]
            User=%2$s
            Environment="TIDEMARK_JAVA_OPTIONS=%3$s"
            ExecStart=%4$s/tidemark node --config %5$s/%6$s --id %1$s
            Restart=on-failure
            RestartSec=2
            # The exit status of an invalid configuration.
            RestartPreventExitStatus=2
            SuccessExitStatus=143
            LimitNOFILE=65536
            UMask=0077
            NoNewPrivileges=yes
            PrivateTmp=yes
            ProtectSystem=strict
            %8$s
            """;

    private static final String TARGET_UNIT = """
            [Unit]
            Description=The Tidemark nodes of this host
            Wants=%1$s
            Before=%1$s

            [Install]
            WantedBy=multi-user.target
            """;

    /** Refuses characters that a unit file would interpret. */
    public HostBundles {
        checkUnitPath(installDirectory);
        checkUnitPath(stateDirectory);
        if (!user.matches("[a-z_][a-z0-9_-]{0,30}")) {
            throw new InvalidInputException("user " + Decimals.quote(user) + " is not a valid account name");
        }
    }

    /** Returns the settings with which the bundles of {@code cluster} were written, unless it has none. */
    public static Optional<HostBundles> findSettings(ClusterDirectory cluster) throws IOException {
        Path directory = cluster.path().resolve(HOSTS_DIRECTORY);
        if (!Files.isDirectory(directory)) {
            return Optional.empty();
        }
        for (Path unit : listServiceUnits(directory)) {
            Matcher settings = UNIT_SETTINGS.matcher(Files.readString(unit));
            if (settings.find()) {
                return Optional.of(
                        new HostBundles(Path.of(settings.group(2)), Path.of(settings.group(3)), settings.group(1)));
            }
        }
        throw new InvalidInputException(directory + " has no systemd unit as 'cluster init' writes them");
    }

    /** Replaces the bundles that exist. */
    public void writeBundles(ClusterDirectory cluster) throws IOException {
        Topology topology = cluster.topology();
        Map<String, List<ProcessConfig>> nodesByHost = topology.processes().stream()
                .collect(Collectors.groupingBy(process ->
                        topology.listReplicas(process).get(0).address().host()));
        for (Map.Entry<String, List<ProcessConfig>> host : nodesByHost.entrySet()) {
            Path bundle = cluster.path().resolve(HOSTS_DIRECTORY).resolve(host.getKey());
            for (Path file : listHostFiles(cluster, host.getKey())) {
                Path copy = bundle.resolve(cluster.path().relativize(file));
                Files.createDirectories(copy.getParent());
                Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
            }
            writeUnits(Files.createDirectories(bundle.resolve("systemd")), cluster, host.getValue());
        }
    }

    /** Adds the replicas' files of a recovered cluster to its bundles. They are hard links to files that no node modifies. */
    public static void linkReplicaFiles(ClusterDirectory cluster) throws IOException {
        for (ReplicaDefinition replica : cluster.topology().nodes()) {
            Path bundle = cluster.path()
                    .resolve(HOSTS_DIRECTORY)
                    .resolve(replica.address().host());
            for (Path file : Directories.listTree(replica.dataDirectory())) {
                if (Files.isRegularFile(file)) {
                    Path link = bundle.resolve(cluster.path().relativize(file));
                    Directories.createDisk(Objects.requireNonNull(link.getParent()));
                    Files.createLink(link, file);
                }
            }
        }
    }

    /** Returns the instructions for the operator. */
    public String describeInstallation(Path clusterDirectory) {
        return """
                Copy %s/HOST/ to %s/ on each host, and run there:
                  chown -R %s %2$s
                  cp %2$s/systemd/* /etc/systemd/system/ && systemctl enable --now tidemark.target
                """.formatted(clusterDirectory.resolve(HOSTS_DIRECTORY), stateDirectory, user);
    }

    private static List<Path> listServiceUnits(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.getFileName().toString().matches("tidemark-.*[.]service"))
                    .sorted()
                    .toList();
        }
    }

    private static List<Path> listHostFiles(ClusterDirectory cluster, String host) {
        Topology topology = cluster.topology();
        List<Path> files = new ArrayList<>(
                List.of(cluster.getTopologyFile(), topology.exchangeFile(), topology.nodeCredentialsFile()));
        Path revocationFile = topology.nodeCredentialsFile().resolveSibling(RevocationFile.FILE_NAME);
        if (Files.exists(revocationFile)) {
            files.add(revocationFile);
        }
        Path tlsDirectory = topology.tlsDirectory();
        if (tlsDirectory != null) {
            files.add(ClusterFiles.getAuthorityFile(tlsDirectory));
            files.add(ClusterFiles.getKeyStoreFile(tlsDirectory, host));
        }
        return files;
    }

    private static void checkUnitPath(Path directory) {
        if (!directory.toString().matches("/[A-Za-z0-9_./-]+")) {
            throw new InvalidInputException("directory " + Decimals.quote(directory.toString())
                    + " must be an absolute path of the characters A-Z a-z 0-9 _ . - /");
        }
    }

    /** A dependency covers every mount point above its path, so a shard's is on its archive. */
    private static Stream<Path> listMountedPaths(Topology topology, ProcessConfig node) {
        Stream<Path> replicaDirectories = topology.listReplicas(node).stream()
                .map(replica -> topology.layout().getRole(replica.getGroup()) == Role.LEDGER
                        ? replica.getArchiveDirectory()
                        : replica.dataDirectory());
        return Stream.concat(Stream.of(node.dataDirectory()), replicaDirectories);
    }

    /** A node creates the directories that have its own or a replica's name, so it writes to their parent. */
    private Stream<Path> listWritablePaths(Topology topology, ProcessConfig node) {
        Map<String, Path> directories = new TreeMap<>(Map.of(node.name(), node.dataDirectory()));
        topology.listReplicas(node).forEach(replica -> directories.put(replica.name(), replica.dataDirectory()));
        Stream<Path> paths = directories.entrySet().stream()
                .map(entry -> entry.getValue().endsWith(entry.getKey())
                        ? entry.getValue().getParent()
                        : entry.getValue());
        return Stream.concat(Stream.of(stateDirectory), paths.filter(path -> !path.startsWith(stateDirectory)));
    }

    private static String formatPathSettings(String key, Stream<Path> paths) {
        List<Path> distinctPaths = paths.distinct().toList();
        distinctPaths.forEach(HostBundles::checkUnitPath);
        return distinctPaths.stream().map(path -> key + "=" + path).collect(Collectors.joining("\n"));
    }

    private void writeUnits(Path directory, ClusterDirectory cluster, List<ProcessConfig> nodes) throws IOException {
        for (Path unit : listServiceUnits(directory)) {
            Files.delete(unit);
        }
        Topology hostTopology =
                Topology.readAs(cluster.getTopologyFile(), stateDirectory.resolve(ClusterFiles.TOPOLOGY_FILE));
        List<String> unitNames = new ArrayList<>();
        for (ProcessConfig node : nodes) {
            String unitName = "tidemark-" + node.name() + ".service";
            String javaOptions = String.join(" ", NodeJavaOptions.listOptions(cluster.topology(), node));
            ProcessConfig hostNode = hostTopology.getProcess(node.name());
            Files.writeString(
                    directory.resolve(unitName),
                    SERVICE_UNIT.formatted(
                            node.name(),
                            user,
                            javaOptions,
                            installDirectory,
                            stateDirectory,
                            ClusterFiles.TOPOLOGY_FILE,
                            formatPathSettings("RequiresMountsFor", listMountedPaths(hostTopology, hostNode)),
                            formatPathSettings("ReadWritePaths", listWritablePaths(hostTopology, hostNode))));
            unitNames.add(unitName);
        }
        Files.writeString(directory.resolve("tidemark.target"), TARGET_UNIT.formatted(String.join(" ", unitNames)));
    }
}
