package io.tidemark.audit.ideal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.history.FalseRejectCounter;
import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.history.HistoryScript;
import io.tidemark.audit.history.RejectCounts;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeferredReservesTest {
    private static final int PRODUCT_COUNT = 20;
    private static final long NO_COPIES = 0;

    @Test
    void rejectThatTheFundsCoverWithAnyReserveComputesNone() {
        var script = new HistoryScript();
        script.side = Side.SELL;
        for (int orderId = 1; orderId <= 100; orderId++) {
            script.rejectOrder("A", orderId, 3, Reason.OVERLOADED);
        }
        // One byte admits one copy at a time, so each review must release its copy.
        var counter = new FalseRejectCounter(createExchange(100_000_000), /* maxCopyBytes= */ 1);
        script.rows.forEach(counter);

        assertThat(counter.createReport().orElseThrow().getTotal()).isEqualTo(new RejectCounts(100, 100, 0));
        assertThat(counter.getReserveComputationCount()).isZero();
    }

    @Test
    void deferredReservesGiveTheReportsOfImmediateOnes() {
        long contendedCount = 0;
        long savedCount = 0;
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            Exchange exchange = createExchange(4_000_000 + random.nextInt(500_000));
            HistoryScript script = createRandomHistory(random);
            var immediate = new FalseRejectCounter(exchange, NO_COPIES);
            var deferred = new FalseRejectCounter(exchange, Long.MAX_VALUE);
            script.rows.forEach(immediate.andThen(deferred));

            FalseRejectReport expected = immediate.createReport().orElseThrow();
            assertThat(deferred.createReport()).as("seed %d", seed).contains(expected);
            contendedCount += expected.getTotal().contendedRejectCount();
            savedCount += immediate.getReserveComputationCount() - deferred.getReserveComputationCount();
        }
        assertThat(contendedCount).isPositive();
        assertThat(savedCount).isPositive();
    }

    /** While rejections of account A are in flight, its orders and the mark change, and account B takes most of the funds. */
    private static HistoryScript createRandomHistory(Random random) {
        var script = new HistoryScript();
        Queue<HistoryRow> unanswered = new ArrayDeque<>();
        for (long orderId = 1; orderId <= 200; orderId++) {
            script.timeUs += random.nextInt(100_000);
            script.side = Side.SELL;
            script.effect = Effect.OPEN;
            switch (random.nextInt(5)) {
                case 0, 1 -> {
                    script.add(HistoryType.NEW, "A", orderId, 1 + random.nextInt(10));
                    unanswered.add(script.rows.get(script.rows.size() - 1));
                }
                case 2 -> addCancelledOrder(script, "B", orderId, 300 + random.nextInt(120));
                case 3 -> {
                    script.effect = random.nextBoolean() ? Effect.OPEN : Effect.CLOSE;
                    addCancelledOrder(script, "A", orderId, 1 + random.nextInt(10));
                }
                default -> {
                    script.price = (90 + random.nextInt(21)) * Prices.ONE;
                    script.add(HistoryType.MARK, "", 0, 0);
                }
            }
            script.effect = Effect.OPEN;
            while (unanswered.size() > 3) {
                HistoryRow request = unanswered.remove();
                long mark = script.price;
                script.price = request.price();
                script.add(HistoryType.REJECTED, "A", request.orderId(), request.quantity(), Reason.OVERLOADED);
                script.price = mark;
            }
        }
        return script;
    }

    private static void addCancelledOrder(HistoryScript script, String account, long orderId, long quantity) {
        script.acceptOrder(account, orderId, quantity)
                .add(HistoryType.CANCELLED, account, orderId, quantity, Reason.CANCEL_REQUESTED);
    }

    /** Account A holds 10 lots of each product of a chain of spreads, on alternating sides. A sale of C undoes a credit above its margin. */
    private static Exchange createExchange(long equityCents) {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("P0", "0.1", "0", 1000, 1000)
                .addContract("C", "P0", 0, "10", "1", "100", "50", "150", "0", 1)
                .addMember("M", "0")
                .setEquity("M", equityCents)
                .addAccount("A", "M", 0, "")
                .addAccount("B", "M", 1, "");
        for (int product = 1; product < PRODUCT_COUNT; product++) {
            builder.addProduct("P" + product, "0.1", "0", 1000, 1000)
                    .addContract(
                            "C" + product,
                            "P" + product,
                            0,
                            product == 1 ? "100" : "10",
                            "1",
                            "100",
                            "50",
                            "150",
                            "0",
                            1)
                    .addSpread("P" + (product - 1), 1, "P" + product, 1, "0.9");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        for (int contract = 0; contract < PRODUCT_COUNT; contract++) {
            positions.add(0, contract, contract % 2 == 0 ? 10 : 0, contract % 2 == 0 ? 0 : 10);
        }
        return new Exchange(referenceData, positions.build());
    }
}
