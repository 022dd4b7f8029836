package io.tidemark.replication.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.Replica;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.replication.simulated.FaultInjector;
import io.tidemark.replication.simulated.SimulatedFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random overlapping faults on one group. The seed chooses the configuration, the network, the load and a subset of the
 * faults. Select seeds with {@code -DfirstSeed=N -DseedCount=N}.
 */
class RaftSimulationTest {
    private static final int STEP_COUNT = 3000;
    private static final int SLOW_HOST_PERIOD = 400;

    @Test
    void committedEntriesSurviveAllFaultsAndGroupRecovers() {
        runSeeds(50, /* isMembershipVolatile= */ false);
    }

    /** Most faults now outlast the exclusion delay, and slow hosts make leaders hand over. */
    @Test
    void committedEntriesSurviveAllFaultsWithExclusionsAndSlowHosts() {
        runSeeds(50, /* isMembershipVolatile= */ true);
    }

    /** Three groups share three processes, whose write-ahead logs wrap around and fill up. */
    @Test
    void committedEntriesSurviveAllFaultsOfSharedProcesses() {
        runSeeds(30, seed -> new Run(seed, seed % 3 == 0, /* sharesProcesses= */ true));
    }

    /** Followers skip to snapshots, and leaders that get none save their own. */
    @Test
    void committedEntriesSurviveAllFaultsWithSlowApplies() {
        runSeeds(20, seed -> {
            var run = new Run(seed, /* isMembershipVolatile= */ false, /* sharesProcesses= */ seed % 2 == 0);
            run.slowDownApplies();
            return run;
        });
    }

    /** The final replay of each disk verifies the copied files. */
    @Test
    void committedEntriesSurviveAllFaultsDuringRepairsOfOldSegments() {
        runSeeds(20, seed -> {
            var run = new Run(seed, /* isMembershipVolatile= */ false, /* sharesProcesses= */ seed % 2 == 0);
            run.scheduleHistoryRepair();
            return run;
        });
    }

    /** Most of the retained log has no index, so a follower that is behind it needs a snapshot. A repair ends at a random snapshot. */
    @Test
    void committedEntriesSurviveAllFaultsWithAShortActiveLog() {
        runSeeds(20, seed -> {
            var run = new Run(seed, /* isMembershipVolatile= */ seed % 3 == 0, /* sharesProcesses= */ seed % 2 == 0);
            run.group.config.setMinActiveBytes(LogConfig.MIN_RETENTION_BYTES);
            run.schedulePartialRepair();
            return run;
        });
    }

    private static void runSeeds(int defaultSeedCount, boolean isMembershipVolatile) {
        runSeeds(defaultSeedCount, seed -> new Run(seed, isMembershipVolatile, /* sharesProcesses= */ false));
    }

    private static void runSeeds(int defaultSeedCount, LongFunction<Run> runFactory) {
        long firstSeed = Long.getLong("firstSeed", 0);
        LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", defaultSeedCount))
                .parallel()
                .forEach(seed -> {
                    try {
                        runFactory.apply(seed).execute();
                    } catch (IOException | RuntimeException | AssertionError e) {
                        throw new AssertionError("seed " + seed + " failed: " + e, e);
                    }
                });
    }

    private static final class Run {
        private final SplittableRandom random;
        private final RaftGroup group;
        private final int largeCommandPeriod;
        private final boolean isMembershipVolatile;

        Run(long seed, boolean isMembershipVolatile, boolean sharesProcesses) {
            this.isMembershipVolatile = isMembershipVolatile;
            random = new SplittableRandom(seed);
            LogConfig.Builder config = LogConfig.builder()
                    .setRetentionBytes((long) LogConfig.MIN_RETENTION_BYTES << random.nextInt(10))
                    .setElectionTimeoutNs(MILLISECONDS.toNanos(random.nextBoolean() ? 350 : 70))
                    .setPipelineDepth(1 << random.nextInt(5))
                    .setBatchesFollowerApplies(sharesProcesses)
                    .setStandbyLazy(random.nextInt(4) > 0)
                    .setPreferredLeader(random.nextInt(ReplicaIds.REPLICA_COUNT));
            if (isMembershipVolatile) {
                config.setElectionTimeoutNs(MILLISECONDS.toNanos(70))
                        .setExclusionDelayNs(MILLISECONDS.toNanos(30 + random.nextInt(70)));
            }
            group = new RaftGroup(
                    seed, config, random.nextInt(8) == 0 ? random.nextInt(150_000) : 0, sharesProcesses ? 3 : 1);
            if (sharesProcesses) {
                group.cluster.shareProcesses(ReplicaIds.REPLICA_COUNT, (32L << 10) << random.nextInt(5));
            }
            group.cluster.getNetwork().setLatency(random.nextLong(2_000_000), 1L << random.nextInt(10, 24));
            largeCommandPeriod = 1 << random.nextInt(4, 16);
        }

