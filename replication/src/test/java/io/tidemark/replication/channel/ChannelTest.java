package io.tidemark.replication.channel;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.replication.Replica;
import io.tidemark.replication.SequenceCluster;
import io.tidemark.replication.SequenceMachine;
import io.tidemark.replication.channel.packet.ChannelConfig;
import io.tidemark.replication.channel.packet.ChannelCounters;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.simulated.SimulatedNode;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChannelTest {
    private SequenceCluster cluster = new SequenceCluster(config -> config);

    @ParameterizedTest
    @CsvSource({"0,crash", "0,pause", "0,isolation", "1,crash", "1,pause", "1,isolation"})
    void trafficResumesWithoutTimeoutAfterElection(int group, String fault) {
        cluster.sendMessages(0, 1, 10, 8);
        cluster.runForMs(20);
        var leader = cluster.waitForLeader(group);
        switch (fault) {
            case "crash" -> leader.crashProcess();
            case "pause" -> leader.pauseProcess();
            default -> cluster.simulation.getNetwork().isolateNode(leader.getId());
        }
        cluster.waitUntil(
                () -> cluster.simulation.findLeader(group).orElse(leader).getId() != leader.getId(), 5000);

        cluster.sendMessages(0, 1, 10, 8);
        cluster.runForMs(10);
        assertThat(cluster.getMachine(1).receivedCounts[0]).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,true", "true,true"})
    void brokenLinkBetweenLeadersIsRelayedUntilItHeals(boolean blocksForward, boolean blocksBackward) {
        exchangeMessages(50);
        int leader = cluster.waitForLeader(0).getId();
        int peerLeader = cluster.waitForLeader(1).getId();
        if (blocksForward) {
            cluster.simulation.getNetwork().blockLink(leader, peerLeader);
        }
        if (blocksBackward) {
            cluster.simulation.getNetwork().blockLink(peerLeader, leader);
        }

        exchangeMessages(450);
        assertAllDelivered();
        exchangeMessages(3000);
        assertAllDelivered();

        cluster.simulation.healFaults();
        exchangeMessages(350);
        long relayedCount = countRelayedPackets();
        exchangeMessages(1000);
        assertAllDelivered();
        assertThat(countRelayedPackets()).isPositive().isEqualTo(relayedCount);
    }

    @ParameterizedTest
    @CsvSource({"1,crash", "2,crash", "1,pause", "2,pause"})
    void trafficMovesToTheOtherRelayWhenOneFails(int followerOffset, String fault) {
        var peerLeader = cluster.waitForLeader(1);
        cluster.simulation.getNetwork().blockLink(cluster.waitForLeader(0).getId(), peerLeader.getId());
        exchangeMessages(1000);
        int replica = (ReplicaIds.getReplica(peerLeader.getId()) + followerOffset) % ReplicaIds.REPLICA_COUNT;
        var follower = cluster.simulation.getGroupNodes(1).get(replica);
        if (fault.equals("crash")) {
            follower.crashProcess();
        } else {
            follower.pauseProcess();
        }

        exchangeMessages(450);

        assertAllDelivered();
    }

    /** Sends a message in each direction every 10 ms, and requires both groups to stay responsive. */
    private void exchangeMessages(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
            cluster.sendMessages(0, 1, 1, 8);
            cluster.sendMessages(1, 0, 1, 8);
            cluster.runForMs(10);
            assertThat(cluster.getMachine(0).outbox.isResponsive(1)).isTrue();
            assertThat(cluster.getMachine(1).outbox.isResponsive(0)).isTrue();
        }
    }

    private void assertAllDelivered() {
        assertThat(cluster.getMachine(1).receivedCounts[0]).isEqualTo(cluster.getMachine(0).sentCounts[1]);
        assertThat(cluster.getMachine(0).receivedCounts[1]).isEqualTo(cluster.getMachine(1).sentCounts[0]);
    }

    private long countRelayedPackets() {
        return cluster.simulation.getNodes().stream()
                .mapToLong(node -> node.getReplica().getCounters().channels().getRelayedPacketCount())
                .sum();
    }

    @Test
    void peerIsUnresponsiveFromStallTimeoutUntilItCatchesUp() {
        Outbox outbox = cluster.getMachine(0).outbox;
        cluster.simulation.getGroupNodes(1).forEach(SimulatedNode::crashProcess);
        cluster.sendMessages(0, 1, 1, 8);
        cluster.runForMs(950);
        assertThat(outbox.isResponsive(1)).isTrue();
        cluster.runForMs(100);
        assertThat(outbox.isResponsive(1)).isFalse();
        assertThat(outbox.isResponsive(2)).isTrue();

        cluster.simulation.healFaults();
        cluster.waitForLeader(1);
        cluster.runForMs(30);
        assertThat(outbox.isResponsive(1)).isTrue();
    }

    @Test
    void peerThatIsBehindStaysResponsiveWhileItsAcknowledgementsAdvance() {
        cluster = new SequenceCluster(config -> config.withChannels(ChannelConfig.DEFAULT.withWindowBytes(100_000)));
        cluster.simulation.getGroupNodes(1).forEach(node -> node.setMaxCpuWait(MILLISECONDS.toNanos(60)));
        cluster.sendMessages(0, 1, 100, Outbox.MAX_MESSAGE_LENGTH);

        for (int elapsedMs = 0; elapsedMs < 2_000; elapsedMs += 10) {
            cluster.runForMs(10);
            assertThat(cluster.getMachine(0).outbox.isResponsive(1)).isTrue();
        }

        assertThat(cluster.getMachine(1).receivedCounts[0]).isBetween(1L, 99L);
    }

    @Test
    void peerIsUnresponsiveWhileBacklogExceedsItsLimit() {
        SequenceMachine sender = cluster.getMachine(0);
        cluster.sendMessages(0, 1, 150, Outbox.MAX_MESSAGE_LENGTH);
        cluster.waitUntil(() -> sender.sentCounts[1] > 0, 100);
        assertThat(sender.outbox.isResponsive(1)).isFalse();

        cluster.runForMs(500);
        assertThat(sender.outbox.isResponsive(1)).isTrue();
        assertThat(cluster.getMachine(1).receivedCounts[0]).isEqualTo(150);
    }

    @Test
    void windowBoundsInputOfSlowReceiver() {
        cluster = new SequenceCluster(config -> config.withChannels(ChannelConfig.DEFAULT.withWindowBytes(100_000)));
        cluster.simulation.getGroupNodes(1).forEach(node -> node.getDisk().setLatency(50_000_000, 50_000_000));
        cluster.sendMessages(0, 1, 1000, 1000);
        cluster.runForMs(40);
        assertThat(cluster.getCounters(0).channels().getSentByteCount()).isBetween(100_000L, 170_000L);

        cluster.runForMs(5000);
        assertThat(cluster.getMachine(1).receivedCounts[0]).isEqualTo(1000);
    }

    @Test
    void flushIntervalLimitsPacketsAndDataCarriesAcknowledgements() {
        ChannelConfig channels = ChannelConfig.DEFAULT.withMinFlushIntervalNs(MILLISECONDS.toNanos(10));
        cluster = new SequenceCluster(config -> config.withChannels(channels));
        for (int index = 0; index < 2000; index++) {
            cluster.sendMessages(0, 1, 1, 8);
            cluster.sendMessages(1, 0, 1, 8);
            cluster.runForMs(1);
        }
        cluster.runForMs(250);
        ChannelCounters counters = cluster.getCounters(0).channels();
        assertThat(counters.getControlPacketCount()).isLessThan(10);

        // An idle link exchanges one probe and its response every 300 ms.
        cluster.runForMs(9750);
        assertThat(cluster.getMachine(1).receivedCounts[0]).isEqualTo(2000);
        assertThat(counters.getDataPacketCount()).isBetween(195L, 205L);
        assertThat(counters.getControlPacketCount()).isLessThan(10 + 2 * 10_000 / 300);
    }

    /** Otherwise its new messages would be dropped as duplicates of those that it has forgotten. */
    @Test
    void groupWhoseDisksAreAllOldStopsWhenItHearsFromAPeer() {
        restoreSenderAlone(10, 8);

        assertThatThrownBy(() -> cluster.runForMs(5000)).hasStackTraceContaining("has lost committed entries: group 1");
    }

    /** Otherwise each restart would add messages, until the peer's position no longer shows the loss. */
    @Test
    void groupThatHasFoundItsLossNeverRunsAgain() {
        restoreSenderAlone(10, 8);
        assertThatThrownBy(() -> cluster.runForMs(5000)).hasStackTraceContaining("has lost committed entries");
        cluster.simulation.getNodes().forEach(node -> node.crashProcess());

        assertThatThrownBy(() -> {
                    cluster.simulation.getGroupNodes(0).forEach(node -> node.startProcess());
                    cluster.runForMs(5000);
                })
                .hasStackTraceContaining("has lost committed entries");
    }

    /** The peer would log the bytes behind its position, from the middle of a message. */
    @Test
    void groupThatHasOvertakenItsLostMessagesStopsAndLeavesThePeerIntact() {
        restoreSenderAlone(1, 8);
        cluster.simulation.getGroupNodes(1).forEach(node -> node.pauseProcess());
        cluster.runForMs(2000);
        cluster.sendMessages(0, 1, 3, 101);
        cluster.runForMs(100);
        cluster.simulation.getGroupNodes(1).forEach(node -> node.resumeProcess());

        assertThatThrownBy(() -> cluster.runForMs(5000)).hasStackTraceContaining("has lost committed entries: group 1");

        cluster.simulation.getGroupNodes(0).forEach(node -> node.crashProcess());
        cluster.runForMs(2000);
        assertThat(cluster.getMachine(1).receivedCounts[0]).isOne();
    }

    /** The sender has discarded them, so the channel would stall for good. */
    @Test
    void groupThatHasLostAcknowledgedMessagesStops() {
        restoreGroupAlone(1, 10, 8);

        assertThatThrownBy(() -> cluster.runForMs(5000)).hasStackTraceContaining("has lost committed entries: group 0");
    }

    private void restoreSenderAlone(int messageCount, int messageLength) {
        restoreGroupAlone(0, messageCount, messageLength);
    }

    /** Puts {@code group} back to before the messages that group 0 sends to group 1 here. */
    private void restoreGroupAlone(int group, int messageCount, int messageLength) {
        var nodes = cluster.simulation.getGroupNodes(group);
        var backups = nodes.stream().map(node -> node.getDisk().createBackup()).toList();
        cluster.sendMessages(0, 1, messageCount, messageLength);
        cluster.runForMs(500);
        for (var node : nodes) {
            node.crashProcess();
            node.getDisk().restoreBackup(backups.get(nodes.indexOf(node)));
        }
        cluster.simulation.startStoppedNodes();
    }

    @Test
    void malformedPacketIsDropped() {
        var packet = new UnsafeBuffer(new byte[29]);
        packet.putByte(0, (byte) 1);
        packet.putByte(26, (byte) 2);
        Replica<SequenceMachine> receiver = cluster.waitForLeader(1).getReplica();
        receiver.onMessage(0, packet, 0, 29);
        receiver.onMessage(0, packet, 0, 3);
        receiver.onMessage(0, packet, 1, 26);
        cluster.sendMessages(0, 1, 1, 8);
        cluster.runForMs(100);

        assertThat(cluster.getCounters(1).channels().getMalformedPacketCount()).isEqualTo(3);
        assertThat(cluster.getMachine(1).receivedCounts[0]).isOne();
    }
}
