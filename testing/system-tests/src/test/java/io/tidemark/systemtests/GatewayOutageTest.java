package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.EventListener;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client and the {@code desk} command while all replicas of one of two gateways are paused or dead. */
@Timeout(240)
class GatewayOutageTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 500, 500)
            .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1)
            .addMember("BOTH", "10000")
            .addMember("SINGLE", "10000")
            .addAccount("BOTH-0", "BOTH", 0, "")
            .addAccount("BOTH-1", "BOTH", 1, "")
            .addAccount("SINGLE-1", "SINGLE", 1, "")
            .build());

    private static final class RecordingListener implements EventListener {
        final BlockingQueue<OrderEvent> events = new LinkedBlockingQueue<>();
        final Map<Integer, Boolean> connectionStates = new ConcurrentHashMap<>();

        @Override
        public void onEvent(OrderEvent event) {
            events.add(event);
        }

        @Override
        public void onConnectionChange(int gateway, boolean isConnected) {
            connectionStates.put(gateway, isConnected);
        }

        void waitForState(int gateway, boolean isConnected) throws Exception {
            TestCluster.waitUntil(
                    "gateway " + gateway + " has isConnected=" + isConnected,
                    () -> Boolean.valueOf(isConnected).equals(connectionStates.get(gateway)));
        }
    }

    private final RecordingListener listener = new RecordingListener();
    private TestCluster cluster;
    private long lastOrderId;

    @Test
    void usersOfTheOtherGatewayCarryOn(@TempDir Path directory) throws Exception {
        try (var openCluster = TestCluster.start(directory, EXCHANGE, "--shards", "1");
                var observer = MemberClient.connect(openCluster.createMemberConfig("SINGLE"), listener)) {
            cluster = openCluster;
            checkEventsOfAnAccountOnANewGatewayArrive();
            List<NodeReport> replicas = cluster.listNodes().stream()
                    .filter(node -> node.group().equals("gateway-0"))
                    .toList();

            try (var quoter = MemberClient.connect(
                            cluster.createMemberConfig("BOTH"), SessionOptions.CANCEL_ON_DISCONNECT, event -> {});
                    var trader = MemberClient.connect(cluster.createMemberConfig("BOTH"), event -> {})) {
                buyLot(quoter, "BOTH-0");
                buyLot(trader, "BOTH-0");
                buyLot(trader, "BOTH-1");
                OrderEvent duplicate = trader.placeOrder(Order.createMarket("BOTH-1", 1, "X1", Side.BUY, 1))
                        .get();
                assertThat(duplicate.findHighestOrderId()).hasValue(lastOrderId);
                waitForBookOrders(4);
                for (NodeReport replica : replicas) {
                    cluster.pauseNode(replica);
                }
                listener.waitForState(0, false);
                checkOrdersLeaveTheBookWithoutTheirGateway(trader);
            }
            checkClientConnectsAndTrades();
            for (NodeReport replica : replicas) {
                cluster.resumeNode(replica);
            }
            listener.waitForState(0, true);

            for (NodeReport replica : replicas) {
                cluster.killNode(replica);
            }
            listener.waitForState(0, false);
            checkClientConnectsAndTrades();
            checkDeskListsTheReachableRows();
            checkFenceIsLogged();
            assertThat(observer.getTermination()).isNotDone();
        }
    }

    private void checkFenceIsLogged() throws Exception {
        Path logFile = cluster.getDirectory()
                .path()
                .resolve("logs")
                .resolve(cluster.awaitLeader("ledger-0").node() + ".log");
        TestCluster.waitUntil(
                "the shard logs the fence",
                () -> Pattern.compile("ledger-0 fenced epoch \\d+ of gateway-0 at ")
                        .matcher(Files.readString(logFile))
                        .find());
    }

    private void checkEventsOfAnAccountOnANewGatewayArrive() throws Exception {
        cluster.runCommand("desk", "add-account", "SINGLE-0", "--member", "SINGLE", "--gateway", 0)
                .assertSuccess();
        try (var trader = MemberClient.connect(cluster.createMemberConfig("SINGLE"), event -> {})) {
            buyLot(trader, "SINGLE-0");
        }
        assertThat(listener.events.take().account()).isEqualTo("SINGLE-0");
    }

    private void checkOrdersLeaveTheBookWithoutTheirGateway(MemberClient trader) throws Exception {
        waitForBookOrders(3);
        assertThat(trader.cancelAtEngines("BOTH", "BOTH-0").get().awaitedGateways())
                .containsExactly("gateway-0");
        assertThat(readEngineCounter("book_orders")).isEqualTo(2);
        CommandResult result = cluster.runCommand("desk", "cancel-all", "SINGLE");
        result.assertSuccess();
        assertThat(result.output()).contains("gateway-0");
        assertThat(readEngineCounter("book_orders")).isOne();
        assertThat(readEngineCounter("gateway_losses_total")).isOne();
    }

    private void waitForBookOrders(long count) throws Exception {
        TestCluster.waitUntil("the engine has " + count + " orders", () -> readEngineCounter("book_orders") == count);
    }

    private long readEngineCounter(String name) throws Exception {
        try (var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
            return operator.call(
                            operator.getLayout().getEngineGroup(0), new AdminRequest.GetCounters(), TestCluster.TIMEOUT)
                    .get()
                    .values()
                    .get(name);
        }
    }

    /** The request timeout exceeds that of the test, so {@code connect} must not wait for it. */
    private void checkClientConnectsAndTrades() throws Exception {
        ClientConfig config = cluster.createMemberConfig("BOTH").withRequestTimeout(Duration.ofHours(1));
        var newListener = new RecordingListener();
        try (var trader = MemberClient.connect(config, newListener)) {
            assertThat(newListener.connectionStates).containsEntry(0, false).containsKey(1);
            buyLot(trader, "BOTH-1");
        }
    }

    private void checkDeskListsTheReachableRows() throws Exception {
        try (var seller = MemberClient.connect(cluster.createMemberConfig("SINGLE"), event -> {})) {
            seller.placeOrder(Order.createLimit("SINGLE-1", 1, "X1", Side.SELL, 1, BigDecimal.valueOf(100)))
                    .get();
        }
        for (String command : List.of("positions", "orders")) {
            TestCluster.waitUntil(
                    "desk " + command + " lists BOTH-1",
                    () -> cluster.runCommand("desk", command, "BOTH").output().contains("BOTH-1"));
            CommandResult result = cluster.runCommand("desk", command, "BOTH");
            assertThat(result.exitCode()).isOne();
            assertThat(result.errorOutput()).contains("incomplete", "gateway-0");
            cluster.runCommand("desk", command, "BOTH", "--account", "BOTH-1").assertSuccess();
        }
        var api = ApiTestClient.create(cluster, cluster.awaitLeader("ledger-0"), UserRole.READ_ONLY);
        assertThat(api.readJson("/members/BOTH/orders?partial=true").get("unreachable_groups"))
                .hasToString("[\"gateway-0\"]");
        api.expectStatus(503, "GET", "/members/BOTH/orders", "");
    }

    /** The orders of gateway 0 bid lower, so that they never trade. */
    private void buyLot(MemberClient trader, String account) throws Exception {
        BigDecimal price = BigDecimal.valueOf(account.endsWith("0") ? 99 : 100);
        assertThat(trader.placeOrder(Order.createLimit(account, ++lastOrderId, "X1", Side.BUY, 1, price))
                        .get()
                        .type())
                .isEqualTo(EventType.ACCEPTED);
    }
}
