package io.tidemark.systemtests.compatibility;

import static io.tidemark.systemtests.compatibility.LoadedExchange.MEMBERS;
import static io.tidemark.systemtests.compatibility.LoadedExchange.OPENING_CASH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.ResumePoint;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.core.SessionRefusedException;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.Release;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.access.RevocationFile;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.systemtests.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Scanner;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quickfix.field.EncryptMethod;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.Password;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.fix44.Logon;

/**
 * Starts this build on clusters that {@link LoadedFixtureRecorder} stopped or killed under load, after a fence, and with a
 * change, a withdrawal and an engine's input pending.
 */
class UpgradeTest {
    static List<Path> listFixtures() throws IOException {
        return Fixtures.listFixtures(Fixtures.LOADED_DIRECTORY);
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void upgradeLosesNothingEvenIfItIsInterrupted(Path fixture, @TempDir Path workDirectory) throws Exception {
        try (var cluster = new TestCluster(Fixtures.restoreCluster(fixture, workDirectory.resolve("data")))) {
            interruptUpgrade(cluster);
            cluster.startMissingNodes();
            assertThat(cluster.listNodes()).extracting(NodeReport::version).containsOnly(Release.VERSION);

            try (var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
                RiskDesk desk = new RiskDesk(operator);
                TestCluster.waitUntil(
                        "the pending change completes",
                        () -> desk.getChange(LoadedExchange.PENDING_CHANGE).status() == Change.Status.COMPLETED);
                assertThat(desk.transferFunds(TransferType.WITHDRAW, "M0", 1, 700_00))
                        .isEqualTo(Reason.NONE);
                checkRestingOrders(desk);
                checkFixSequenceNumbers(cluster);
                checkPositions(desk, cancelOrdersAndReadEvents(cluster, desk));
                checkFunds(desk);
            }
            assertThatThrownBy(() -> MemberClient.connect(cluster.createMemberConfig("M3"), event -> {}))
                    .as("the replaced token")
                    .isInstanceOf(SessionRefusedException.class);
            assertThat(cluster.runCommand("audit").assertSuccess()).doesNotContain("in transit");
        }
    }

    /** The file has what a later release has revoked since the backup. */
    @Test
    void restoredBackupOfAnEarlierReleaseRevivesNoRecordedToken(@TempDir Path workDirectory) throws Exception {
        try (var cluster =
                new TestCluster(Fixtures.restoreCluster(listFixtures().get(0), workDirectory.resolve("restored")))) {
            Files.writeString(
                    cluster.getDirectory().path().resolve(RevocationFile.FILE_NAME),
                    Tokens.hashToken(LoadedExchange.REPLACED_TOKEN));
            cluster.startMissingNodes();

            ClientConfig config = cluster.createOperatorConfig().withTokens(List.of(LoadedExchange.REPLACED_TOKEN));
            assertThatThrownBy(() -> NodeProbe.fetchDirectory(config))
                    .isInstanceOfSatisfying(
                            SessionRefusedException.class,
                            error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.AUTHENTICATION_FAILED));
        }
    }

    @Test
    void upgradedGatewayKnowsAllTokensBeforeShardZeroRuns(@TempDir Path workDirectory) throws Exception {
        try (var cluster =
                new TestCluster(Fixtures.restoreCluster(listFixtures().get(0), workDirectory.resolve("restored")))) {
            for (ProcessConfig config : cluster.getDirectory().topology().processes()) {
                var process = new NodeProcess(cluster.getDirectory(), config);
                if (process.listReplicas().stream().allMatch(replica -> replica.getGroup() == 0)) {
                    process.start(List.of(), List.of());
                }
            }
            cluster.awaitLeader("gateway-0");

            TestCluster.waitUntil(
                    "the gateway accepts the tokens of the file, and the one that a command has set",
                    () -> catchThrowable(() -> NodeProbe.fetchDirectory(Fixtures.createConfigOfAllMembers(cluster)))
                            == null);
            assertThatThrownBy(() -> NodeProbe.fetchDirectory(cluster.createMemberConfig("M3")))
                    .as("the file's token that a command has replaced")
                    .isInstanceOf(SessionRefusedException.class);
        }
    }

    /** Kills all nodes as soon as one leads, so that some groups have logged the upgrade and others have not. */
    private static void interruptUpgrade(TestCluster cluster) throws Exception {
        for (ProcessConfig config : cluster.getDirectory().topology().processes()) {
            var process = new NodeProcess(cluster.getDirectory(), config);
            if (process.listReplicas().stream().anyMatch(replica -> replica.getGroup() % 2 == 0)) {
                process.start(List.of(), List.of());
            }
        }
        cluster.awaitLeader("gateway-0");
        new LocalCluster(cluster.getDirectory()).killNodes();
    }

