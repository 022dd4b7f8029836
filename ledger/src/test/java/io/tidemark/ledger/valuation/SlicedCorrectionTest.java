package io.tidemark.ledger.valuation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.PlainModel;
import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.LimitScope;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Member WIDE has so many accounts that its revaluation takes several entries. Its net position is zero. LAST follows it on its shard. */
class SlicedCorrectionTest {
    private static final int ACCOUNT_COUNT = RevaluationScheduler.MAX_SLICE_COST + 2;
    private static final int WIDE = 2;
    private static final String LAST_ACCOUNT = "W" + (ACCOUNT_COUNT - 1);
    private static final long EQUITY = ACCOUNT_COUNT * 100_00L + 1_000_00;
    private static final Exchange OPENING = createExchange();

    private final TestExchange exchange = new TestExchange(OPENING);
    private final TestCluster cluster = exchange.cluster;

    @Test
    void halfFinishedPassChangesNoFigureAndKeepsTheFillsThatArriveDuringIt() {
        exchange.sendOrder("L", "X1", Side.SELL, Effect.OPEN, 2, "93");
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        exchange.sendMark("X1", "93");
        exchange.sendOrder("W0", "X1", Side.BUY, Effect.OPEN, 1, "93");
        exchange.sendOrder(LAST_ACCOUNT, "X1", Side.BUY, Effect.CLOSE, 1, "93");

        cluster.runStep();
        assertThat(exchange.getCounter(0, LedgerCounter.RECOMPUTED_ACCOUNTS_TOTAL))
                .isBetween(1L, ACCOUNT_COUNT / 2L);
        assertThat(exchange.getFunds("WIDE"))
                .returns(EQUITY, LedgerFunds::markedEquity)
                .returns(ACCOUNT_COUNT * 100_00L, LedgerFunds::requirement);
        cluster.restoreSecondReplicas();
        cluster.runStep();
        assertThat(exchange.getCounter(0, LedgerCounter.FILL_REPORTS_TOTAL)).isPositive();
        assertThat(exchange.getCounter(0, LedgerCounter.RECOMPUTED_ACCOUNTS_TOTAL))
                .isLessThan(ACCOUNT_COUNT);
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        cluster.restoreSecondReplicas();

        assertThat(exchange.getCounter(0, LedgerCounter.RECOMPUTED_ACCOUNTS_TOTAL))
                .isEqualTo(ACCOUNT_COUNT);
        assertThat(exchange.getCounter(0, LedgerCounter.MARGIN_CALLS_TOTAL)).isZero();
        assertThat(exchange.getFunds("WIDE").requirement())
                .isEqualTo(PlainModel.computeFigures(OPENING, exchange, WIDE).requirement());
    }

    @Test
    void periodicPassStartsWithSmallSlices() {
        exchange.sendTransfer(0, 1, TransferType.DEPOSIT, 10_000_00);
        exchange.sendOrder("L", "X1", Side.SELL, Effect.OPEN, 20, "100.5");
        exchange.sendOrder("S1", "X1", Side.BUY, Effect.OPEN, 20, "100.5");

        for (int step = 0; step < 200 && exchange.getCounter(0, LedgerCounter.RECOMPUTED_ACCOUNTS_TOTAL) < 10; step++) {
            cluster.runFor(Duration.ofNanos(TestCluster.STEP_NS));
        }

        assertThat(exchange.getCounter(0, LedgerCounter.RECOMPUTED_ACCOUNTS_TOTAL))
                .isBetween(10L, (long) RevaluationScheduler.PERIODIC_SLICE_COST);
    }

