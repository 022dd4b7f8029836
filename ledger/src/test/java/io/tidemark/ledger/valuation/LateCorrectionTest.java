package io.tidemark.ledger.valuation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.LimitScope;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B506: on one shard, a pass revalues SMALL, then WIDE in at least six entries, and then LAST, which a mark of 90 puts in a margin call. */
class LateCorrectionTest {
    private static final int ACCOUNT_COUNT = 2 * RevaluationScheduler.MAX_SLICE_COST;
    private static final Exchange OPENING = createExchange();

    private final TestExchange exchange = new TestExchange(OPENING);
    private final TestCluster cluster = exchange.cluster;

    @Test
    void memberOpensNoPositionOnAMarkThatItsFiguresLackAfterTwoSeconds() {
        exchange.sendMark("X1", "90");
        runSlowSteps(4);
        cluster.restoreSecondReplicas();
        assertThat(exchange.getFunds("LAST").marginCall())
                .as("before the pass ends")
                .isZero();

        long lateOrderId = exchange.sendOrder("Z", "X1", Side.BUY, Effect.OPEN, 1, "90");
        long revaluedOrderId = exchange.sendOrder("S0", "X1", Side.BUY, Effect.OPEN, 1, "90");
        runSlowSteps(1);

        assertThat(exchange.getStatus(lateOrderId)).isEqualTo("rejected credit_unavailable");
        assertThat(exchange.getStatus(revaluedOrderId)).isEqualTo("accepted");
    }

    @Test
    void orderWaitsForALatePassThatEndsSoonAndACloseDoesNotWait() {
        exchange.sendMark("X1", "99");
        runSlowSteps(4);

        long closeId = exchange.sendOrder("Z", "X1", Side.SELL, Effect.CLOSE, 1, "105");
        assertThat(exchange.getStatus(closeId)).isEqualTo("accepted");
        long orderId = exchange.sendOrder("Z", "X1", Side.BUY, Effect.OPEN, 1, "99");
        cluster.runFor(Duration.ofMillis(200));

        assertThat(exchange.getStatus(orderId)).isEqualTo("accepted");
    }

    @Test
    void passThatEndsInTimeDelaysNoOrder() {
        exchange.sendMark("X1", "99");
        runSlowSteps(2);

        assertThat(exchange.getStatus(exchange.sendOrder("Z", "X1", Side.BUY, Effect.OPEN, 1, "99")))
                .isEqualTo("accepted");
    }

    private void runSlowSteps(int stepCount) {
        cluster.runStep();
        for (int step = 0; step < stepCount; step++) {
            cluster.pauseFor(Duration.ofMillis(495));
            cluster.runStep();
        }
        cluster.runStep();
    }

    private static Exchange createExchange() {
        ReferenceDataBuilder builder = TestExchange.createReferenceData().addMember("WIDE", "100000000");
        builder.addMember("PADDING", "0").addMember("LAST", "100000").addAccount("Z", "LAST", 0, "");
        builder.setLimit(LimitScope.MEMBER, "WIDE", "X", 4L * ACCOUNT_COUNT);
        IntStream.range(0, ACCOUNT_COUNT).forEach(index -> builder.addAccount("W" + index, "WIDE", 0, ""));
        ReferenceData data = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(data);
        positions.add("Z", "X1", 700, 0);
        for (int index = 0; index < ACCOUNT_COUNT; index++) {
            positions.add("W" + index, "X1", index % 2, 1 - index % 2);
            positions.add("W" + index, "X2", index % 2, 1 - index % 2);
        }
        return new Exchange(data, positions.build());
    }
}
