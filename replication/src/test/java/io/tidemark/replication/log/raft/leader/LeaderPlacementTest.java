package io.tidemark.replication.log.raft.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.raft.RaftGroup;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Handovers that no operator requests, in simulated time. Replica 0 is preferred, and leads at the start of each test. */
public class LeaderPlacementTest {
    public enum Slowdown {
        NETWORK,
        DISK,
        CPU
    }

    private final RaftGroup group = RaftGroup.startGroup(LogConfig.builder());

    /** The leader of each term so far. */
    private final List<Integer> leaders = new ArrayList<>(List.of(0));

    private long term = group.getTerm();

    @ParameterizedTest
    @EnumSource
    void slowLeaderHandsOverOnceAndLeadershipReturnsAfterwards(Slowdown slowdown) {
        runLoad(2000);
        setSlow(slowdown, 0, true);
        runLoad(1000);
        assertThat(leaders).hasSize(2).doesNotHaveDuplicates();

        runLoad(40_000);
        assertThat(leaders).hasSize(2);
        assertThat(group.commitCommand()).isLessThan(4);

        setSlow(slowdown, 0, false);
        runLoad(12_000);
        assertThat(leaders).hasSize(3).endsWith(0);
    }

    @ParameterizedTest
    @EnumSource
    void slowdownOfAllHostsCausesNoHandover(Slowdown slowdown) {
        for (int durationMs : new int[] {50, 300, 1000, 10_000}) {
            runLoad(3000);
            group.cluster.getNodes().forEach(node -> setSlow(slowdown, node.getId(), true));
            runLoad(durationMs);
            group.cluster.getNodes().forEach(node -> setSlow(slowdown, node.getId(), false));
        }
        runLoad(3000);

        assertThat(leaders).containsExactly(0);
    }

