package io.tidemark.cli.cluster;

import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One process of a cluster on this machine, with its pid file and its log file. */
public final class NodeProcess {
    private static final String MAIN_CLASS_NAME = "io.tidemark.cli.Tidemark";

    private static final int LOG_TAIL_LINE_COUNT = 5;
    private static final long EXEC_POLL_INTERVAL_NS = 200_000;
    private static final int MAX_EXEC_POLL_COUNT = 5_000;

    private final ClusterDirectory cluster;
    private final ProcessConfig config;

    /** Returns the process that runs {@code replica}. */
    public NodeProcess(ClusterDirectory cluster, ReplicaDefinition replica) {
        this(cluster, cluster.topology().getProcessOf(replica.id()));
    }

    public NodeProcess(ClusterDirectory cluster, ProcessConfig config) {
        this.cluster = cluster;
        this.config = config;
    }

    public String getName() {
        return config.name();
    }

    public List<ReplicaDefinition> listReplicas() {
        return cluster.topology().listReplicas(config);
    }

    public Path getLogFile() {
        return cluster.path().resolve("logs").resolve(config.name() + ".log");
    }

    /** Returns the process in the pid file, unless it has exited or its pid now belongs to another program. */
    public Optional<ProcessHandle> findProcess() throws IOException {
        String pid = Files.exists(getPidFile()) ? Files.readString(getPidFile()).strip() : "";
        if (!pid.matches("[0-9]{1,9}")) {
            return Optional.empty();
        }
        return ProcessHandle.of(Long.parseLong(pid))
                .filter(process -> Collections.indexOfSubList(listArguments(process), listNodeArguments()) >= 0);
    }

    /** Unlike {@link ProcessHandle#isAlive}, this is false for a process that has exited and is not reaped yet. */
    public static boolean isRunning(ProcessHandle process) {
        return process.isAlive() && !listArguments(process).isEmpty();
    }

    /** Starts the node in the background, without waiting until it is ready. */
    public void start(List<String> extraJavaOptions, List<String> nodeOptions) throws IOException {
        if (findProcess().isPresent()) {
            throw new IOException(
                    config.name() + " is already running; a second process would overwrite " + getPidFile());
        }
        try (ProcessLauncher launcher = createLauncher(cluster)) {
            start(launcher, extraJavaOptions, nodeOptions);
        }
    }

    /** Returns the pid. */
    long start(ProcessLauncher launcher, List<String> extraJavaOptions, List<String> nodeOptions) throws IOException {
        Files.createDirectories(getLogFile().getParent());
        Files.createDirectories(getPidFile().getParent());
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(NodeJavaOptions.listOptions(cluster.topology(), config));
        command.addAll(NodeJavaOptions.prepareSharedMachineOptions(
                cluster.topology(),
                config,
                getPidFile().toAbsolutePath().resolveSibling(config.name() + ".directives")));
        command.add("--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED");
        command.add("--enable-native-access=ALL-UNNAMED");
        command.addAll(extraJavaOptions);
        command.add(MAIN_CLASS_NAME);
        command.addAll(listNodeArguments());
        command.addAll(nodeOptions);

        long pid = launcher.startProcess(command, getLogFile().toAbsolutePath());
        Files.writeString(getPidFile(), pid + "\n");
        ProcessHandle.of(pid).ifPresent(NodeProcess::awaitExec);
        return pid;
    }

    static ProcessLauncher createLauncher(ClusterDirectory cluster) throws IOException {
        // Not an argument, because ProcessHandle reads only the first page of a command line.
        return new ProcessLauncher(cluster.path(), Map.of("CLASSPATH", getAbsoluteClassPath()));
    }

    /** A process has no command line while it changes its program, so {@link #findProcess} would miss it until then. */
    private static void awaitExec(ProcessHandle process) {
        for (int pollCount = 0; pollCount < MAX_EXEC_POLL_COUNT && process.isAlive(); pollCount++) {
            if (process.info().command().orElse("").endsWith("/java") && isRunning(process)) {
                return;
            }
            LockSupport.parkNanos(EXEC_POLL_INTERVAL_NS);
        }
    }

    String readLogTail() throws IOException {
        List<String> lines = Files.readAllLines(getLogFile(), StandardCharsets.ISO_8859_1);
        lines.removeIf(line -> line.startsWith("\t"));
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    }

    private Path getPidFile() {
        return cluster.path().resolve("run").resolve(config.name() + ".pid");
    }

    private List<String> listNodeArguments() {
        return List.of("node", "--config", cluster.getTopologyFile().toString(), "--id", config.name());
    }

    private static List<String> listArguments(ProcessHandle process) {
        return process.info().arguments().map(List::of).orElse(List.of());
    }

    private static String getAbsoluteClassPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
