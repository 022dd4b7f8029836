package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.frozen.v040.client.MemberClient;
import io.tidemark.frozen.v040.client.OperatorClient;
import io.tidemark.frozen.v040.client.Order;
import io.tidemark.frozen.v040.client.OrderEvent;
import io.tidemark.frozen.v040.client.core.ClientConfig;
import io.tidemark.frozen.v040.client.desk.RiskDesk;
import io.tidemark.frozen.v040.protocol.admin.ArchiveQuery;
import io.tidemark.frozen.v040.protocol.admin.Change;
import io.tidemark.frozen.v040.protocol.admin.Command;
import io.tidemark.frozen.v040.protocol.admin.Scope;
import io.tidemark.frozen.v040.protocol.net.Endpoint;
import io.tidemark.frozen.v040.protocol.wire.Effect;
import io.tidemark.frozen.v040.protocol.wire.EventType;
import io.tidemark.frozen.v040.protocol.wire.Reason;
import io.tidemark.frozen.v040.protocol.wire.Side;
import io.tidemark.frozen.v040.protocol.wire.TimeInForce;
import io.tidemark.frozen.v040.protocol.wire.TransferType;
import io.tidemark.systemtests.TestCluster;
import java.math.BigDecimal;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A program that trades and runs every query with the frozen Java client of release 0.4.0. */
final class ClientProgramV040 {
    private static final long PRICE_UNIT = 1_000_000_000;

    void runProgram(TestCluster cluster) throws Exception {
        Queue<OrderEvent> events = new ConcurrentLinkedQueue<>();
        try (var operator = OperatorClient.connect(convertConfig(cluster.createOperatorConfig()));
                var buyer = MemberClient.connect(convertConfig(cluster.createMemberConfig("BUYER")), events::add);
                var seller = MemberClient.connect(convertConfig(cluster.createMemberConfig("SELLER")), event -> {})) {
            assertThat(buyer.placeOrder(createOrder("B", 1, Side.BUY, 5)).get().type())
                    .isEqualTo(EventType.ACCEPTED);
            assertThat(buyer.replaceOrder("B", 1, 6, BigDecimal.valueOf(100))
                            .get()
                            .type())
                    .isEqualTo(EventType.REPLACED);
            assertThat(buyer.placeOrder(createOrder("B", 2, Side.BUY, 51)).get().reason())
                    .isEqualTo(Reason.MEMBER_POSITION_LIMIT);
            assertThat(seller.placeOrder(Order.createMarket("S", 1, "X1", Side.SELL, 2))
                            .get()
                            .type())
                    .isEqualTo(EventType.ACCEPTED);
            TestCluster.waitUntil(
                    "the buyer has its fill",
                    () -> events.stream().anyMatch(event -> event.type() == EventType.FILLED));

            RiskDesk desk = new RiskDesk(operator);
            checkQueries(desk);
            cluster.runCommand("desk", "halt", "--market").assertSuccess();
            assertThat(buyer.placeOrder(createOrder("B", 2, Side.BUY, 1)).get().reason())
                    .isEqualTo(Reason.HALTED);
            assertThat(desk.getExchange().contracts()).isNotEmpty();
            assertThat(buyer.cancelOrder("B", 1).get().quantity()).isEqualTo(4);
            cluster.runCommand("desk", "resume", "--market").assertSuccess();
            assertThat(buyer.cancelAllOrders("B").get()).isEqualTo(Reason.NONE);
            assertThat(operator.setMark("X1", BigDecimal.valueOf(10)).get()).isEqualTo(Reason.PRICE_LIMIT);
            assertThat(operator.setMark("X1", BigDecimal.valueOf(101)).get()).isEqualTo(Reason.NONE);
            assertThat(desk.transferFunds(TransferType.DEPOSIT, "BUYER", 1, 5_00))
                    .isEqualTo(Reason.NONE);

            var prices = new Command.ContractPrices("X1", 101 * PRICE_UNIT, 51 * PRICE_UNIT, 151 * PRICE_UNIT);
            assertThat(desk.executeCommand("day-1", new Command.Settle(List.of(prices)))
                            .status())
                    .isEqualTo(Change.Status.COMPLETED);
            assertThat(desk.getStatement("BUYER", 1).closingCash()).isEqualTo(10_000_00 + 5_00 + 3 * 10_00);
            assertThat(desk.listStatements(1)).hasSize(2);
            assertThat(desk.executeCommand("halt", new Command.SetKillSwitch(Scope.MEMBER, "SELLER", true))
                            .status())
                    .isEqualTo(Change.Status.COMPLETED);
            assertThat(desk.listKillSwitches()).hasSize(1);
            assertThat(desk.listChanges(Long.MAX_VALUE, 10))
                    .extracting(Change::key)
                    .contains("day-1", "halt");
            followCorrections(cluster, buyer, desk, events);
            tradeAListedContract(cluster, buyer);
        }
    }

