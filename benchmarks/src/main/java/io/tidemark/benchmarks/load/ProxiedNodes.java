package io.tidemark.benchmarks.load;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.simulation.process.PartitionProxy;
import io.tidemark.simulation.process.PartitionProxy.Route;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts a {@link PartitionProxy} between some nodes and everything else, and on no other connection.
 *
 * <p>The topology names every node's host {@link #HOST_NAME}. Those nodes resolve that name to another
 * loopback address than all other processes do. So each side listens on and connects to its own address, where the
 * proxy stands in for the nodes of the other side.
 */
record ProxiedNodes(ClusterDirectory cluster, List<ProcessConfig> nodes) {
    static final String HOST_NAME = "localhost";

    private static final String INSIDE_HOST = "127.0.0.2";
    private static final String OUTSIDE_HOST = ClusterPlan.LOOPBACK_HOST;

    private static final long POLL_INTERVAL_MS = 100;

    /** Waits until the first node listens, because a node that finds a listening peer skips its warm-up. */
    PartitionProxy startProxy() throws IOException, InterruptedException {
        while (!isListening(cluster.topology().listReplicas(nodes.get(0)).get(0))
                && new NodeProcess(cluster, nodes.get(0)).findProcess().isPresent()) {
            Thread.sleep(POLL_INTERVAL_MS);
        }
        return new PartitionProxy(
                cluster.topology().nodes().stream().map(this::createRoute).toList(), PartitionProxy.Delay.NONE);
    }

    /** Starts all nodes of the cluster without waiting for them. */
    void startNodes(List<String> javaOptions) throws IOException {
        Path hostsFile = Files.writeString(cluster.path().resolve("hosts"), INSIDE_HOST + " " + HOST_NAME + "\n");
        List<String> allOptions = new ArrayList<>(javaOptions);
        allOptions.add("-Djdk.net.hosts.file=" + hostsFile);
        for (ProcessConfig node : cluster.topology().processes()) {
            new NodeProcess(cluster, node).start(nodes.contains(node) ? allOptions : javaOptions, List.of());
        }
    }

    private static boolean isListening(ReplicaDefinition replica) {
        try (var socket = new Socket(INSIDE_HOST, replica.address().port())) {
            return socket.isConnected();
        } catch (IOException refused) {
            return false;
        }
    }

    private Route createRoute(ReplicaDefinition node) {
        return nodes.contains(cluster.topology().getProcessOf(node.id()))
                ? new Route(node, OUTSIDE_HOST, INSIDE_HOST)
                : new Route(node, INSIDE_HOST, OUTSIDE_HOST);
    }
}
