package io.tidemark.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.store.CommittedLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaTest {
    private SequenceCluster cluster = new SequenceCluster(config -> config);

    /** They are 15,000 bytes of input, and an entry takes 8 KiB. */
    @Test
    void waitingCommandsShareEntries() {
        long entryCount = cluster.getCounters(0).appliedEntryCount();
        for (int index = 0; index < 1000; index++) {
            cluster.sendMessages(0, 1, 1, 8);
        }
        cluster.runForMs(10_000);

        assertThat(cluster.getMachine(0).sentCounts[1]).isEqualTo(1000);
        assertThat(cluster.getCounters(0).appliedEntryCount()).isEqualTo(entryCount + 2);
    }

    @Test
    void backPressureRefusesCommandsWithoutLosingAcceptedOnes() {
        var command = SequenceMachine.createSendCommand(1, 1, 8);
        int acceptedCount = 0;
        while (acceptedCount < 100_000 && cluster.submitCommand(0, command)) {
            acceptedCount++;
        }
        cluster.runForMs(1000);

        assertThat(acceptedCount).isBetween(60_000, 80_000);
        assertThat(cluster.getMachine(0).sentCounts[1]).isEqualTo(acceptedCount);
        assertThat(cluster.submitCommand(0, command)).isTrue();
    }

    @Test
    void deadlineCostsOneEntryAndIsMetOnTime() {
        long entryCount = cluster.getCounters(0).appliedEntryCount();
        cluster.submitCommand(0, SequenceMachine.createTimerCommand(MILLISECONDS.toNanos(500)));

        cluster.runForMs(499);
        assertThat(cluster.getMachine(0).expiredTimerCount).isZero();
        cluster.runForMs(5);
        assertThat(cluster.getMachine(0).expiredTimerCount).isOne();
        assertThat(cluster.getCounters(0).appliedEntryCount()).isEqualTo(entryCount + 2);
    }

    @Test
    void deadlineSurvivesLeaderChange() {
        cluster.submitCommand(0, SequenceMachine.createTimerCommand(MILLISECONDS.toNanos(500)));
        cluster.runForMs(10);
        cluster.waitForLeader(0).crashProcess();

        SequenceMachine successor = cluster.getMachine(0);
        assertThat(successor.expiredTimerCount).isZero();
        cluster.waitUntil(() -> successor.expiredTimerCount == 1, 510);
    }

    @Test
    void readBarrierFollowsEarlierCommands() {
        Replica<SequenceMachine> leader = cluster.waitForLeader(0).getReplica();
        List<String> reads = new ArrayList<>();
        cluster.sendMessages(0, 1, 7, 8);
        leader.addReadBarrier(isCurrent -> reads.add(isCurrent + " " + leader.getStateMachine().sentCounts[1]));
        cluster.runForMs(100);

        assertThat(reads).containsExactly("true 7");
    }

    @Test
    void readBarrierFollowsCommandsThatFillSeveralEntries() {
        Replica<SequenceMachine> leader = cluster.waitForLeader(0).getReplica();
        List<Long> reads = new ArrayList<>();

        for (int i = 0; i < 50_000; i++) {
            cluster.sendMessages(0, 1, 1, 8);
        }
        leader.addReadBarrier(isCurrent -> reads.add(leader.getStateMachine().sentCounts[1]));
        cluster.runForMs(1000);

        assertThat(reads).containsExactly(50_000L);
    }

    @Test
    void isolatedLeaderFailsReadBarrierAndReportsLossOfLeadership() {
        var leader = cluster.waitForLeader(0);
        List<String> events = new ArrayList<>();
        leader.getReplica().setLeadershipListener(isLeader -> events.add("isLeader " + isLeader));
        cluster.simulation.getNetwork().isolateNode(leader.getId());
        leader.getReplica().addReadBarrier(isCurrent -> events.add("isCurrent " + isCurrent));
        cluster.runForMs(5000);

        assertThat(events).containsExactly("isCurrent false", "isLeader false");
        assertThat(leader.getReplica().addReadBarrier(isCurrent -> {})).isFalse();
    }

    @Test
    void handoverMovesLeadership() {
        var leader = cluster.waitForLeader(0);
        leader.getReplica().startHandover();
        leader.wakeUp();
        cluster.runForMs(50);

        assertThat(leader.getReplica().isLeader()).isFalse();
        assertThat(cluster.simulation.findLeader(0)).isPresent();
    }

    @Test
    void replayOfDataDirectoryReproducesStateAndMessages() throws IOException {
        cluster.sendMessages(0, 2, 2, 8);
        cluster.sendMessages(1, 0, 5, 8);
        cluster.runForMs(10);
        cluster.sendMessages(0, 1, 1, 8);
        cluster.runForMs(2000);

        List<Integer> destinations = new ArrayList<>();
        var replayer = new LogReplayer<>(
                new CommittedLogReader(cluster.waitForLeader(0).getDisk()),
                SequenceMachine.GROUP_COUNT,
                SequenceMachine::new,
                (group, buffer, offset, length) -> destinations.add(group));
        long entryCount = 0;
        while (replayer.applyNextEntry()) {
            entryCount++;
        }

        assertThat(entryCount).isEqualTo(cluster.getCounters(0).appliedEntryCount());
        assertThat(destinations).containsExactly(2, 2, 1);
        assertThat(replayer.getStateMachine().historyHash).isEqualTo(cluster.getMachine(0).historyHash);
    }
}