    /** Account {@code B} of {@code BUYER} is on gateway 0, and account {@code C} stays there. */
    void runProgramWithMove(TestCluster cluster) throws Exception {
        Queue<OrderEvent> events = new ConcurrentLinkedQueue<>();
        ClientConfig config = convertConfig(cluster.createMemberConfig("BUYER"));
        try (var client = MemberClient.connect(config, events::add)) {
            client.placeOrder(createOrder("B", 1, Side.BUY, 1)).get();
            cluster.runCommand("desk", "move-account", "B", "--gateway", 1).assertSuccess();

            assertThat(client.placeOrder(createOrder("C", 1, Side.BUY, 1)).get().type())
                    .isEqualTo(EventType.ACCEPTED);
            assertThat(events).extracting(OrderEvent::reason).contains(Reason.CANCEL_REQUESTED);
            assertThat(client.placeOrder(createOrder("B", 2, Side.BUY, 1)))
                    .failsWithin(TestCluster.TIMEOUT)
                    .withThrowableThat()
                    .withMessageMatching("(?is).*unknown.account.*");
        }
        try (var client = MemberClient.connect(config, event -> {})) {
            OrderEvent response =
                    client.placeOrder(createOrder("B", 2, Side.BUY, 1)).get();
            assertThat(response.type()).isEqualTo(EventType.ACCEPTED);
            assertThat(response.sequence()).isEqualTo(3);
        }
    }

    /** The entered trade cancels the close, and the bust restores the position. */
    private static void followCorrections(
            TestCluster cluster, MemberClient buyer, RiskDesk desk, Queue<OrderEvent> events) throws Exception {
        var close = new Order("B", 2, "X1", Side.SELL, 3, BigDecimal.valueOf(120), Effect.CLOSE, TimeInForce.DAY);
        assertThat(buyer.placeOrder(close).get().type()).isEqualTo(EventType.ACCEPTED);
        cluster.runCommand("desk", "enter-trade", "X1", 1, 101, "--buyer", "S", "--seller", "B")
                .assertSuccess();
        cluster.runCommand("desk", "bust-trade", 2).assertSuccess();

        TestCluster.waitUntil(
                "the buyer has three fills",
                () -> events.stream()
                                .filter(event -> event.type() == EventType.FILLED)
                                .count()
                        == 3);
        assertThat(events)
                .extracting(event -> event.orderId() + " " + event.type() + " " + event.reason())
                .contains("2 CANCELLED CANCEL_REQUESTED");
        assertThat(desk.listPositions("BUYER", null).get(0).longLots()).isEqualTo(3);
        assertThat(desk.readArchivePage(new ArchiveQuery.ListFills(new ArchiveQuery.Selection("BUYER", 2, null, null)))
                        .rows())
                .hasSize(2);
    }

    /** A client that is connected goes on with the contracts that it knows, and one that connects later has the new one. */
    private static void tradeAListedContract(TestCluster cluster, MemberClient connected) throws Exception {
        cluster.runCommand("desk", "add-contract", "X9", 100, 50, 150, "--like", "X1")
                .assertSuccess();
        cluster.runCommand("desk", "settle", 2, "--expire", "X1=101", "--allow-missing-prices")
                .assertSuccess();
        assertThat(connected.placeOrder(createOrder("B", 3, Side.BUY, 1)).get().reason())
                .isEqualTo(Reason.EXPIRED);
        connected.close();
        try (var later = MemberClient.connect(convertConfig(cluster.createMemberConfig("BUYER")), event -> {})) {
            OrderEvent response = later.placeOrder(
                            Order.createLimit("B", 4, "X9", Side.BUY, 1, BigDecimal.valueOf(100)))
                    .get();
            assertThat(response.type()).isEqualTo(EventType.ACCEPTED);
            assertThat(response.contract()).isEqualTo("X9");
        }
    }

    private static void checkQueries(RiskDesk desk) throws Exception {
        assertThat(desk.awaitCurrentFigures()).isTrue();
        assertThat(desk.getExchange().tradingDay()).isEqualTo(1);
        assertThat(desk.listMembers()).hasSize(2);
        assertThat(desk.getCredit("BUYER").figures().frozen()).isEqualTo(400_00);
        assertThat(desk.listAccounts(null)).hasSize(3);
        assertThat(desk.listOrders("BUYER", null)).hasSize(1);
        assertThat(desk.listPositions("BUYER", null).get(0).longLots()).isEqualTo(3);
        assertThat(desk.listLimits(Scope.GROUP, "GROUP", 1).get(0).held()).isEqualTo(3);
        assertThat(desk.getCounters().getValue("trades_total")).isEqualTo(1);
        assertThat(desk.getActivity()).hasSize(1);
    }

    private static Order createOrder(String account, long orderId, Side side, long quantity) {
        return Order.createLimit(account, orderId, "X1", side, quantity, BigDecimal.valueOf(100));
    }

    private static ClientConfig convertConfig(io.tidemark.client.core.ClientConfig config) {
        List<Endpoint> seeds = config.seeds().stream()
                .map(seed -> new Endpoint(seed.host(), seed.port()))
                .toList();
        return ClientConfig.create(seeds, config.tokens()).withRequestTimeout(TestCluster.TIMEOUT);
    }
}
