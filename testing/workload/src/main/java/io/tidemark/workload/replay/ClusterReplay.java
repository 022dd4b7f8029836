package io.tidemark.workload.replay;

import io.tidemark.client.OperatorClient;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.history.HistoryWriter;
import io.tidemark.workload.replay.driver.ClusterTarget;
import io.tidemark.workload.replay.driver.EchoNode;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.replay.report.ReplayReport.Count;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.SystemUtil;
import org.jspecify.annotations.Nullable;

/** Plays tapes against a running cluster through the client library. */
public final class ClusterReplay {
    /** Holds a quarter of a second of the busiest gateway's requests, so that a failover causes no back pressure. */
    private static final int QUEUE_CAPACITY = 1 << 19;

    private static final int WARM_UP_ROW_COUNT = 150_000;
    private static final int WARM_UP_ROWS_PER_SECOND = 300_000;
    /** The end of a run takes branches that discard compiled code, so a second run compiles it again. */
    private static final int WARM_UP_RUN_COUNT = 2;

    private static final Duration COUNTERS_TIMEOUT = Duration.ofSeconds(2);
    private static final Map<Count, String> COUNTER_NAMES = Map.of(
            Count.SLICE_HITS,
            Counters.SLICE_HITS,
            Count.SLICE_MISSES,
            Counters.SLICE_MISSES,
            Count.LEDGER_REQUESTS,
            Counters.LEDGER_REQUESTS);

    private final ClientConfig operatorConfig;
    private final Map<String, String> memberTokens;
    private final Directory directory;
    private int clientCount = 1;

    /**
     * Connects to the cluster. Orders are sent with {@code memberTokens}, by member name, and transfers and marks
     * with {@code operatorConfig}.
     */
    public ClusterReplay(ClientConfig operatorConfig, Map<String, String> memberTokens) throws IOException {
        this.operatorConfig = operatorConfig.withQueueCapacity(QUEUE_CAPACITY);
        this.memberTokens = Map.copyOf(memberTokens);
        directory = NodeProbe.fetchDirectory(operatorConfig);
    }

    /** Divides the members among {@code count} clients, each with its own connection to every gateway that they use. */
    public void setClientCount(int count) {
        Bounds.checkRange("client count", count, 1, directory.listMembers().size());
        clientCount = count;
    }

    /** Returns when every request is answered and the resulting fills are delivered, or after the response timeout. */
    public ReplayReport playTape(
            Tape tape, ReplayOptions options, @Nullable Path historyFile, Replay.ProgressListener progress)
            throws IOException, InterruptedException {
        // The file is opened first, so that a bad path is reported before anything is sent.
        try (HistoryWriter writer = historyFile == null ? null : new HistoryWriter(historyFile);
                HistoryCapture history = historyFile == null
                        ? null
                        : createHistory(historyFile.toAbsolutePath().resolveSibling(""))) {
            ReplayReport report = recordTape(tape, options, history, progress);
            if (history != null && writer != null) {
                history.writeTo(writer);
            }
            return report;
        }
    }

    /** Returns an empty history for {@link #recordTape}. What exceeds a third of the heap goes to {@code spillDirectory}. */
    public HistoryCapture createHistory(Path spillDirectory) {
        return new HistoryCapture(directory, spillDirectory);
    }

    /** Like {@link #playTape}, but leaves the history in memory. */
    public ReplayReport recordTape(
            Tape tape, ReplayOptions options, @Nullable HistoryCapture history, Replay.ProgressListener progress)
            throws IOException, InterruptedException {
        ReplayTarget target = ClusterTarget.createClients(tape, directory, operatorConfig, memberTokens, clientCount);
        try (OperatorClient operator = OperatorClient.connect(operatorConfig)) {
            Map<Integer, Counters> initialCounters = queryCounters(operator, options);
            warmUp(tape, options, history == null ? null : history.getSpillDirectory());
            ReplayReport report = new Replay(tape, target, options, history).run(progress);
            queryCounters(operator, options).forEach((group, current) -> {
                Counters initial = initialCounters.getOrDefault(group, current);
                COUNTER_NAMES.forEach(
                        (count, name) -> report.addCount(count, current.getValue(name) - initial.getValue(name)));
            });
            return report;
        }
    }

    /**
     * Measures the load generator alone, against one {@link EchoNode} for each of the {@code options}' threads. It
     * records a history as a replay does, and discards it. The cluster receives nothing.
     */
    public ReplayReport playAgainstEcho(Tape tape, ReplayOptions options) throws IOException, InterruptedException {
        Path spillDirectory = Path.of(SystemUtil.tmpDirName());
        warmUp(tape, options, spillDirectory);
        return playEchoedRows(tape, tape.getRowCount(), options, spillDirectory);
    }

    /** Plays the start of the tape against an {@link EchoNode}. The cluster receives nothing, and stays cold. */
    private void warmUp(Tape tape, ReplayOptions options, @Nullable Path spillDirectory)
            throws IOException, InterruptedException {
        int rowCount = Math.min(tape.getRowCount(), WARM_UP_ROW_COUNT * options.partitionCount());
        if (rowCount == 0) {
            return;
        }
        double speed = (tape.getTimeUs(rowCount - 1) + 1)
                / 1e6
                * WARM_UP_ROWS_PER_SECOND
                * options.partitionCount()
                / rowCount;
        var echoOptions = new ReplayOptions(
                speed,
                1,
                options.sendInterval(),
                Duration.ofSeconds(1),
                null,
                options.partitionIndex(),
                options.partitionCount());
        for (int run = 0; run < WARM_UP_RUN_COUNT; run++) {
            playEchoedRows(tape, rowCount, echoOptions, spillDirectory);
        }
    }

    private ReplayReport playEchoedRows(Tape tape, int rowCount, ReplayOptions options, @Nullable Path spillDirectory)
            throws IOException, InterruptedException {
        List<EchoNode> echoes = new ArrayList<>();
        try (HistoryCapture history = spillDirectory == null ? null : createHistory(spillDirectory)) {
            while (echoes.size() < Math.max(1, options.threadCount())) {
                echoes.add(new EchoNode(directory.getClusterId()));
            }
            Directory echoDirectory =
                    directory.withNodes(IntStream.range(0, directory.getNodes().size())
                            .mapToObj(node -> echoes.get(node % echoes.size()).getEndpoint())
                            .toList());
            var target = new ClusterTarget(
                    tape,
                    rowCount,
                    echoDirectory,
                    operatorConfig.withTls(null),
                    memberTokens,
                    /* awaitsFills= */ false);
            return new Replay(tape, target, options, history).run(Replay.ProgressListener.NONE);
        } finally {
            CloseHelper.closeAll(echoes);
        }
    }

    /** Returns the counters of the partition's gateways and engines, without those that are unavailable. */
    private Map<Integer, Counters> queryCounters(OperatorClient operator, ReplayOptions options) {
        Map<Integer, Counters> countersByGroup = new ConcurrentHashMap<>();
        CompletableFuture.allOf(IntStream.range(0, directory.getLayout().getShardGroup(0))
                        .filter(options::includesConnection)
                        .mapToObj(group -> operator.call(group, new AdminRequest.GetCounters(), COUNTERS_TIMEOUT)
                                .thenAccept(counters -> countersByGroup.put(group, counters)))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((result, unavailable) -> countersByGroup)
                .join();
        return countersByGroup;
    }
}
