package io.tidemark.cli;

import io.tidemark.cli.warmup.HeapWarmUp;
import io.tidemark.cli.warmup.WarmUp;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.server.Node;
import io.tidemark.server.budget.FileDescriptorBudget;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import io.tidemark.server.export.PrimaryGuard;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = "Run one node of a topology. On SIGTERM its leaders hand their groups over before it exits.")
final class NodeCommand implements Callable<Integer> {
    private static final int STOP_TIMEOUT_SECONDS = 10;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The topology file.")
    private Path topologyFile;

    @Option(
            names = "--id",
            required = true,
            paramLabel = "NODE",
            description =
                    "The process: one with many replicas such as node-0, or a replica with its own such as gateway-0-a.")
    private String nodeName;

    /** Restarts a group whose third replica is gone. Off by default, because it trusts both disks (journal/log-recovery.md). */
    @Option(
            names = "--lost-node",
            paramLabel = "NODE",
            description = "Recover without this other process. "
                    + "Only safe if its process is stopped and the disks of the remaining two are intact and current.")
    private @Nullable String lostNodeName;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Topology topology = Topology.read(topologyFile);
        ProcessConfig config = topology.getProcess(nodeName);
        Map<Integer, Integer> lostReplicas = findLostReplicas(topology, config);
        FileDescriptorBudget.checkLimit(topology, config, FileDescriptorBudget.readLimit());
        WarmUp.warmUpProcess(topology, config);
        PrimaryGuard.awaitConfirmation(topology);
        CompletableFuture<Boolean> isClosed = new CompletableFuture<>();
        try (Node node = new Node(topology, config, group -> lostReplicas.getOrDefault(group, LogConfig.NO_REPLICA))) {
            HeapWarmUp.prepareHeap(config.isShared());
            Thread.setDefaultUncaughtExceptionHandler(NodeCommand::haltProcess);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                node.requestStop();
                isClosed.completeOnTimeout(false, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
            }));
            node.pinThreads();
            runNode(node);
        } catch (StorageException e) {
            throw new IOException(e.getMessage(), e);
        } finally {
            isClosed.complete(true);
        }
        return ExitCode.OK;
    }

    /** Returns, by group, the replica in the lost process. */
    private Map<Integer, Integer> findLostReplicas(Topology topology, ProcessConfig config) {
        Map<Integer, Integer> lostReplicas = new HashMap<>();
        if (lostNodeName == null) {
            return lostReplicas;
        }
        for (int replicaId : topology.getProcess(lostNodeName).listReplicaIds()) {
            lostReplicas.put(ReplicaIds.getGroup(replicaId), ReplicaIds.getReplica(replicaId));
        }
        if (lostNodeName.equals(nodeName)
                || config.listReplicaIds().stream().map(ReplicaIds::getGroup).noneMatch(lostReplicas::containsKey)) {
            throw new InvalidInputException(
                    "--lost-node " + lostNodeName + " is not another node of the group of " + nodeName);
        }
        return lostReplicas;
    }

    private static void runNode(Node node) {
        try {
            node.run();
        } catch (IOException | RuntimeException | Error e) {
            haltProcess(Thread.currentThread(), e);
        }
    }

    /** Ends the process without cleanup, which could block on a failed disk. Its closed sockets start the failover. */
    private static void haltProcess(Thread thread, Throwable cause) {
        // The lock keeps the reason last in the log. The logger takes its own lock first, so it could deadlock here.
        PrintStream log = System.err;
        synchronized (log) {
            try {
                log.print(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " ERROR Node - stopping");
                if (cause instanceof StorageException) {
                    log.println(": " + cause.getMessage());
                } else {
                    log.println(" after a fatal error in thread " + thread.getName());
                    cause.printStackTrace(log);
                }
            } finally {
                Runtime.getRuntime().halt(ExitCode.SOFTWARE);
            }
        }
    }
}
