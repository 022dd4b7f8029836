package io.tidemark.replication.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.LogFactory;
import io.tidemark.replication.LogReplayer;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaConfig;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** Three simulated replicas on {@link RaftLog}. A lost or changed committed entry fails the step that applies it. */
public final class RaftGroup {
    /** That of a real node with one replica. */
    static final long LOG_CAPACITY = 4 << 20;

    public final SimulatedCluster<HashChainMachine> cluster;
    final LogConfig.Builder config;
    private final Map<Integer, List<Long>> expectedHashesByGroup = new HashMap<>();
    private final int snapshotPaddingLength;
    private final UnsafeBuffer command = new UnsafeBuffer(new byte[Replica.MAX_COMMAND_LENGTH]);
    private long lastCommandId;

    /** Creates stopped nodes. Each process reads {@code config} when it starts. */
    RaftGroup(long seed, LogConfig.Builder config, int snapshotPaddingLength) {
        this(seed, config, snapshotPaddingLength, 1);
    }

    /** The further groups run the same load and the same check of committed entries, so that they can share processes. */
    RaftGroup(long seed, LogConfig.Builder config, int snapshotPaddingLength, int groupCount) {
        this.config = config.setBufferBytes(LogConfig.MIN_BUFFER_BYTES);
        this.snapshotPaddingLength = snapshotPaddingLength;
        new SplittableRandom(seed).nextBytes(command.byteArray());
        cluster = new SimulatedCluster<>(
                seed,
                groupCount,
                (node, environment) -> new Replica<>(
                        ReplicaConfig.createDefault(node, groupCount, LogFactory.fromConfig(config.build())),
                        outbox -> createMachine(ReplicaIds.getGroup(node)),
                        environment));
    }

    /** Returns a group whose replicas have all recovered. */
    public static RaftGroup startGroup(LogConfig.Builder config) {
        var group = new RaftGroup(1, config, 150_000);
        group.cluster.setLogCapacity(LOG_CAPACITY);
        group.cluster.startStoppedNodes();
        group.waitForConvergence();
        return group;
    }

    public SimulatedNode<HashChainMachine> getNode(int replica) {
        return cluster.getNodes().get(replica);
    }

    public SimulatedNode<HashChainMachine> getLeader() {
        return cluster.findLeader(0).orElseThrow();
    }

    public boolean hasLeader() {
        return cluster.findLeader(0).isPresent();
    }

    public long getTerm() {
        return getLeader().getReplica().getCounters().term();
    }

    /** Submits a new command to every replica that believes it leads. */
    public void submitCommand(int length) {
        for (var node : cluster.getNodes()) {
            if (node.isRunning() && !node.isPaused() && node.getReplica().isLeader()) {
                command.putLong(length - Long.BYTES, ++lastCommandId);
                node.getReplica().submit(command, 0, length);
                node.wakeUp();
            }
        }
    }

    /** Submits one command per millisecond. */
    public void runLoad(int durationMs, int commandLength) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            submitCommand(commandLength);
            runForMs(1);
        }
    }

    /** Submits a command every millisecond until one of them is applied, and returns the milliseconds that took. */
    public int commitCommand() {
        long previousCommandId = lastCommandId;
        int elapsedMs = 0;
        for (; !isAppliedBeyond(previousCommandId); elapsedMs++) {
            assertThat(elapsedMs).as("milliseconds without a commit").isLessThan(10_000);
            runLoad(1, Long.BYTES);
        }
        return elapsedMs;
    }

    /** Commits a command, and waits until all running replicas have recovered and applied every entry. */
    public void waitForConvergence() {
        commitCommand();
        waitUntil(() -> cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .allMatch(node -> !node.getReplica().isRecovering()
                        && node.getReplica().getStateMachine().entryCount
                                == getExpectedHashes(ReplicaIds.getGroup(node.getId()))
                                        .size()));
    }

    int getCommittedEntryCount() {
        return getExpectedHashes(0).size();
    }

    /** Replays a node's files through the offline reader, and returns the number of entries in the resulting state. */
    long replayDisk(int replica) throws IOException {
        var replayer = new LogReplayer<>(
                new CommittedLogReader(getNode(replica).getDisk()),
                cluster.getGroupCount(),
                outbox -> createMachine(0),
                (group, buffer, offset, length) -> {});
        while (replayer.applyNextEntry()) {
            // The machine checks each entry.
        }
        return replayer.getStateMachine().entryCount;
    }

    public void runForMs(long durationMs) {
        cluster.getScheduler().runFor(MILLISECONDS.toNanos(durationMs));
    }

    void waitUntil(BooleanSupplier condition) {
        assertThat(cluster.getScheduler().runUntil(condition, MILLISECONDS.toNanos(20_000)))
                .as("condition holds within 20 s")
                .isTrue();
    }

    private boolean isAppliedBeyond(long commandId) {
        return cluster.getGroupNodes(0).stream()
                .anyMatch(node -> node.isRunning() && node.getReplica().getStateMachine().lastCommandId > commandId);
    }

    private List<Long> getExpectedHashes(int group) {
        return expectedHashesByGroup.computeIfAbsent(group, key -> new ArrayList<>());
    }

    private HashChainMachine createMachine(int group) {
        return new HashChainMachine(getExpectedHashes(group), snapshotPaddingLength);
    }
}
