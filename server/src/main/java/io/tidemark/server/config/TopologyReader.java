package io.tidemark.server.config;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toUnmodifiableList;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Parses and validates one topology file. Relative paths in it start at the file's directory. */
final class TopologyReader {
    static final int VERSION = 1;

    private static final Pattern NODE_NAME = Pattern.compile("(gateway|engine|ledger)-(0|[1-9][0-9]{0,2})-[abc]");

    private final TomlTable root;
    private final Path file;
    private final Map<String, TomlTable> nodeTables = new HashMap<>();

    TopologyReader(Path file, Path location) {
        this.root = TomlTable.read(file, VERSION);
        this.file = location.toAbsolutePath();
    }

    Topology readTopology() {
        root.checkKeys(
                "version",
                "cluster_id",
                "exchange_file",
                "data_directory",
                "node_credentials_file",
                "tls",
                "tls_directory",
                "standby",
                "tuning",
                "nodes");
        GroupLayout layout = readLayout();
        List<ReplicaDefinition> nodes = IntStream.range(0, layout.getGroupCount() * ReplicaIds.REPLICA_COUNT)
                .mapToObj(node -> readNode(layout, node))
                .toList();
        checkDistinctEndpoints(nodes);
        boolean usesTls =
                root.hasKey("tls") ? root.getBoolean("tls") : !nodes.stream().allMatch(ReplicaDefinition::isLoopback);
        return new Topology(
                readClusterId(),
                layout,
                nodes,
                readProcesses(nodes),
                readPath(root, "exchange_file", ClusterFiles.EXCHANGE_FILE),
                readPath(root, "node_credentials_file", ClusterFiles.NODE_CREDENTIALS_FILE),
                usesTls ? readPath(root, "tls_directory", ClusterFiles.TLS_DIRECTORY) : null,
                readTuning(),
                readStandby(),
                file);
    }

    private @Nullable Endpoint readStandby() {
        if (!root.hasKey("standby")) {
            return null;
        }
        String address = root.getString("standby");
        return root.locateErrors(() -> Endpoint.parse(address));
    }

    private long readClusterId() {
        String text = root.getString("cluster_id");
        if (!text.matches("[0-9a-f]{16}")) {
            throw root.createError("cluster_id '" + text + "' must be 16 lower-case hexadecimal digits");
        }
        return HexFormat.fromHexDigitsToLong(text);
    }

    private GroupLayout readLayout() {
        Map<String, Integer> groupCounts = new HashMap<>();
        for (TomlTable table : root.getTables("nodes")) {
            String name = table.getString("name");
            Matcher matcher = NODE_NAME.matcher(name);
            if (!matcher.matches()) {
                throw table.createError("name '" + name + "' must be like gateway-0-a, engine-2-b or ledger-1-c");
            }
            if (nodeTables.put(name, table) != null) {
                throw table.createError("node " + name + " is listed twice");
            }
            groupCounts.merge(matcher.group(1), Integer.parseInt(matcher.group(2)) + 1, Math::max);
        }
        return new GroupLayout(
                groupCounts.getOrDefault(Role.GATEWAY.getCode(), 1),
                groupCounts.getOrDefault(Role.ENGINE.getCode(), 1),
                groupCounts.getOrDefault(Role.LEDGER.getCode(), 1));
    }