    @ParameterizedTest
    @EnumSource
    void slowFollowerCausesNoHandover(Slowdown slowdown) {
        setSlow(slowdown, 1, true);
        runLoad(10_000);

        assertThat(leaders).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void preferredSurvivorLeadsWithinASecondOfAFailover(int successor) {
        RaftGroup orderedGroup = RaftGroup.startGroup(LogConfig.builder().setSuccessorOffset(successor));
        orderedGroup.runLoad(1000, 100);
        orderedGroup.cluster.getNetwork().blockLink(0, successor);
        orderedGroup.runLoad(20, 100);

        orderedGroup.getLeader().losePower();
        orderedGroup.runLoad(200, 100);
        assertThat(orderedGroup.getLeader().getId()).isNotEqualTo(successor);
        orderedGroup.runLoad(600, 100);

        assertThat(orderedGroup.getLeader().getId()).isEqualTo(successor);
        assertThat(orderedGroup.getLeader().getReplica().getOutage(0).getDurationNs())
                .isGreaterThan(MILLISECONDS.toNanos(100));
    }

    @ParameterizedTest
    @EnumSource(names = {"DISK", "CPU"})
    void winnerOfAFailoverDoesNotHandOverToASlowSurvivor(Slowdown slowdown) {
        setSlow(slowdown, 1, true);
        runLoad(3000);
        group.cluster.getNetwork().blockLink(0, 1);
        runLoad(20);

        group.getLeader().losePower();
        runLoad(5000);

        assertThat(leaders).containsExactly(0, 2);
    }

    /** Its handover expires before its entries commit, but its late heartbeats prevent an election. */
    @ParameterizedTest
    @ValueSource(ints = {300, 600})
    void starvedLeaderThatCannotCompleteAHandoverResigns(int maxCpuWaitMs) {
        runLoad(2000);
        for (int step = 1; step <= 10; step++) {
            group.getNode(0).setMaxCpuWait(MILLISECONDS.toNanos(maxCpuWaitMs) * step / 10);
            runLoad(100);
        }
        runLoad(2000);

        assertThat(leaders).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void slowLinkToOneFollowerCausesNoHandover() {
        group.cluster.getNetwork().setLinkDelay(0, 1, MILLISECONDS.toNanos(20));
        runLoad(10_000);

        assertThat(leaders).containsExactly(0);
    }

    @Test
    void overloadedSharedDiskThatStallsReplicasInTurnCausesNoHandover() {
        var random = new SplittableRandom(1);
        group.cluster.getNodes().forEach(node -> node.getDisk().setLatency(10_000_000, 40_000_000));
        for (int step = 0; step < 600; step++) {
            runLoad(100);
            for (var node : group.cluster.getNodes()) {
                long maxLatencyNs = MILLISECONDS.toNanos(random.nextInt(8) == 0 ? 800 : 40);
                node.getDisk().setLatency(maxLatencyNs / 4, maxLatencyNs);
            }
        }

        assertThat(leaders).containsExactly(0);
    }

    @Test
    void shortStallsOfLeaderCauseNoHandover() {
        for (int stall = 0; stall < 20; stall++) {
            runLoad(500);
            group.getNode(0).pauseProcess();
            runLoad(50);
            group.getNode(0).resumeProcess();
        }

        assertThat(leaders).containsExactly(0);
    }

    @Test
    void hostThatIsSlowOnlyAsLeaderIsRetriedWithBackoff() {
        runLoad(120_000, leader -> setSlow(Slowdown.CPU, 0, leader.getId() == 0));

        assertThat(leaders.stream().filter(leader -> leader == 0)).hasSize(3);
    }

    @Test
    void loadThatSlowsEveryLeaderDoesNotRotateLeadershipContinuously() {
        runLoad(
                300_000,
                leader -> group.cluster
                        .getNodes()
                        .forEach(node -> setSlow(Slowdown.CPU, node.getId(), node.getId() == leader.getId())));

        assertThat(leaders).as("the leaders of five minutes").hasSizeLessThan(20);
    }

    @Test
    void slowLeaderHandsOverAlthoughBothFollowersDecline() {
        runLoad(1000);
        int slowReplica = group.getLeader().getId();
        group.cluster.getNodes().stream()
                .filter(node -> node.getId() != slowReplica)
                .forEach(node -> node.getReplica().setDeclinesLeadership(true));

        setSlow(Slowdown.DISK, slowReplica, true);
        runLoad(1500);

        assertThat(group.getLeader().getId()).isNotEqualTo(slowReplica);
    }

    @Test
    void noSlowLeaderStaysLongAfterRepeatedHandovers() {
        runLoad(
                260_000,
                leader -> group.cluster
                        .getNodes()
                        .forEach(node -> setSlow(Slowdown.CPU, node.getId(), node.getId() == leader.getId())));
        int slowReplica = group.getLeader().getId();
        group.cluster.getNodes().forEach(node -> setSlow(Slowdown.CPU, node.getId(), node.getId() == slowReplica));

        runLoad(63_000);

        assertThat(group.getLeader().getId()).isNotEqualTo(slowReplica);
    }

    @Test
    void leaderThatDeclinesHandsOverOnlyToFollowerThatDoesNot() {
        group.cluster.getNodes().forEach(node -> node.getReplica().setDeclinesLeadership(true));
        group.getNode(0).getReplica().setDeclinesLeadership(false);
        runLoad(500);
        group.getNode(0).getReplica().setDeclinesLeadership(true);
        runLoad(2000);
        assertThat(leaders).containsExactly(0);

        group.getNode(2).getReplica().setDeclinesLeadership(false);
        runLoad(300);
        assertThat(leaders).containsExactly(0, 2);
        runLoad(20_000);
        assertThat(leaders).containsExactly(0, 2);

        group.getNode(0).getReplica().setDeclinesLeadership(false);
        runLoad(12_000);
        assertThat(leaders).containsExactly(0, 2, 0);
    }

    @Test
    void leadershipReturnsToRestartedReplica() {
        group.getNode(0).crashProcess();
        runLoad(1000);
        group.getNode(0).startProcess();
        runLoad(8000);
        assertThat(leaders).hasSize(2);

        runLoad(4000);

        assertThat(leaders).hasSize(3).endsWith(0);
    }

    @Test
    void requestedHandoverHoldsForFiveMinutes() {
        group.getLeader().getReplica().startHandover();
        runLoad(100);
        group.runForMs(295_000);
        assertThat(group.getLeader().getId()).isNotZero();

        group.runForMs(20_000);

        assertThat(group.getLeader().getId()).isZero();
    }

    /** B524. */
    @ParameterizedTest
    @ValueSource(ints = {-28_800, 6, 28_800})
    void leaderWithASkewedClockHandsOverUntilItIsCorrected(int skewSeconds) {
        runLoad(2000);
        shiftWallClock(0, skewSeconds);
        runLoad(1000);
        assertThat(leaders).hasSize(2).doesNotHaveDuplicates();

        runLoad(30_000);
        assertThat(leaders).hasSize(2);
        assertThat(group.cluster.getNodes())
                .map(node -> Math.round(node.getReplica().getClockSkewUs() / 1e6))
                .containsExactly((long) skewSeconds, 0L, 0L);

        shiftWallClock(0, -skewSeconds);
        runLoad(12_000);
        assertThat(leaders).hasSize(3).endsWith(0);
    }

    @Test
    void leaderWithASkewedClockHandsOverAlthoughBothFollowersDecline() {
        for (int count = 0; count < 2; count++) {
            runLoad(1000);
            group.getLeader().getReplica().startHandover();
        }
        runLoad(1000);
        int skewedLeader = group.getLeader().getId();
        assertThat(leaders).hasSize(3).doesNotHaveDuplicates();

        shiftWallClock(skewedLeader, 60);
        runLoad(5000);

        assertThat(leaders).hasSize(4);
        assertThat(group.getLeader().getId()).isNotEqualTo(skewedLeader);
    }

    @ParameterizedTest
    @CsvSource({"4, 0, 0", "0, 60, 0", "60, 60, 60", "60, 0, -60"})
    void leaderStaysUnlessBothFollowersAgreeOnAnotherTime(int leaderSeconds, int firstSeconds, int secondSeconds) {
        shiftWallClock(0, leaderSeconds);
        runLoad(100);
        shiftWallClock(1, firstSeconds);
        shiftWallClock(2, secondSeconds);
        runLoad(15_000);

        assertThat(leaders).containsExactly(0);
    }

    @Test
    void probesThatWereQueuedDuringAPauseShowNoSkew() {
        runLoad(1000);
        group.getNode(1).pauseProcess();
        runLoad(10_000);
        group.getNode(1).resumeProcess();

        runLoad(
                1000,
                leader -> assertThat(group.getNode(1).getReplica().getClockSkewUs())
                        .isBetween(-500_000L, 500_000L));
    }

    private void shiftWallClock(int replica, int seconds) {
        group.getNode(replica).shiftClocks(0, SECONDS.toMicros(seconds));
    }

    private void setSlow(Slowdown slowdown, int replica, boolean isSlow) {
        SimulatedNode<?> node = group.getNode(replica);
        long delayNs = isSlow ? MILLISECONDS.toNanos(20) : 0;
        switch (slowdown) {
            case NETWORK -> group.cluster.getNetwork().setSendDelay(replica, delayNs);
            case DISK -> node.getDisk().setLatency(100_000 + delayNs / 2, 500_000 + delayNs / 2);
            case CPU -> node.setMaxCpuWait(delayNs);
        }
    }

    private void runLoad(int durationMs) {
        runLoad(durationMs, leader -> {});
    }

    private void runLoad(int durationMs, Consumer<SimulatedNode<?>> leaderAction) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
            group.submitCommand(100);
            group.runForMs(5);
            if (group.hasLeader()) {
                leaderAction.accept(group.getLeader());
                if (group.getTerm() != term) {
                    term = group.getTerm();
                    leaders.add(group.getLeader().getId());
                }
            }
        }
    }
}
