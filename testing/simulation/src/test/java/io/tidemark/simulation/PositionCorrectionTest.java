package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The desk's liquidations, entered trades, transfers and busts. Account 0 starts with 5 long lots from trade 1, which take $500 of its $1,000. */
class PositionCorrectionTest extends ScriptedTest {
    private static final long PRICE = Prices.parse("100");
    private static final Command BUST = createBust(1, 5, "A0", Effect.OPEN, "A3", Effect.OPEN);

    private int lastKey;

    @BeforeEach
    void openPosition() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(0, 5, "100"));
    }

    @Test
    void liquidationPassesTheKillSwitchAndReportsWhatHasFilled() {
        assertSucceeds(
                createCommand(new Command.SetKillSwitch(Scope.MEMBER, "M0", true)),
                createBuy(COUNTERPARTY_ON_GATEWAY_0, 3, "99"));

        assertOutcome(
                new Command.Liquidate("A0", "C0", Side.SELL, 5, null),
                Change.Status.COMPLETED,
                "filled 3 of 5 lots, then ioc_unfilled");

        assertLots(0, 2, 0);
        assertThat(describeDeskEvents(0))
                .containsExactly("accepted 5", "filled 3 liquidation", "cancelled 2 ioc_unfilled");
        assertResponse(createClosingSell(0, 1, "100"), Reason.KILL_SWITCH);
    }

    @Test
    void liquidationCanOnlyReduceAndRespectsItsPrice() {
        var close = createClosingSell(0, 5, "120");
        assertSucceeds(createBuy(COUNTERPARTY_ON_GATEWAY_0, 9, "99"), close);

        assertOutcome(
                new Command.Liquidate("A0", "C0", Side.SELL, 6, null),
                Change.Status.REJECTED,
                "account A0: insufficient_position");
        assertOutcome(
                new Command.Liquidate("A0", "C0", Side.BUY, 1, null),
                Change.Status.REJECTED,
                "account A0: insufficient_position");
        assertThat(describeEvents(close)).containsExactly("accepted 5");
        assertOutcome(
                new Command.Liquidate("A0", "C0", Side.SELL, 5, PRICE),
                Change.Status.REJECTED,
                "account A0: ioc_unfilled");

        assertLots(0, 5, 0);
    }

    @Test
    void onlyTheNewestClosesThatReserveTheLotsAreCancelled() {
        var older = createClosingSell(0, 2, "120");
        var newer = createClosingSell(0, 2, "121");
        assertSucceeds(older, newer);

        assertOutcome(createTransfer("A4", 3), Change.Status.COMPLETED, "trade 3 at 100");

        assertThat(describeEvents(older)).containsExactly("accepted 2");
        assertThat(describeEvents(newer)).containsExactly("accepted 2", "cancelled 2 position_transferred");
        assertLots(0, 2, 0);
        assertLots(COUNTERPARTY_ON_GATEWAY_0, 3, 0);
        assertWithdrawable("800");
    }

    @Test
    void transferIsRefusedWithoutTheReceiversLotsOrFundsAndCancelsNothing() {
        var close = createClosingSell(0, 5, "120");
        assertSucceeds(close, createBuy(FIRST_GROUP_ACCOUNT + 1, 18, "90"), createWithdrawal("450"));

        assertOutcome(createTransfer("A5", 3), Change.Status.REJECTED, "account A5: group_position_limit");
        assertOutcome(createTransfer("A1", 1), Change.Status.REJECTED, "account A1: insufficient_funds");

        assertThat(describeEvents(close)).containsExactly("accepted 5");
        assertLots(0, 5, 0);
        assertWithdrawable("50");
    }

    @Test
    void refusalOfTheSecondSideReleasesTheFirst() {
        var trade = new Command.EnterTrade(
                "C0", 2, PRICE, new Command.TradeSide("A1", Effect.OPEN), new Command.TradeSide("A4", Effect.CLOSE));

        assertOutcome(trade, Change.Status.REJECTED, "account A4: insufficient_position");

        assertThat(describeDeskEvents(1)).containsExactly("accepted 2", "cancelled 2 trade_entered");
        assertWithdrawable("500");
    }

    @Test
    void enteredTradePassesAHaltAndTouchesNeitherBookNorMark() {
        var offer = createSell(FIRST_GROUP_ACCOUNT, 20, "101");
        assertSucceeds(offer, createCommand(new Command.SetHalt(null, true)));
        var trade = new Command.EnterTrade(
                "C0",
                25,
                Prices.parse("104"),
                new Command.TradeSide("A4", Effect.AUTO),
                new Command.TradeSide("A3", Effect.AUTO));

        assertOutcome(trade, Change.Status.COMPLETED, "trade 3 at 104");
        runForMs(3_000);

        assertThat(describeEvents(offer)).containsExactly("accepted 20");
        assertThat(exchange.getLedger(0).getMark(0)).isEqualTo(PRICE);
        assertLots(COUNTERPARTY, 0, 30);
        assertLots(COUNTERPARTY_ON_GATEWAY_0, 25, 0);
    }

    @Test
    void bustRestoresBothSidesOnce() {
        assertSucceeds(createMark("90"));

        assertOutcome(BUST, Change.Status.COMPLETED, "");
        assertOutcome(BUST, Change.Status.REJECTED, "trade 1 is already busted");

        assertLots(0, 0, 0);
        assertLots(COUNTERPARTY, 0, 0);
        assertThat(describeDeskEvents(0)).containsExactly("accepted 5", "filled 5 trade_busted");
        assertSucceeds(createCommand(Command.Settle.createAtMarks()));
        assertWithdrawable("1000");
        assertOutcome(BUST, Change.Status.REJECTED, "trade 1 is of trading day 1, and the current day is 2");
    }

    @Test
    void bustOpensTheOtherSideOfLotsThatWereClosed() {
        assertSucceeds(createBuy(COUNTERPARTY_ON_GATEWAY_0, 3, "100"), createClosingSell(0, 3, "100"));

        assertOutcome(BUST, Change.Status.COMPLETED, "");

        assertLots(0, 0, 3);
        assertFunds("0", "300");
    }

    @Test
    void bustBeyondTheFundsCausesAMarginCall() {
        assertSucceeds(
                createBuy(COUNTERPARTY_ON_GATEWAY_0, 5, "100"),
                createClosingSell(0, 5, "100"),
                createWithdrawal("800"));
        var order = createBuy(1, 2, "95");
        assertSucceeds(order);

        assertOutcome(createBust(3, 5, "A4", Effect.OPEN, "A0", Effect.CLOSE), Change.Status.COMPLETED, "");
        runForMs(2_000);

        assertLots(0, 5, 0);
        assertThat(exchange.getLedgerFunds(MEMBER).marginCall()).isEqualTo(300_00);
        assertThat(describeEvents(order)).containsExactly("accepted 2", "cancelled 2 shortfall");
        assertResponse(createBuy(0, 1, "95"), Reason.MARGIN_CALL);
    }

    @Test
    void bustBeyondALimitActsLikeALowerLimit() {
        assertSucceeds(
                createDeposit("9000"), createBuy(COUNTERPARTY_ON_GATEWAY_0, 5, "100"), createClosingSell(0, 5, "100"));
        var older = createBuy(1, 45, "90");
        var newer = createBuy(2, 5, "90");
        assertSucceeds(older, newer);

        assertOutcome(createBust(3, 5, "A4", Effect.OPEN, "A0", Effect.CLOSE), Change.Status.COMPLETED, "");

        assertThat(describeEvents(older)).containsExactly("accepted 45");
        assertThat(describeEvents(newer)).containsExactly("accepted 5", "cancelled 5 member_position_limit");
        assertResponse(createBuy(0, 1, "90"), Reason.MEMBER_POSITION_LIMIT);
    }

    @Test
    void unreachableGatewayRejectsTheBustWhichCanBeRepeated() {
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);

        assertOutcome(BUST, Change.Status.REJECTED, "account A0: credit_unavailable");
        healFaults();
        assertLots(0, 5, 0);
        assertLots(COUNTERPARTY, 0, 5);

        assertOutcome(BUST, Change.Status.COMPLETED, "");
        assertLots(0, 0, 0);
    }

    @Test
    void memberCannotCancelAWaitingOrderButASettlementDoes() {
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        Call transfer = exchange.sendRequest(createCommand(createTransfer("A1", 2)));
        runForMs(50);
        exchange.sendRequest(new SimulatedRequest.Cancel(1, DeskOrderIds.createId(1, Reason.POSITION_TRANSFERRED, 0)));
        exchange.sendCancelAll(0, "M0", null, () -> {});
        runForMs(50);
        assertThat(describeDeskEvents(1)).containsExactly("accepted 2");

        exchange.sendRequest(createCommand(Command.Settle.createAtMarks()));
        runForMs(1_000);
        healFaults();

        assertThat(transfer.getReason()).isEqualTo(Reason.INVALID_FIELD);
        assertThat(describeDeskEvents(1)).contains("cancelled 2 expired");
        assertLots(0, 5, 0);
        assertWithdrawable("500");
    }

    @Test
    void badInputNamesItsCause() {
        assertRejected(new Command.Liquidate("A9", "C0", Side.SELL, 1, null), "unknown account 'A9'");
        assertRejected(new Command.Liquidate("A0", "C9", Side.SELL, 1, null), "unknown contract 'C9'");
        assertRejected(new Command.Liquidate("A0", "C0", Side.SELL, 0, null), "quantity");
        assertRejected(
                new Command.Liquidate("A0", "C0", Side.SELL, 1, Prices.parse("100.001")),
                "price 100.001 is not a multiple");
        assertRejected(new Command.TransferPosition("A0", "A1", "C0", true, 1, Prices.parse("151")), "price");
        assertRejected(createTransfer("A0", 1), "from_account and to_account must differ");
        assertRejected(createBust(2, 5, "A0", Effect.OPEN, "A3", Effect.OPEN), "trade_id 2 is not of contract 'C0'");
        assertOutcome(
                createBust(9, 5, "A0", Effect.OPEN, "A3", Effect.OPEN),
                Change.Status.REJECTED,
                "trade_id 9 is unknown");
        assertThat(describeDeskEvents(0)).isEmpty();
    }

    private static Command createTransfer(String toAccount, long quantity) {
        return new Command.TransferPosition("A0", toAccount, "C0", /* longSide= */ true, quantity, /* price= */ null);
    }

    private static Command createBust(
            long tradeId, long quantity, String buyer, Effect buyerEffect, String seller, Effect sellerEffect) {
        return new Command.BustTrade(
                tradeId,
                /* tradingDay= */ 1,
                "C0",
                quantity,
                PRICE,
                new Command.TradeSide(buyer, buyerEffect),
                new Command.TradeSide(seller, sellerEffect));
    }

    private void assertOutcome(Command command, Change.Status expectedStatus, String expectedDetail) {
        String key = "correction-" + ++lastKey;
        exchange.executeRequest(new SimulatedRequest.OperatorCommand(key, command));
        runForMs(20);
        Change change = exchange.getLedger(0).getChange(key);
        assertThat(change.detail()).startsWith(expectedDetail);
        assertThat(change.status()).as(change.detail()).isEqualTo(expectedStatus);
    }

    private void assertLots(int account, long expectedLong, long expectedShort) {
        ReferenceData data = exchange.getReferenceData();
        Ledger ledger = exchange.getLedger(exchange.getLayout().getOwnerShard(data.getAccountMember(account)));
        PositionStore atGateway =
                exchange.getGateway(data.getAccountGateway(account)).getView().copyPositions();
        assertThat(List.of(
                        ledger.getLots(account, 0, true),
                        ledger.getLots(account, 0, false),
                        atGateway.getLots(account, 0, true),
                        atGateway.getLots(account, 0, false)))
                .as("long and short lots of account %d, at the shard and at the gateway", account)
                .containsExactly(expectedLong, expectedShort, expectedLong, expectedShort);
    }

    private List<String> describeDeskEvents(int account) {
        return exchange.getEvents().stream()
                .filter(event -> event.account() == account && DeskOrderIds.isDeskOrder(event.orderId()))
                .map(event -> (Codes.getCode(event.type()) + " " + event.quantity() + " "
                                + Codes.getCode(event.reason()))
                        .strip())
                .toList();
    }
}