    private ReplicaDefinition readNode(GroupLayout layout, int node) {
        String name = ReplicaDefinition.formatName(layout, node);
        TomlTable table = nodeTables.get(name);
        if (table == null) {
            throw root.createError("node " + name + " is missing; each group needs the replicas a, b and c");
        }
        table.checkKeys(
                "name",
                "host",
                "port",
                "http_port",
                "fix_port",
                "bind_host",
                "data_directory",
                "process",
                "loop",
                "incarnation",
                "original_host");
        if (table.hasKey("fix_port") && layout.getRole(ReplicaIds.getGroup(node)) != Role.GATEWAY) {
            throw table.createError("fix_port applies to gateways only, not to " + name);
        }
        Endpoint address = readEndpoint(table, "port");
        int incarnation = table.hasKey("incarnation") ? table.getInt("incarnation") : 0;
        if (incarnation < 0) {
            throw table.createError("incarnation " + incarnation + " of " + name + " is negative");
        }
        Path defaultDirectory =
                readPath(root, "data_directory", ClusterFiles.DATA_DIRECTORY).resolve(name);
        return new ReplicaDefinition(
                node,
                name,
                address,
                readEndpoint(table, "http_port"),
                table.hasKey("fix_port") ? readEndpoint(table, "fix_port") : null,
                table.getString("bind_host", address.host()),
                readPath(table, "data_directory", defaultDirectory.toString()),
                incarnation,
                table.getString("original_host", address.host()));
    }

    private List<ProcessConfig> readProcesses(List<ReplicaDefinition> nodes) {
        Map<String, List<ReplicaDefinition>> replicasByProcess = new LinkedHashMap<>();
        for (ReplicaDefinition node : nodes) {
            TomlTable table = requireNonNull(nodeTables.get(node.name()));
            String name = table.getString("process", node.name());
            if (table.hasKey("process") && !ProcessConfig.isValidName(name)) {
                throw table.createError("process '" + name + "' must be like node-0");
            }
            List<ReplicaDefinition> replicas = replicasByProcess.computeIfAbsent(name, key -> new ArrayList<>());
            for (ReplicaDefinition other : replicas) {
                if (other.getGroup() == node.getGroup()
                        || !other.address().host().equals(node.address().host())) {
                    throw table.createError(other.name() + " and " + node.name() + " cannot share the process " + name
                            + ": its replicas need one host and different groups");
                }
            }
            replicas.add(node);
        }
        Path dataDirectory = readPath(root, "data_directory", ClusterFiles.DATA_DIRECTORY);
        List<ProcessConfig> processes = new ArrayList<>();
        replicasByProcess.forEach((name, replicas) -> {
            Map<Integer, List<Integer>> loops = replicas.stream()
                    .collect(groupingBy(
                            this::readLoop, TreeMap::new, mapping(ReplicaDefinition::id, toUnmodifiableList())));
            Path directory = ProcessConfig.isValidName(name)
                    ? dataDirectory.resolve(name)
                    : replicas.get(0).dataDirectory();
            processes.add(new ProcessConfig(name, List.copyOf(loops.values()), directory));
        });
        return List.copyOf(processes);
    }

    private int readLoop(ReplicaDefinition node) {
        TomlTable table = requireNonNull(nodeTables.get(node.name()));
        return table.hasKey("loop") ? table.getInt("loop") : 0;
    }

    private static Endpoint readEndpoint(TomlTable table, String portKey) {
        String host = table.getString("host");
        int port = table.getInt(portKey);
        return table.locateErrors(() -> new Endpoint(host, port));
    }

    private void checkDistinctEndpoints(List<ReplicaDefinition> nodes) {
        Map<Endpoint, String> owners = new HashMap<>();
        for (ReplicaDefinition node : nodes) {
            for (Endpoint endpoint : node.listEndpoints()) {
                String owner = owners.put(endpoint, node.name());
                if (owner != null) {
                    throw root.createError(endpoint + " is used by both " + owner + " and " + node.name());
                }
            }
        }
    }

    private Path readPath(TomlTable table, String key, String defaultPath) {
        String path = table.getString(key, defaultPath);
        return table.locateErrors(() -> file.resolveSibling(path).normalize());
    }

    private Tuning readTuning() {
        TomlTable table = root.getTable("tuning");
        Map<String, String> values = new HashMap<>();
        table.getKeys().forEach(key -> values.put(key, table.getScalarText(key)));
        for (String key : Setting.REMOVED_KEYS) {
            if (values.remove(key) != null) {
                LoggerFactory.getLogger(Topology.class)
                        .warn("{}: ignoring the setting {}, which no longer exists; delete its line", file, key);
            }
        }
        return table.locateErrors(() -> Tuning.parse(values));
    }
}