        void execute() throws IOException {
            group.cluster.startStoppedNodes();
            runFaults();
            checkRecovery();
            checkProgressDespiteOneFaultyReplica();
        }

        void slowDownApplies() {
            group.config.setBatchesFollowerApplies(true);
            for (var node : group.cluster.getNodes()) {
                node.getDisk().setApplyLatency(random.nextLong(MILLISECONDS.toNanos(1L << random.nextInt(8, 14))));
            }
        }

        void scheduleHistoryRepair() {
            var node = group.getNode(random.nextInt(ReplicaIds.REPLICA_COUNT));
            if (node.isRunning()) {
                node.getReplica().requestHistoryRepair(Long.MAX_VALUE);
            }
            group.cluster
                    .getScheduler()
                    .schedule(random.nextLong(MILLISECONDS.toNanos(200)), this::scheduleHistoryRepair);
        }

        void schedulePartialRepair() {
            var node = group.getNode(random.nextInt(ReplicaIds.REPLICA_COUNT));
            try {
                List<Long> indexes = CommittedLogReader.listSnapshotIndexes(node.getDisk());
                if (node.isRunning() && !indexes.isEmpty()) {
                    node.getReplica().requestHistoryRepair(indexes.get(random.nextInt(indexes.size())));
                }
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            group.cluster
                    .getScheduler()
                    .schedule(random.nextLong(MILLISECONDS.toNanos(200)), this::schedulePartialRepair);
        }

        private void runFaults() {
            var injector = new FaultInjector(group.cluster, random.split(), description -> {});
            List<SimulatedFault> faults = random.ints(random.nextInt(2, 12), 0, SimulatedFault.values().length)
                    .mapToObj(List.of(SimulatedFault.values())::get)
                    .toList();
            int faultPeriod = 1 << random.nextInt(2, 7);
            int durationBitCount = random.nextInt(5, 12);
            for (int step = 0; step < STEP_COUNT; step++) {
                boolean isLarge = random.nextInt(largeCommandPeriod) == 0;
                group.submitCommand(random.nextInt(Long.BYTES, isLarge ? Replica.MAX_COMMAND_LENGTH : 600));
                if (random.nextInt(faultPeriod) == 0) {
                    long durationNs = random.nextLong(MILLISECONDS.toNanos(2L << random.nextInt(durationBitCount)));
                    injector.injectFault(faults.get(random.nextInt(faults.size())), 0, durationNs);
                }
                if (isMembershipVolatile && random.nextInt(SLOW_HOST_PERIOD) == 0) {
                    slowDownHost(random.nextInt(2 * ReplicaIds.REPLICA_COUNT));
                }
                group.cluster.getScheduler().runFor(random.nextLong(1L << random.nextInt(18, 25)));
            }
            slowDownHost(LogConfig.NO_REPLICA);
            injector.healFaults();
            group.cluster.getNodes().forEach(node -> node.getDisk().resetApplyLatency());
        }

        /** Restores the speed of all other hosts. */
        private void slowDownHost(int slowReplica) {
            for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
                group.cluster.getNetwork().setSendDelay(replica, replica == slowReplica ? MILLISECONDS.toNanos(20) : 0);
            }
        }

        private void checkRecovery() throws IOException {
            // A disk error from before the healing may still stop its replica.
            group.runForMs(1000);
            group.cluster.startStoppedNodes();
            group.waitForConvergence();
            // The leadership may return to the preferred replica, whose first entry also needs time to be readable.
            int entryCount = group.getCommittedEntryCount();
            group.runForMs(1000);
            if (group.getCommittedEntryCount() != entryCount) {
                for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
                    assertThat(group.replayDisk(replica)).isGreaterThanOrEqualTo(entryCount);
                }
                group.runForMs(1000);
            }
            for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
                assertThat(group.getNode(replica).getStorageFailure()).isNull();
                assertThat(group.replayDisk(replica)).isEqualTo(group.getCommittedEntryCount());
            }
        }

        private void checkProgressDespiteOneFaultyReplica() {
            List<SimulatedFault> faults = List.of(
                    SimulatedFault.CRASH,
                    SimulatedFault.POWER_LOSS,
                    SimulatedFault.PAUSE,
                    SimulatedFault.ISOLATION,
                    SimulatedFault.ONE_WAY_PARTITION,
                    SimulatedFault.SLOW_DISK);
            new FaultInjector(group.cluster, random.split(), description -> {})
                    .injectFault(faults.get(random.nextInt(faults.size())), 0, TimeUnit.HOURS.toNanos(1));
            for (int round = 0; round < 5; round++) {
                assertThat(group.commitCommand())
                        .as("milliseconds until a commit")
                        .isLessThan(1000);
                group.runForMs(300);
            }
        }
    }
}
