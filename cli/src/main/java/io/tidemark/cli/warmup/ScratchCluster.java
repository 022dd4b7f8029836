package io.tidemark.cli.warmup;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.server.Node;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.ReplicaPlacement;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * A small exchange whose replicas are threads of this process. It has its own cluster id,
 * credentials, directory and loopback ports, so it cannot exchange a message with a real node.
 */
final class ScratchCluster implements AutoCloseable {

    /** Small enough that the event ring wraps, snapshots are saved and segments are recycled. A cold process
     * would often miss the default election timeout, and a new leader closes the FIX connections. */
    private static final Map<Setting, Long> SETTINGS = Map.of(
            Setting.EVENT_RING_CAPACITY,
            4_096L,
            Setting.LOG_RETENTION_KIB,
            8_192L,
            Setting.ELECTION_TIMEOUT_MS,
            2_000L);

    private record RunningNode(Topology topology, ProcessConfig config, Node node, FutureTask<Node> task) {}

    private final PortReservations ports = new PortReservations();
    private final Queue<RunningNode> nodes = new ArrayDeque<>();
    private int crashCount;

    /** Starts three shared nodes, or one node for each replica, which elect their leaders in the background. */
    ClusterDirectory startNodes(Path directory, Exchange exchange, boolean usesTls, boolean isShared)
            throws IOException {
        var layout = new GroupLayout(
                exchange.referenceData().getGatewayCount(),
                exchange.referenceData().getEngineCount(),
                /* shardCount= */ 1);
        var plan = new ClusterPlan(
                layout,
                List.of(ClusterPlan.LOOPBACK_HOST),
                ClusterPlan.DEFAULT_BASE_PORT,
                usesTls,
                new Tuning(SETTINGS),
                isShared ? new ReplicaPlacement(layout, ReplicaIds.REPLICA_COUNT, 1) : null);
        Topology topology = assignFreePorts(ClusterFiles.generate(directory, plan, exchange));
        for (ProcessConfig config : topology.processes()) {
            startNode(topology, config);
        }
        return new ClusterDirectory(directory, topology);
    }

    /** Stops the node that has run longest without a handover, and starts it again. */
    void crashAndRestartNode() throws IOException {
        RunningNode running = nodes.remove();
        running.node().requestAbort();
        awaitAndClose(running);
        crashCount++;
        startNode(running.topology(), running.config());
    }

    int getCrashCount() {
        return crashCount;
    }

    @Override
    public void close() throws IOException {
        nodes.forEach(running -> running.node().requestStop());
        try (ports) {
            for (RunningNode running : nodes) {
                awaitAndClose(running);
            }
        }
    }

    private void startNode(Topology topology, ProcessConfig config) throws IOException {
        Node node = new Node(topology, config, group -> LogConfig.NO_REPLICA);
        var task = new FutureTask<>(() -> {
            node.run();
            return node;
        });
        nodes.add(new RunningNode(topology, config, node, task));
        new Thread(task, "warm-up-" + config.name()).start();
    }

    private static void awaitAndClose(RunningNode running) throws IOException {
        try {
            running.task().get().close();
        } catch (ExecutionException e) {
            throw new IOException("a warm-up node failed: " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Topology assignFreePorts(Topology planned) throws IOException {
        List<ReplicaDefinition> configs = new ArrayList<>();
        for (ReplicaDefinition node : planned.nodes()) {
            Endpoint fixAddress = node.fixAddress() == null ? null : ports.reserveLoopbackPort();
            configs.add(new ReplicaDefinition(
                    node.id(),
                    node.name(),
                    ports.reserveLoopbackPort(),
                    ports.reserveLoopbackPort(),
                    fixAddress,
                    node.bindHost(),
                    node.dataDirectory(),
                    node.incarnation(),
                    node.originalHost()));
        }
        return new Topology(
                planned.clusterId(),
                planned.layout(),
                configs,
                planned.processes(),
                planned.exchangeFile(),
                planned.nodeCredentialsFile(),
                planned.tlsDirectory(),
                planned.tuning(),
                /* standby= */ null,
                /* file= */ null);
    }
}
