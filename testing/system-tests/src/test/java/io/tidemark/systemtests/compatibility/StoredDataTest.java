package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.desk.LimitUsage;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.systemtests.CommandResult;
import io.tidemark.systemtests.FixClient;
import io.tidemark.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.field.MsgType;

/** Starts this build on the directories that {@link FixtureRecorder} recorded with each release. */
class StoredDataTest {
    static List<Path> listFixtures() throws IOException {
        return Fixtures.listFixtures(Fixtures.DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void clusterContinuesFromTheDataOfARelease(Path fixture, @TempDir Path workDirectory) throws Exception {
        try (var cluster = new TestCluster(Fixtures.restoreCluster(fixture, workDirectory.resolve("data")))) {
            CommandResult audit = cluster.runCommand("audit");
            assertThat(audit.exitCode()).isEqualTo(2);
            assertThat(audit.errorOutput()).contains("an earlier release wrote the logs");
            cluster.startMissingNodes();

            checkLedger(cluster);
            checkOrders(cluster);
            checkFixSession(cluster, listUnconfirmedReports(fixture));
            cluster.runCommand("cluster", "stop").assertSuccess();
            cluster.runCommand("audit").assertSuccess();
        }
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void dataOfAReleaseMovesToThreeNodes(Path fixture, @TempDir Path workDirectory) throws Exception {
        Path dataDirectory =
                Fixtures.restoreCluster(fixture, workDirectory.resolve("data")).path();
        CommandResult.runCommand("cluster", "place", "--nodes=3", "--cores=1", "--data", dataDirectory)
                .assertSuccess();
        try (var cluster = new TestCluster(ClusterDirectory.open(dataDirectory))) {
            assertThat(cluster.runCommand("cluster", "start").assertSuccess()).contains("Started 3 of 3 nodes");

            checkLedger(cluster);
            checkOrders(cluster);
            cluster.runCommand("cluster", "stop").assertSuccess();
            cluster.runCommand("audit").assertSuccess();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0-killed", "0.2.0-killed-shared", "0.3.0-stopped", "0.4.0-upgraded"})
    void coldBackupOfAReleaseIsRecovered(String name, @TempDir Path workDirectory) throws Exception {
        Path fixture = Fixtures.LOADED_DIRECTORY.resolve(name + ".zip");
        Path backup = Fixtures.restoreCluster(fixture, workDirectory.resolve("backup"))
                .path();
        Path recovered = workDirectory.resolve("recovered");

        CommandResult.runCommand("cluster", "recover", "--from", backup, "--data", recovered)
                .assertSuccess();

        CommandResult.runCommand("audit", "--data", recovered).assertSuccess();
    }

    private static void checkLedger(TestCluster cluster) throws IOException {
        try (var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
            RiskDesk desk = new RiskDesk(operator);
            assertThat(desk.transferFunds(TransferType.DEPOSIT, "BUYER", 1, 1_00))
                    .isEqualTo(Reason.DUPLICATE_TRANSFER_ID);
            assertThat(desk.awaitCurrentFigures()).isTrue();
            assertThat(desk.listMembers())
                    .extracting(
                            MemberFigures::member,
                            MemberFigures::cash,
                            MemberFigures::markedEquity,
                            MemberFigures::frozen,
                            MemberFigures::collected)
                    .containsExactly(
                            tuple("BUYER", 10_500_00L, 10_100_00L, 200_00L, 360_00L),
                            tuple("SELLER", 9_700_00L, 10_100_00L, 240_00L, 360_00L));
            assertThat(desk.listLimits(Scope.GROUP, "GROUP", 1))
                    .containsExactly(new LimitUsage(Scope.GROUP, "GROUP", "X", true, 20, 4, 2));
            assertThat(desk.getExchange().tradingDay()).isEqualTo(2);
            assertThat(desk.getStatement("BUYER", 1).closingCash()).isEqualTo(10_000_00);
            assertThat(desk.getChange("limit").status()).isEqualTo(Change.Status.COMPLETED);
        }
    }

    private static void checkOrders(TestCluster cluster) throws Exception {
        try (var buyer = MemberClient.connect(cluster.createMemberConfig("BUYER"), event -> {});
                var seller = MemberClient.connect(cluster.createMemberConfig("SELLER"), event -> {})) {
            assertThat(sellOneLot(seller, "FILLER", 1_000_000)).isEqualTo(Reason.KILL_SWITCH);
            assertThat(sellOneLot(seller, "S", 2)).isEqualTo(Reason.DUPLICATE_ORDER_ID);
            assertThat(sellOneLot(seller, "S", 3)).isEqualTo(Reason.NONE);

            assertThat(buyer.cancelOrder("B", 1).get())
                    .as("the resting order of 5 lots, after two recorded fills and a new one")
                    .extracting(OrderEvent::type, OrderEvent::sequence, OrderEvent::quantity)
                    .containsExactly(EventType.CANCELLED, 5L, 1L);
        }
    }

    /** Release 0.1.0 did not ask a client to confirm its reports. The clients of the two latest fixtures had confirmed only the first. */
    private static List<String> listUnconfirmedReports(Path fixture) {
        return switch (fixture.getFileName().toString()) {
            case "0.1.0.zip" -> List.of("97=Y|150=0|11=first", "97=Y|150=5|11=second");
            case "0.3.0.zip", "0.4.0.zip" -> List.of("97=Y|150=5|11=second");
            default -> List.of();
        };
    }

    private static void checkFixSession(TestCluster cluster, List<String> unconfirmedReports) throws Exception {
        try (var seller = FixClient.logOn(cluster, 0, "SELLER", "RECORDED", "141=Y")) {
            for (String report : unconfirmedReports) {
                seller.expectMessage(report);
            }
            // A handover of the leadership, or a stall of the machine, can end the connection at any time.
            seller.dropConnection();
            seller.reconnect();
            seller.sendMessage(MsgType.ORDER_CANCEL_REQUEST, "11=third|41=second|55=X1|54=2|38=2");
            seller.expectMessage("150=4|41=second|38=2|44=120");
        }
    }

    private static Reason sellOneLot(MemberClient client, String account, long orderId) {
        return client.placeOrder(Order.createMarket(account, orderId, "X1", Side.SELL, 1))
                .join()
                .reason();
    }
}