    @Test
    void fillAboveAStaleMarkCausesNoMarginCallAndTheNextPassFollowsWithinTheCycle() {
        exchange.sendTransfer(0, 1, TransferType.DEPOSIT, 49_000_00);
        exchange.sendMark("X1", "99");
        cluster.runFor(Duration.ofMillis(10));
        exchange.sendOrder("L", "X1", Side.SELL, Effect.OPEN, 500, "100");
        long orderId = exchange.sendOrder("S1", "X1", Side.BUY, Effect.OPEN, 500, "100");
        cluster.runFor(Duration.ofMillis(30));

        assertThat(exchange.getStatus(orderId)).isEqualTo("filled");
        assertThat(exchange.getFunds("WIDE").requirement())
                .as("before the periodic pass")
                .isEqualTo(ACCOUNT_COUNT * 99_00L);
        assertThat(exchange.getFunds("SMALL").marginCall()).isZero();
        assertThat(exchange.getCounter(0, LedgerCounter.MARGIN_CALLS_TOTAL)).isZero();

        cluster.runFor(Duration.ofSeconds(1));
        assertThat(exchange.getFunds("WIDE").requirement()).isEqualTo(ACCOUNT_COUNT * 100_00L);
    }

    @Test
    void withdrawalIsDecidedAtATradePriceThatArrivedDuringItsRecall() {
        exchange.executeTrade("S1", "X2", Side.BUY, 2, "100");
        exchange.sendTransfer(WIDE, 1, TransferType.DEPOSIT, 2_000_00);
        exchange.sendMark("X1", "99");
        cluster.runFor(Duration.ofMillis(20));
        cluster.cutChannel(1, cluster.layout.getShardGroup(0));
        exchange.sendTransfer(0, 1, TransferType.WITHDRAW, 800_00);
        exchange.sendOrder("L", "X2", Side.SELL, Effect.OPEN, 20, "99.5");
        exchange.sendOrder("W0", "X2", Side.BUY, Effect.OPEN, 20, "99.5");
        cluster.runFor(Duration.ofMillis(20));
        assertThat(exchange.getFunds("SMALL").markedEquity())
                .as("before the periodic pass")
                .isEqualTo(1_000_00);

        cluster.healChannels();
        cluster.runFor(Duration.ofMillis(20));

        assertThat(exchange.transferOutcomes)
                .extracting(TestExchange.TransferOutcome::reason)
                .containsExactly(Reason.NONE, Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void fallThatReversesDuringAPassCountsForTheMembersAtItsEnd() {
        exchange.sendTransfer(0, 1, TransferType.DEPOSIT, 900_000_00);
        exchange.executeTrade("Z", "X2", Side.BUY, 1, "100");
        cluster.runFor(Duration.ofSeconds(2));

        // Both price sets arrive before a pass can value LAST at the first.
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getShardGroup(0));
        for (String price : List.of("90", "100")) {
            exchange.sendOrder("L", "X1", Side.SELL, Effect.OPEN, 20, price);
            exchange.sendOrder("S1", "X1", Side.BUY, Effect.OPEN, 20, price);
            cluster.runFor(Duration.ofMillis(150));
        }
        cluster.healChannels();
        cluster.runStep();
        cluster.restoreSecondReplicas();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(exchange.getFunds("LAST"))
                .returns(1_000_00L, LedgerFunds::recordedEquity)
                .returns(900_00L, LedgerFunds::withdrawableEquity);
    }

    /** The first half of the accounts is long one lot of X1, and the second half is short one. */
    private static Exchange createExchange() {
        ReferenceDataBuilder builder = TestExchange.createReferenceData().addMember("WIDE", Money.format(EQUITY));
        builder.addMember("PADDING", "0").addMember("LAST", "1000").addAccount("Z", "LAST", 0, "");
        builder.setLimit(LimitScope.MEMBER, "WIDE", "X", ACCOUNT_COUNT);
        IntStream.range(0, ACCOUNT_COUNT).forEach(index -> builder.addAccount("W" + index, "WIDE", 0, ""));
        ReferenceData data = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(data);
        for (int index = 0; index < ACCOUNT_COUNT; index++) {
            int longLots = index < ACCOUNT_COUNT / 2 ? 1 : 0;
            positions.add("W" + index, "X1", longLots, 1 - longLots);
        }
        return new Exchange(data, positions.build());
    }
}
