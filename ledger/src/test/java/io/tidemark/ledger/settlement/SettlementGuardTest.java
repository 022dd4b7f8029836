package io.tidemark.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Command.ContractPrices;
import io.tidemark.protocol.admin.Command.Settle;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.SettlementEffect;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SettlementGuardTest {
    /** Both members with positions are on shard 1, so shard 0 cannot know of them by itself. */
    private final TestExchange exchange = new TestExchange(new Exchange(TestExchange.createReferenceData()
            .addMember("IDLE", "0")
            .addMember("OTHER", "1000")
            .addAccount("O", "OTHER", 0, "")
            .build()));

    @Test
    void priceOutsideTheLimitsNeedsTheOption() {
        List<ContractPrices> prices = List.of(createRow("X1", "10", "5", "15"));

        assertRejected(
                new Settle(1, prices), "contract 'X1': settlement_price 10 is outside today's limits of 50 to 150");
        assertThat(exchange.executeCommand(new Settle(1, prices, true, false)))
                .returns(Change.Status.COMPLETED, Change::status)
                .returns("Settle trading day 1, allowing prices outside the limits, at X1 10", Change::description);
    }

    @Test
    void markOutsideTheLimitsNeedsTheOption() {
        assertRejected(
                new Command.SetMark("X1", Prices.parse("10")), "price 10 is outside today's limits of 50 to 150");
        assertThat(exchange.cluster.getLedger(1).getMark(0)).isEqualTo(Prices.parse("100"));

        exchange.executeCommand(new Command.SetMark("X1", Prices.parse("10"), true));
        assertThat(exchange.cluster.getLedger(1).getMark(0)).isEqualTo(Prices.parse("10"));
    }

    @Test
    void openPositionsOnAnotherShardNeedAPriceOrTheOption() {
        exchange.executeTrade("O", "X2", Side.BUY, 1, "100");
        exchange.setMark("X2", "104");
        List<ContractPrices> prices = List.of(createRow("X1", "100", "50", "150"));

        assertRejected(new Settle(prices), "contract 'X2' has open positions and no settlement price");
        exchange.executeCommand(new Settle(1, prices, false, true));
        assertThat(exchange.getStatement("OTHER", 1).profit()).isEqualTo(40_00);
    }

    @Test
    void fillThatNoShardHasSeenNeedsAPriceToo() {
        exchange.cluster.cutChannel(
                exchange.cluster.layout.getEngineGroup(1), exchange.cluster.layout.getShardGroup(1));
        exchange.executeTrade("O", "X2", Side.BUY, 1, "100");

        assertRejected(
                new Settle(List.of(createRow("X1", "100", "50", "150"))),
                "contract 'X2' has open positions and no settlement price");
    }

    @Test
    void contractWithoutAPriceDoesNotTradeBetweenTheProbeAndItsOutcome() {
        exchange.sendOrder("L", "X2", Side.SELL, Effect.OPEN, 1, "100");
        exchange.cluster.cutChannel(
                exchange.cluster.layout.getEngineGroup(0), exchange.cluster.layout.getShardGroup(0));
        exchange.executeCommand(new Settle(List.of(createRow("X1", "100", "50", "150"))));

        long orderId = exchange.sendOrder("O", "X2", Side.BUY, Effect.OPEN, 1, "100");
        exchange.cluster.runFor(Duration.ofSeconds(3));
        assertThat(exchange.getStatus(orderId)).isEqualTo("cancelled halted");

        exchange.cluster.healChannels();
        exchange.executeTrade("O", "X2", Side.BUY, 1, "100");
    }

    @Test
    void statementsArePagedByMemberIndexAsInTheArchive() {
        for (int index = 0; index < 20; index++) {
            exchange.sendCommand(new Command.AddMember("N" + (99 - index), "%064d".formatted(index + 1)));
        }
        exchange.executeCommand(Settle.createAtMarks());
        Ledger ledger = exchange.cluster.getLedger(0);

        Page<Statement> first = ledger.listStatements(new LedgerRequest.ListStatements(1, Page.Cursor.START));
        Page<Statement> second = ledger.listStatements(new LedgerRequest.ListStatements(1, new Page.Cursor(20, 0)));

        assertThat(first.rows())
                .map(row -> exchange.getReferenceData().requireMember(row.member()))
                .containsExactly(0, 2, 4, 6, 8, 10, 12, 14, 16, 18);
        assertThat(first.next()).isEqualTo(new Page.Cursor(20, 0));
        assertThat(second.rows()).map(Statement::member).containsExactly("N83", "N81");
        assertThat(second.next()).isNull();
    }

    @Test
    void previewShowsWhatTheSettlementThenMovesAndChangesNothing() {
        exchange.executeTrade("O", "X1", Side.BUY, 3, "100");
        var command = new Settle(List.of(createRow("X1", "101.2344", "50", "150")));

        assertThat(exchange.cluster.getLedger(1).previewSettlement(new LedgerRequest.PreviewSettlement(command)))
                .containsExactly(
                        new SettlementEffect("LARGE", 1_000_000_00, -37_02, 999_962_98),
                        new SettlementEffect("OTHER", 1_000_00, 37_02, 1_037_02));
        assertThat(exchange.getFunds("OTHER").markedEquity()).isEqualTo(1_000_00);
        assertThat(exchange.executeCommand(command).description()).isEqualTo("Settle trading day 1, at X1 101.2344");
        assertThat(exchange.getFunds("OTHER").cash()).isEqualTo(1_037_02);
    }

    @Test
    void limitsOfAnUnlistedContractStayOnTheTickAfterAPriceBetweenTicks() {
        exchange.executeCommand(new Settle(List.of(createRow("X1", "100.01", "90", "110"))));
        exchange.setMark("X1", "102");

        assertThat(exchange.executeCommand(new Settle(List.of())).status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(exchange.getReferenceData().getContract(0))
                .returns(Prices.parse("92"), Contract::lowerLimit)
                .returns(Prices.parse("112"), Contract::upperLimit);
    }

    @Test
    void limitsNearZeroNeedAMinimumMargin() {
        exchange.executeTrade("O", "X1", Side.BUY, 1, "100");
        assertRejected(new Settle(List.of(createRow("X1", "100", "-40", "150"))), "allow prices near zero");

        String key = exchange.sendCommand(new Settle(List.of(
                new ContractPrices("X1", Prices.parse("100"), Prices.parse("-40"), Prices.parse("150"), 300_00L))));
        while (exchange.cluster.runStep()) {
            exchange.cluster.restoreSecondReplicas();
        }
        exchange.setMark("X1", "100");

        assertThat(exchange.getChange(key).status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(exchange.getFunds("OTHER").requirement()).isEqualTo(300_00);
        exchange.setMark("X1", "0");
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S1", 4, "0"))).isEqualTo("rejected insufficient_funds");
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S1", 3, "0"))).isEqualTo("accepted");
    }

    @Test
    void cashOfAllMembersSumsToTheOpeningEquityAfterEverySettlement() {
        Random random = new Random(3);
        exchange.executeTrade("S0", "X1", Side.BUY, 1, "100.0625");
        exchange.executeTrade("O", "X1", Side.BUY, 3, "99.9375");
        for (int day = 1; day <= 20; day++) {
            long price = day == 20 ? Prices.parse("100") : random.nextLong(Prices.parse("99"), Prices.parse("101"));
            Change change = exchange.executeCommand(
                    new Settle(day, List.of(new ContractPrices("X1", price, Prices.parse("50"), Prices.parse("150")))));

            assertThat(change.status()).isEqualTo(Change.Status.COMPLETED);
            assertThat(Stream.of("SMALL", "LARGE", "OTHER")
                            .mapToLong(member -> exchange.getFunds(member).cash())
                            .sum())
                    .isEqualTo(1_002_000_00);
        }
        assertThat(exchange.getFunds("SMALL").cash()).isEqualTo(999_37);
    }

    @Test
    void settlementThatWouldExceedTheRangeOfCashIsRejected() {
        var extreme = new TestExchange(new Exchange(TestExchange.createReferenceData()
                .addProduct("Y", "0", "0", Bounds.MAX_ORDER_QUANTITY, Bounds.MAX_ORDER_QUANTITY)
                .addContract("Y1", "Y", 0, "1000000", "1", "1000", "1000", "10000", "0", 1)
                .build()));
        extreme.executeTrade("S1", "Y1", Side.BUY, 2_000_000, "1000");

        Change change = extreme.executeCommand(new Settle(List.of(createRow("Y1", "10000", "1000", "10000"))));

        assertThat(change.status()).isEqualTo(Change.Status.REJECTED);
        assertThat(change.detail()).contains("member 'SMALL' would reach the maximum");
    }

    @Test
    void groupInAnotherLetterCaseIsRejected() {
        assertRejected(createAccounts("g"), "group 'g' differs from group 'G' only in letter case");
        assertRejected(createAccounts("New", "NEW"), "group 'NEW' differs from group 'New'");
        assertThat(exchange.executeCommand(createAccounts("G", "H", "H")).status())
                .isEqualTo(Change.Status.COMPLETED);
    }

    private void assertRejected(Command command, String expectedCause) {
        Change change = exchange.executeCommand(command);
        assertThat(change.status()).isEqualTo(Change.Status.REJECTED);
        assertThat(change.detail()).contains(expectedCause);
        assertThat(exchange.cluster.getLedger(1).getTradingDay()).isEqualTo(1);
    }

    private static Command createAccounts(String... groups) {
        return new Command.AddAccounts(IntStream.range(0, groups.length)
                .mapToObj(index -> new Command.NewAccount("N" + index, "SMALL", 0, groups[index]))
                .toList());
    }

    private static ContractPrices createRow(String contract, String price, String lowerLimit, String upperLimit) {
        return new ContractPrices(contract, Prices.parse(price), Prices.parse(lowerLimit), Prices.parse(upperLimit));
    }
}
