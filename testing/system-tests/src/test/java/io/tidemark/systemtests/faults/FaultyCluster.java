package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.NodeStatus;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.ReplicaPlacement;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.simulation.process.PartitionProxy;
import io.tidemark.simulation.process.PartitionProxy.Partition;
import io.tidemark.simulation.process.Signals;
import io.tidemark.systemtests.ForkPorts;
import io.tidemark.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The processes of a {@link TightExchange} behind a {@link PartitionProxy}, and the means to make them fail. */
final class FaultyCluster implements AutoCloseable {
    /** Gives each of three processes two loops for its gateways. */
    private static final int SHARED_CORE_COUNT = 16;

    private static final String PROXY_HOST = "127.0.0.2";
    private static final String NODE_COUNT_KEY = "nodes";
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    /** The replicas of this group are further apart than a sync takes, so that its followers answer clients too. */
    static final int DISTANT_GROUP = 0;

    static final long DISTANT_DELAY_MS = 2;

    /** Small, so that snapshots and log trimming overlap the faults. */
    static final int LOG_RETENTION_KIB = 896;

    final TestCluster commands;
    final GroupLayout layout;
    private final PartitionProxy proxy;
    private final NodeProbe probe;
    private volatile long distantDelayMs = DISTANT_DELAY_MS;

    /** Without a {@code nodeCount}, each replica has its own process. */
    FaultyCluster(Path dataDirectory, Exchange exchange, int shardCount, @Nullable Integer nodeCount)
            throws IOException {
        layout = ClusterDirectory.selectLayout(exchange, shardCount);
        var plan = new ClusterPlan(
                layout,
                List.of(PROXY_HOST),
                ForkPorts.findFreeRange(layout),
                /* usesTls= */ false,
                createTuning(),
                nodeCount == null ? null : ReplicaPlacement.plan(layout, 1, nodeCount, SHARED_CORE_COUNT));
        Path topologyFile =
                ClusterDirectory.create(dataDirectory, plan, exchange).getTopologyFile();
        Files.writeString(
                topologyFile,
                Files.readString(topologyFile)
                        .replace("[[nodes]]", "[[nodes]]\nbind_host = \"" + ClusterPlan.LOOPBACK_HOST + "\""));
        commands = new TestCluster(ClusterDirectory.open(dataDirectory));
        proxy = new PartitionProxy(
                listNodes().stream()
                        .map(node -> new PartitionProxy.Route(node, PROXY_HOST, node.bindHost()))
                        .toList(),
                (source, target) -> isDistant(source) && isDistant(target) ? distantDelayMs : 0);
        probe = new NodeProbe(
                commands.createOperatorConfig(),
                listNodes().stream()
                        .map(node -> node.getBindAddress(node.address()))
                        .toList());
        commands.startMissingNodes();
    }

    List<ReplicaDefinition> listNodes() {
        return commands.getDirectory().topology().nodes();
    }

    List<ReplicaDefinition> listReplicas(int group) {
        return listNodes().stream().filter(node -> node.getGroup() == group).toList();
    }

    /** Returns the value of {@code nodes} in the property {@code faultSettings}, or null. */
    static @Nullable Integer findNodeCount() {
        String count = readSettings().get(NODE_COUNT_KEY);
        return count == null ? null : Integer.valueOf(count);
    }

    boolean hasSharedProcesses() {
        return listProcesses(listNodes()).size() < listNodes().size();
    }

    List<ProcessConfig> listProcesses(List<ReplicaDefinition> nodes) {
        return nodes.stream()
                .map(node -> commands.getDirectory().topology().getProcessOf(node.id()))
                .distinct()
                .toList();
    }

    /** Returns {@code nodes} and the replicas that share their processes. */
    List<ReplicaDefinition> listAffectedNodes(List<ReplicaDefinition> nodes) {
        return listProcesses(nodes).stream()
                .flatMap(process -> process.listReplicaIds().stream())
                .map(listNodes()::get)
                .toList();
    }

    /** Returns one replica of each process of {@code nodes}. */
    List<ReplicaDefinition> listOneNodeOfEachProcess(List<ReplicaDefinition> nodes) {
        return listProcesses(nodes).stream()
                .map(process -> listNodes().get(process.listReplicaIds().get(0)))
                .toList();
    }

    /** Returns all directories of the processes of {@code nodes}. */
    List<Path> listDirectories(List<ReplicaDefinition> nodes) {
        return Stream.concat(
                        listAffectedNodes(nodes).stream().map(ReplicaDefinition::dataDirectory),
                        listProcesses(nodes).stream()
                                .filter(ProcessConfig::isShared)
                                .map(ProcessConfig::dataDirectory))
                .toList();
    }

    /** Returns the statuses of the leaders, by group. The query bypasses every partition. */
    Map<Integer, NodeStatus> queryLeaders() throws IOException {
        return probe.queryLeaders(STATUS_TIMEOUT);
    }

