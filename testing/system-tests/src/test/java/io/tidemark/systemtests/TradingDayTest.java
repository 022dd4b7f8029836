package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.field.MsgType;
import tools.jackson.databind.json.JsonMapper;

/**
 * A whole day with TLS, as the members and the risk desk run it. FUND buys over FIX and MAKER sells over the binary
 * protocol. One lot is worth 10 times its price, and its margin is a tenth of that.
 */
class TradingDayTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 1_000, 1_000)
            .addContract("X1", "X", 0, "10", "1", "100", "93", "107", "0", 1)
            .addMember("FUND", "0")
            .addMember("MAKER", "0")
            .addAccount("F1", "FUND", 0, "")
            .addAccount("M1", "MAKER", 0, "")
            .build());

    private final BlockingQueue<OrderEvent> makerEvents = new LinkedBlockingQueue<>();

    @TempDir
    Path directory;

    private TestCluster cluster;
    private FixClient fund;
    private MemberClient maker;
    private long lastOrderId;
    private long lastMakerSequence;

    @Test
    void wholeDayEndsWithExactBalancesAndACleanAudit() throws Exception {
        cluster = TestCluster.start(directory, EXCHANGE, "--shards", "2", "--tls");
        fund = FixClient.logOn(cluster, 0, "FUND", "DAY");
        maker = MemberClient.connect(cluster.createMemberConfig("MAKER"), makerEvents::add);

        fundMembersAndTrade();
        moveToTheLowerLimit();
        coverTheMarginCall();
        haltAndWidenTheLimits();
        tightenControls();
        designateTheLead();
        useTheKillSwitchAcrossAFailover();
        addMemberAndAccount();
        settleTheDay();
        restartTheCluster();
        tradeOnTheNextDay();

        assertThat(runDesk("history", "--count", 100))
                .containsSubsequence(
                        "Withdraw",
                        "Settle",
                        "Add account",
                        "Add member",
                        "Release",
                        "Engage",
                        "Set the mark",
                        "admin",
                        "Deposit");
        assertThat(cluster.runCommand("audit").assertSuccess()).contains("Audit passed");
    }

    @AfterEach
    void closeClientsAndCluster() {
        CloseHelper.closeAll(maker, fund, cluster);
    }

    private void fundMembersAndTrade() throws Exception {
        sellLots(10, 100, EventType.REJECTED, Reason.INSUFFICIENT_FUNDS);
        runDesk("deposit", "FUND", 1_200);
        runDesk("deposit", "MAKER", 50_000);
        waitForDeposit();
        sellLots(10, 100, EventType.ACCEPTED, Reason.NONE);
        buyLots(10, 100, "150=0");
        fund.expectMessage("150=F|32=10|31=100");
        expectMakerEvent(EventType.FILLED, Reason.NONE);
        buyLots(1, 93, "150=0");
        assertThat(runDesk("positions", "FUND")).containsPattern("F1 +X1 +10 +0");
    }

    private void moveToTheLowerLimit() throws Exception {
        runDesk("mark", "X1", 93);
        fund.expectMessage("150=4|58=shortfall");
        assertThat(readFigures("margin_call")).containsExactly("430.00", "0.00");
        buyLots(1, 93, "150=8|103=3|58=margin_call");
        assertThat(cluster.runCommand("desk", "withdraw", "FUND", 1).errorOutput())
                .contains("margin_call");
    }

    private void coverTheMarginCall() throws Exception {
        runDesk("deposit", "FUND", 2_000, "--id", 7);
        waitForDeposit();
        assertThat(readFigures("margin_call")).containsOnly("0.00");
        buyLots(1, 93, "150=0");
    }

    private void designateTheLead() {
        assertThat(runDesk("leads")).containsPattern("X +X1 +false +false +20");
        runDesk("lead", "X1");
        runDesk("mark-volume", "X", 50);
        assertThat(runDesk("leads")).containsPattern("X +X1 +true +false +50");
        assertThat(runDesk("confirm-marks")).contains("all products");
        assertThat(runDesk("confirm-marks", "X")).contains("product X");
    }

    private void haltAndWidenTheLimits() throws Exception {
        runDesk("halt", "X");
        buyLots(1, 93, "150=8|103=2|58=halted");
        sellLots(1, 105, EventType.REJECTED, Reason.HALTED);
        runDesk("price-limits", "X1", 87, 113);
        assertThat(runDesk("contracts")).containsPattern("X1 +X +93 +100 +87 +113 +1 +halted");
        runDesk(
                "price-limits",
                "--file",
                Files.writeString(directory.resolve("limits.csv"), "contract,lower_limit,upper_limit\nX1,80,120\n"));
        runDesk("resume", "X");
        assertThat(runDesk("contracts")).containsPattern("X1 +X +93 +100 +80 +120 +1 +open");
        assertThat(cluster.runCommand("desk", "halt", "Y").errorOutput()).contains("unknown product 'Y'");
    }

    private void tightenControls() throws Exception {
        runDesk("max-order-size", "X", 20);
        sellLots(21, 105, EventType.REJECTED, Reason.MAX_ORDER_SIZE);
        runDesk("position-limit", "X", 15, "--for", "MAKER");
        sellLots(6, 105, EventType.REJECTED, Reason.MEMBER_POSITION_LIMIT);
        sellLots(5, 105, EventType.ACCEPTED, Reason.NONE);
        assertThat(runDesk("limits", "--for", "MAKER")).containsPattern("MAKER +X +short +10 +5 +15");
        runDesk("margin-rate", "X", "0.2");
        assertThat(readFigures("requirement")).containsOnly("1860.00");
    }

    private void useTheKillSwitchAcrossAFailover() throws Exception {
        runDesk("kill-switch", "member", "MAKER");
        expectMakerEvent(EventType.CANCELLED, Reason.KILL_SWITCH);
        for (String group : List.of("gateway-0", "engine-0", "ledger-0", "ledger-1")) {
            cluster.killNode(cluster.awaitLeader(group));
        }
        sellLots(1, 105, EventType.REJECTED, Reason.KILL_SWITCH);
        assertThat(runDesk("kill-switches")).contains("MAKER");
        runDesk("deposit", "FUND", 2_000, "--id", 7);
        runDesk("kill-switch", "member", "MAKER", "--release");
        sellLots(1, 105, EventType.ACCEPTED, Reason.NONE);
    }

    private void addMemberAndAccount() throws Exception {
        runDesk("add-member", "LATE", "--token-output", directory.resolve("late.token"));
        runDesk("add-account", "L1", "--member", "LATE", "--gateway", 0);
        runDesk(
                "add-accounts",
                Files.writeString(directory.resolve("accounts.csv"), "account,member,gateway,group\nL2,LATE,0,G\n"));
        runDesk("deposit", "LATE", 1_000);
        assertThat(runDesk("accounts", "LATE")).contains("L1").containsPattern("L2 +0 +G");
    }

    private void settleTheDay() throws Exception {
        Path prices = Files.writeString(
                directory.resolve("prices.csv"), "contract,settlement_price,lower_limit,upper_limit\nX1,94,85,103\n");
        Path statements = directory.resolve("statements.csv");
        runDesk("settle", 1, "--prices", prices, "--statements", statements);
        fund.expectMessage("58=expired");
        expectMakerEvent(EventType.CANCELLED, Reason.EXPIRED);
        assertThat(Files.readAllLines(statements))
                .endsWith(
                        "1,FUND,funds,0.00,3200.00,0.00,-600.00,2600.00,1880.00,0.00,1,,,,",
                        "1,FUND,position,,,,,,,,,X1,10,0,94",
                        "1,LATE,funds,0.00,1000.00,0.00,0.00,1000.00,0.00,0.00,0,,,,",
                        "1,MAKER,funds,0.00,50000.00,0.00,600.00,50600.00,1880.00,0.00,1,,,,",
                        "1,MAKER,position,,,,,,,,,X1,0,10,94");
    }

    private void restartTheCluster() throws Exception {
        cluster.runCommand("cluster", "stop").assertSuccess();
        cluster.startMissingNodes();
        fund.reconnect();
        assertThat(runDesk("contracts")).startsWith("Trading day 2").containsPattern("X1 +X +94 +94 +85 +103");
        assertThat(runDesk("products")).containsPattern("X +0.2 +1,000 +1,000 +20");
    }

    private void tradeOnTheNextDay() throws Exception {
        sellLots(1, 105, EventType.REJECTED, Reason.PRICE_LIMIT);
        sellLots(2, 90, EventType.ACCEPTED, Reason.NONE);
        buyLots(1, 90, "150=0");
        fund.expectMessage("150=F|31=90");
        expectMakerEvent(EventType.FILLED, Reason.NONE);
        try (MemberClient late = MemberClient.connect(cluster.createMemberConfig("LATE"), event -> {})) {
            assertThat(late.placeOrder(Order.createMarket("L1", 1, "X1", Side.BUY, 1))
                            .get())
                    .extracting(OrderEvent::type, OrderEvent::reason)
                    .containsExactly(EventType.ACCEPTED, Reason.NONE);
        }
        expectMakerEvent(EventType.FILLED, Reason.NONE);
        runDesk("withdraw", "MAKER", 600);
        // Two lots at 90 are less than the mark volume, so the mark is still 94.
        assertThat(readFigures("marked_equity")).containsExactly("2640.00", "49920.00", "1040.00");
    }

    /** A deposit is promised to be usable after one second. */
    private static void waitForDeposit() throws InterruptedException {
        TimeUnit.SECONDS.sleep(1);
    }

    private void buyLots(long quantity, long price, String expectedFields) throws InterruptedException {
        fund.sendMessage(
                MsgType.ORDER_SINGLE,
                "11=%d|1=F1|55=X1|54=1|40=2|38=%d|44=%d".formatted(++lastOrderId, quantity, price));
        fund.expectMessage(expectedFields);
    }

    private void sellLots(long quantity, long price, EventType expectedType, Reason expectedReason) throws Exception {
        maker.placeOrder(Order.createLimit("M1", ++lastOrderId, "X1", Side.SELL, quantity, BigDecimal.valueOf(price)))
                .get();
        expectMakerEvent(expectedType, expectedReason);
    }

    private void expectMakerEvent(EventType type, Reason reason) throws InterruptedException {
        assertThat(makerEvents.poll(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .extracting(OrderEvent::type, OrderEvent::reason, OrderEvent::sequence)
                .containsExactly(type, reason, ++lastMakerSequence);
    }

    private List<String> readFigures(String field) {
        return new JsonMapper()
                .readTree(cluster.runCommand("members", "--json").assertSuccess())
                .findValuesAsString(field);
    }

    private String runDesk(Object... arguments) {
        return cluster.runCommand(
                        Stream.concat(Stream.of("desk"), Stream.of(arguments)).toArray())
                .assertSuccess();
    }
}
