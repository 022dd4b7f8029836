package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.ClusterAudit;
import io.tidemark.audit.history.HistoryChecker;
import io.tidemark.audit.log.ClusterChecker;
import io.tidemark.audit.log.LogAudit;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Audits the disks of a simulated cluster. */
class LogAuditTest {
    private final Workload workload =
            WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.PRICE_MOVE)
                    .duration(Duration.ofSeconds(1))
                    .utilizationPercent(110)
                    .build());

    @Test
    void oneReplicaAloneDoesNotProveAMajority() {
        SimulatedExchange exchange = startIdleExchange(1);

        assertThatThrownBy(() -> runAudit(exchange, node -> node < 2 ? Optional.empty() : getDisk(exchange, node)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("only one replica holds it")
                .hasMessageContaining("gateway-0-b was not compared");
    }

    @Test
    void detectsAShardWhoseLogIsTruncatedOnAllReplicas() {
        SimulatedExchange earlier = startIdleExchange(1);
        SimulatedExchange later = startIdleExchange(1);
        later.playTape(workload.tape());
        later.runFor(Duration.ofSeconds(2));
        int shard = later.getLayout().getShardGroup(0);

        assertThatThrownBy(() ->
                        runAudit(later, node -> getDisk(ReplicaIds.getGroup(node) == shard ? earlier : later, node)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("ledger-0")
                .hasMessageContaining("lacks committed entries");
    }

    @Test
    void logsThatEndInUnmarkedCommitsPassUnderLoad() {
        SimulatedExchange exchange = startIdleExchange(1);
        exchange.playTape(workload.tape());
        for (int auditIndex = 0; auditIndex < 5; auditIndex++) {
            exchange.runFor(Duration.ofMillis(37));
            assertThat(runAudit(exchange, node -> getDisk(exchange, node)).entryCount())
                    .isPositive();
        }
    }

    @Test
    void trimmedLogsOfACorrectClusterPassWithoutOneReplica() {
        LogConfig smallLog = LogConfig.builder()
                .setRetentionBytes(128 << 10)
                .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
                .build();
        SimulatedExchange exchange = new SimulatedExchange(
                        workload.exchange(),
                        SimulationConfig.withSeed(1).withLogFactory(LogFactory.fromConfig(smallLog)))
                .start();
        exchange.playTape(workload.tape());
        exchange.runFor(Duration.ofSeconds(3));
        ClusterChecker checker = createChecker(exchange);

        LogAudit.Coverage coverage =
                LogAudit.run(checker, node -> node == 0 ? Optional.empty() : getDisk(exchange, node));

        assertThat(coverage.notes()).contains("gateway-0-a was not compared: its directory is missing");
        assertThat(checker.getRestoredGroupCount()).isPositive();
        assertThat(checker.getActivity().eventCount())
                .isEqualTo(exchange.getEvents().size());
    }

    @Test
    void damagedSnapshotIsNoted() throws IOException {
        SimulatedExchange exchange = startIdleExchange(1);
        Disk disk = exchange.getCluster().getNodes().get(0).getDisk();
        try (DiskFile file = disk.openFile("snapshot-%018d".formatted(2))) {
            file.write(0, ByteBuffer.allocate(100));
        }

        assertThat(runAudit(exchange, node -> getDisk(exchange, node)).notes())
                .anyMatch(note -> note.startsWith("the snapshot of gateway-0-a at entry 2 was not compared"));
    }

    @Test
    void detectsReplicasThatCommittedDifferentEntries() {
        SimulatedExchange exchange = startIdleExchange(1);
        SimulatedExchange other = startIdleExchange(2);

        assertThatThrownBy(() ->
                        LogAudit.run(createChecker(exchange), node -> getDisk(node == 1 ? other : exchange, node)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("have committed different entries");
    }

    @Test
    void detectsACommittedEntryThatOnlyOneReplicaHolds() {
        SimulatedExchange earlier = startIdleExchange(1);
        SimulatedExchange later = startIdleExchange(1);
        later.runFor(Duration.ofSeconds(10));

        assertThatThrownBy(() -> LogAudit.run(createChecker(later), node -> getDisk(node < 2 ? earlier : later, node)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("only one replica holds it");
    }

    @ParameterizedTest
    @CsvSource({
        "ACCEPTED,1,differs from the one in",
        "ACCEPTED,2,log ends at event 1",
        "DEPOSITED,0,does not change the cash"
    })
    void detectsAnAnswerThatIsNotInTheLogs(HistoryType type, long sequence, String expectedEvidence) {
        SimulatedExchange exchange = startIdleExchange(1);
        exchange.executeRequest(new SimulatedRequest.Cancel(0, 1));
        exchange.runFor(Duration.ofSeconds(1));
        ClusterChecker checker = createChecker(exchange);
        LogAudit.run(checker, node -> getDisk(exchange, node));
        HistoryChecker history = new HistoryChecker(exchange.getReferenceData());
        history.accept(new HistoryRow(
                1,
                type,
                "A0",
                "MAKER",
                sequence,
                1,
                0,
                "INDEX1-H",
                Side.BUY,
                Effect.OPEN,
                1,
                0,
                1,
                Reason.NONE,
                TimeInForce.DAY,
                HistoryRow.ABSENT,
                0));

        assertThatThrownBy(() -> history.checkAgainstLogs(checker))
                .hasMessageContaining(AuditedPromise.DURABILITY.getDescription())
                .hasMessageContaining(expectedEvidence);
    }

    private SimulatedExchange startIdleExchange(long seed) {
        SimulatedExchange exchange =
                new SimulatedExchange(workload.exchange(), SimulationConfig.withSeed(seed)).start();
        exchange.runFor(Duration.ofSeconds(1));
        return exchange;
    }

    private ClusterChecker createChecker(SimulatedExchange exchange) {
        return new ClusterChecker(workload.exchange(), exchange.getLayout(), AllocationPolicy.createDefault());
    }

    private static Optional<Disk> getDisk(SimulatedExchange exchange, int node) {
        return Optional.of(exchange.getCluster().getNodes().get(node).openLogView());
    }

    private AuditReport runAudit(SimulatedExchange exchange, IntFunction<Optional<Disk>> disks) {
        return ClusterAudit.run(
                workload.exchange(), exchange.getLayout(), AllocationPolicy.createDefault(), disks, null);
    }
}
