package io.tidemark.cli.cluster;

import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.NodeStatus;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.Node;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.ReplicaPlacement;
import io.tidemark.server.config.edit.TopologyEditor;
import io.tidemark.server.directory.RestoreRequirement;
import java.io.IOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Starts, lists and stops the processes of a cluster. Only listing and waiting work for nodes on other hosts. */
public final class LocalCluster {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration IDLE_CHANNELS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

    /** A node needs up to 3 s to read a new token, and a replica that is catching up may not know it yet. */
    private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(5);

    @FunctionalInterface
    private interface LivenessCheck {
        void checkProcesses() throws IOException;
    }

    private final ClusterDirectory cluster;
    private final List<NodeProcess> nodes;

    public LocalCluster(ClusterDirectory cluster) {
        this.cluster = cluster;
        nodes = cluster.topology().processes().stream()
                .map(process -> new NodeProcess(cluster, process))
                .toList();
    }

    public List<NodeReport> listNodes() throws IOException {
        List<Optional<NodeStatus>> statuses;
        try (NodeProbe probe = cluster.openProbe()) {
            statuses = probe.queryStatuses(STATUS_TIMEOUT);
        }
        Map<Integer, NodeStatus> leaders = NodeProbe.selectLeaders(statuses);
        List<NodeReport> reports = new ArrayList<>();
        for (ReplicaDefinition node : cluster.topology().nodes()) {
            Optional<NodeStatus> status = statuses.get(node.id());
            boolean isLeader = status.isPresent() && status.get().equals(leaders.get(node.getGroup()));
            reports.add(createReport(node, statuses, isLeader));
        }
        return reports;
    }

    /**
     * Starts the nodes that are not running, and waits until they are ready and every group has a ready leader. If
     * that fails and no node was running before, none is left running.
     *
     * @return the number of nodes started
     */
    public int startMissingNodes(List<String> javaOptions, Duration timeout) throws IOException, InterruptedException {
        try (FileChannel lockFile = lockCluster();
                ProcessLauncher launcher = NodeProcess.createLauncher(cluster)) {
            List<NodeProcess> missingNodes = new ArrayList<>(nodes);
            missingNodes.removeAll(findProcesses().keySet());
            for (NodeProcess node : missingNodes) {
                for (ReplicaDefinition replica : node.listReplicas()) {
                    awaitFreePorts(replica);
                }
            }
            Map<NodeProcess, Long> pids = new LinkedHashMap<>();
            try {
                for (NodeProcess node : missingNodes) {
                    pids.put(node, node.start(launcher, javaOptions, List.of()));
                }
                awaitReadiness(
                        pids.keySet(), timeout, /* awaitsRestarts= */ false, () -> checkAreAlive(pids, launcher));
                awaitIdleChannels();
            } catch (IOException | InterruptedException | CommandFailedException error) {
                if (missingNodes.size() == nodes.size()) {
                    stopProcesses(pids.values().stream()
                            .flatMap(pid -> ProcessHandle.of(pid).stream())
                            .toList());
                }
                throw error;
            }
            return pids.size();
        }
    }

    /** Waits until every node is ready, so that one replica of each group may be stopped. Works for any hosts. */
    public void awaitAllNodes(Duration timeout) throws IOException, InterruptedException {
        awaitReadiness(Set.copyOf(nodes), timeout, /* awaitsRestarts= */ true, () -> {});
    }

    /** Returns the number of nodes that were running. */
    public int stopNodes() throws IOException, InterruptedException {
        try (FileChannel lockFile = lockCluster()) {
            Collection<ProcessHandle> processes = findProcesses().values();
            stopProcesses(processes);
            return processes.size();
        }
    }

    /**
     * Writes {@code placement} to the topology file. The write-ahead logs on this machine are emptied first. On another host, a
     * node refuses to start while a log holds entries that the new placement would not recover.
     */
    public void placeReplicas(@Nullable ReplicaPlacement placement) throws IOException {
        try (FileChannel lockFile = lockDirectory()) {
            List<String> runningNames = listNodes().stream()
                    .filter(node -> node.pid() != null)
                    .map(NodeReport::process)
                    .distinct()
                    .toList();
            if (!runningNames.isEmpty()) {
                throw new CommandFailedException(
                        "stop the cluster first; still running: " + String.join(", ", runningNames));
            }
            for (ProcessConfig process : cluster.topology().processes()) {
                Node.releaseReplicas(cluster.topology(), process);
            }
            TopologyEditor.writePlacement(cluster.getTopologyFile(), placement);
        }
    }

