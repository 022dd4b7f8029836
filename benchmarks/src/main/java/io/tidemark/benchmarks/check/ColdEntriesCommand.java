package io.tidemark.benchmarks.check;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.server.events.EventRing;
import io.tidemark.workload.generate.Preset;
import io.tidemark.workload.generate.Scenario;
import io.tidemark.workload.generate.Workload;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.WorkloadOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Times a replica as it runs among 204 processes on one machine, where the others displace its code and its data from
 * the processor's caches between any two of its entries.
 */
@Command(
        name = "cold-entries",
        description = {
            "Measure a replica's time per order at full size, with the caches evicted before each entry.",
            "Set TIDEMARK_JAVA_OPTIONS to the JVM options of the nodes."
        })
public final class ColdEntriesCommand implements Callable<Integer> {
    private static final Duration TAPE_DURATION = Duration.ofSeconds(8);
    private static final long ENTRY_INTERVAL_US = 10_000;
    private static final int TIMED_ENTRY_COUNT = 200;
    private static final int ROUND_COUNT = 5;
    private static final int EVENT_RING_CAPACITY = 1 << 18;
    private static final int EVICTION_LENGTH = 48 << 20;

    @Spec
    private CommandSpec spec;

    @Option(names = "--group", defaultValue = "gateway-3", description = "The gateway or engine, such as engine-8.")
    private String groupName;

    @Override
    public Integer call() {
        Workload workload = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.TIDEMARK, Scenario.ORDINARY)
                .duration(TAPE_DURATION)
                .build());
        var factory = new StateMachineFactory(workload.exchange());
        int group = findGroup(factory.getLayout());
        var exchange = new LockstepExchange(factory, group);
        // A step without input adds no entry, and so no element.
        Map<Integer, Integer> orderCountsByOffset = new TreeMap<>();
        exchange.playWorkload(
                workload,
                ENTRY_INTERVAL_US,
                count -> orderCountsByOffset.put(exchange.getRecordedEntries().getLength(), count));
        List<Integer> orderCounts = List.copyOf(orderCountsByOffset.values());
        int lastIndex = orderCounts.size() - 1;
        int timedOrderCount = orderCounts.get(lastIndex) - orderCounts.get(lastIndex - TIMED_ENTRY_COUNT);
        List<InputLog.LogEntry> entries = exchange.getRecordedEntries()
                .encodeLogEntries(factory.getLayout().getGroupCount());
        for (int round = 0; round < ROUND_COUNT; round++) {
            long timeNs = timeLastEntries(factory, group, entries);
            spec.commandLine()
                    .getOut()
                    .printf(
                            "orders_per_entry=%d ns_per_order=%d%n",
                            timedOrderCount / TIMED_ENTRY_COUNT, timeNs / timedOrderCount);
        }
        return ExitCode.OK;
    }

    private int findGroup(GroupLayout layout) {
        return IntStream.concat(layout.listGroups(Role.GATEWAY), layout.listGroups(Role.ENGINE))
                .filter(group -> layout.getGroupName(group).equals(groupName))
                .findFirst()
                .orElseThrow(
                        () -> new InvalidInputException("--group " + groupName + " is not a gateway or an engine"));
    }

    private static long timeLastEntries(StateMachineFactory factory, int group, List<InputLog.LogEntry> entries) {
        var ring = new EventRing(EVENT_RING_CAPACITY);
        int groupCount = factory.getLayout().getGroupCount();
        var state = new ReplicatedState<>(
                groupCount, outbox -> factory.createStateMachine(group, outbox, ring::appendEvent));
        var evictionBuffer = new HeapBuffer(new byte[EVICTION_LENGTH]);
        long timeNs = 0;
        for (int index = 0; index < entries.size(); index++) {
            boolean isTimed = index >= entries.size() - TIMED_ENTRY_COUNT;
            evictionBuffer.prefetchRange(0, isTimed ? EVICTION_LENGTH : 0);
            // A node has just copied the entry that it applies, so that alone is in the cache.
            var entry = new HeapBuffer(entries.get(index).bytes().clone());
            long startNs = System.nanoTime();
            state.applyEntry(entry, 0, entry.capacity());
            timeNs += isTimed ? System.nanoTime() - startNs : 0;
            ChannelState channels = state.getChannels();
            for (int peer = 0; peer < groupCount; peer++) {
                channels.applyAcknowledgement(peer, channels.getSentPosition(peer), /* isStalled= */ false);
            }
        }
        return timeNs;
    }
}
