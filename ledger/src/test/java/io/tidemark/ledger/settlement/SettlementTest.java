package io.tidemark.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.csv.StatementWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettlementTest {
    private static final Command SETTLE_X1_AT_110 = new Command.Settle(
            List.of(new Command.ContractPrices("X1", Prices.parse("110"), Prices.parse("105"), Prices.parse("115"))));

    private final TestExchange exchange = TestExchange.createDefault();
    private final TestCluster cluster = exchange.cluster;

    @Test
    void settlementMovesProfitIntoCashExpiresOrdersAndLoadsTheNextDaysPrices() throws IOException {
        exchange.executeTrade("S0", "X1", Side.BUY, 2, "100");
        exchange.sendTransfer(0, 1, TransferType.DEPOSIT, 10_00);
        exchange.setMark("X2", "104");
        long orderId = exchange.placeBuyOrder("S1", 1, "60");

        assertThat(exchange.executeCommand(SETTLE_X1_AT_110).status()).isEqualTo(Change.Status.COMPLETED);

        assertThat(exchange.getStatus(orderId)).isEqualTo("cancelled expired");
        var csv = new ByteArrayOutputStream();
        StatementWriter.writeStatements(
                List.of(exchange.getStatement("SMALL", 1), exchange.getStatement("LARGE", 1)), csv);
        assertThat(csv.toString(StandardCharsets.UTF_8)).isEqualTo("""
                trading_day,member,type,opening_cash,deposits,withdrawals,profit,closing_cash,requirement,margin_call,\
                fills,contract,long,short,settlement_price
                1,SMALL,funds,1000.00,10.00,0.00,200.00,1210.00,220.00,0.00,1,,,,
                1,SMALL,position,,,,,,,,,X1,2,0,110
                1,LARGE,funds,1000000.00,0.00,0.00,-200.00,999800.00,220.00,0.00,1,,,,
                1,LARGE,position,,,,,,,,,X1,0,2,110
                """);
        assertThat(cluster.getLedger(1).getExchange().contracts().get(1))
                .returns(Prices.parse("104"), ExchangeInfo.ContractInfo::settlementPrice)
                .returns(Prices.parse("154"), ExchangeInfo.ContractInfo::upperLimit);
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S1", 1, "104"))).isEqualTo("rejected price_limit");
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S1", 9, "105")))
                .as("uses the gain")
                .isEqualTo("accepted");
    }

    @Test
    void nothingTradesUntilEveryShardHasSettledAndALateFillBelongsToTheOldDay() {
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getShardGroup(1));
        exchange.executeTrade("S1", "X1", Side.BUY, 1, "100");
        Change change = exchange.executeCommand(SETTLE_X1_AT_110);

        assertThat(change.detail()).isEqualTo("waiting for ledger-1");
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S1", 1, "110"))).isEqualTo("cancelled expired");
        assertThat(exchange.executeCommand(SETTLE_X1_AT_110).detail()).isEqualTo("a settlement is in progress");
        exchange.setMark("X1", "112");
        cluster.restoreSecondReplicas();
        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(exchange.getChange(change.key()).status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(exchange.getStatement("SMALL", 1).profit()).isEqualTo(100_00);
        assertThat(exchange.getStatement("LARGE", 1).profit()).isEqualTo(-100_00);
        assertThat(exchange.getFunds("LARGE"))
                .returns(999_900_00L, LedgerFunds::cash)
                .returns(999_880_00L, LedgerFunds::markedEquity);
    }

    @Test
    void settlementStopsNoEngineWhileAnotherIsUnreachable() {
        long orderId = exchange.placeBuyOrder("S1", 1, "60");
        cluster.isolateGroup(cluster.layout.getEngineGroup(1));

        Change change = exchange.executeCommand(SETTLE_X1_AT_110);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(exchange.getStatus(orderId)).isEqualTo("accepted");
        assertThat(exchange.getChange(change.key()))
                .returns(Change.Status.REJECTED, Change::status)
                .extracting(Change::detail)
                .asString()
                .contains("engine-1");
    }

    @Test
    void onlyTheLatestStatementsAreKept() {
        for (int day = 0; day <= Settlement.RETAINED_DAY_COUNT; day++) {
            exchange.executeCommand(SETTLE_X1_AT_110);
        }

        assertThat(exchange.getStatement("SMALL", 2).tradingDay()).isEqualTo(2);
        assertThatThrownBy(() -> exchange.getStatement("SMALL", 1))
                .hasMessageContaining("no statement for trading_day 1");
    }
}