    /** Sends SIGKILL to the nodes that this process has started, and waits for them. Works while interrupted. */
    public void killNodes() throws IOException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (NodeProcess node : nodes) {
            node.findProcess().ifPresent(processes::add);
        }
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    /** Excludes a concurrent start or stop until the returned channel is closed. */
    private FileChannel lockCluster() throws IOException {
        if (!cluster.topology().nodes().stream().allMatch(LocalCluster::isLocal)) {
            throw new InvalidInputException(
                    cluster.getTopologyFile() + " names other hosts; start and stop each node on its host");
        }
        return lockDirectory();
    }

    private FileChannel lockDirectory() throws IOException {
        FileChannel channel = FileChannel.open(
                cluster.path().resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /** Includes nodes that were started by hand, which have no pid file but report their pid. */
    private Map<NodeProcess, ProcessHandle> findProcesses() throws IOException {
        Map<NodeProcess, ProcessHandle> processes = new HashMap<>();
        for (NodeProcess node : nodes) {
            node.findProcess().ifPresent(process -> processes.put(node, process));
        }
        List<ReplicaDefinition> otherReplicas = nodes.stream()
                .filter(node -> !processes.containsKey(node))
                .flatMap(node -> node.listReplicas().stream())
                .toList();
        List<Endpoint> addresses =
                otherReplicas.stream().map(ReplicaDefinition::address).toList();
        try (var probe = new NodeProbe(cluster.createClientConfig(UserRole.OPERATOR), addresses)) {
            Iterator<Optional<NodeStatus>> statuses =
                    probe.queryStatuses(STATUS_TIMEOUT).iterator();
            for (ReplicaDefinition replica : otherReplicas) {
                NodeProcess node = nodes.get(cluster.topology()
                        .processes()
                        .indexOf(cluster.topology().getProcessOf(replica.id())));
                statuses.next()
                        .flatMap(status -> ProcessHandle.of(status.pid()))
                        .ifPresent(process -> processes.put(node, process));
            }
        }
        return processes;
    }

    /** A process that has just been killed may still hold its ports. */
    private static void awaitFreePorts(ReplicaDefinition node) throws IOException, InterruptedException {
        for (Endpoint endpoint : node.listEndpoints()) {
            try {
                LocalPorts.checkIsFree(node.getBindAddress(endpoint));
            } catch (BindException busy) {
                Thread.sleep(STATUS_TIMEOUT.toMillis());
                LocalPorts.checkIsFree(node.getBindAddress(endpoint));
            }
        }
    }

    /** Unless it {@code awaitsRestarts}, it fails at once on a replica that has failed in its process. */
    private void awaitReadiness(
            Set<NodeProcess> awaitedNodes, Duration timeout, boolean awaitsRestarts, LivenessCheck liveness)
            throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        long authenticationDeadlineNs = System.nanoTime() + AUTHENTICATION_TIMEOUT.toNanos();
        try (NodeProbe probe = cluster.openProbe()) {
            while (true) {
                liveness.checkProcesses();
                List<Optional<NodeStatus>> statuses = probe.queryStatusesUntil(
                        STATUS_TIMEOUT,
                        partial -> listUnready(awaitedNodes, partial).isEmpty()
                                && hasEverySharedProcessResponded(partial));
                if (statuses.stream().flatMap(Optional::stream).anyMatch(NodeStatus::requiresRestore)) {
                    throw new CommandFailedException(RestoreRequirement.STATUS);
                }
                boolean hasTimedOut = System.nanoTime() - deadlineNs > 0;
                if (hasTimedOut || !awaitsRestarts) {
                    checkNoReplicaHasFailed(statuses);
                }
                List<String> unreadyNames = listUnready(awaitedNodes, statuses);
                if (unreadyNames.isEmpty()) {
                    return;
                }
                Optional<String> authenticationError = findAuthenticationError(probe);
                if (authenticationError.isEmpty()) {
                    authenticationDeadlineNs = System.nanoTime() + AUTHENTICATION_TIMEOUT.toNanos();
                } else if (System.nanoTime() - Math.min(authenticationDeadlineNs, deadlineNs) > 0) {
                    throw new InvalidInputException(authenticationError.get());
                }
                if (hasTimedOut) {
                    throw new CommandFailedException(
                            "not ready after " + timeout.toSeconds() + " s: " + String.join(", ", unreadyNames)
                                    + (!isLocal(cluster.topology().nodes().get(0))
                                            ? ""
                                            : "; see the logs in "
                                                    + nodes.get(0).getLogFile().getParent()));
                }
                Thread.sleep(POLL_INTERVAL.toMillis());
            }
        }
    }

    /**
     * Orders are rejected until the groups that started first have had their probes answered by the others. A probe and its response
     * are in different leaders' backlogs, so all must be delivered twice. A group may be unreachable, hence the timeout.
     */
    public void awaitIdleChannels() throws IOException, InterruptedException {
        long deadlineNs = System.nanoTime() + IDLE_CHANNELS_TIMEOUT.toNanos();
        try (NodeProbe probe = cluster.openProbe()) {
            long roundStartNs = System.nanoTime();
            for (int roundCount = 0; roundCount < 2 && System.nanoTime() - deadlineNs < 0; ) {
                Thread.sleep(POLL_INTERVAL.toMillis());
                long elapsedNs = System.nanoTime() - roundStartNs;
                if (probe.queryLeaders(STATUS_TIMEOUT).values().stream()
                        .allMatch(leader -> leader.hasDeliveredAllOlderThan(elapsedNs))) {
                    roundCount++;
                    roundStartNs = System.nanoTime();
                }
            }
        }
    }

    private Optional<String> findAuthenticationError(NodeProbe probe) {
        return cluster.topology().nodes().stream()
                .flatMap(node -> probe
                        .findRefusal(node.id())
                        .filter(refusal -> refusal.getErrorCode() == ErrorCode.AUTHENTICATION_FAILED)
                        .map(refusal -> node.name() + " is running, but refuses the operator token in "
                                + cluster.path().resolve(ClusterFiles.USER_CREDENTIALS_FILE) + " ("
                                + refusal.getMessage() + ")")
                        .stream())
                .findFirst();
    }

    /** Names the groups without a ready leader, and in the other groups the awaited nodes that are not ready. */
    private List<String> listUnready(Set<NodeProcess> awaitedNodes, List<Optional<NodeStatus>> statuses) {
        Map<Integer, NodeStatus> leaders = NodeProbe.selectLeaders(statuses);
        List<String> names = new ArrayList<>();
        Set<ReplicaDefinition> awaitedReplicas = awaitedNodes.stream()
                .flatMap(node -> node.listReplicas().stream())
                .collect(Collectors.toSet());
        for (ReplicaDefinition node : cluster.topology().nodes()) {
            NodeStatus leader = leaders.get(node.getGroup());
            if (leader == null || !leader.isReady()) {
                names.add(cluster.topology().layout().getGroupName(node.getGroup()));
            } else if (awaitedReplicas.contains(node)
                    && statuses.get(node.id()).filter(NodeStatus::isReady).isEmpty()) {
                names.add(node.name());
            }
        }
        return names.stream().distinct().toList();
    }

    private static void checkAreAlive(Map<NodeProcess, Long> pids, ProcessLauncher launcher) throws IOException {
        for (Map.Entry<NodeProcess, Long> entry : pids.entrySet()) {
            NodeProcess node = entry.getKey();
            if (ProcessHandle.of(entry.getValue()).isEmpty()) {
                throw new CommandFailedException("node " + node.getName() + " exited with code "
                        + launcher.awaitExitCode(entry.getValue()) + "; " + node.getLogFile() + " ends with:\n"
                        + node.readLogTail());
            }
        }
    }

    /** Sends SIGTERM, and then SIGKILL to a process that has not exited, such as a paused one. */
    private static void stopProcesses(Collection<ProcessHandle> processes) throws InterruptedException {
        processes.forEach(ProcessHandle::destroy);
        awaitExits(processes).forEach(ProcessHandle::destroyForcibly);
        List<ProcessHandle> remaining = awaitExits(processes);
        if (!remaining.isEmpty()) {
            throw new CommandFailedException("the processes " + remaining + " have not exited after SIGKILL");
        }
    }

    /** Returns the processes that are still running after the exit timeout. */
    private static List<ProcessHandle> awaitExits(Collection<ProcessHandle> processes) throws InterruptedException {
        long deadlineNs = System.nanoTime() + EXIT_TIMEOUT.toNanos();
        while (processes.stream().anyMatch(NodeProcess::isRunning) && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
        return processes.stream().filter(NodeProcess::isRunning).toList();
    }

    /** A failed replica is recognized only once another replica of its process has responded. */
    private boolean hasEverySharedProcessResponded(List<Optional<NodeStatus>> statuses) {
        return cluster.topology().processes().stream()
                .map(ProcessConfig::listReplicaIds)
                .allMatch(ids -> ids.size() == 1
                        || ids.stream().anyMatch(id -> statuses.get(id).isPresent()));
    }

    /** Returns the status of any replica in the process of {@code node}. */
    private Optional<NodeStatus> findProcessStatus(ReplicaDefinition node, List<Optional<NodeStatus>> statuses) {
        return cluster.topology().getProcessOf(node.id()).listReplicaIds().stream()
                .flatMap(id -> statuses.get(id).stream())
                .findFirst();
    }

    /** A replica's HTTP port is open from the start of its process until the replica stops. */
    private boolean hasFailed(ReplicaDefinition node, List<Optional<NodeStatus>> statuses) {
        return statuses.get(node.id()).isEmpty()
                && findProcessStatus(node, statuses).isPresent()
                && refusesConnections(isLocal(node) ? node.getBindAddress(node.httpAddress()) : node.httpAddress());
    }

    private static boolean refusesConnections(Endpoint address) {
        try (var socket = new Socket()) {
            socket.connect(address.resolveAddress(), (int) STATUS_TIMEOUT.toMillis());
            return false;
        } catch (IOException error) {
            return error instanceof ConnectException;
        }
    }

    private void checkNoReplicaHasFailed(List<Optional<NodeStatus>> statuses) {
        for (ReplicaDefinition node : cluster.topology().nodes()) {
            if (hasFailed(node, statuses)) {
                var process = new NodeProcess(cluster, node);
                throw new CommandFailedException(
                        node.name() + " has failed in the running process " + process.getName()
                                + " (pid "
                                + findProcessStatus(node, statuses)
                                        .orElseThrow()
                                        .pid() + "); see "
                                + (isLocal(node) ? process.getLogFile() : "its log")
                                + " and remove the cause. The replica then restarts within 160 s, unless that log asks for a restart of the process");
            }
        }
    }

    private NodeReport createReport(ReplicaDefinition node, List<Optional<NodeStatus>> statuses, boolean isLeader)
            throws IOException {
        Optional<NodeStatus> status = statuses.get(node.id());
        var process = new NodeProcess(cluster, node);
        GroupLayout layout = cluster.topology().layout();
        Long pid;
        NodeReport.State state;
        if (status.isPresent()) {
            pid = status.get().pid();
            state = getState(status.get());
        } else if (hasFailed(node, statuses)) {
            pid = findProcessStatus(node, statuses).orElseThrow().pid();
            state = NodeReport.State.FAILED;
        } else {
            pid = process.findProcess().map(ProcessHandle::pid).orElse(null);
            state = pid == null && isLocal(node) ? NodeReport.State.STOPPED : NodeReport.State.UNREACHABLE;
        }
        return new NodeReport(
                node.name(),
                process.getName(),
                layout.getGroupName(node.getGroup()),
                layout.getRole(node.getGroup()),
                isLeader,
                state,
                pid,
                status.map(NodeStatus::release).orElse(null),
                node.address().toString(),
                node.httpAddress().toString(),
                node.fixAddress() == null ? null : node.fixAddress().toString(),
                node.dataDirectory().toString());
    }

    private static NodeReport.State getState(NodeStatus status) {
        if (status.requiresRestore()) {
            return NodeReport.State.RESTORE_REQUIRED;
        }
        return status.isReady() ? NodeReport.State.READY : NodeReport.State.NOT_READY;
    }

    private static boolean isLocal(ReplicaDefinition node) {
        return ReplicaDefinition.isLoopbackHost(node.address().host());
    }
}
