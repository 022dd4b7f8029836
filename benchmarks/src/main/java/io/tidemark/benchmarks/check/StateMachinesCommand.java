package io.tidemark.benchmarks.check;

import io.tidemark.benchmarks.load.ProtectedExchange;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Role;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.server.events.EventRing;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.tape.Action;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Applies the logs of all 68 groups on one thread. The groups of a role take turns after each entry, so that they displace
 * each other from the caches as on an event loop of a shared node.
 */
@Command(
        name = "state-machines",
        description = "Measure each role's CPU time, allocation and log bytes per order at full size, for one replica.")
public final class StateMachinesCommand implements Callable<Integer> {
    private static final int EVENT_RING_CAPACITY = 1 << 16;
    private static final com.sun.management.ThreadMXBean THREADS =
            ManagementFactory.getPlatformMXBean(com.sun.management.ThreadMXBean.class);

    private record GroupEntry(int group, InputLog.LogEntry entry) {}

    @Spec
    private CommandSpec spec;

    @Option(names = "--seconds", defaultValue = "4", description = "The tape's duration. Its second half is timed.")
    private int tapeSeconds;

    @Option(names = "--interval-us", defaultValue = "700", description = "The time between two entries of a group.")
    private int entryIntervalUs;

    @Option(names = "--rounds", defaultValue = "3", description = "How often each log is applied.")
    private int roundCount;

    @Option(names = "--limits", description = ProtectedExchange.DESCRIPTION)
    private boolean setsLimits;

    private final HeapBuffer currentEntry = new HeapBuffer(new byte[ReplicatedLog.MAX_ENTRY_LENGTH]);

    @Override
    public Integer call() throws IOException {
        Workload workload = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.TIDEMARK, Scenario.ORDINARY)
                .duration(Duration.ofSeconds(tapeSeconds))
                .build());
        long timedStartUs = TimeUnit.SECONDS.toMicros(tapeSeconds) / 2;
        long orderCount = IntStream.range(0, workload.tape().getRowCount())
                .filter(row -> workload.tape().getAction(row) == Action.NEW
                        && workload.tape().getTimeUs(row) >= timedStartUs)
                .count();
        var factory = new StateMachineFactory(workload.exchange());
        var exchange = new LockstepExchange(factory);
        if (setsLimits) {
            exchange.applySettings(
                    workload.exchange().referenceData(),
                    ProtectedExchange.listCommands(workload.exchange().referenceData()));
        }
        List<InputLog> logs = exchange.recordAllGroups(workload, entryIntervalUs);
        for (int round = 0; round < roundCount; round++) {
            for (Role role : Role.values()) {
                measureRole(factory, role, logs, TimeUnit.MICROSECONDS.toNanos(timedStartUs), orderCount);
            }
        }
        return ExitCode.OK;
    }

    private void measureRole(
            StateMachineFactory factory, Role role, List<InputLog> logs, long timedStartNs, long orderCount)
            throws IOException {
        GroupLayout layout = factory.getLayout();
        var states = new ReplicatedState<?>[layout.getGroupCount()];
        List<GroupEntry> entries = new ArrayList<>();
        layout.listGroups(role).forEach(group -> {
            var ring = new EventRing(EVENT_RING_CAPACITY);
            states[group] = new ReplicatedState<>(
                    states.length, outbox -> factory.createStateMachine(group, outbox, ring::appendEvent));
            logs.get(group).encodeLogEntries(states.length).forEach(entry -> entries.add(new GroupEntry(group, entry)));
        });
        entries.sort(Comparator.comparingLong(next -> next.entry().logTimeNs()));
        int untimedCount = (int) entries.stream()
                .filter(next -> next.entry().logTimeNs() < timedStartNs)
                .count();
        applyEntries(states, entries.subList(0, untimedCount));
        long startAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startCpuNs = THREADS.getCurrentThreadCpuTime();
        long logBytes = applyEntries(states, entries.subList(untimedCount, entries.size()));
        long cpuNs = THREADS.getCurrentThreadCpuTime() - startCpuNs;
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startAllocatedBytes;
        spec.commandLine()
                .getOut()
                .printf(
                        "role=%s ns_per_order=%d allocated_bytes_per_order=%.1f log_bytes_per_order=%d %s%n",
                        role,
                        cpuNs / orderCount,
                        (double) allocatedBytes / orderCount,
                        logBytes / orderCount,
                        measureSnapshots(layout.listGroups(role).toArray(), states));
    }

    /** Returns the total length of {@code entries}. */
    private long applyEntries(ReplicatedState<?>[] states, List<GroupEntry> entries) {
        long byteCount = 0;
        for (int index = 0; index < entries.size(); index++) {
            ReplicatedState<?> state = states[entries.get(index).group()];
            byte[] bytes = entries.get(index).entry().bytes();
            currentEntry.putBytes(0, bytes);
            state.applyEntry(currentEntry, 0, bytes.length);
            state.getStateMachine().getNextDeadlineNs();
            // A node logs acknowledgements far less often than entries.
            if (index % 31 == 0) {
                acknowledgeMessages(state.getChannels(), states.length);
            }
            byteCount += bytes.length;
        }
        return byteCount;
    }

    private static void acknowledgeMessages(ChannelState channels, int groupCount) {
        for (int peer = 0; peer < groupCount; peer++) {
            channels.applyAcknowledgement(peer, channels.getSentPosition(peer), /* isStalled= */ false);
        }
    }

    /** Two builds that decide alike and have the same snapshot format print the same checksum. */
    private static String measureSnapshots(int[] groups, ReplicatedState<?>[] states) throws IOException {
        var snapshot = new ByteArrayOutputStream();
        var checksum = new CRC32C();
        long byteCount = 0;
        long startCpuNs = THREADS.getCurrentThreadCpuTime();
        for (int group : groups) {
            snapshot.reset();
            states[group].getStateMachine().writeSnapshot(new DataOutputStream(snapshot));
            byteCount += snapshot.size();
            checksum.update(snapshot.toByteArray());
        }
        long cpuUs = TimeUnit.NANOSECONDS.toMicros(THREADS.getCurrentThreadCpuTime() - startCpuNs);
        return "snapshot_bytes=%d snapshot_us=%d checksum=%08x"
                .formatted(byteCount / groups.length, cpuUs / groups.length, checksum.getValue());
    }
}
