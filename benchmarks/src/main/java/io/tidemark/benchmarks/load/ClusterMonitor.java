package io.tidemark.benchmarks.load;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.NodeStatus;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;

/** Observes the nodes while a tape plays. It connects beforehand, so that a sample costs them one small query. */
final class ClusterMonitor implements AutoCloseable {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
    private static final String CORRECTION_GAUGE = "correction_pass_microseconds";
    private static final Pattern PEAK_RSS_LINE = Pattern.compile("VmHWM:\\s*([0-9]+) kB");

    private final Topology topology;
    private final long endSecond;
    private final NodeProbe probe;
    private final OperatorClient operator;
    private final Map<Integer, NodeStatus> initialLeaders;
    private final List<ProcessHandle> processes;
    private final Map<ProcessHandle, Duration> initialCpuTimes = new HashMap<>();
    private final LongAccumulator longestCorrectionUs = new LongAccumulator(Math::max, 0);
    private Duration cpuTime = Duration.ZERO;
    private Duration driverCpuTime = Duration.ZERO;
    private Duration initialDriverCpuTime = Duration.ZERO;
    private long channelBacklogBytes;
    private double initialStolenSeconds;
    private double stolenSeconds;

    ClusterMonitor(ClusterDirectory cluster, long endSecond) throws IOException {
        this.endSecond = endSecond;
        topology = cluster.topology();
        probe = cluster.openProbe();
        operator = OperatorClient.connect(cluster.createClientConfig(UserRole.OPERATOR));
        List<Optional<NodeStatus>> statuses = probe.queryStatuses(QUERY_TIMEOUT);
        initialLeaders = NodeProbe.selectLeaders(statuses);
        processes = statuses.stream()
                .flatMap(Optional::stream)
                .flatMap(status -> ProcessHandle.of(status.pid()).stream())
                .distinct()
                .toList();
        sampleCorrections();
    }

    /** Called at each whole {@code second} of the replay. */
    void takeSample(long second) throws IOException {
        sampleCorrections();
        if (second == 0) {
            initialStolenSeconds = readStolenSeconds();
            initialDriverCpuTime = readCpuTime(ProcessHandle.current()).orElseThrow();
            processes.forEach(process -> readCpuTime(process).ifPresent(time -> initialCpuTimes.put(process, time)));
        } else if (second == endSecond) {
            driverCpuTime = readCpuTime(ProcessHandle.current()).orElseThrow().minus(initialDriverCpuTime);
            stolenSeconds = readStolenSeconds() - initialStolenSeconds;
            initialCpuTimes.forEach((process, initialTime) -> cpuTime =
                    cpuTime.plus(readCpuTime(process).orElse(initialTime).minus(initialTime)));
            channelBacklogBytes = probe.queryLeaders(QUERY_TIMEOUT).values().stream()
                    .mapToLong(NodeStatus::channelBacklogBytes)
                    .sum();
        }
    }

    ClusterFigures collectFigures() throws IOException, InterruptedException {
        long maxResidentBytes = 0;
        for (ProcessHandle process : processes) {
            maxResidentBytes = Math.max(maxResidentBytes, readPeakResidentBytes(process));
        }
        List<Optional<NodeStatus>> statuses = probe.queryStatuses(QUERY_TIMEOUT);
        Map<Integer, NodeStatus> leaders = NodeProbe.selectLeaders(statuses);
        long changedLeaderCount = initialLeaders.entrySet().stream()
                .filter(initial -> {
                    NodeStatus leader = leaders.get(initial.getKey());
                    return leader == null || leader.term() != initial.getValue().term();
                })
                .count();
        var stageTimes = new StageTimes(topology);
        for (int replicaId = 0; replicaId < statuses.size(); replicaId++) {
            if (statuses.get(replicaId).filter(leaders::containsValue).isPresent()) {
                stageTimes.addReplica(topology.nodes().get(replicaId));
            }
        }
        return new ClusterFigures(
                cpuTime.toMillis() / 1e3 / Math.max(1, endSecond),
                driverCpuTime.toMillis() / 1e3 / Math.max(1, endSecond),
                stolenSeconds / Math.max(1, endSecond),
                stageTimes.formatLine(),
                maxResidentBytes,
                changedLeaderCount,
                Duration.of(longestCorrectionUs.get(), ChronoUnit.MICROS),
                channelBacklogBytes);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(operator, probe);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A shard without a leader contributes no sample.
    private void sampleCorrections() {
        operator.getLayout()
                .listGroups(Role.LEDGER)
                .forEach(group -> operator.call(group, new AdminRequest.GetCounters(), QUERY_TIMEOUT)
                        .thenAccept(counters -> longestCorrectionUs.accumulate(counters.getValue(CORRECTION_GAUGE))));
    }

    private static Optional<Duration> readCpuTime(ProcessHandle process) {
        return process.info().totalCpuDuration();
    }

    /** Returns 0 for a process that has exited, and on a system without {@code /proc}. */
    private static long readPeakResidentBytes(ProcessHandle process) throws IOException {
        Path statusFile = Path.of("/proc", Long.toString(process.pid()), "status");
        Matcher line = PEAK_RSS_LINE.matcher(Files.exists(statusFile) ? Files.readString(statusFile) : "");
        return line.find() ? Long.parseLong(line.group(1)) << 10 : 0;
    }

    /** The eighth number in {@code /proc/stat} counts hundredths of a second over all cores. */
    private static double readStolenSeconds() throws IOException {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/stat")).get(0).split(" +", -1)[8]) / 100.0;
    }
}
