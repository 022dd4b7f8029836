package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.systemtests.FixClient;
import io.tidemark.systemtests.TestCluster;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import quickfix.field.MsgType;

/** Records a fixture for {@link StoredDataTest}. {@code CONTRIBUTING.md} gives the command. */
@EnabledIfSystemProperty(named = "fixture", matches = ".+")
class FixtureRecorder {
    /** One lot needs a margin equal to its price. */
    static final Exchange EXCHANGE = createExchange();

    private long fillerOrderId;

    @Test
    void recordFixture(@TempDir Path workDirectory) throws Exception {
        Path fixture = Files.createDirectories(Fixtures.DIRECTORY).resolve(System.getProperty("fixture") + ".zip");
        try (TestCluster cluster = TestCluster.start(
                workDirectory, EXCHANGE, "--set=log_retention_kib=32", "--set=warm_up_cpu_seconds=0")) {
            sendRequests(cluster);
            cluster.runCommand("audit").assertSuccess();
            cluster.runCommand("cluster", "stop").assertSuccess();
            Fixtures.packCluster(cluster.getDirectory(), fixture);
        }
    }

    private static Exchange createExchange() {
        ReferenceData referenceData = ReferenceData.builder()
                .addProduct("X", "0.1", "0", 50, 50)
                .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
                .addMember("BUYER", "10000")
                .addMember("SELLER", "10000")
                .addAccount("B", "BUYER", 0, "GROUP")
                .addAccount("S", "SELLER", 0, "")
                .addAccount("FILLER", "SELLER", 0, "")
                .build();
        return new Exchange(
                referenceData,
                CarriedPositions.builder(referenceData)
                        .add(0, 0, 1, 0)
                        .add(1, 0, 0, 1)
                        .build());
    }

    private void sendRequests(TestCluster cluster) throws Exception {
        try (var operator = OperatorClient.connect(cluster.createOperatorConfig());
                var buyer = MemberClient.connect(cluster.createMemberConfig("BUYER"), event -> {});
                var seller = MemberClient.connect(
                        cluster.createMemberConfig("SELLER"), SessionOptions.CANCEL_ON_DISCONNECT, event -> {});
                var fixSeller = FixClient.logOn(cluster, 0, "SELLER", "RECORDED")) {
            RiskDesk desk = new RiskDesk(operator);
            executeCommand(desk, "day-1", Command.Settle.createAtMarks());
            executeCommand(desk, "limit", new Command.SetPositionLimit(Scope.GROUP, "GROUP", "X", 20));
            assertThat(desk.transferFunds(TransferType.DEPOSIT, "BUYER", 1, 500_00))
                    .isEqualTo(Reason.NONE);
            placeOrder(buyer, "B", 1, Side.BUY, 5, 100);
            placeOrder(seller, "S", 1, Side.SELL, 2, 100);
            fixSeller.sendMessage(MsgType.ORDER_SINGLE, "11=first|1=S|55=X1|54=2|40=2|38=1|44=120");
            fixSeller.expectMessage("150=0");

            TestCluster.waitUntil("every node has dropped the start of its log", () -> {
                sendFiller(seller, desk);
                return areAllLogsTrimmed(cluster.getDirectory());
            });

            fixSeller.sendMessage(
                    MsgType.ORDER_CANCEL_REPLACE_REQUEST, "11=second|41=first|55=X1|54=2|40=2|38=2|44=120");
            fixSeller.expectMessage("150=5");
            placeOrder(seller, "S", 2, Side.SELL, 1, 100);
            TestCluster.waitUntil(
                    "the orders have traded",
                    () -> desk.listOrders("BUYER", "B").get(0).filledQuantity() == 3);
            assertThat(operator.setMark("X1", BigDecimal.valueOf(90)).get()).isEqualTo(Reason.NONE);
            assertThat(desk.transferFunds(TransferType.WITHDRAW, "SELLER", 1, 300_00))
                    .isEqualTo(Reason.NONE);
            executeCommand(desk, "halt", new Command.SetKillSwitch(Scope.ACCOUNT, "FILLER", true));
        }
    }

    /** Lengthens the log of every role, without changing any member's figures. */
    private void sendFiller(MemberClient seller, RiskDesk desk) throws Exception {
        placeOrder(seller, "FILLER", ++fillerOrderId, Side.BUY, 1, 60);
        assertThat(seller.cancelOrder("FILLER", fillerOrderId).get().isRejection())
                .isFalse();
        executeCommand(desk, "filler-" + fillerOrderId, new Command.SetMaxOrderQuantity("X", 1_000 + fillerOrderId));
    }

    private static boolean areAllLogsTrimmed(ClusterDirectory directory) throws IOException {
        for (ReplicaDefinition node : directory.topology().nodes()) {
            if (new CommittedLogReader(node.dataDirectory()).getSnapshotIndex() == 0) {
                return false;
            }
        }
        return true;
    }

    private static void placeOrder(
            MemberClient client, String account, long orderId, Side side, long quantity, long price) {
        Order order = Order.createLimit(account, orderId, "X1", side, quantity, BigDecimal.valueOf(price));
        assertThat(client.placeOrder(order).join().reason()).isEqualTo(Reason.NONE);
    }

    private static void executeCommand(RiskDesk desk, String key, Command command) throws IOException {
        assertThat(desk.executeCommand(key, command).status()).isEqualTo(Change.Status.COMPLETED);
    }
}
