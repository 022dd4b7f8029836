package io.tidemark.replication.log.raft;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers that acknowledge entries but deliver no snapshot, under 500 kB/s of entries. Replica 0 leads at the start. */
class DiskBudgetTest {
    private static final int RETENTION_BYTES = 4 << 20;
    private static final long SLOW_APPLY_NS = MILLISECONDS.toNanos(400);

    private final RaftGroup group = RaftGroup.startGroup(
            LogConfig.builder().setRetentionBytes(RETENTION_BYTES).setBatchesFollowerApplies(true));
    private final SimulatedNode<HashChainMachine> first = group.getNode(0);
    private final SimulatedNode<HashChainMachine> second = group.getNode(1);
    private final SimulatedNode<HashChainMachine> third = group.getNode(2);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void slowFollowerFillsNoDiskAndCausesNoElection(int replica) {
        long term = group.getTerm();
        makeStandby(group.getNode(replica));
        group.getNode(replica).getDisk().setApplyLatency(SLOW_APPLY_NS);

        runLoadWithinBudget(List.of(first, second, third));

        assertThat(group.getTerm()).isEqualTo(term);
    }

    @Test
    void followerThatStopsAfterItsAssignmentIsReplaced() {
        long term = group.getTerm();
        makeStandby(third);
        while (third.getDisk().listFiles().stream().noneMatch(name -> name.startsWith("snapshot-"))) {
            group.runLoad(1, 1000);
        }
        third.getDisk().setApplyLatency(HOURS.toNanos(1));

        runLoadWithinBudget(List.of(first, second));

        assertThat(group.getTerm()).isEqualTo(term);
    }

    @Test
    void leaderSavesItsOwnSnapshotIfBothFollowersLag() {
        List.of(second, third).forEach(node -> node.getDisk().setApplyLatency(SLOW_APPLY_NS));

        runLoadWithinBudget(List.of(first, second, third));

        assertThat(group.commitCommand()).isLessThan(100);
        List.of(second, third).forEach(node -> node.getDisk().resetApplyLatency());
        group.waitForConvergence();
    }

    @Test
    void leaderKeepsItsBudgetWithOneDeadFollowerAndOneThatDoesNotApply() {
        second.crashProcess();
        third.getDisk().setApplyLatency(HOURS.toNanos(1));

        runLoadWithinBudget(List.of(first));

        assertThat(group.commitCommand()).isLessThan(100);
    }

    /** Each copy of 8 MB takes seconds, in which the log exceeds a budget of 256 KiB. */
    @Test
    void slowSnapshotCopyCostsOnlyAHandover() {
        var slowGroup = new RaftGroup(
                1, LogConfig.builder().setRetentionBytes(256 << 10).setBatchesFollowerApplies(true), 8_000_000);
        slowGroup.cluster.startStoppedNodes();
        slowGroup.waitForConvergence();
        long term = slowGroup.getTerm();
        slowGroup
                .cluster
                .getNodes()
                .forEach(node -> node.getDisk().setLatency(MILLISECONDS.toNanos(15), MILLISECONDS.toNanos(15)));

        int maxOutageMs = 0;
        for (int count = 0; count < 400; count++) {
            slowGroup.submitCommand(10_000);
            maxOutageMs = Math.max(maxOutageMs, slowGroup.commitCommand());
        }

        assertThat(slowGroup.getTerm()).isGreaterThan(term);
        assertThat(maxOutageMs).isLessThan(200);
    }

    private static void makeStandby(SimulatedNode<HashChainMachine> node) {
        node.getDisk().setLatency(MILLISECONDS.toNanos(2), MILLISECONDS.toNanos(2));
    }

    private void runLoadWithinBudget(List<SimulatedNode<HashChainMachine>> nodes) {
        for (int elapsedMs = 0; elapsedMs < 40_000; elapsedMs += 10) {
            group.submitCommand(5000);
            group.runForMs(10);
            assertThat(nodes)
                    .allSatisfy(node -> assertThat(node.getDisk().getUsedBytes() - RaftGroup.LOG_CAPACITY)
                            .isLessThan(2L * RETENTION_BYTES));
        }
    }
}
