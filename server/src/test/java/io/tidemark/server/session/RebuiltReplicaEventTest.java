package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.Replica;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.replication.simulated.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client resumes at a replica whose disk has lacked a part of the retained log. */
class RebuiltReplicaEventTest {
    private static final int BATCH_ORDER_COUNT = 100;

    private static final int RETENTION_KIB = 1024;
    private static final int EARLIER_LOG_KIB = RETENTION_KIB * 5 / 4;

    /** Spans at least two snapshots. */
    private static final int MISSED_LOG_KIB = RETENTION_KIB * 2 / 5;

    private static final int SEGMENT_KIB = RETENTION_KIB / 64;

    private SimulatedServers servers;
    private TestClient trader;

    @BeforeEach
    void startServers(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(
                directory, Map.of("event_ring_capacity", "128", "log_retention_kib", String.valueOf(RETENTION_KIB)));
        trader = servers.openSession(GATEWAY, "ALPHA");
    }

    @Test
    void eventsSurviveTheReplacementOfAllDisksInTurn() {
        extendLog(EARLIER_LOG_KIB);
        int position = trader.events.size();
        extendLog(MISSED_LOG_KIB);

        for (SimulatedNode<?> node : servers.getCluster().getGroupNodes(GATEWAY)) {
            node.crashProcess();
            node.getDisk().wipe();
            startNode(node);
        }

        assertResumesAt(position);
    }

    @Test
    void replicaThatMissedTheEventsInAnOutageDeliversThem() {
        SimulatedNode<?> node = getFollower();
        extendLog(SEGMENT_KIB);
        node.crashProcess();
        extendLog(EARLIER_LOG_KIB);
        int position = trader.events.size();
        extendLog(MISSED_LOG_KIB);

        startNode(node);
        moveLeadership(node);

        assertResumesAt(position);
    }

    @Test
    void leaderRepairsAnOldSegment() {
        SimulatedNode<?> leader = getLeader();
        extendLog(EARLIER_LOG_KIB);
        int position = trader.events.size();
        extendLog(3 * SEGMENT_KIB);
        String segment = findActiveSegment(leader);
        extendLog(MISSED_LOG_KIB);

        leader.getDisk().flipBit(segment, 110);

        assertResumesAt(position);
        assertThat(leader.isRunning()).isTrue();
    }

    @Test
    void leaderRepairsASegmentFarAheadOfThePosition() {
        SimulatedNode<?> leader = getLeader();
        extendLog(SEGMENT_KIB);
        int position = trader.events.size();
        extendLog(16 * SEGMENT_KIB);
        String segment = findActiveSegment(leader);
        extendLog(16 * SEGMENT_KIB);
        assertResumesAt(position);

        leader.getDisk().flipBit(segment, 110);

        assertResumesAt(position);
    }

    @Test
    void everyRetainedPositionResumesAlsoAfterItsSnapshotIsDamaged() {
        List<Integer> positions = new ArrayList<>();
        for (int step = 0; step < 8; step++) {
            extendLog(RETENTION_KIB / 12);
            positions.add(trader.events.size() - 250);
        }
        positions.forEach(this::assertResumesAt);

        List<String> snapshots = listFiles(getLeader(), "snapshot-");
        assertThat(snapshots).hasSizeGreaterThan(2);
        getLeader().getDisk().flipBit(snapshots.get(1), 100);

        positions.forEach(this::assertResumesAt);
    }

    @Test
    void leaderReplacesItsOldSnapshots() throws IOException {
        SimulatedNode<?> leader = getLeader();
        extendLog(EARLIER_LOG_KIB);
        int position = trader.events.size();
        extendLog(MISSED_LOG_KIB);

        List<String> snapshots = listFiles(leader, "snapshot-");
        snapshots
                .subList(0, snapshots.size() - 1)
                .forEach(name -> leader.getDisk().flipBit(name, 100));

        assertResumesAt(position);
        assertThat(new CommittedLogReader(leader.getDisk()).getSnapshotIndex()).isPositive();
    }

    @Test
    void leaderStopsIfItsLatestSegmentIsDamaged() {
        SimulatedNode<?> leader = getLeader();
        extendLog(SEGMENT_KIB / 2);
        leader.getDisk().flipBit(listFiles(leader, "segment-").get(0), 2_000);

        servers.openSession(GATEWAY, "ALPHA");
        servers.runUntil(() -> !leader.isRunning());

        assertThat(leader.getStorageFailure()).hasMessageContainingAll("segment-", "is damaged");
        assertResumesAt(0);
    }

    /** The orders repeat their ids, so they cause events but leave the snapshots small. */
    private void extendLog(int logKib) {
        Replica<?> replica = getLeader().getReplica();
        long endByteCount = replica.getCounters().appliedByteCount() + 1024L * logKib;
        while (replica.getCounters().appliedByteCount() < endByteCount) {
            int eventCount = trader.events.size();
            trader.sendOrders(ALPHA_ACCOUNT, BATCH_ORDER_COUNT);
            trader.skipOrderIds(-BATCH_ORDER_COUNT);
            trader.awaitEvents(eventCount + BATCH_ORDER_COUNT);
            servers.runFor(Duration.ofMillis(10));
        }
        servers.runFor(Duration.ofSeconds(1));
    }

    private void assertResumesAt(int position) {
        TestClient reader = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA")
                .openSession(session -> session.resumePosition(position));

        assertThat(reader.awaitEvents(trader.events.size() - position))
                .isEqualTo(trader.events.subList(position, trader.events.size()));
    }

    private void startNode(SimulatedNode<?> node) {
        node.startProcess();
        servers.runUntil(servers.getServer(node.getId()).service()::isReady);
    }

    private void moveLeadership(SimulatedNode<?> target) {
        while (getLeader().getId() != target.getId()) {
            SimulatedNode<?> leader = getLeader();
            leader.crashProcess();
            servers.awaitLeader(GATEWAY);
            startNode(leader);
        }
    }

    private SimulatedNode<?> getLeader() {
        return servers.getCluster().getNodes().get(servers.awaitLeader(GATEWAY));
    }

    private SimulatedNode<?> getFollower() {
        return servers.getCluster().getNodes().get((servers.awaitLeader(GATEWAY) + 1) % 3);
    }

    /** The last segment is the spare. */
    private static String findActiveSegment(SimulatedNode<?> node) {
        List<String> segments = listFiles(node, "segment-");
        return segments.get(segments.size() - 2);
    }

    private static List<String> listFiles(SimulatedNode<?> node, String prefix) {
        return node.getDisk().listFiles().stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
    }
}
