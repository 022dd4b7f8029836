package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.cli.cluster.command.NewClusterOptions;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.csv.ExchangeWriter;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.simulation.process.Signals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;

/** A cluster of real processes on free loopback ports, driven through the command line. Closing it kills them. */
public final class TestCluster implements AutoCloseable {
    /** Long, because it only ends a test that has already failed. */
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Thread shutdownHook = new Thread(this::killAllNodes);
    private final ClusterDirectory directory;

    /** Takes charge of the nodes of {@code directory}, without starting them. */
    public TestCluster(ClusterDirectory directory) {
        this.directory = directory;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /**
     * Writes {@code exchange} under {@code workDirectory} and runs {@code cluster start} with {@code startOptions}. Unless
     * they include {@code --nodes}, each replica gets its own process, so that a test can stop one replica.
     */
    public static TestCluster start(Path workDirectory, Exchange exchange, String... startOptions) throws IOException {
        Path exchangeDirectory = workDirectory.resolve("exchange");
        Path dataDirectory = workDirectory.resolve("data");
        ExchangeWriter.write(exchange, Files.createDirectories(exchangeDirectory));
        int basePort = ForkPorts.findFreeRange(ClusterDirectory.selectLayout(exchange, /* shardCount= */ 4));
        List<Object> arguments = new ArrayList<>(List.of(
                "cluster", "start", "--exchange", exchangeDirectory, "--data", dataDirectory, "--base-port", basePort));
        arguments.addAll(List.of(startOptions));
        var options = new CommandLine(new NewClusterOptions())
                .setUnmatchedArgumentsAllowed(true)
                .parseArgs(startOptions);
        if (!options.hasMatchedOption("--nodes")) {
            var layout = ClusterDirectory.selectLayout(exchange, options.matchedOptionValue("--shards", null));
            arguments.add("--nodes=" + layout.getGroupCount() * ReplicaIds.REPLICA_COUNT);
        }
        CommandResult.runCommand(arguments.toArray()).assertSuccess();
        return new TestCluster(ClusterDirectory.open(dataDirectory));
    }

    /** Polls {@code condition}, and fails the test after {@link #TIMEOUT}. */
    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadlineNs)
                    .as("timeout while waiting until %s", description)
                    .isNegative();
            Thread.sleep(20);
        }
    }

    public ClusterDirectory getDirectory() {
        return directory;
    }

    /** Runs a command with this cluster's {@code --data} appended. */
    public CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--data", directory.path()))
                .toArray());
    }

    public ClientConfig createMemberConfig(String member) {
        String token = directory.readCredentials().getTokens(UserRole.MEMBER).get(member);
        return createOperatorConfig().withTokens(List.of(token));
    }

    public ClientConfig createOperatorConfig() {
        return directory.createClientConfig(UserRole.OPERATOR).withRequestTimeout(TIMEOUT);
    }

    public List<NodeReport> listNodes() throws IOException {
        return new LocalCluster(directory).listNodes();
    }

    /** Waits for a leader of {@code group}, a name such as {@code gateway-0}. */
    public NodeReport awaitLeader(String group) throws Exception {
        List<NodeReport> leaders = new ArrayList<>();
        waitUntil(
                group + " has a leader",
                () -> leaders.addAll(listNodes().stream()
                        .filter(node -> node.leader() && node.group().equals(group))
                        .toList()));
        return leaders.get(0);
    }

    /** Sends SIGKILL, and waits for the process to end. */
    public void killNode(NodeReport node) throws Exception {
        ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();
        process.destroyForcibly();
        waitUntil(node.node() + " has exited", () -> !process.isAlive());
    }

    public void pauseNode(NodeReport node) throws Exception {
        sendSignal("STOP", node);
    }

    public void resumeNode(NodeReport node) throws Exception {
        sendSignal("CONT", node);
    }

    public void startMissingNodes() {
        runCommand("cluster", "start").assertSuccess();
    }

    @Override
    public void close() {
        killAllNodes();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private void killAllNodes() {
        try {
            new LocalCluster(directory).killNodes();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static void sendSignal(String signal, NodeReport node) throws Exception {
        Signals.sendSignal(signal, List.of(ProcessHandle.of(node.pid()).orElseThrow()));
    }
}
