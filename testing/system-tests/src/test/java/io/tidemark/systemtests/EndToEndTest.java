package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.history.HistoryReader;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.tape.Tape;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands of a whole run on real processes: start, replay through a failover, restart, replay again, audit. */
class EndToEndTest {
    private static final String TAPE_HEADER =
            "time_us,action,account,member,order_id,contract,side,effect,quantity,price,time_in_force,amount\n";

    @TempDir
    Path directory;

    @Test
    void tapeIsAnsweredOnceAcrossAFailoverAndARestart() throws Exception {
        Workload workload = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY)
                .gatewayCount(2)
                .engineCount(1)
                .ordersPerSecond(500)
                .duration(Duration.ofSeconds(4))
                .build());
        try (TestCluster cluster = TestCluster.start(directory, workload.exchange())) {
            NodeReport killedNode = cluster.awaitLeader("gateway-0");
            replayThroughFailover(cluster, workload.tape(), killedNode);
            awaitEmptyChannels(cluster);
            assertStatusShowsStoppedNode(cluster, killedNode);

            IoUtil.delete(new File(killedNode.dataDirectory()), /* ignoreFailures= */ false);
            assertThat(cluster.runCommand("cluster", "start").assertSuccess()).startsWith("Started 1 of 12 nodes");
            replayInvalidRows(cluster, workload.exchange().referenceData());

            assertThat(cluster.runCommand("cluster", "stop").assertSuccess()).startsWith("Stopped 12 nodes");
            assertThat(cluster.listNodes()).extracting(NodeReport::state).containsOnly(NodeReport.State.STOPPED);
            Path history = directory.resolve("history.csv");
            CommandResult.runCommand(
                            "merge",
                            "histories",
                            "--output",
                            history,
                            directory.resolve("first.csv.gz"),
                            directory.resolve("second.csv"))
                    .assertSuccess();
            cluster.runCommand("audit", "--history", history).assertSuccess();
        }
    }

    private void replayThroughFailover(TestCluster cluster, Tape tape, NodeReport leader) throws Exception {
        Path history = directory.resolve("first.csv.gz");
        ReplayReport report = cluster.getDirectory()
                .connectReplay()
                .playTape(tape, ReplayOptions.create(1, 2), history, (second, answeredCount) -> {
                    if (second == 2) {
                        ProcessHandle.of(leader.pid()).orElseThrow().destroyForcibly();
                    }
                });

        assertThat(report.getCount(ReplayReport.Count.UNANSWERED)).isZero();
        Map<String, Long> lastSequences = new HashMap<>();
        Map<Long, Integer> sideCountsByTrade = new HashMap<>();
        for (HistoryRow row : readReceivedRows(history)) {
            assertThat(row.sequence()).as("%s", row).isEqualTo(lastSequences.merge(row.account(), 1L, Long::sum));
            if (row.type() == HistoryType.FILLED) {
                sideCountsByTrade.merge(row.tradeId(), 1, Integer::sum);
            }
        }
        assertThat(sideCountsByTrade.values()).containsOnly(2);
    }

    /** A replay relies on this signal to know that no fill is under way. */
    private static void awaitEmptyChannels(TestCluster cluster) throws Exception {
        try (NodeProbe probe = cluster.getDirectory().openProbe()) {
            TestCluster.waitUntil(
                    "all four leaders report no backlog",
                    () -> probe.queryLeaders(TestCluster.TIMEOUT).values().stream()
                                    .filter(leader -> leader.channelBacklogBytes() == 0)
                                    .count()
                            == 4);
        }
    }

    private static void assertStatusShowsStoppedNode(TestCluster cluster, NodeReport stoppedNode) {
        JsonNode status = JsonMapper.shared()
                .readTree(cluster.runCommand("cluster", "status", "--json").assertSuccess());

        assertThat(status.values()).hasSize(12).allSatisfy(node -> {
            assertThat(node.propertyNames())
                    .contains("node", "group", "role", "leader", "pid", "address", "http_address", "data_directory");
            assertThat(node.get("role").asString()).isIn("gateway", "engine", "ledger");
            assertThat(node.get("pid").isNull())
                    .isEqualTo(node.get("node").asString().equals(stoppedNode.node()));
        });
    }

    private void replayInvalidRows(TestCluster cluster, ReferenceData names) throws IOException {
        long price = names.getContract(0).settlementPrice();
        Path tape = Files.writeString(
                directory.resolve("invalid.csv"),
                TAPE_HEADER
                        + """
                0,new,NOBODY,,1,%2$s,buy,open,1,%3$s,day,
                1,new,%1$s,,900001,NOTHING,buy,open,1,%3$s,day,
                2,new,%1$s,,900002,%2$s,buy,open,1,%4$s,day,
                3,new,%1$s,,900003,%2$s,buy,open,9223372036854775807,%3$s,day,
                4,cancel,%1$s,,900004,,,,,,,
                5,withdraw,,NOBODY,1,,,,,,,1
                6,deposit,,%5$s,1,,,,,,,0.01
                7,mark,,,,%2$s,,,,%3$s,,
                """.formatted(
                                        names.getAccountName(0),
                                        names.getContract(0).name(),
                                        Prices.format(price),
                                        Prices.format(price + 1),
                                        names.getMember(0).name()));
        Path history = directory.resolve("second.csv");
        Path reportFile = directory.resolve("report.json");

        cluster.runCommand("replay", "--tape", tape, "--history", history, "--report", reportFile)
                .assertSuccess();

        assertThat(readReceivedRows(history))
                .extracting(HistoryRow::type, HistoryRow::reason)
                .containsExactlyInAnyOrder(
                        tuple(HistoryType.REJECTED, Reason.UNKNOWN_ACCOUNT),
                        tuple(HistoryType.REJECTED, Reason.UNKNOWN_CONTRACT),
                        tuple(HistoryType.REJECTED, Reason.INVALID_PRICE),
                        tuple(HistoryType.REJECTED, Reason.INVALID_QUANTITY),
                        tuple(HistoryType.CANCEL_REJECTED, Reason.UNKNOWN_ORDER),
                        tuple(HistoryType.WITHDRAW_REJECTED, Reason.UNKNOWN_MEMBER),
                        tuple(HistoryType.DEPOSITED, Reason.NONE));
        JsonNode report = JsonMapper.shared().readTree(reportFile);
        assertThat(Stream.of("requests", "orders", "accepted", "fills", "unanswered")
                        .map(key -> report.get(key).asInt()))
                .containsExactly(8, 4, 0, 0, 0);
        assertThat(report.at("/rejected_by_reason/invalid_price").asInt()).isEqualTo(1);
        assertThat(report.get("reject_latency_us").propertyNames())
                .contains("p50", "p99", "p999", "max", "worst_second_p99");
    }

    private static List<HistoryRow> readReceivedRows(Path history) {
        List<HistoryRow> rows = new ArrayList<>();
        HistoryReader.read(history, rows::add);
        rows.removeIf(row -> row.type().isSent());
        return rows;
    }
}
