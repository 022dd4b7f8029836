package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.field.MsgType;
import quickfix.field.SecondaryExecID;

/** The desk's corrections on real processes, through the command line and the HTTP API. Each test has its own members. */
class CorrectionsTest {
    private static TestCluster cluster;
    private static ApiTestClient api;
    private static OperatorClient operator;
    private static RiskDesk desk;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (String product : List.of("X", "Y", "Z")) {
            builder.addProduct(product, "0.1", "0", 100, 20)
                    .addContract(product + "1", product, 0, "10", "1", "100", "50", "150", "0", 1);
        }
        ReferenceData data = builder.addSpread("Y", 1, "Z", 1, "0.7")
                .addMember("HEDGER", "10000")
                .addAccount("H", "HEDGER", 0, "")
                .addMember("OTHER", "1000000")
                .addAccount("O", "OTHER", 1, "")
                .addMember("BUYER", "1000")
                .addAccount("B", "BUYER", 0, "")
                .addMember("SELLER", "1000")
                .addAccount("S", "SELLER", 1, "")
                .addMember("JOINT", "100000")
                .addAccount("J1", "JOINT", 0, "G")
                .addAccount("J2", "JOINT", 1, "")
                .addAccount("J3", "JOINT", 1, "")
                .addMember("DEFAULTER", "1000")
                .addAccount("D", "DEFAULTER", 1, "")
                .build();
        CarriedPositions positions = CarriedPositions.builder(data)
                .add(0, 1, 10, 0)
                .add(0, 2, 0, 10)
                .add(1, 1, 0, 10)
                .add(1, 2, 10, 0)
                .build();
        cluster = TestCluster.start(directory, new Exchange(data, positions), "--shards", "2", "--nodes", "3");
        api = ApiTestClient.create(cluster, cluster.listNodes().get(0), UserRole.OPERATOR);
        operator = OperatorClient.connect(cluster.createOperatorConfig());
        desk = new RiskDesk(operator);
    }

    @AfterAll
    static void auditAndStopCluster() {
        operator.close();
        try (TestCluster running = cluster) {
            running.runCommand("cluster", "stop").assertSuccess();
            running.runCommand("audit").assertSuccess();
        }
    }

    @Test
    void spreadIsListedChangedAndRemoved() throws Exception {
        assertThat(runDesk("spreads")).containsPattern("1 +Y +1 +Z +1 +0.7");

        assertThat(runDesk("set-spread", "Z", 1, "Y", 1, "0.5")).contains("spread of 1 Y and 1 Z to 0.5: completed");
        assertThat(desk.getCredit("HEDGER").figures().requirement()).isEqualTo(1_000_00);
        api.expectStatus(
                200,
                "PUT",
                "/spreads",
                "{'product_a':'Y','ratio_a':1,'product_b':'Z','ratio_b':1,'credit_rate':'0.25'}");
        assertThat(api.readJson("/spreads").at("/rows/0/credit_rate").asString())
                .isEqualTo("0.25");
        runDesk("calendar-charge", "Y", "12.50");
        assertThat(runDesk("products")).contains("12.50");

        runDesk("remove-spread", "Y", 1, "Z", 1, "--key", "removal");
        assertThat(runDesk("remove-spread", "Y", 1, "Z", 1, "--key", "removal")).containsIgnoringCase("repetition");
        assertThat(desk.listSpreads()).isEmpty();
        assertThat(desk.getCredit("HEDGER").figures().requirement()).isEqualTo(2_000_00);
        assertThat(api.expectStatus(
                                422,
                                "POST",
                                "/spread-removals",
                                "{'product_a':'Y','ratio_a':1,'product_b':'Z','ratio_b':1}")
                        .get("error")
                        .asString())
                .isEqualTo("there is no spread of 1 Y and 1 Z");
    }

    @Test
    void bustReachesBothSidesOverFixAndTheJavaClientAndTheArchive() throws Exception {
        Queue<OrderEvent> events = new ConcurrentLinkedQueue<>();
        try (FixClient buyer = FixClient.logOn(cluster, 0, "BUYER", "TRADER");
                FixClient copy = FixClient.logOn(cluster, 0, "BUYER", "COPY", FixClient.DROP_COPY);
                MemberClient seller = MemberClient.connect(cluster.createMemberConfig("SELLER"), events::add)) {
            buyer.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=B|55=X1|54=1|40=2|38=4|44=100");
            buyer.expectMessage("150=0");
            seller.placeOrder(Order.createLimit("S", 1, "X1", Side.SELL, 4, BigDecimal.valueOf(100)))
                    .get();
            String tradeId = buyer.expectMessage("150=F").getString(SecondaryExecID.FIELD);
            buyer.sendMessage(MsgType.ORDER_SINGLE, "11=b|1=B|55=X1|54=2|40=2|38=4|44=120");
            buyer.expectMessage("11=b|150=0|77=C");
            desk.awaitCurrentFigures();
            Command.BustTrade trade = desk.findTrade(Long.parseLong(tradeId));
            var smallerTrade =
                    new Command.BustTrade(trade.tradeId(), 1, "X1", 3, trade.price(), trade.buyer(), trade.seller());
            assertThatThrownBy(() -> desk.executeCommand("smaller", smallerTrade))
                    .isInstanceOf(InvalidInputException.class)
                    .hasMessageContainingAll("differs from the archived trade", "quantity=4");
            assertNodeRejects(smallerTrade);

            assertThat(runDesk("bust-trade", tradeId, "--key", "bust"))
                    .contains("Bust trade " + tradeId
                            + ": account B (open) buys 4 X1 from account S (open) at 100: completed");

            assertThat(desk.listPositions("BUYER", null)).isEmpty();
            assertThat(desk.listPositions("SELLER", null)).isEmpty();
            buyer.expectMessage("11=b|150=4|58=trade_busted");
            String cancel = "150=H|1=B|54=1|32=4|31=100|19=" + tradeId + "|527=" + tradeId;
            buyer.expectMessage(cancel);
            for (String fields : List.of("150=0", "150=F", "150=0", "150=4", cancel)) {
                copy.expectMessage(fields + "|797=Y");
            }
            TestCluster.waitUntil(
                    "the seller has the reversal",
                    () -> events.stream()
                            .anyMatch(event -> event.reason() == Reason.TRADE_BUSTED
                                    && event.tradeId() == Long.parseLong(tradeId)));
            assertThat(runDesk("fills", "SELLER", 1)).endsWith(tradeId + ",S,X1,buy,close,4,100,trade_busted\n");
            assertThat(api.readJson("/members/BUYER/fills/1")
                            .at("/rows/1/correction")
                            .asString())
                    .isEqualTo("trade_busted");
            assertThat(runDesk("bust-trade", tradeId, "--key", "bust")).containsIgnoringCase("repetition");
            assertError(422, "/trade-busts", "{'trade_id':" + tradeId + "}", "is already busted");
        }
    }

    @Test
    void defaultersPositionIsLiquidatedAndTransferredBehindItsKillSwitch() throws Exception {
        try (FixClient defaulter = FixClient.logOn(cluster, 1, "DEFAULTER", "BLOCKED");
                MemberClient other = MemberClient.connect(cluster.createMemberConfig("OTHER"), event -> {})) {
            api.expectStatus(
                    200, "POST", "/trades", "{'contract':'X1','quantity':6,'price':'100','buyer':'D','seller':'O'}");
            defaulter.expectMessage("150=F|1=D|54=1|32=6|77=O|58=trade_entered");
            runDesk("kill-switch", "member", "DEFAULTER");
            other.placeOrder(Order.createLimit("O", 1, "X1", Side.BUY, 2, BigDecimal.valueOf(99)))
                    .get();

            assertThat(runDesk("liquidate", "D", "X1", "long", 3, "--price", 99))
                    .contains("filled 2 of 3 lots");
            defaulter.expectMessage("150=F|54=2|32=2|31=99|77=C|58=liquidation");
            assertError(
                    422,
                    "/accounts/D/liquidations",
                    "{'contract':'X1','side':'sell','quantity':5}",
                    "insufficient_position");
            runDesk("transfer-position", "D", "O", "X1", "long", 3);
            api.expectStatus(
                    200,
                    "POST",
                    "/position-transfers",
                    "{'from_account':'D','to_account':'O','contract':'X1','long_side':true,'quantity':1,'price':'101'}");

            defaulter.expectMessage("150=F|32=3|31=100|58=position_transferred");
            assertThat(desk.listPositions("DEFAULTER", null)).isEmpty();
            assertThat(runDesk("history")).contains("Transfer 3 long X1 from account D to account O at the mark");
            runDesk(
                    "enter-trade",
                    "X1",
                    4,
                    100,
                    "--buyer",
                    "O",
                    "--seller",
                    "O",
                    "--buyer-effect",
                    "close",
                    "--seller-effect",
                    "close");
            assertThat(desk.listPositions("OTHER", null))
                    .noneMatch(position -> position.contract().equals("X1"));
        }
    }

    @Test
    void regroupedAccountTakesItsLotsToTheGroup() throws Exception {
        try (MemberClient member = MemberClient.connect(cluster.createMemberConfig("JOINT"), event -> {})) {
            runDesk("enter-trade", "Y1", 15, 100, "--buyer", "J2", "--seller", "J3");

            assertThat(runDesk("set-group", "J2", "G")).contains("Move account J2 to group G: completed");

            assertThat(desk.listAccounts("JOINT"))
                    .extracting(ExchangeInfo.AccountInfo::group)
                    .containsExactly("G", "G", "");
            assertThat(desk.listLimits(Scope.GROUP, "G", 1).get(0).held()).isEqualTo(15);
            Order order = Order.createLimit("J1", 1, "Y1", Side.BUY, 6, BigDecimal.valueOf(90));
            assertThat(member.placeOrder(order).get().reason()).isEqualTo(Reason.GROUP_POSITION_LIMIT);
            api.expectStatus(200, "PUT", "/accounts/J2/group", "{'group':'NEW'}");
            runDesk("set-group", "J1", "--none");
            assertThat(member.placeOrder(order).get().reason()).isEqualTo(Reason.NONE);
            api.expectStatus(400, "PUT", "/accounts/J2/group", "{}");
        }
    }

    @Test
    void errorNamesItsCause() throws Exception {
        assertError(404, "/trade-busts", "{'trade_id':999999}", "trade_id 999999 is not in the archive");
        assertError(400, "/accounts/D/liquidations", "{'contract':'X1','side':'long','quantity':1}", "side");
        assertError(
                422, "/accounts/NONE/liquidations", "{'contract':'X1','side':'buy','quantity':1}", "unknown account");
        assertError(422, "/trades", "{'contract':'X1','quantity':1,'price':'151','buyer':'B','seller':'O'}", "price");
        assertError(
                422,
                "/trades",
                "{'contract':'X1','quantity':11,'price':'100','buyer':'B','seller':'O'}",
                "account B: insufficient_funds");
    }

    private static void assertError(int expectedStatus, String path, String body, String expectedCause)
            throws Exception {
        assertThat(api.expectStatus(expectedStatus, "POST", path, body)
                        .get("error")
                        .asString())
                .contains(expectedCause);
    }

    private static String runDesk(Object... arguments) {
        return cluster.runCommand(
                        Stream.concat(Stream.of("desk"), Stream.of(arguments)).toArray())
                .assertSuccess();
    }

    /** B904. Bypasses {@link RiskDesk}, without any receipt and with those of the archived trade. */
    private static void assertNodeRejects(Command.BustTrade bust) {
        Duration timeout = Duration.ofSeconds(30);
        List<String> receipts = IntStream.range(0, operator.getLayout().shardCount())
                .map(operator.getLayout()::getShardGroup)
                .mapToObj(group -> operator.call(group, new LedgerRequest.FindTrade(bust.tradeId()), timeout))
                .flatMap(fills -> fills.join().stream())
                .sorted(Comparator.comparing(side -> side.fill().side()))
                .map(LedgerRequest.DatedFill::receipt)
                .toList();
        for (LedgerRequest.Submit request : List.of(
                new LedgerRequest.Submit("bare", bust),
                new LedgerRequest.Submit("other", bust, null, null, receipts))) {
            assertThatThrownBy(() -> operator.call(operator.getLayout().getShardGroup(0), request, timeout)
                            .join())
                    .hasMessageContaining("receipts do not match");
        }
    }
}
