package io.tidemark.ledger.funds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.FeedPosition;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerProgress;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FundsTest {
    private final TestExchange exchange = TestExchange.createDefault();
    private final TestCluster cluster = exchange.cluster;

    @Test
    void fillsChangeTheCollectedMarginToThePortfolioRequirement() {
        exchange.executeTrade("S0", "X1", Side.BUY, 3, "100");
        assertThat(exchange.getFunds("SMALL").collected()).isEqualTo(300_00);

        exchange.executeTrade("S0", "X2", Side.SELL, 2, "100");
        assertThat(exchange.getFunds("SMALL").collected())
                .as("one outright lot and two spreads")
                .isEqualTo(140_00);

        exchange.executeTrade("S0", "X1", Side.SELL, 3, "100");
        assertThat(exchange.getFunds("SMALL").collected())
                .as("after closing one leg")
                .isEqualTo(200_00);
    }

    @Test
    void accountsOfOneMemberAreNotNetted() {
        exchange.executeTrade("S0", "X1", Side.BUY, 2, "100");
        exchange.executeTrade("S1", "X1", Side.SELL, 2, "100");

        assertThat(exchange.getFunds("SMALL").requirement()).isEqualTo(400_00);
    }

    @Test
    void lossIsRecordedAtOnceAndGainIsNotAndBothAreTheSameWholeCents() {
        exchange.executeTrade("S0", "X1", Side.BUY, 1, "100");

        exchange.setMark("X1", "100.0625");

        assertThat(exchange.getFunds("SMALL"))
                .returns(1_000_63L, LedgerFunds::markedEquity)
                .returns(1_000_00L, LedgerFunds::recordedEquity);
        assertThat(exchange.getFunds("LARGE"))
                .returns(999_999_37L, LedgerFunds::markedEquity)
                .returns(999_999_37L, LedgerFunds::recordedEquity);
    }

    @Test
    void correctionDuringAFreezeLeavesTheLossPendingUntilTheOrderIsCancelled() {
        cluster.cutChannel(cluster.layout.getShardGroup(0), 1);
        exchange.executeTrade("S0", "X1", Side.BUY, 5, "100");
        exchange.sendMark("X1", "82");
        cluster.runFor(Duration.ofMillis(20));
        long orderId = exchange.placeBuyOrder("S1", 2, "60");

        assertThat(exchange.getStatus(orderId)).as("before the recall arrives").isEqualTo("accepted");
        LedgerFunds during = exchange.getFunds("SMALL");
        assertThat(during.recordedEquity()).isGreaterThanOrEqualTo(during.collected() + 164_00);
        assertThat(during.recordedEquity() - during.pendingLoss()).isEqualTo(100_00);
        assertThat(during.pendingMargin()).isEqualTo(410_00);

        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(exchange.getStatus(orderId)).isEqualTo("cancelled shortfall");
        assertThat(exchange.getFunds("SMALL"))
                .isEqualTo(new LedgerFunds(
                        "SMALL", 0, 1_000_00, 100_00, 100_00, 100_00, 410_00, 310_00, 0, 310_00, 0, List.of(), 100_00,
                        0));
    }

    @Test
    void marginCallRejectsOpeningOrdersUntilADepositCoversIt() {
        exchange.executeTrade("S0", "X1", Side.BUY, 10, "100");
        exchange.setMark("X1", "93");

        assertThat(exchange.getFunds("SMALL").marginCall()).isEqualTo(630_00);
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S1", 1, "60"))).isEqualTo("rejected margin_call");

        exchange.sendTransfer(0, 1, TransferType.DEPOSIT, 630_00 + 93_00);
        cluster.runStep();

        assertThat(exchange.getStatus(exchange.placeBuyOrder("S1", 1, "60"))).isEqualTo("accepted");
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S0", 1, "60"))).isEqualTo("rejected insufficient_funds");
    }

    @Test
    void shortfallCancelsTheNewestOrdersAndNoMoreThanNeeded() {
        exchange.executeTrade("S0", "X2", Side.BUY, 2, "100");
        List<Long> orderIds = Stream.of("S0", "S0", "S0", "S0", "S0", "S1", "S1", "S1")
                .map(account -> exchange.placeBuyOrder(account, 1, "60"))
                .toList();

        // Equity 880.00 less the requirement of 188.00 leaves room for six orders.
        exchange.setMark("X2", "94");
        assertThat(orderIds)
                .filteredOn(orderId -> !exchange.getStatus(orderId).equals("accepted"))
                .isEqualTo(orderIds.subList(3, 5));

        // Equity 280.00 less 128.00 leaves room for one.
        exchange.setMark("X2", "64");
        assertThat(orderIds)
                .filteredOn(orderId -> exchange.getStatus(orderId).equals("accepted"))
                .hasSize(1);
        assertThat(exchange.getFunds("SMALL"))
                .returns(0L, LedgerFunds::pendingLoss)
                .returns(0L, LedgerFunds::pendingMargin);
    }

    @Test
    void unsettledGainKeepsOrdersThatRecordedEquityCannotCover() {
        exchange.executeTrade("S0", "X2", Side.BUY, 5, "100");
        long orderId = exchange.placeBuyOrder("S1", 5, "60");

        exchange.setMark("X2", "107");

        assertThat(exchange.getFunds("SMALL"))
                .returns(35_00L, LedgerFunds::pendingMargin)
                .returns(0L, LedgerFunds::marginCall);
        assertThat(exchange.getStatus(orderId)).isEqualTo("accepted");
    }

    @Test
    void hedgedMemberKeepsItsOrdersWhenOneMoveArrivesFromTwoEngines() {
        exchange.executeTrade("S0", "X1", Side.BUY, 4, "100");
        exchange.executeTrade("S0", "X2", Side.SELL, 4, "100");
        long orderId = exchange.placeBuyOrder("S1", 9, "60");

        exchange.sendMark("X1", "93");
        cluster.runFor(Duration.ofMillis(30));
        assertThat(exchange.getFunds("SMALL").pendingLoss()).isPositive();
        exchange.setMark("X2", "93");

        assertThat(exchange.getStatus(orderId)).isEqualTo("accepted");
    }

    @Test
    void idleShardAppendsOnlyLeaseRenewalsAndProbesAndRecomputesNothing() {
        exchange.executeTrade("S0", "X1", Side.BUY, 1, "101");
        cluster.runFor(Duration.ofSeconds(2));
        int entryCount = cluster.getEntryCount(cluster.layout.getShardGroup(0));
        long passCount = exchange.getCounter(0, LedgerCounter.CORRECTION_PASSES_TOTAL);

        cluster.runFor(Duration.ofSeconds(60));

        // Twice a second, one entry sends the probes and one applies the responses. The owner's can wait for a poll.
        assertThat(cluster.getEntryCount(cluster.layout.getShardGroup(0)))
                .isBetween(entryCount + 30 + 4 * 60, entryCount + 30 + 6 * 60);
        assertThat(exchange.getCounter(0, LedgerCounter.CORRECTION_PASSES_TOTAL))
                .isEqualTo(passCount);
    }

    @Test
    void progressShowsWhenAShardHasTheMarkOfATrade() {
        exchange.executeTrade("S0", "X1", Side.BUY, 1, "100");
        exchange.sendTransfer(0, 1, TransferType.DEPOSIT, 10_000_00);
        exchange.sendMark("X1", "101");
        exchange.sendOrder("L", "X1", Side.SELL, Effect.OPEN, 20, "102");
        exchange.sendOrder("S1", "X1", Side.BUY, Effect.OPEN, 20, "102");
        cluster.runFor(Duration.ofMillis(20));
        FeedPosition target = cluster.getEngine(0).listFeedPositions().get(1);

        assertThat(cluster.getLedger(1).getProgress().feeds().get(0).hasReached(target))
                .isFalse();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        LedgerProgress progress = cluster.getLedger(1).getProgress();
        assertThat(progress.feeds().get(0)).isEqualTo(target);
        assertThat(progress.correctedVersion()).isEqualTo(progress.latestVersion());
        assertThat(exchange.getFunds("LARGE").markedEquity()).isEqualTo(999_980_00);
    }

    @Test
    void positionsWhoseValueExceeds64BitsCauseAMarginCallAndStopNothing() {
        TestExchange extreme = new TestExchange(new Exchange(TestExchange.createReferenceData()
                .addProduct("Z", "1", "0", 1_000_000_000, 1_000_000_000)
                .addContract("Z1", "Z", 0, "1000000", "1", "0", "-9000", "9000", "0", 1)
                .build()));
        extreme.executeTrade("S1", "Z1", Side.BUY, 1_000_000_000, "0");

        extreme.setMark("Z1", "-9000");
        assertThat(extreme.getFunds("SMALL").marginCall()).isGreaterThan(Money.MAX_CENTS);

        extreme.setMark("Z1", "0");
        assertThat(extreme.getFunds("SMALL"))
                .returns(1_000_00L, LedgerFunds::markedEquity)
                .returns(0L, LedgerFunds::requirement);
    }
}