    private static void checkRestingOrders(RiskDesk desk) throws IOException {
        for (String member : MEMBERS) {
            assertThat(desk.listOrders(member, null))
                    .filteredOn(order -> order.orderId() == LoadedExchange.RESTING_ORDER_ID)
                    .extracting(GatewayQuery.OpenOrder::account)
                    .containsAll(LoadedExchange.listAccounts(member));
        }
    }

    /** A gateway that had lost the session would respond with MsgSeqNum 1. */
    private static void checkFixSequenceNumbers(TestCluster cluster) throws Exception {
        List<String> numbers =
                Files.readAllLines(cluster.getDirectory().path().resolve(LoadedExchange.FIX_NUMBERS_FILE));
        var logon = new Logon(new EncryptMethod(0), new HeartBtInt(30));
        logon.set(new Password(cluster.getDirectory()
                .readCredentials()
                .getTokens(UserRole.MEMBER)
                .get(LoadedExchange.FIX_MEMBER)));
        logon.getHeader().setField(new SenderCompID(LoadedExchange.FIX_SENDER));
        logon.getHeader().setField(new TargetCompID("TIDEMARK"));
        logon.getHeader().setField(new MsgSeqNum(Integer.parseInt(numbers.get(0))));
        logon.getHeader().setField(new SendingTime());
        Endpoint address = cluster.getDirectory()
                .topology()
                .getNode(cluster.awaitLeader("gateway-0").node())
                .fixAddress();
        try (var socket = new Socket(address.host(), address.port())) {
            socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
            socket.getOutputStream().write(logon.toString().getBytes(ISO_8859_1));
            String response = new Scanner(socket.getInputStream(), ISO_8859_1)
                    .useDelimiter("\00110=")
                    .next();
            assertThat(response.split("\1", -1)).contains("35=A", "34=" + numbers.get(1));
        }
    }

    /** Returns every event since the cluster's creation, after checking them against those received before the upgrade. */
    private static List<OrderEvent> cancelOrdersAndReadEvents(TestCluster cluster, RiskDesk desk) throws Exception {
        Queue<OrderEvent> events = new ConcurrentLinkedQueue<>();
        var start = new ResumePoint(cluster.getDirectory().topology().clusterId(), Map.of(0, 0L, 1, 0L, 2, 0L));
        List<String> accounts = new ArrayList<>(List.of("FIX"));
        MEMBERS.forEach(member -> accounts.addAll(LoadedExchange.listAccounts(member)));
        try (var client = MemberClient.connect(
                Fixtures.createConfigOfAllMembers(cluster),
                SessionOptions.TRADING.withResumePoint(start),
                events::add)) {
            accounts.forEach(account ->
                    assertThat(client.cancelAllOrders(account).join()).isEqualTo(Reason.NONE));
            for (String member : MEMBERS) {
                TestCluster.waitUntil(
                        member + " has no order",
                        () -> desk.listOrders(member, null).isEmpty());
            }
            accounts.forEach(
                    account -> client.cancelOrder(account, Long.MAX_VALUE).join());
        }
        Map<String, Long> lastSequences = new HashMap<>();
        events.forEach(
                event -> assertThat(event.sequence()).isEqualTo(lastSequences.merge(event.account(), 1L, Long::sum)));
        assertThat(events.stream().map(LoadedExchange::formatEvent).toList())
                .containsAll(Files.readAllLines(cluster.getDirectory().path().resolve(LoadedExchange.EVENTS_FILE)));
        return List.copyOf(events);
    }

    private static void checkPositions(RiskDesk desk, List<OrderEvent> events) throws IOException {
        Map<String, Long> expectedLots = new HashMap<>();
        for (OrderEvent event : events) {
            if (event.type() == EventType.FILLED) {
                boolean isOpening = event.effect() == Effect.OPEN;
                String side = (event.side() == Side.BUY) == isOpening ? " long" : " short";
                expectedLots.merge(
                        event.account() + " " + event.contract() + side,
                        isOpening ? event.quantity() : -event.quantity(),
                        Long::sum);
            }
        }
        Map<String, Long> lots = new HashMap<>();
        for (String member : MEMBERS) {
            for (GatewayQuery.AccountPosition position : desk.listPositions(member, null)) {
                lots.put(position.account() + " " + position.contract() + " long", position.longLots());
                lots.put(position.account() + " " + position.contract() + " short", position.shortLots());
            }
        }
        expectedLots.values().removeIf(count -> count == 0);
        lots.values().removeIf(count -> count == 0);
        assertThat(lots).isNotEmpty().isEqualTo(expectedLots);
    }

    private static void checkFunds(RiskDesk desk) throws IOException {
        assertThat(desk.awaitCurrentFigures()).isTrue();
        List<MemberFigures> members = desk.listMembers();
        assertThat(members)
                .extracting(MemberFigures::cash)
                .containsExactly(OPENING_CASH - 700_00, OPENING_CASH + 500_00, OPENING_CASH, OPENING_CASH);
        assertThat(members).as("%s", members).extracting(MemberFigures::frozen).containsOnly(0L);
    }
}
