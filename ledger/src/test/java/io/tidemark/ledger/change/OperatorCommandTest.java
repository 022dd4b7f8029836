package io.tidemark.ledger.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.LedgerLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorCommandTest {
    private static final String TOKEN_HASH = "0123456789abcdef".repeat(4);

    private final TestExchange exchange = TestExchange.createDefault();
    private final TestCluster cluster = exchange.cluster;

    @Test
    void marginRateAppliesToPositionsAndToNewOrders() {
        exchange.executeTrade("S0", "X1", Side.BUY, 2, "100");

        executeToCompletion(new Command.SetMarginRate("X", 2_000));

        assertThat(exchange.getFunds("SMALL").collected()).isEqualTo(400_00);
        assertThat(exchange.getFunds("LARGE").collected()).isEqualTo(400_00);
        assertThat(placeOrder("S1", 4)).isEqualTo("rejected insufficient_funds");
        assertThat(placeOrder("S1", 3)).isEqualTo("accepted");
    }

    @Test
    void lowerLimitCompletesOnlyWhenEveryHolderHasAnswered() {
        cluster.cutChannel(cluster.layout.getShardGroup(1), 2);

        Change change = exchange.executeCommand(new Command.SetPositionLimit(Scope.MEMBER, null, "X", 5));
        assertThat(change)
                .returns(Change.Status.IN_PROGRESS, Change::status)
                .returns("waiting for ledger-1", Change::detail);

        cluster.restoreSecondReplicas();
        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(exchange.getChange(change.key()).status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(placeOrder("L", 6)).isEqualTo("rejected member_position_limit");
        assertThat(placeOrder("L", 5)).isEqualTo("accepted");
    }

    @Test
    void limitBelowExistingPositionsIsReportedAndBlocksOpeningOrders() {
        exchange.executeTrade("S0", "X1", Side.BUY, 3, "100");

        Change change = executeToCompletion(new Command.SetPositionLimit(Scope.GROUP, "G", "X", 2));

        assertThat(change.detail()).contains("exceed the new limit on 2 sides");
        assertThat(cluster.getLedger(0)
                        .listLimits(new LedgerRequest.ListLimits(null, null, 3, Page.Cursor.START))
                        .rows())
                .extracting(LedgerLimit::id, LedgerLimit::held, LedgerLimit::limit)
                .containsExactly(tuple("G", 3L, 2L), tuple("G", 3L, 2L), tuple("SMALL", 3L, 1_000L));
        assertThat(placeOrder("L", 1)).isEqualTo("rejected group_position_limit");
        exchange.executeTrade("S0", "X1", Side.SELL, 2, "100");
        assertThat(placeOrder("L", 2)).isEqualTo("rejected group_position_limit");
        assertThat(placeOrder("L", 1)).isEqualTo("accepted");
    }

    @Test
    void maximumOrderQuantityReachesTheGateways() {
        executeToCompletion(new Command.SetMaxOrderQuantity("X", 2));

        assertThat(placeOrder("L", 3)).isEqualTo("rejected max_order_size");
        assertThat(placeOrder("L", 2)).isEqualTo("accepted");
    }

    @Test
    void addedMemberTradesAfterADeposit() {
        exchange.sendCommand(new Command.AddMember("NEW", TOKEN_HASH));
        executeToCompletion(new Command.AddAccounts(IntStream.range(0, 1_500)
                .mapToObj(index -> new Command.NewAccount("N" + index, "NEW", 1, "H".repeat(32)))
                .toList()));
        cluster.restoreSecondReplicas();
        assertThat(placeOrder("N0", 1)).isEqualTo("rejected insufficient_funds");

        exchange.sendTransfer(2, 1, TransferType.DEPOSIT, 100_00);
        exchange.executeTrade("N1499", "X2", Side.SELL, 1, "100");

        assertThat(exchange.getFunds("NEW").collected()).isEqualTo(100_00);
        assertThat(cluster.getGateway(1).getView().getUsers().findByTokenHash(TOKEN_HASH))
                .hasToString("member NEW");
        Page<ExchangeInfo.AccountInfo> firstPage = cluster.getLedger(1)
                .listAccounts(new LedgerRequest.ListAccounts("NEW", Page.Cursor.START), account -> true);
        assertThat(cluster.getLedger(1)
                        .listAccounts(new LedgerRequest.ListAccounts("NEW", firstPage.next()), account -> true)
                        .rows())
                .hasSize(500);
    }

    @Test
    void gatewayLearnsOfAnAccountOnlyAfterEveryEngineButAKillSwitchDoesNotWait() {
        cluster.isolateGroup(cluster.layout.getEngineGroup(1));

        Change addition = exchange.executeCommand(
                new Command.AddAccounts(List.of(new Command.NewAccount("S2", "SMALL", 0, null))));
        Change killSwitch = exchange.executeCommand(new Command.SetKillSwitch(Scope.ACCOUNT, "S2", true));

        assertThat(killSwitch.detail()).as("all gateways have applied it").isEqualTo("waiting for engine-1");
        assertThat(addition.detail()).isEqualTo("waiting for engine-1");
        assertThat(cluster.getGateway(0).getReferenceData().getAccountCount()).isEqualTo(3);
        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(placeOrder("S2", 1)).isEqualTo("rejected kill_switch");
    }

    @Test
    void killSwitchOfAGroupCancelsInTwoHopsAndBlocksUntilReleased() {
        List<Long> orderIds = Stream.of("S0", "L", "S1")
                .map(account -> exchange.placeBuyOrder(account, 1, "60"))
                .toList();

        exchange.sendCommand(new Command.SetKillSwitch(Scope.GROUP, "G", true));
        cluster.runFor(Duration.ofNanos(2 * TestCluster.STEP_NS));

        assertThat(orderIds)
                .map(exchange::getStatus)
                .containsExactly("cancelled kill_switch", "cancelled kill_switch", "accepted");
        assertThat(cluster.getLedger(0).listKillSwitches())
                .containsExactly(new ExchangeInfo.KillSwitchInfo(Scope.GROUP, "G", /* owner= */ null));
        assertThat(placeOrder("L", 1)).isEqualTo("rejected kill_switch");
        executeToCompletion(new Command.SetKillSwitch(Scope.GROUP, "G", false));
        assertThat(placeOrder("L", 1)).isEqualTo("accepted");
    }

    @Test
    void changeCompletesWithoutALostGatewayAndAppliesWhenItReturns() {
        cluster.isolateGroup(2);
        String key = exchange.sendCommand(new Command.SetKillSwitch(Scope.MEMBER, "LARGE", true));

        cluster.runFor(Duration.ofSeconds(11));
        assertThat(exchange.getChange(key))
                .returns(Change.Status.COMPLETED, Change::status)
                .returns("queued for the fenced gateway-2", Change::detail);

        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(placeOrder("L", 1)).isEqualTo("rejected kill_switch");
    }

    @Test
    void enginesEnforceAKillSwitchThatAGatewayHasNotReceived() {
        long orderId = exchange.placeBuyOrder("L", 1, "60");
        cluster.cutChannel(cluster.layout.getShardGroup(0), 2);

        Change change = exchange.executeCommand(new Command.SetKillSwitch(Scope.MEMBER, "LARGE", true));

        assertThat(change.detail()).isEqualTo("waiting for gateway-2");
        assertThat(exchange.getStatus(orderId)).isEqualTo("cancelled kill_switch");
        assertThat(placeOrder("L", 1)).isEqualTo("cancelled kill_switch");
    }

    @Test
    void keyIsAppliedOnceAndCannotBeReused() {
        var engage = new LedgerRequest.Submit("k", new Command.SetKillSwitch(Scope.MEMBER, "SMALL", true));
        exchange.sendCommand(engage);
        executeToCompletion(new Command.SetKillSwitch(Scope.MEMBER, "SMALL", false));

        exchange.sendCommand(engage);

        assertThat(cluster.getLedger(0).getOutcome(engage).status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(cluster.getLedger(0).listKillSwitches()).isEmpty();
        assertThatThrownBy(() -> cluster.getLedger(0)
                        .getOutcome(new LedgerRequest.Submit("k", new Command.SetMarginRate("X", 1))))
                .hasMessageContaining("different command");
    }

    @Test
    void changeLogRecordsWhoDidWhatNewestFirst() {
        executeToCompletion(new Command.SetMark("X2", Prices.parse("101.5")));
        exchange.sendTransfer(0, 7, TransferType.DEPOSIT, 12_50);
        executeToCompletion(new Command.SetMemberToken("SMALL", TOKEN_HASH));

        List<Change> changes = cluster.getLedger(0).listChanges(new LedgerRequest.ListChanges(Long.MAX_VALUE, 10));

        assertThat(changes)
                .extracting(Change::actor, Change::description)
                .containsExactly(
                        tuple("operator", "Replace the token of member SMALL"),
                        tuple("treasury", "Deposit 12.50 for member SMALL"),
                        tuple("operator", "Set the mark of X2 to 101.5"));
        assertThat(cluster.getLedger(0)
                        .listChanges(
                                new LedgerRequest.ListChanges(changes.get(0).timeUs(), 1)))
                .containsExactly(changes.get(1));
        assertThat(cluster.getLedger(1).getExchange().contracts().get(1).mark()).isEqualTo(Prices.parse("101.5"));
    }

    @Test
    void changeAfterACorrectionOfTheClockHasTheCorrectedTime() {
        cluster.wallClockOffsetUs = TimeUnit.DAYS.toMicros(30);
        executeToCompletion(new Command.SetMark("X2", Prices.parse("101")));
        cluster.wallClockOffsetUs = 0;

        Change change = executeToCompletion(new Command.SetMark("X2", Prices.parse("102")));

        assertThat(change.timeUs()).isLessThan(TimeUnit.MINUTES.toMicros(1));
    }

    @Test
    void clockThatRepeatsATimeOverwritesNoChange() {
        long stepUs = TimeUnit.DAYS.toMicros(1);
        for (int round = 0; round < 2; round++) {
            cluster.wallClockOffsetUs = 0;
            exchange.sendTransfer(0, 2 * round + 1, TransferType.DEPOSIT, 1_00);
            cluster.wallClockOffsetUs = stepUs;
            exchange.sendTransfer(0, 2 * round + 2, TransferType.DEPOSIT, 1_00);
        }

        assertThat(cluster.getLedger(0).listChanges(new LedgerRequest.ListChanges(Long.MAX_VALUE, 10)))
                .extracting(Change::key)
                .containsExactly("4", "2", "3", "1");
    }

    @Test
    void delayedCommandDoesNotReverseALaterDecision() {
        var release = new Command.SetKillSwitch(Scope.MEMBER, "SMALL", false);
        executeToCompletion(new Command.SetKillSwitch(Scope.MEMBER, "SMALL", true));
        long decisionTimeNs = cluster.getLedger(0).getLogTimeNs();
        cluster.runFor(Duration.ofSeconds(1));
        executeToCompletion(release);
        executeToCompletion(new Command.SetKillSwitch(Scope.MEMBER, "SMALL", true));
        cluster.restoreSecondReplicas();

        exchange.sendCommand(new LedgerRequest.Submit("late", release, decisionTimeNs));
        exchange.sendCommand(
                new LedgerRequest.Submit("unrelated", new Command.SetMaxOrderQuantity("X", 5), decisionTimeNs));
        cluster.runFor(Duration.ofMillis(100));

        assertThat(cluster.getLedger(0).getChange("late").detail()).contains("changed the kill switch of member SMALL");
        assertThat(cluster.getLedger(0).listKillSwitches()).hasSize(1);
        assertThat(cluster.getLedger(0).getChange("unrelated").status()).isNotEqualTo(Change.Status.REJECTED);
    }

    @ParameterizedTest
    @CsvSource({"true,REJECTED", "false,COMPLETED"})
    void delayedMarkIsRejectedOnlyIfASettlementTookPlace(boolean isSettled, Change.Status expectedStatus) {
        long decisionTimeNs = cluster.getLedger(0).getLogTimeNs();
        cluster.runFor(Duration.ofSeconds(1));
        if (!isSettled) {
            cluster.isolateGroup(cluster.layout.getEngineGroup(1));
        }
        String key = exchange.sendCommand(Command.Settle.createAtMarks());
        cluster.runFor(Duration.ofSeconds(30));
        cluster.healChannels();
        assertThat(cluster.getLedger(0).getChange(key).status()).isNotEqualTo(expectedStatus);

        exchange.sendCommand(
                new LedgerRequest.Submit("late", new Command.SetMark("X1", Prices.parse("99")), decisionTimeNs));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getLedger(0).getChange("late").status()).isEqualTo(expectedStatus);
    }

    @Test
    void invalidCommandsAreRejectedWithTheCauseAndChangeNothing() {
        ExchangeInfo before = cluster.getLedger(0).getExchange();
        var validAccount = new Command.NewAccount("A", "SMALL", 0, null);
        Map<Command, String> expectedCauses = Map.of(
                new Command.SetMarginRate("Q\n".repeat(50_000), 1), "unknown product",
                new Command.SetMarginRate("X", 10_001), "margin_rate",
                new Command.SetMark("X1", 1), "tick_size",
                new Command.SetPositionLimit(Scope.ACCOUNT, "S0", "X", 1), "scope",
                new Command.SetPositionLimit(Scope.MEMBER, "SMALL", "X", -1), "limit",
                new Command.AddMember("SMALL", TOKEN_HASH), "duplicate member",
                new Command.AddMember("NEW", "secret"), "token_hash",
                new Command.AddAccounts(List.of(validAccount, new Command.NewAccount("B", "SMALL", 3, null))),
                        "gateway",
                new Command.SetKillSwitch(Scope.GROUP, "H", true), "unknown group",
                new Command.Settle(List.of(new Command.ContractPrices("X1", 100 * Prices.ONE, Prices.ONE, Prices.ONE))),
                        "lower_limit");

        expectedCauses.forEach((command, expectedCause) -> {
            Change change = exchange.executeCommand(command);
            assertThat(change.status()).isEqualTo(Change.Status.REJECTED);
            assertThat(change.detail()).contains(expectedCause);
        });

        cluster.restoreSecondReplicas();
        assertThat(cluster.getLedger(0).getExchange()).isEqualTo(before);
        assertThat(exchange.getReferenceData())
                .returns(2, ReferenceData::getMemberCount)
                .returns(3, ReferenceData::getAccountCount);
    }

    private Change executeToCompletion(Command command) {
        Change change = exchange.executeCommand(command);
        assertThat(change.status()).as(change.detail()).isEqualTo(Change.Status.COMPLETED);
        return change;
    }

    private String placeOrder(String account, int quantity) {
        return exchange.getStatus(exchange.placeBuyOrder(account, quantity, "60"));
    }
}
