package io.tidemark.cli.cluster;

import io.tidemark.protocol.Role;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of a node. {@code journal/node-processes.md} and {@code memory.md} have the measurements. */
public final class NodeJavaOptions {
    /** A whole cluster on so few cores serves development or tests. */
    public static final int MAX_DEVELOPMENT_CORE_COUNT = 4;

    private static final int SHARED_HEAP_PERCENT = 66;
    private static final long BASE_YOUNG_MIB = 256;
    private static final long YOUNG_MIB_PER_REPLICA = 37;
    private static final int MAX_OPTIMIZED_NODES_PER_CORE = 4;

    private static final String QUICK_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

    /** A compiler directive that limits the optimizing compiler to the loop of a correction. */
    private static final String LEDGER_DIRECTIVES = """
            [{match: ["io/tidemark/margin/PortfolioCalculator.*", "io/tidemark/ledger/valuation/Revaluation.*"], c2: {Exclude: false, Enable: true}},
             {match: "*.*", c2: {Exclude: true}}]
            """;

    private NodeJavaOptions() {}

    /**
     * Returns the further options for a process of a cluster that runs on this machine alone. Every JVM compiles the same code by
     * itself, so with few cores for each, the optimizing compiler takes more time than its code saves.
     *
     * @param directivesFile is written for a ledger node
     */
    static List<String> prepareSharedMachineOptions(Topology topology, ProcessConfig process, Path directivesFile)
            throws IOException {
        int nodeCount = topology.processes().size();
        Role role = getRole(topology, process);
        int coreCount = Runtime.getRuntime().availableProcessors();
        if (process.isShared() || nodeCount <= MAX_OPTIMIZED_NODES_PER_CORE * coreCount) {
            return List.of();
        }
        if (coreCount <= MAX_DEVELOPMENT_CORE_COUNT) {
            return List.of("-XX:CompileThresholdScaling=1", QUICK_COMPILER_ONLY);
        }
        // Compiling early lowers the idle load, but delays the start (journal/test-time.md).
        String lowThresholds = "-XX:CompileThresholdScaling=0.1";
        if (role != Role.LEDGER) {
            return List.of(lowThresholds, QUICK_COMPILER_ONLY);
        }
        Files.writeString(directivesFile, LEDGER_DIRECTIVES);
        return List.of(lowThresholds, "-XX:+UnlockDiagnosticVMOptions", "-XX:CompilerDirectivesFile=" + directivesFile);
    }

    static List<String> listOptions(Topology topology, ProcessConfig process) {
        List<String> options = new ArrayList<>(
                process.isShared()
                        ? listSharedOptions(topology, process)
                        : listSingleOptions(getRole(topology, process)));
        options.addAll(List.of(
                // The state is read at random, so most cache misses would also be TLB misses.
                "-XX:+UseTransparentHugePages",
                // Code that runs once for each log entry would otherwise be compiled after the warm-up.
                "-XX:CompileThresholdScaling=0.3",
                // A branch that the warm-up did not take would otherwise discard its compiled method at the open.
                "-XX:PerMethodTrapLimit=0",
                "-XX:PerBytecodeTrapLimit=0",
                "-XX:-UseTypeSpeculation",
                // A selector boxes the descriptor of each ready socket, which was a third of all allocation.
                "-XX:AutoBoxCacheMax=20000",
                // The counters wake a thread 20 times a second, and their mapped file can stall a safepoint.
                "-XX:-UsePerfData",
                // JDK 17 would stop all threads up to once a second to clean inline caches.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:GuaranteedSafepointInterval=0",
                "-XX:+ExitOnOutOfMemoryError"));
        return options;
    }

    /** The maximum heap stays at the JVM's default, a quarter of the memory, and is used only if the state needs it. */
    private static List<String> listSingleOptions(Role role) {
        return List.of(
                // The order path does not allocate, so the collector without threads or a remembered set is enough.
                "-XX:+UseSerialGC",
                // Growing the heap takes a full collection. Pages that are never touched cost nothing.
                "-Xms256m",
                role == Role.LEDGER ? "-Xmn64m" : "-Xmn32m",
                // What survives one collection is a pooled object, so copying it again would only lengthen the next
                // pause.
                "-XX:MaxTenuringThreshold=1",
                "-XX:CICompilerCount=2");
    }

    private static List<String> listSharedOptions(Topology topology, ProcessConfig process) {
        int hostProcessCount =
                topology.countProcessesOnHost(topology.listReplicas(process).get(0));
        long youngMib = BASE_YOUNG_MIB
                + YOUNG_MIB_PER_REPLICA * process.listReplicaIds().size();
        return List.of(
                // G1 and the concurrent collectors cost more than these rare pauses.
                "-XX:+UseParallelGC",
                "-XX:-UseAdaptiveSizePolicy",
                "-XX:MaxTenuringThreshold=1",
                "-Xmn" + youngMib + "m",
                "-XX:MaxRAMPercentage=" + Math.max(1, SHARED_HEAP_PERCENT / hostProcessCount),
                // This heap cannot grow, so it starts at its maximum. Pages that are never touched cost nothing.
                "-XX:InitialRAMPercentage=100",
                // One compiler thread for each loop finishes within the warm-up.
                "-XX:CICompilerCount=" + (2 + process.loops().size()));
    }

    private static Role getRole(Topology topology, ProcessConfig process) {
        return topology.layout()
                .getRole(ReplicaIds.getGroup(process.listReplicaIds().get(0)));
    }
}
