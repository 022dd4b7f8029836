package io.tidemark.simulation.siteloss;

import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.recovery.checkpoint.Checkpoint;
import io.tidemark.recovery.checkpoint.StateFactory;
import io.tidemark.recovery.checkpoint.StoredLog;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.replication.simulated.SimulatedDisk;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Copies one to three replicas of each group, each group at another time and amid the faults, and recovers a cluster from the copies. That covers
 * a backup, a standby and survivors alike. The first cluster does not notice.
 */
public final class SiteLossCheck {
    /** One entry's commit, and what the clients had by then. */
    private record Commit(int group, long index, int eventCount, long timeNs) {}

    /** The state of all groups at one instant. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record GlobalState(long[] indexes, int eventCount, long timeNs) {}

    private final SimulatedExchange exchange;
    private final GroupLayout layout;
    private final List<Call> calls;
    private final SplittableRandom random;
    private final List<Commit> commits = new ArrayList<>();
    private final Map<Integer, List<StoredLog>> copiesByGroup = new TreeMap<>();
    // By group, the range of indexes at which the copies must yield its state.
    private final long[] firstIndexes;
    private final long[] lastIndexes;
    private boolean hasDamagedCopy;

    /** {@code exchange} must not have started. */
    public SiteLossCheck(SimulatedExchange exchange, List<Call> calls) {
        this.exchange = exchange;
        this.calls = calls;
        layout = exchange.getLayout();
        firstIndexes = new long[layout.getGroupCount()];
        lastIndexes = new long[layout.getGroupCount()];
        random = new SplittableRandom(~exchange.getConfig().seed());
        exchange.addCommitListener((group, buffer, offset, length) -> commits.add(new Commit(
                group,
                exchange.getAppliedIndex(group),
                exchange.getEvents().size(),
                getScheduler().nanoTime())));
    }

    /** Returns the phase of {@code phaseCount} in which to call {@link #scheduleCopies}. */
    public int drawPhase(int phaseCount) {
        return random.nextInt(phaseCount);
    }

    public void scheduleCopies(long durationNs) {
        long startNs = random.nextLong(durationNs);
        long spreadNs = 1 + (random.nextBoolean() ? 0 : random.nextLong(durationNs - startNs));
        int survivorCount = random.nextInt(1, ReplicaIds.REPLICA_COUNT + 1);
        IntStream.range(0, layout.getGroupCount())
                .forEach(group -> getScheduler()
                        .schedule(startNs + random.nextLong(spreadNs), () -> copyGroup(group, survivorCount)));
    }

    /** Returns the outcome, for the counts of a sweep. */
    public String verifyRecovery() {
        if (hasDamagedCopy) {
            return "site losses with a damaged survivor";
        }
        GlobalState last = findLastInstant();
        boolean isInstantRetained = IntStream.range(0, lastIndexes.length)
                .allMatch(group -> lastIndexes[group] > 0 && last.indexes[group] >= firstIndexes[group]);
        Checkpoint checkpoint;
        try {
            checkpoint = Checkpoint.find(createFactory(exchange), this::listCopies);
        } catch (IOException error) {
            Invariant.check(
                    !isInstantRetained, "copies that share an instant have a checkpoint, but " + error.getMessage());
            return "site losses without a checkpoint";
        }
        GlobalState instant = isInstantRetained ? last : new GlobalState(new long[lastIndexes.length], 0, 0);
        for (int group = 0; group < lastIndexes.length; group++) {
            Invariant.check(
                    checkpoint.getIndex(group) >= instant.indexes[group],
                    "the checkpoint has every instant that all copies reach",
                    checkpoint.getIndex(group),
                    instant.indexes[group]);
        }
        try {
            return new RecoveredExchangeCheck(exchange, calls, instant.eventCount, instant.timeNs)
                    .verifyRecovery(
                            checkpoint,
                            group -> listCopies(group).stream()
                                    .map(StoredLog::disk)
                                    .toList());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Three undamaged replicas must yield every committed entry, whether a record marks it or not. */
    private void copyGroup(int group, int survivorCount) {
        List<? extends SimulatedNode<?>> nodes = exchange.getCluster().getGroupNodes(group);
        List<StoredLog> copies = new ArrayList<>();
        int firstReplica = random.nextInt(nodes.size());
        for (int index = 0; index < survivorCount; index++) {
            int replica = (firstReplica + index) % nodes.size();
            Disk copy = copyDisk(nodes.get(replica).openLogView());
            copies.add(StoredLog.createForReplica(copy, replica));
            try {
                var reader = new CommittedLogReader(copy);
                firstIndexes[group] = Math.max(firstIndexes[group], reader.getSnapshotIndex());
                lastIndexes[group] = Math.max(lastIndexes[group], reader.getCommitIndex());
            } catch (IOException damagedLog) {
                hasDamagedCopy = true;
            }
        }
        if (survivorCount == nodes.size()
                && nodes.stream().flatMap(node -> node.listDisks().stream()).noneMatch(SimulatedDisk::wasDamaged)) {
            lastIndexes[group] = Math.max(lastIndexes[group], exchange.getAppliedIndex(group));
        }
        copiesByGroup.put(group, copies);
    }

    /** Returns the last instant at which no group had committed more than {@code lastIndexes}. */
    private GlobalState findLastInstant() {
        long[] indexes = new long[lastIndexes.length];
        Commit last = new Commit(0, 0, 0, 0);
        for (Commit commit : commits) {
            if (commit.index > lastIndexes[commit.group]) {
                break;
            }
            indexes[commit.group] = commit.index;
            last = commit;
        }
        return new GlobalState(indexes, last.eventCount, last.timeNs);
    }

    static StateFactory createFactory(SimulatedExchange exchange) {
        GroupLayout layout = exchange.getLayout();
        var policy = exchange.getConfig().policy();
        return new StateFactory(
                exchange.getOpeningBooks(),
                layout,
                new OpeningAllocation(exchange.getOpeningBooks(), layout, policy),
                policy,
                (group, listener) -> PredecessorFactory.NONE);
    }

    private List<StoredLog> listCopies(int group) {
        return Objects.requireNonNull(copiesByGroup.get(group));
    }

    private Disk copyDisk(Disk source) {
        var copy = new SimulatedDisk(new Scheduler(), random.split());
        try {
            for (String name : source.listFiles()) {
                try (DiskFile file = source.openReadOnlyFile(name)) {
                    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
                    file.read(0, content);
                    RecoveredExchangeCheck.writeFile(copy, name, content.array());
                }
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return copy;
    }

    private Scheduler getScheduler() {
        return exchange.getCluster().getScheduler();
    }
}
