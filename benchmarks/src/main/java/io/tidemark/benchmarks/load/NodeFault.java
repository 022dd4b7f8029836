package io.tidemark.benchmarks.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.simulation.process.PartitionProxy.Partition;
import io.tidemark.simulation.process.Signals;
import io.tidemark.workload.generate.scenario.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make one node fail during a tape, and return. */
final class NodeFault {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(4);

    @Option(
            names = "--kill-leader",
            paramLabel = "GROUP",
            description = "Send SIGKILL to the node that leads a group, such as gateway-0.")
    @Nullable
    String killedGroup;

    @Option(
            names = "--pause-leader",
            paramLabel = "GROUP",
            description = "Send SIGSTOP to the node that leads a group.")
    @Nullable
    String pausedGroup;

    @Option(
            names = "--cut-off",
            paramLabel = "NODE",
            description =
                    "Cut off a node, such as node-0. Its traffic passes a proxy in this process throughout the run.")
    @Nullable
    String cutOffNode;

    @Option(
            names = "--fault-second",
            paramLabel = "N",
            description = "The second of the tape in which the node fails. The default is the middle.")
    @Nullable
    Long faultSecond;

    @Option(
            names = "--return-after",
            paramLabel = "SECONDS",
            description =
                    "Restart, resume or reconnect the node this long after its failure, and time it until it is ready.")
    @Nullable
    Long outageSeconds;

    @Option(names = "--empty-disk", description = "Delete the data of the killed node before it returns.")
    boolean emptiesDisk;

    LoadRun startCluster(Workload workload, LoadOptions options) throws IOException, InterruptedException {
        long faultCount = countFaults();
        if (faultCount > 1) {
            throw new InvalidInputException("--kill-leader, --pause-leader and --cut-off exclude each other");
        } else if (faultCount == 0 && (faultSecond != null || outageSeconds != null)) {
            throw new InvalidInputException(
                    "--fault-second and --return-after need --kill-leader, --pause-leader or --cut-off");
        } else if (emptiesDisk && (killedGroup == null || outageSeconds == null)) {
            throw new InvalidInputException("--empty-disk needs --kill-leader and --return-after");
        }
        String nodeName = cutOffNode;
        return nodeName == null
                ? LoadRun.startCluster(workload, options)
                : LoadRun.startClusterWithProxy(workload, options, topology -> List.of(topology.getProcess(nodeName)));
    }

    /** Returns a task that must start with the tape. Its result describes the fault, and is empty without one. */
    Callable<String> prepareFault(LoadRun run, long middleSecond) throws IOException {
        if (countFaults() == 0) {
            return () -> "";
        }
        Topology topology = run.getCluster().topology();
        ProcessConfig node = cutOffNode != null
                ? topology.getProcess(cutOffNode)
                : run.findLeaderNode(killedGroup != null ? killedGroup : requireNonNull(pausedGroup));
        List<ProcessHandle> process = List.of(run.findProcess(node));
        long second = Objects.requireNonNullElse(faultSecond, middleSecond);
        return () -> {
            SECONDS.sleep(second);
            injectFault(run, process);
            String description = node.name() + " failed in second " + second;
            if (outageSeconds == null) {
                return description;
            }
            long returnNs = System.nanoTime() + SECONDS.toNanos(outageSeconds);
            if (emptiesDisk) {
                process.get(0).onExit().join();
                Stream.concat(
                                Stream.of(node.dataDirectory()),
                                topology.listReplicas(node).stream().map(ReplicaDefinition::dataDirectory))
                        .forEach(directory -> IoUtil.delete(directory.toFile(), /* ignoreFailures= */ false));
            }
            NANOSECONDS.sleep(returnNs - System.nanoTime());
            returnNs = System.nanoTime();
            repairFault(run, node, process);
            run.getNodes().awaitAllNodes(READY_TIMEOUT);
            return String.format(
                    Locale.ROOT,
                    "%s, returned %d s later, and was ready after %.1f s",
                    description,
                    outageSeconds,
                    (System.nanoTime() - returnNs) / 1e9);
        };
    }

    private long countFaults() {
        return Stream.of(killedGroup, pausedGroup, cutOffNode)
                .filter(Objects::nonNull)
                .count();
    }

    private void injectFault(LoadRun run, List<ProcessHandle> process) throws IOException, InterruptedException {
        if (cutOffNode != null) {
            // The proxy carries only the connections between this node and everything else.
            run.setPartition((source, target) -> true);
        } else if (pausedGroup != null) {
            Signals.sendSignal("STOP", process);
        } else {
            process.get(0).destroyForcibly();
        }
    }

    private void repairFault(LoadRun run, ProcessConfig node, List<ProcessHandle> process)
            throws IOException, InterruptedException {
        if (cutOffNode != null) {
            run.setPartition(Partition.NONE);
        } else if (pausedGroup != null) {
            Signals.sendSignal("CONT", process);
        } else {
            process.get(0).onExit().join();
            run.startNode(run.getCluster().topology().listReplicas(node).get(0).name());
        }
    }
}
