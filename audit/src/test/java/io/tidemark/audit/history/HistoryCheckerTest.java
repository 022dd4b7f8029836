package io.tidemark.audit.history;

import static io.tidemark.audit.promise.ViolationAssertions.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.history.HistoryType;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private final HistoryScript script = new HistoryScript();
    private final HistoryChecker checker = new HistoryChecker(HistoryScript.EXCHANGE.referenceData());

    @Test
    void acceptsAHistoryThatStartsAfterAnOrderAndEndsBeforeAnAnswer() {
        script.acceptOrder("A", 1, 2).add(HistoryType.FILLED, "A", 1, 1).add(HistoryType.CANCEL, "A", 1, 0);
        script.rows.subList(0, 2).clear();
        checkRows();

        assertThat(checker.getUnansweredCount()).isEqualTo(1);
    }

    @Test
    void acceptsADuplicateOfTheOtherSideThatIsRejectedBeforeTheFirstOrderIsAccepted() {
        script.add(HistoryType.NEW, "A", 1, 1);
        script.side = Side.SELL;
        script.rejectOrder("A", 1, 1, Reason.DUPLICATE_ORDER_ID);
        script.side = Side.BUY;
        script.add(HistoryType.ACCEPTED, "A", 1, 1);
        checkRows();

        assertThat(checker.getUnansweredCount()).isZero();
    }

    @Test
    void acceptsAReusedTransferIdThatIsRejectedWhileTheFirstWithdrawalWaits() {
        script.add(HistoryType.WITHDRAW, "", 1, 5)
                .add(HistoryType.WITHDRAW, "", 1, 7)
                .add(HistoryType.WITHDRAW_REJECTED, "", 1, 7, Reason.DUPLICATE_TRANSFER_ID)
                .add(HistoryType.WITHDRAWN, "", 1, 5);
        checkRows();

        assertThat(checker.getUnansweredCount()).isZero();
    }

    @Test
    void detectsTheReuseOfALiveOrdersIdButNotOfAnEndedOnes() {
        script.acceptOrder("A", 1, 1)
                .add(HistoryType.CANCELLED, "A", 1, 1, Reason.EXPIRED)
                .acceptOrder("A", 1, 1)
                .acceptOrder("A", 1, 1);

        assertViolation(
                AuditedPromise.EXACTLY_ONCE, "event 4 of account A (accepted, order 1) reuses an id", this::checkRows);
    }

    @Test
    void detectsAMissingEvent() {
        script.acceptOrder("A", 1, 1)
                .acceptOrder("A", 2, 1)
                .acceptOrder("A", 3, 1)
                .rows
                .remove(3);

        assertViolation(AuditedPromise.EVENT_ORDER, "sequence 2 was expected", this::checkRows);
    }

    @Test
    void detectsAFillBeforeTheAcceptance() {
        script.add(HistoryType.NEW, "A", 1, 1).add(HistoryType.FILLED, "A", 1, 1);

        assertViolation(AuditedPromise.EVENT_ORDER, "matches no live order", this::checkRows);
    }

    @Test
    void detectsARepeatedFill() {
        script.acceptOrder("A", 1, 5).add(HistoryType.FILLED, "A", 1, 1).add(HistoryType.FILLED, "A", 1, 1);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "earlier fill of trade 1", this::checkRows);
    }

    @Test
    void detectsACancelThatHidesAFill() {
        script.acceptOrder("A", 1, 5).add(HistoryType.CANCELLED, "A", 1, 4);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "has quantity 4", this::checkRows);
    }

    @Test
    void acceptsAReplaceThatTurnsAnAutomaticCloseIntoAnOpeningOrder() {
        convertClose(Effect.AUTO);

        assertThatCode(this::checkRows).doesNotThrowAnyException();
    }

    @Test
    void detectsAReplaceThatTurnsAnExplicitCloseIntoAnOpeningOrder() {
        convertClose(Effect.CLOSE);

        assertViolation(AuditedPromise.EVENT_ORDER, "matches no live order", this::checkRows);
    }

    @Test
    void detectsARequestThatIsAcceptedTwice() {
        script.acceptOrder("A", 1, 5).add(HistoryType.ACCEPTED, "A", 1, 5);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "answers no unanswered request", this::checkRows);
    }

    @Test
    void detectsATransferThatIsAcknowledgedTwice() {
        script.add(HistoryType.DEPOSIT, "", 1, 5)
                .add(HistoryType.DEPOSITED, "", 1, 5)
                .add(HistoryType.DEPOSITED, "", 1, 5);

        assertViolation(
                AuditedPromise.EXACTLY_ONCE, "transfer 1 of member M answers no unanswered request", this::checkRows);
    }

    @Test
    void detectsATransferThatIsAcknowledgedWithAnotherAmount() {
        script.add(HistoryType.WITHDRAW, "", 1, 5).add(HistoryType.WITHDRAWN, "", 1, 6);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "answers no unanswered request", this::checkRows);
    }

    @Test
    void detectsACloseThatIsAcceptedAsAnOpeningOrder() {
        script.effect = Effect.CLOSE;
        script.add(HistoryType.NEW, "A", 1, 5);
        script.effect = Effect.OPEN;
        script.add(HistoryType.ACCEPTED, "A", 1, 5);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "answers no unanswered request", this::checkRows);
    }

    @Test
    void detectsAnIocOrderThatIsAcceptedForTheDay() {
        script.timeInForce = TimeInForce.IOC;
        script.add(HistoryType.NEW, "A", 1, 5);
        script.timeInForce = TimeInForce.DAY;
        script.add(HistoryType.ACCEPTED, "A", 1, 5);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "answers no unanswered request", this::checkRows);
    }

    private void convertClose(Effect sentEffect) {
        script.effect = sentEffect;
        script.add(HistoryType.NEW, "A", 1, 1);
        script.effect = Effect.CLOSE;
        script.add(HistoryType.ACCEPTED, "A", 1, 1);
        script.effect = Effect.OPEN;
        script.add(HistoryType.REPLACE, "A", 1, 2).add(HistoryType.REPLACED, "A", 1, 2);
    }

    private void checkRows() {
        script.rows.forEach(checker);
    }
}
