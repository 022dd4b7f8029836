package io.tidemark.replication.log.raft;

import static io.tidemark.replication.io.ReplicaIds.REPLICA_COUNT;

import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.raft.leader.LeaderPlacementTest.Slowdown;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three simulated hosts, each with one replica of every group. Their delays differ by factors of 1, 1.5 and 2, a leader waits twice as
 * long for its CPU as a follower, and each host has random bursts of longer delays (journal/leader-placement.md).
 */
final class NoisyHosts {
    private static final int STEP_MS = 10;
    private static final int MEAN_BURST_INTERVAL_MS = 8000;
    private static final long SLOWDOWN_NS = 20_000_000;

    private final List<Host> hosts = List.of(new Host(500_000), new Host(750_000), new Host(1_000_000));
    private final SplittableRandom random;
    private final RaftGroup groups;

    NoisyHosts(long seed, int groupCount) {
        random = new SplittableRandom(seed);
        groups = new RaftGroup(seed, LogConfig.builder(), 0, groupCount);
        for (int group = 0; group < groupCount; group++) {
            groups.config.setPreferredLeader(group % REPLICA_COUNT).setSuccessorOffset(1 + group / REPLICA_COUNT % 2);
            groups.cluster.getGroupNodes(group).forEach(SimulatedNode::startProcess);
        }
        groups.runForMs(1000);
    }

    void setSlowdown(int host, @Nullable Slowdown slowdown) {
        hosts.get(host).slowdown = slowdown;
    }

    void crashHost(int host) {
        groups.cluster.getNodes().stream()
                .filter(node -> ReplicaIds.getReplica(node.getId()) == host)
                .forEach(SimulatedNode::crashProcess);
    }

    void runLoad(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
            hosts.forEach(this::advanceBurst);
            groups.cluster.getNodes().stream().filter(SimulatedNode::isRunning).forEach(this::applyDelays);
            groups.submitCommand(100);
            groups.runForMs(STEP_MS);
        }
    }

    int[] countLeadersByHost() {
        int[] counts = new int[REPLICA_COUNT];
        for (int group = 0; group < groups.cluster.getGroupCount(); group++) {
            groups.cluster.findLeader(group).ifPresent(node -> counts[ReplicaIds.getReplica(node.getId())]++);
        }
        return counts;
    }

    /** Omits the first election of each group. */
    long countLeaderChanges() {
        return IntStream.range(0, groups.cluster.getGroupCount())
                .mapToLong(group -> groups.cluster
                                .getGroupNodes(group)
                                .get(0)
                                .getReplica()
                                .getCounters()
                                .leaderChangeCount()
                        - 1)
                .sum();
    }

    /** A burst multiplies a host's delays by up to 3 for up to 2 s, or by up to 10 for up to 400 ms. */
    private void advanceBurst(Host host) {
        host.remainingBurstMs -= STEP_MS;
        if (host.remainingBurstMs > 0) {
            return;
        }
        host.burstFactor = 1;
        if (random.nextInt(MEAN_BURST_INTERVAL_MS / STEP_MS) == 0) {
            boolean isLong = random.nextBoolean();
            host.burstFactor = random.nextDouble(1, isLong ? 3 : 10);
            host.remainingBurstMs = random.nextInt(isLong ? 2000 : 400);
        }
    }

    private void applyDelays(SimulatedNode<?> node) {
        Host host = hosts.get(ReplicaIds.getReplica(node.getId()));
        long delayNs = (long) (host.baseDelayNs * host.burstFactor);
        long syncNs = delayNs / 2 + host.getSlowdownNs(Slowdown.DISK);
        node.getDisk().setLatency(syncNs, syncNs + delayNs / 2);
        node.setMaxCpuWait((node.getReplica().isLeader() ? 2 : 1) * delayNs + host.getSlowdownNs(Slowdown.CPU));
        groups.cluster.getNetwork().setSendDelay(node.getId(), delayNs + host.getSlowdownNs(Slowdown.NETWORK));
    }

    private static final class Host {
        final long baseDelayNs;
        double burstFactor = 1;
        int remainingBurstMs;

        @Nullable
        Slowdown slowdown;

        Host(long baseDelayNs) {
            this.baseDelayNs = baseDelayNs;
        }

        long getSlowdownNs(Slowdown kind) {
            return slowdown == kind ? SLOWDOWN_NS : 0;
        }
    }
}
