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
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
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
    private final ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
    private long lastOrderId = LoadedExchange.RESTING_ORDER_ID;

    @AfterEach
    void stopLoad() {
        load.shutdownNow();
    }

    /** The three shared nodes cannot lose a whole group, so their fixture has no fence and no stopped engine. */
    @ParameterizedTest
    @ValueSource(strings = {"stopped", "killed", "killed-shared"})
    void recordFixture(String kind, @TempDir Path workDirectory) throws Exception {
        boolean isShared = kind.endsWith("shared");
        String[] options = isShared ? new String[] {"--shards=2", "--nodes=3"} : new String[] {"--shards=2"};
        try (TestCluster cluster = TestCluster.start(workDirectory, LoadedExchange.createExchange(), options);
                var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
            RiskDesk desk = new RiskDesk(operator);
            desk.executeCommand(
                    "token", new Command.SetMemberToken("M3", Tokens.hashToken(LoadedExchange.REPLACED_TOKEN)));
            assertThat(desk.transferFunds(TransferType.DEPOSIT, "M1", 1, 500_00))
                    .isEqualTo(Reason.NONE);
            if (!isShared) {
                killGroup(cluster, "gateway-2");
                TestCluster.waitUntil(
                        "gateway-2 is fenced", () -> desk.getCounters().getValue("reclaims_total") >= 2);
                cluster.startMissingNodes();
            }
            cluster.killNode(cluster.awaitLeader("gateway-1"));
            cluster.startMissingNodes();

            try (var fix = FixClient.logOn(cluster, 0, LoadedExchange.FIX_MEMBER, LoadedExchange.FIX_SENDER);
                    var client = connectMembers(cluster)) {
                fix.sendMessage(MsgType.ORDER_SINGLE, "11=first|1=FIX|55=X1|54=2|40=2|38=1|44=104");
                fix.expectMessage("150=0");
                placeRestingOrders(client);
                startLoad(client);

                if (!isShared) {
                    killGroup(cluster, "engine-1");
                }
                var unusedResult = operator.transferFunds(TransferType.WITHDRAW, "M0", 1, 700_00);
                var limit = new Command.SetPositionLimit(Scope.MEMBER, "M1", "X", 350);
                Change change = desk.submitCommand(LoadedExchange.PENDING_CHANGE, limit);
                assertThat(isShared || change.status() == Change.Status.IN_PROGRESS)
                        .isTrue();
                awaitMoreEvents(200);
                Session session =
                        Session.lookupSession(new SessionID("FIX.4.4", LoadedExchange.FIX_SENDER, "TIDEMARK"));
                Files.write(
                        cluster.getDirectory().path().resolve(LoadedExchange.FIX_NUMBERS_FILE),
                        List.of("" + session.getExpectedSenderNum(), "" + session.getExpectedTargetNum()));
                if (kind.equals("stopped")) {
                    cluster.runCommand("cluster", "stop").assertSuccess();
                }
                killAndPackCluster(cluster, kind);
            }
        }
    }

    /** The logs have no snapshot, so they keep the entries of every release that has written to them. */
    @Test
    void recordUpgradedFixture(@TempDir Path workDirectory) throws Exception {
        Path source = Fixtures.LOADED_DIRECTORY.resolve(System.getProperty("fixture.source") + ".zip");
        try (var cluster = new TestCluster(Fixtures.restoreCluster(source, workDirectory.resolve("data")))) {
            events.addAll(Files.readAllLines(cluster.getDirectory().path().resolve(LoadedExchange.EVENTS_FILE)));
            lastOrderId = System.currentTimeMillis();
            cluster.startMissingNodes();
            try (var client = connectMembers(cluster)) {
                startLoad(client);
                killAndPackCluster(cluster, "upgraded");
            }
        }
    }

    private MemberClient connectMembers(TestCluster cluster) throws Exception {
        return MemberClient.connect(
                Fixtures.createConfigOfAllMembers(cluster), event -> events.add(LoadedExchange.formatEvent(event)));
    }

    private void startLoad(MemberClient client) throws Exception {
        var unusedTask = load.scheduleAtFixedRate(() -> sendRequests(client), 0, 2, TimeUnit.MILLISECONDS);
        awaitMoreEvents(2_000);
    }

    private void awaitMoreEvents(int eventCount) throws Exception {
        int expectedCount = events.size() + eventCount;
        TestCluster.waitUntil("there are " + expectedCount + " events", () -> events.size() >= expectedCount);
    }

    private void killAndPackCluster(TestCluster cluster, String kind) throws Exception {
        killGroup(cluster, "");
        Files.write(cluster.getDirectory().path().resolve(LoadedExchange.EVENTS_FILE), events);
        Path fixture = Fixtures.LOADED_DIRECTORY.resolve(System.getProperty("fixture") + "-" + kind + ".zip");
        Fixtures.packCluster(
                cluster.getDirectory(), fixture, LoadedExchange.EVENTS_FILE, LoadedExchange.FIX_NUMBERS_FILE);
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
