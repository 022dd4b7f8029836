package io.tidemark.ledger.valuation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Engine 0 has X1, whose lower limit is 500.00 a lot below its price, and owns its product. Engine 1 has X2 and Y1. Member SMALL has 1,000.00 on shard 0. */
class StaleFeedTest {
    private static final int SMALL = 0;
    private static final Duration STALE_TIMEOUT = Duration.ofNanos(PriceProbes.MAX_AGE_NS);

    private final TestExchange exchange = new TestExchange(new Exchange(TestExchange.createReferenceData()
            .addProduct("Y", "0.1", "20", 1_000, 1_000)
            .addContract("Y1", "Y", 1, "10", "0.0625", "100", "50", "150", "0", 1)
            .build()));
    private final TestCluster cluster = exchange.cluster;

    @Test
    void contractsOfASilentEngineCountAtTheirAdverseLimitWithoutAMarginCall() {
        exchange.executeTrade("S1", "X1", Side.BUY, 2, "100");
        cutFeed();
        cluster.runFor(STALE_TIMEOUT.plusMillis(10));
        cluster.restoreSecondReplicas();

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
        assertThat(cluster.getLedger(0).getCounters().getValue("stale_engines")).isEqualTo(1);
        assertThat(exchange.getCounter(0, LedgerCounter.MARGIN_CALLS_TOTAL)).isZero();
        assertThat(exchange.getFunds("SMALL").markedEquity()).isEqualTo(1_000_00);

        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(cluster.getLedger(0).getCounters().getValue("stale_engines")).isZero();
        assertThat(buyHealthyContract(8)).isEqualTo("accepted");
    }

    @Test
    void memberThatCoversTheAdverseLimitTradesOnAndKeepsItsOrders() {
        exchange.sendTransfer(SMALL, 1, TransferType.DEPOSIT, 2_200_00);
        exchange.executeTrade("S1", "X1", Side.BUY, 1, "100");
        long restingOrderId = exchange.placeBuyOrder("S0", 1, "99");
        cutFeed();
        cluster.runFor(Duration.ofSeconds(20));

        // 3,200.00, less 500.00 at the limit, 100.00 of margin, 100.00 frozen, the 2,200.00 that this freeze can lose
        // or need
        // and the silent engine's slice.
        assertThat(buyHealthyContract(3)).isEqualTo("rejected credit_unavailable");
        assertThat(buyHealthyContract(2)).isEqualTo("accepted");
        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
        assertThat(exchange.getStatus(restingOrderId)).isEqualTo("accepted");
    }

    @Test
    void shortPositionCountsWithItsMarginAtTheUpperLimit() {
        exchange.sendTransfer(SMALL, 1, TransferType.DEPOSIT, 199_000_00);
        exchange.executeTrade("S1", "X1", Side.SELL, 200, "100");
        cutFeed();
        cluster.runFor(Duration.ofSeconds(20));

        // At 150 the member has lost 100,000.00 and needs 30,000.00, which leaves 70,000.00 less the silent engine's
        // slice (B502).
        assertThat(buyHealthyContract(701)).isEqualTo("rejected credit_unavailable");
        assertThat(buyHealthyContract(600)).isEqualTo("accepted");
    }

    @Test
    void partitionOfTwoEnginesHoldsTheirContractsAndDelaysWithdrawals() {
        exchange.executeTrade("S1", "X2", Side.BUY, 1, "100");
        cluster.cutChannel(cluster.layout.getEngineGroup(1), cluster.layout.getEngineGroup(0));
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 1_00);
        cluster.runFor(Duration.ofSeconds(3));
        cluster.restoreSecondReplicas();

        assertThat(exchange.transferOutcomes).isEmpty();
        assertThat(cluster.getLedger(0).getCounters().getValue("stale_engines")).isZero();
        assertThat(cluster.getLedger(0).getCounters().getValue("stale_contracts"))
                .isEqualTo(1);
        // 1,000.00, less 500.00 at the limit and 100.00 of margin.
        assertThat(buyContract("X1", 5)).isEqualTo("rejected credit_unavailable");
        assertThat(buyContract("X1", 4)).isEqualTo("accepted");

