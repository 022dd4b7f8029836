package io.tidemark.audit.history;

import static io.tidemark.audit.promise.ViolationAssertions.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.history.HistoryType;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FalseRejectCounterTest {
    private final HistoryScript script = new HistoryScript();
    private Exchange exchange = HistoryScript.EXCHANGE;

    @ParameterizedTest
    @EnumSource(names = {"INSUFFICIENT_FUNDS", "CREDIT_UNAVAILABLE", "OVERLOADED", "INVALID_QUANTITY"})
    void rejectOfTheLastAvailableLotsIsFalseWhateverItsReason(Reason reason) {
        script.acceptOrder("A", 1, 6).rejectOrder("B", 1, 4, reason).rejectOrder("B", 2, 5, reason);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(3, 1, 0));
    }

    @Test
    void orderThatALaterOneOvertookIsJudgedInTheOrderSent() {
        script.add(HistoryType.NEW, "A", 7, 1)
                .acceptOrder("A", 8, 1)
                .add(HistoryType.REJECTED, "A", 7, 1, Reason.CANCEL_REQUESTED);
        script.rejectOrder("A", 7, 1, Reason.DUPLICATE_ORDER_ID);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(3, 1, 0));
    }

    @Test
    void marginIsAvailableFromTheMomentItsCancelIsSent() {
        script.acceptOrder("A", 1, 10)
                .add(HistoryType.CANCEL, "A", 1, 0)
                .rejectOrder("B", 1, 10, Reason.INSUFFICIENT_FUNDS)
                .add(HistoryType.CANCELLED, "A", 1, 10, Reason.CANCEL_REQUESTED);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(2, 1, 0));
    }

    @Test
    void lotsThatFillBeforeTheCancelArrivesAreNotReleased() {
        script.acceptOrder("A", 1, 10)
                .add(HistoryType.CANCEL, "A", 1, 0)
                .rejectOrder("B", 1, 10, Reason.INSUFFICIENT_FUNDS)
                .add(HistoryType.FILLED, "A", 1, 1)
                .add(HistoryType.CANCELLED, "A", 1, 9, Reason.CANCEL_REQUESTED)
                .rejectOrder("B", 2, 10, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(3, 0, 0));
    }

    @Test
    void losingARaceToALaterOrderIsContention() {
        script.add(HistoryType.NEW, "A", 1, 6)
                .acceptOrder("B", 1, 6)
                .add(HistoryType.REJECTED, "A", 1, 6, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(2, 0, 1));
    }

    @Test
    void replaceNeedsOnlyTheDifference() {
        script.acceptOrder("A", 1, 6);
        for (int quantity : List.of(10, 11)) {
            script.add(HistoryType.REPLACE, "A", 1, quantity)
                    .add(HistoryType.REPLACE_REJECTED, "A", 1, quantity, Reason.INSUFFICIENT_FUNDS);
        }

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(1, 1, 0));
    }

    @Test
    void limitsMissingPositionsAndInvalidTermsJustifyAReject() {
        script.acceptOrder("A", 2, 1)
                .rejectOrder("A", 2, 1, Reason.OVERLOADED)
                .rejectOrder("G", 1, 5, Reason.OVERLOADED);
        script.effect = Effect.CLOSE;
        script.rejectOrder("A", 3, 1, Reason.OVERLOADED);
        script.effect = Effect.OPEN;
        script.price++;
        script.rejectOrder("A", 4, 1, Reason.OVERLOADED);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(5, 0, 0));
    }

    @Test
    void closeOfAHedgeNeedsItsIncreaseOnTopOfTheOtherCloses() {
        script.acceptOrder("A", 1, 5).add(HistoryType.FILLED, "A", 1, 5);
        script.side = Side.SELL;
        script.acceptOrder("A", 2, 5).add(HistoryType.FILLED, "A", 2, 5).acceptOrder("B", 1, 7);
        script.effect = Effect.CLOSE;
        script.acceptOrder("A", 3, 2)
                .rejectOrder("A", 4, 2, Reason.INSUFFICIENT_FUNDS)
                .rejectOrder("A", 5, 1, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(6, 1, 0));
    }

    @Test
    void closesOfALargePortfolioCountWithTheirExactReserveWhereItDecides() {
        ReferenceDataBuilder builder = HistoryScript.EXCHANGE.referenceData().toBuilder();
        for (int index = 0; index < 16; index++) {
            builder.addProduct("Q" + index, "0.1", "0", 100, 100)
                    .addContract("D" + index, "Q" + index, 0, "10", "1", "100", "50", "150", "0", 1);
        }
        // After 1,600 for the other contracts and 500 for C, the funds cover five lots.
        ReferenceData referenceData = builder.setEquity("M", 260_000).build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        IntStream.rangeClosed(0, 16).forEach(contract -> positions.add(0, contract, contract == 0 ? 5 : 1, 0));
        exchange = new Exchange(referenceData, positions.build());
        // The close has a bound of 500, but reserves nothing.
        script.side = Side.SELL;
        script.effect = Effect.CLOSE;
        script.acceptOrder("A", 1, 5);
        script.effect = Effect.OPEN;
        script.rejectOrder("B", 1, 5, Reason.INSUFFICIENT_FUNDS).rejectOrder("B", 2, 6, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(3, 1, 0));
    }

    @Test
    void openingOrderThatUndoesASpreadNeedsItsReserve() {
        // The spread has a requirement of 1,100, and each short lot of C raises that by 890.
        ReferenceData referenceData = HistoryScript.EXCHANGE.referenceData().toBuilder()
                .addProduct("Q", "0.1", "0", 100, 100)
                .addContract("D", "Q", 0, "100", "1", "100", "50", "150", "0", 1)
                .addSpread("P", 1, "Q", 1, "0.9")
                .setEquity("M", 310_000)
                .build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        positions.add(0, 0, 10, 0).add(0, 1, 0, 10);
        exchange = new Exchange(referenceData, positions.build());
        script.side = Side.SELL;
        script.rejectOrder("A", 1, 3, Reason.INSUFFICIENT_FUNDS).rejectOrder("A", 2, 2, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(2, 1, 0));
    }

    @Test
    void closeThatReservesTheFundsMeanwhileIsContention() {
        script.acceptOrder("A", 1, 5).add(HistoryType.FILLED, "A", 1, 5);
        script.side = Side.SELL;
        script.acceptOrder("A", 2, 5).add(HistoryType.FILLED, "A", 2, 5).add(HistoryType.NEW, "B", 1, 7);
        script.effect = Effect.CLOSE;
        script.acceptOrder("A", 3, 4).add(HistoryType.CANCELLED, "A", 3, 4, Reason.CANCEL_REQUESTED);
        script.effect = Effect.OPEN;
        script.add(HistoryType.REJECTED, "B", 1, 7, Reason.INSUFFICIENT_FUNDS)
                .rejectOrder("B", 2, 7, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(5, 1, 1));
    }

    @Test
    void closeGrowsOnlyIntoTheLotsThatOtherClosesLeave() {
        script.acceptOrder("A", 1, 5).add(HistoryType.FILLED, "A", 1, 5);
        script.side = Side.SELL;
        script.effect = Effect.CLOSE;
        script.acceptOrder("A", 2, 2).acceptOrder("A", 3, 2);
        for (int quantity : List.of(3, 4)) {
            script.add(HistoryType.REPLACE, "A", 2, quantity)
                    .add(HistoryType.REPLACE_REJECTED, "A", 2, quantity, Reason.INSUFFICIENT_POSITION);
        }

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(3, 1, 0));
    }

    @Test
    void automaticCloseThatGrowsBeyondThePositionNeedsTheFundsOfAnOpeningOrder() {
        script.acceptOrder("A", 1, 3).add(HistoryType.FILLED, "A", 1, 3);
        script.side = Side.SELL;
        script.effect = Effect.AUTO;
        script.add(HistoryType.NEW, "A", 2, 3);
        script.effect = Effect.CLOSE;
        script.add(HistoryType.ACCEPTED, "A", 2, 3);
        // The position leaves funds for seven lots.
        for (int quantity : List.of(7, 8)) {
            script.add(HistoryType.REPLACE, "A", 2, quantity)
                    .add(HistoryType.REPLACE_REJECTED, "A", 2, quantity, Reason.INSUFFICIENT_POSITION);
        }
        script.effect = Effect.OPEN;
        script.add(HistoryType.REPLACE, "A", 2, 5).add(HistoryType.REPLACED, "A", 2, 5);
        script.rejectOrder("B", 1, 2, Reason.INSUFFICIENT_FUNDS).rejectOrder("B", 2, 3, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(4, 2, 0));
    }

    @Test
    void orderFarFromTheMarkNeedsItsLossToo() {
        script.price = 120 * Prices.ONE;
        // A lot needs 120 of margin and 140 for its loss.
        script.rejectOrder("A", 1, 3, Reason.INSUFFICIENT_FUNDS).rejectOrder("A", 2, 4, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(2, 1, 0));
    }

    @Test
    void lossAfterAMarkReducesTheFunds() {
        script.acceptOrder("A", 1, 1).add(HistoryType.FILLED, "A", 1, 1);
        script.price = 50 * Prices.ONE;
        // 1000 of equity, less a loss of 500 and 50 of margin, covers nine lots at 50.
        script.add(HistoryType.MARK, "", 0, 0)
                .rejectOrder("B", 1, 9, Reason.INSUFFICIENT_FUNDS)
                .rejectOrder("B", 2, 10, Reason.INSUFFICIENT_FUNDS);

        assertThat(createReport().getTotal()).isEqualTo(new RejectCounts(3, 1, 0));
    }

    @Test
    void detectsADepositThatIsStillUnusableAfterOneSecond() {
        script.add(HistoryType.DEPOSIT, "", 1, 5)
                .add(HistoryType.DEPOSITED, "", 1, 5)
                .rejectOrder("A", 1, 15, Reason.INSUFFICIENT_FUNDS);
        script.timeUs += 1_000_000;
        script.rejectOrder("A", 2, 15, Reason.CREDIT_UNAVAILABLE)
                .rejectOrder("A", 3, 16, Reason.INSUFFICIENT_FUNDS)
                .rejectOrder("A", 4, 15, Reason.INSUFFICIENT_FUNDS);

        assertViolation(AuditedPromise.DEPOSIT_USABLE, "order 4 of account A", createReport()::checkDeposits);
    }

    @Test
    void partialHistoryGivesNoCount() {
        script.acceptOrder("A", 1, 10).rejectOrder("A", 2, 1, Reason.INSUFFICIENT_FUNDS);
        FalseRejectCounter counter = new FalseRejectCounter(HistoryScript.EXCHANGE);
        script.rows.subList(2, 4).forEach(counter);

        assertThat(counter.createReport()).isEmpty();
    }

    private FalseRejectReport createReport() {
        FalseRejectCounter counter = new FalseRejectCounter(exchange);
        script.rows.forEach(counter);
        return counter.createReport().orElseThrow();
    }
}
