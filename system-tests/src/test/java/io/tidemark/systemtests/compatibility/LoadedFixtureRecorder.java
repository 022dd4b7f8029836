package io.tidemark.systemtests.compatibility;

import static io.tidemark.systemtests.compatibility.LoadedExchange.CONTRACTS;
import static io.tidemark.systemtests.compatibility.LoadedExchange.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.server.config.Tokens;
import io.tidemark.systemtests.FixClient;
import io.tidemark.systemtests.TestCluster;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.MsgType;

/** Records the fixtures of {@link UpgradeTest}. {@code CONTRIBUTING.md} gives the command. */
@EnabledIfSystemProperty(named = "fixture", matches = ".+")
class LoadedFixtureRecorder {
    private final Queue<String> events = new ConcurrentLinkedQueue<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long lastOrderId = LoadedExchange.RESTING_ORDER_ID;

    @ParameterizedTest
    @ValueSource(strings = {"stopped", "killed"})
    void recordFixture(String ending, @TempDir Path workDirectory) throws Exception {
        Path fixture = Fixtures.LOADED_DIRECTORY.resolve(System.getProperty("fixture") + "-" + ending + ".zip");
        assertThat(fixture).doesNotExist();
        Files.createDirectories(Fixtures.LOADED_DIRECTORY);
        ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
        try (TestCluster cluster = TestCluster.start(workDirectory, LoadedExchange.createExchange(), "--shards=2");
                var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
            RiskDesk desk = new RiskDesk(operator);
            desk.executeCommand(
                    "token", new Command.SetMemberToken("M3", Tokens.hashToken(LoadedExchange.REPLACED_TOKEN)));
            assertThat(desk.transferFunds(TransferType.DEPOSIT, "M1", 1, 500_00))
                    .isEqualTo(Reason.NONE);
            killGroup(cluster, "gateway-2");
            TestCluster.waitUntil(
                    "gateway-2 is fenced", () -> desk.getCounters().getValue("reclaims_total") >= 2);
            cluster.startMissingNodes();

            try (var fix = FixClient.logOn(cluster, 0, LoadedExchange.FIX_MEMBER, LoadedExchange.FIX_SENDER);
                    var client = MemberClient.connect(
                            Fixtures.createConfigOfAllMembers(cluster),
                            event -> events.add(LoadedExchange.formatEvent(event)))) {
                fix.sendMessage(MsgType.ORDER_SINGLE, "11=first|1=FIX|55=X1|54=2|40=2|38=1|44=104");
                fix.expectMessage("150=0");
                placeRestingOrders(client);
                var unusedTask = load.scheduleAtFixedRate(() -> sendRequests(client), 0, 2, TimeUnit.MILLISECONDS);
                TestCluster.waitUntil("there are 2,000 events", () -> events.size() > 2_000);

                killGroup(cluster, "engine-1");
                var unusedResult = operator.transferFunds(TransferType.WITHDRAW, "M0", 1, 700_00);
                var limit = new Command.SetPositionLimit(Scope.MEMBER, "M1", "X", 350);
                assertThat(desk.submitCommand(LoadedExchange.PENDING_CHANGE, limit)
                                .status())
                        .isEqualTo(Change.Status.IN_PROGRESS);
                int eventCount = events.size();
                TestCluster.waitUntil("there are more events", () -> events.size() > eventCount + 200);
                Session session =
                        Session.lookupSession(new SessionID("FIX.4.4", LoadedExchange.FIX_SENDER, "TIDEMARK"));
                Path directory = cluster.getDirectory().path();
                Files.write(
                        directory.resolve(LoadedExchange.FIX_NUMBERS_FILE),
                        List.of("" + session.getExpectedSenderNum(), "" + session.getExpectedTargetNum()));
                if (ending.equals("stopped")) {
                    cluster.runCommand("cluster", "stop").assertSuccess();
                }
                killGroup(cluster, "");
                Files.write(directory.resolve(LoadedExchange.EVENTS_FILE), events);
            }
            Fixtures.packCluster(
                    cluster.getDirectory(), fixture, LoadedExchange.EVENTS_FILE, LoadedExchange.FIX_NUMBERS_FILE);
        } finally {
            load.shutdownNow();
        }
    }

    private static void killGroup(TestCluster cluster, String groupPrefix) throws Exception {
        List<NodeReport> nodes = cluster.listNodes().stream()
                .filter(node -> node.group().startsWith(groupPrefix) && node.pid() != null)
                .toList();
        List<ProcessHandle> processes = nodes.stream()
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    private static void placeRestingOrders(MemberClient client) {
        for (String member : MEMBERS) {
            for (String account : LoadedExchange.listAccounts(member)) {
                Order order = Order.createLimit(
                        account, LoadedExchange.RESTING_ORDER_ID, "Y1", Side.BUY, 2, BigDecimal.valueOf(96));
                assertThat(client.placeOrder(order).join().reason()).isEqualTo(Reason.NONE);
            }
        }
    }

    private void sendRequests(MemberClient client) {
        String account = LoadedExchange.listAccounts(MEMBERS.get(random.nextInt(MEMBERS.size())))
                .get(random.nextInt(LoadedExchange.GATEWAY_COUNT));
        long orderId = ++lastOrderId;
        var unusedOrder = client.placeOrder(Order.createLimit(
                account,
                orderId,
                CONTRACTS.get(random.nextInt(CONTRACTS.size())),
                random.nextBoolean() ? Side.BUY : Side.SELL,
                random.nextInt(1, 9),
                BigDecimal.valueOf(random.nextInt(98, 103))));
        if (random.nextInt(4) == 0) {
            var unusedReplace = client.replaceOrder(account, orderId, 10, BigDecimal.valueOf(random.nextInt(98, 103)));
        }
        if (random.nextBoolean()) {
            var unusedCancel = client.cancelOrder(account, orderId);
        }
    }
}