    /** Waits for a leader, and returns it followed by its two followers. */
    List<ReplicaDefinition> awaitLeaderAndFollowers(int group) throws Exception {
        List<ReplicaDefinition> replicas = new ArrayList<>(listReplicas(group));
        TestCluster.waitUntil(layout.getGroupName(group) + " has a leader", () -> {
            Collections.rotate(replicas, 1);
            NodeStatus leader = queryLeaders().get(group);
            return leader != null
                    && getProcess(replicas.get(0))
                            .findProcess()
                            .filter(process -> process.pid() == leader.pid())
                            .isPresent();
        });
        return replicas;
    }

    void setPartition(Partition partition) {
        proxy.setPartition(partition);
    }

    void setDistantDelayMs(long delayMs) {
        distantDelayMs = delayMs;
    }

    void discardStalledBytes() {
        proxy.discardStalledBytes();
    }

    /** Sends {@code signal}, such as {@code STOP}, to all {@code nodes} at once. */
    void sendSignal(String signal, List<ReplicaDefinition> nodes) throws Exception {
        List<ProcessHandle> processes = new ArrayList<>();
        for (ReplicaDefinition node : listOneNodeOfEachProcess(nodes)) {
            processes.add(getHandle(node));
        }
        Signals.sendSignal(signal, processes);
        if (signal.equals("KILL") || signal.equals("TERM")) {
            TestCluster.waitUntil(
                    "the nodes have exited", () -> processes.stream().noneMatch(ProcessHandle::isAlive));
        }
    }

    /** Makes the node's writes fail as on a full disk, by a limit on the file size, and waits until it has stopped. */
    void failWrites(ReplicaDefinition node) throws Exception {
        ProcessHandle process = getHandle(node);
        long sizeLimit = Files.size(getProcess(node).getLogFile())
                + 2_048L * listAffectedNodes(List.of(node)).size();
        Process prlimit = new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--fsize=" + sizeLimit).start();
        assertThat(prlimit.waitFor()).as("exit code of prlimit").isZero();
        TestCluster.waitUntil(node.name() + " has stopped", () -> !process.isAlive());
        assertThat(Files.readAllLines(getProcess(node).getLogFile()))
                .last()
                .asString()
                .contains(
                        "stopping",
                        (hasSharedProcesses()
                                        ? listProcesses(List.of(node)).get(0).dataDirectory()
                                        : node.dataDirectory())
                                .toString());
    }

    /** Starts {@code tidemark node} without waiting for it. */
    void startNode(ReplicaDefinition node, String... nodeOptions) throws IOException {
        getProcess(node).start(List.of(), List.of(nodeOptions));
    }

    /** Waits until the process of {@code node} answers, ready or not. */
    void awaitResponse(ReplicaDefinition node) throws Exception {
        TestCluster.waitUntil(
                node.name() + " answers",
                () -> probe.queryStatuses(STATUS_TIMEOUT).get(node.id()).isPresent());
    }

    /** Fails at once if a node has stopped by itself, which a restart by {@code cluster start} would hide. */
    void awaitAllReady() throws Exception {
        TestCluster.waitUntil("all nodes are ready", () -> {
            for (ReplicaDefinition node : listNodes()) {
                getHandle(node);
            }
            return probe.queryStatuses(STATUS_TIMEOUT).stream()
                    .allMatch(status -> status.filter(NodeStatus::isReady).isPresent());
        });
    }

    @Override
    public void close() {
        CloseHelper.closeAll(probe, commands, proxy);
    }

    private static Tuning createTuning() {
        Map<String, String> settings = readSettings();
        settings.remove(NODE_COUNT_KEY);
        return Tuning.parse(settings);
    }

    /** The property {@code faultSettings} holds further settings as {@code KEY=VALUE}, separated by spaces. */
    private static Map<String, String> readSettings() {
        Map<String, String> settings = new HashMap<>(
                Map.of("warm_up_cpu_seconds", "0", "log_retention_kib", Integer.toString(LOG_RETENTION_KIB)));
        for (String setting : System.getProperty("faultSettings", "").split(" ", -1)) {
            if (!setting.isEmpty()) {
                assertThat(setting).as("a setting in faultSettings").contains("=");
                String[] keyAndValue = setting.split("=", 2);
                settings.put(keyAndValue[0], keyAndValue[1]);
            }
        }
        return settings;
    }

    private static boolean isDistant(int node) {
        return node != PartitionProxy.CLIENT && ReplicaIds.getGroup(node) == DISTANT_GROUP;
    }

    private NodeProcess getProcess(ReplicaDefinition node) {
        return new NodeProcess(commands.getDirectory(), node);
    }

    private ProcessHandle getHandle(ReplicaDefinition node) throws IOException {
        NodeProcess process = getProcess(node);
        return process.findProcess()
                .orElseThrow(() -> new AssertionError(node.name() + " has stopped; see " + process.getLogFile()));
    }
}