        cluster.healChannels();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(exchange.transferOutcomes)
                .extracting(TestExchange.TransferOutcome::reason)
                .containsExactly(Reason.NONE);
    }

    @Test
    void holdOfAStaleContractFollowsWiderLimits() {
        exchange.executeTrade("S1", "X2", Side.BUY, 1, "100");
        cluster.cutChannel(cluster.layout.getEngineGroup(1), cluster.layout.getEngineGroup(0));
        cluster.runFor(Duration.ofSeconds(3));

        exchange.executeCommand(new Command.SetPriceLimits(
                List.of(new Command.PriceLimits("X2", Prices.parse("20"), Prices.parse("150")))));
        cluster.runFor(Duration.ofNanos(FeedMonitor.EXPOSURE_INTERVAL_NS));

        assertThat(buyHealthyContract(2)).isEqualTo("rejected credit_unavailable");
        assertThat(buyHealthyContract(1)).isEqualTo("accepted");
    }

    @Test
    void creditOnASilentEngineCountsAtTheWidestLimitsOfTheDay() {
        exchange.sendOrder("S1", "X1", Side.BUY, Effect.OPEN, 1, "100");
        exchange.executeCommand(new Command.SetPriceLimits(
                List.of(new Command.PriceLimits("X1", Prices.parse("99"), Prices.parse("101")))));
        cutFeed();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
    }

    @Test
    void creditOnASilentEngineCountsAtTheLowestMarginRateOfTheDay() {
        exchange.sendTransfer(SMALL, 1, TransferType.DEPOSIT, 19_000_00);
        exchange.placeBuyOrder("S1", 10, "100");
        exchange.executeCommand(new Command.SetMarginRate("X", 2_000));
        cluster.restoreSecondReplicas();
        cutFeed();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
    }

    @Test
    void withdrawalWaitsForAnEngineThatHasNoCreditOfTheMember() {
        exchange.executeTrade("S1", "X1", Side.BUY, 4, "100");
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 600_00);
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        cutFeed();
        exchange.sendMark("X1", "80");
        exchange.sendTransfer(SMALL, 2, TransferType.DEPOSIT, 600_00);
        exchange.sendTransfer(SMALL, 3, TransferType.WITHDRAW, 600_00);
        cluster.runFor(Duration.ofSeconds(20));
        cluster.restoreSecondReplicas();
        assertThat(exchange.transferOutcomes).hasSize(2);

        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(exchange.transferOutcomes)
                .extracting(TestExchange.TransferOutcome::reason)
                .containsExactly(Reason.NONE, Reason.NONE, Reason.MARGIN_CALL);
    }

    @Test
    void withdrawalIsNotRefusedAtFiguresThatLackAClose() {
        exchange.executeTrade("S1", "X1", Side.BUY, 9, "100");
        cutFeed();
        exchange.executeTrade("S1", "X1", Side.SELL, 9, "100");
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 1_000_01);
        exchange.sendTransfer(SMALL, 2, TransferType.WITHDRAW, 500_00);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.restoreSecondReplicas();
        assertThat(exchange.transferOutcomes).as("no fill can raise the cash").hasSize(1);

        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(exchange.transferOutcomes)
                .extracting(TestExchange.TransferOutcome::reason)
                .containsExactly(Reason.INSUFFICIENT_FUNDS, Reason.NONE);
    }

    @Test
    void depositBehindAWaitingWithdrawalIsUsableAtOnce() {
        cluster.isolateGroup(cluster.layout.getEngineGroup(0));
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 1_000_00);
        cluster.runFor(Duration.ofSeconds(1));
        exchange.sendTransfer(SMALL, 2, TransferType.DEPOSIT, 100_00);
        cluster.restoreSecondReplicas();

        assertThat(buyHealthyContract(1)).isEqualTo("accepted");
        assertThat(buyHealthyContract(1)).as("the withdrawal keeps its amount").startsWith("rejected");

        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(exchange.transferOutcomes)
                .extracting(TestExchange.TransferOutcome::reason)
                .containsExactly(Reason.NONE, Reason.NONE);
        assertThat(exchange.getFunds("SMALL").cash()).isEqualTo(100_00);
    }

    @Test
    void ordersOnHealthyEnginesWithholdNoDeposit() {
        exchange.executeTrade("S1", "X1", Side.BUY, 1, "100");
        exchange.executeTrade("S1", "X1", Side.SELL, 1, "100");
        assertThat(buyHealthyContract(5)).isEqualTo("accepted");
        cluster.isolateGroup(cluster.layout.getEngineGroup(0));
        cluster.runFor(Duration.ofSeconds(3));
        cluster.restoreSecondReplicas();

        exchange.sendTransfer(SMALL, 1, TransferType.DEPOSIT, 1_000_00);

        assertThat(buyHealthyContract(10)).isEqualTo("accepted");
    }

    @Test
    void depositDoesNotFundOrdersWhileTheHiddenLossExceedsTheEquity() {
        exchange.placeBuyOrder("S1", 5, "100");
        cluster.isolateGroup(cluster.layout.getEngineGroup(0));
        cluster.runFor(Duration.ofSeconds(3));

        exchange.sendTransfer(SMALL, 1, TransferType.DEPOSIT, 1_000_00);

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
    }

    @Test
    void waitingWithdrawalCoversTheHiddenLossInsteadOfADeposit() {
        exchange.sendTransfer(SMALL, 1, TransferType.DEPOSIT, 39_000_00);
        exchange.placeBuyOrder("S0", 1, "100");
        cluster.isolateGroup(cluster.layout.getEngineGroup(0));
        cluster.runFor(Duration.ofSeconds(3));
        exchange.sendTransfer(SMALL, 2, TransferType.WITHDRAW, 39_900_00);
        cluster.runFor(Duration.ofSeconds(1));

        exchange.sendTransfer(SMALL, 3, TransferType.DEPOSIT, 100_00);

        assertThat(buyHealthyContract(1)).isEqualTo("accepted");
    }

    @Test
    void creditThatMayHaveFilledOnASilentEngineCountsAtTheAdverseLimit() {
        cutFeed();
        exchange.executeTrade("S1", "X1", Side.BUY, 5, "100");
        exchange.sendMark("X1", "80");
        cluster.runFor(STALE_TIMEOUT);
        cluster.restoreSecondReplicas();

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
    }

    @Test
    void creditThatIsGrantedWhileAFeedIsStaleCountsToo() {
        cutFeed();
        cluster.runFor(Duration.ofSeconds(5));
        exchange.executeTrade("S1", "X1", Side.BUY, 5, "100");
        exchange.sendMark("X1", "80");
        cluster.runFor(Duration.ofNanos(FeedMonitor.EXPOSURE_INTERVAL_NS));

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
    }

    @Test
    void offsettingPositionsCountSeparatelyBecauseOneMayHaveBeenClosed() {
        exchange.executeTrade("S0", "X1", Side.BUY, 3, "100");
        exchange.executeTrade("S1", "X1", Side.SELL, 3, "100");
        cutFeed();
        exchange.placeBuyOrder("L", 3, "90");
        long closeId = exchange.sendOrder("S0", "X1", Side.SELL, Effect.CLOSE, 3, "90");
        cluster.runFor(Duration.ofMillis(100));
        assertThat(exchange.getStatus(closeId)).startsWith("filled");
        exchange.sendMark("X1", "130");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
    }

    @Test
    void idleSlicesCostNoCredit() {
        cutFeed();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(buyHealthyContract(9)).isEqualTo("accepted");
    }

    @Test
    void silentEngineAffectsItsProductsOnAllEngines() {
        exchange.executeTrade("S1", "X2", Side.BUY, 5, "100");
        cutFeed();
        cluster.runFor(STALE_TIMEOUT.plusMillis(10));

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
    }

    @Test
    void restartedShardTrustsNoEarlierPrice() {
        exchange.executeTrade("S1", "X1", Side.BUY, 5, "100");
        cutFeed();

        cluster.changeLeader(cluster.layout.getShardGroup(0));
        cluster.runFor(Duration.ofMillis(10));

        assertThat(buyHealthyContract(1)).isEqualTo("rejected credit_unavailable");
    }

    @Test
    void leadershipTransferLeavesFeedsCurrent() {
        cluster.transferLeadership(cluster.layout.getShardGroup(0));

        assertThat(cluster.getLedger(0).getCounters().getValue("stale_engines")).isZero();
    }

    private void cutFeed() {
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getShardGroup(0));
    }

    private String buyHealthyContract(long quantity) {
        return buyContract("Y1", quantity);
    }

    private String buyContract(String contract, long quantity) {
        long orderId = exchange.sendOrder("S1", contract, Side.BUY, Effect.OPEN, quantity, "100");
        cluster.runFor(Duration.ofMillis(900));
        return exchange.getStatus(orderId);
    }
}
