package io.tidemark.gateway.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.Event;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParkingTest extends GatewayFixture {
    @Test
    void lastCentIsSweptFromOtherHoldersAndOneMoreLotIsRefused() {
        sendOrder(ACCOUNT, 1, 100, 100);
        sendOrder(ACCOUNT, 2, 1, 100);
        expectEvents();

        runLedger();

        expectEvents("accepted 1 x100 1000.00", "rejected 2 insufficient_funds");
    }

    /** B903. */
    @Test
    void longQueueIsDecidedInOrderOverSeveralEntries() {
        int queuedCount = 4_000;
        sendOrder(ACCOUNT, 1, 80, 100);
        for (int index = 0; index < queuedCount; index++) {
            sendOrder(ACCOUNT, 2 + index, 0, 100);
        }

        runLedger();
        assertThat(events).hasSizeLessThan(queuedCount);
        advanceTime(Duration.ofMillis(1));

        assertThat(events)
                .map(Event::orderId)
                .isEqualTo(LongStream.rangeClosed(1, queuedCount + 1).boxed().toList());
        skipEvents();
    }

    @Test
    void replaceInTheContractOfAQueuedOrderOvertakesOnlyIfItCannotTradeMore() {
        placeOrder(ACCOUNT, 1, 3, 100);
        sendOrder(ACCOUNT, 2, 60, 100);

        sendReplace(ACCOUNT, 1, 2, 99);
        sendReplace(ACCOUNT, 1, 2, 100);
        runEngine();
        expectEvents("replaced 1 x2 20.00");

        runLedger();
        runEngine();
        expectEvents("accepted 2 x60 600.00", "replaced 1 x2 20.00");
    }

    @Test
    void replaceInAnotherContractWaitsOnlyIfTheSliceLacksItsFunds() {
        int idleLots = (int) (view.getIdleLots(ResourceIds.getFunds(MEMBER)) / 1_000);
        sendOrder(GROUP_ACCOUNT, 9, idleLots, 100);
        sendOrder(ACCOUNT, 1, 1, 100, order -> order.contract(LIMITED));
        expectEvents("accepted 9 x%d %d0.00".formatted(idleLots, idleLots), "accepted 1 x1 1.00");
        sendOrder(ACCOUNT, 2, 50, 100);

        sendReplace(ACCOUNT, 1, 2, 100);
        sendReplace(ACCOUNT, 1, 30, 100);
        runEngine();
        expectEvents("replaced 1 x2 2.00");

        runLedger();
        runEngine();
        expectEvents("accepted 2 x50 500.00", "replaced 1 x30 30.00");
    }

    @Test
    void onlyTheSameAccountsLaterOrdersWait() {
        sendOrder(ACCOUNT, 1, 80, 100);
        sendOrder(ACCOUNT, 2, 1, 100);
        sendReplace(ACCOUNT, 1, 70, 100);
        sendOrder(ACCOUNT, 2, 1, 100);
        sendOrder(GROUP_ACCOUNT, 3, 1, 100);
        expectEvents("accepted 3 x1 10.00");

        runLedger();
        runEngine();

        expectEvents(
                "accepted 1 x80 800.00",
                "accepted 2 x1 10.00",
                "rejected 2 duplicate_order_id",
                "replaced 1 x70 700.00");
    }

    @Test
    void wholeQueueIsDecidedWithinOneTimeoutIfTheLedgerIsSilent() {
        sendOrder(ACCOUNT, 1, 80, 100);
        sendOrder(ACCOUNT, 2, 80, 100);
        sendOrder(ACCOUNT, 3, 1, 100);

        advanceTime(PARK_TIMEOUT.minusNanos(1));
        expectEvents();
        advanceTime(Duration.ofNanos(1));

        expectEvents("rejected 1 credit_unavailable", "rejected 2 credit_unavailable", "accepted 3 x1 10.00");
    }

    @Test
    void timeoutStartsAgainWithEachAnswerOfTheLedger() {
        sendOrder(ACCOUNT, 1, 45, 100);
        sendOrder(ACCOUNT, 2, 55, 100);
        advanceTime(PARK_TIMEOUT.minusNanos(1));
        while (events.isEmpty()) {
            assertThat(peers.deliverMessage(nowNs)).isTrue();
        }

        advanceTime(PARK_TIMEOUT.minusNanos(1));
        runLedger();

        expectEvents("accepted 1 x45 450.00", "accepted 2 x55 550.00");
    }

    @Test
    void cancelRejectsTheParkedRequestsOfItsOrderAtOnceAndUnblocksTheQueue() {
        sendOrder(ACCOUNT, 1, 80, 100);
        sendReplace(ACCOUNT, 1, 90, 100);
        sendOrder(ACCOUNT, 2, 1, 100);

        sendCancel(ACCOUNT, 1);

        expectEvents(
                "rejected 1 cancel_requested",
                "replace_rejected 1 cancel_requested",
                "accepted 2 x1 10.00",
                "cancel_rejected 1 unknown_order");
    }

    @Test
    void cancelOfAQueuedOrderLeavesTheFirstRequestWaiting() {
        sendOrder(ACCOUNT, 1, 80, 100);
        sendOrder(ACCOUNT, 2, 1, 100);

        sendCancel(ACCOUNT, 2);
        runLedger();

        expectEvents("rejected 2 cancel_requested", "cancel_rejected 2 unknown_order", "accepted 1 x80 800.00");
    }

    @Test
    void cancelOfALiveOrderDoesNotWaitForItsParkedReplace() {
        placeOrder(ACCOUNT, 1, 1, 100);
        sendReplace(ACCOUNT, 1, 80, 100);

        sendCancel(ACCOUNT, 1);
        runEngine();

        expectEvents("replace_rejected 1 cancel_requested", "cancelled 1 x1 10.00 cancel_requested");
    }

    @Test
    void parkedReplaceOfAnOrderThatFillsMeanwhileIsRejected() {
        placeOrder(ACCOUNT, 1, 1, 100);
        sendReplace(ACCOUNT, 1, 80, 100);

        fillOrder(1, 1, 100);
        runLedger();

        expectEvents("filled 1 x1 10.00", "replace_rejected 1 unknown_order");
    }

    @Test
    void orderThatWaitsForFundsReservesNoLots() {
        long limit = ResourceIds.getMemberLimit(MEMBER, 0, true);
        long idleLots = view.getIdleLots(limit);

        sendOrder(ACCOUNT, 1, 80, 100);
        assertThat(view.getIdleLots(limit)).isEqualTo(idleLots);
        assertThat(view.getParkedRequestCount()).isOne();
        advanceTime(PARK_TIMEOUT);

        assertThat(view.getIdleLots(limit)).isEqualTo(idleLots);
    }

    @Test
    void exactlyOneOfTwoOrdersThatCompeteForLotsAndFundsIsAccepted() {
        placeOrder(ACCOUNT, 1, 98, 100);

        sendOrder(GROUP_ACCOUNT, 2, 20, 100, order -> order.contract(LIMITED));
        sendOrder(ACCOUNT, 3, 20, 100, order -> order.contract(LIMITED));
        runLedger();

        assertThat(events.subList(1, 3))
                .map(Event::toSummary)
                .containsExactlyInAnyOrder("accepted 2 x20 20.00", "rejected 3 member_position_limit");
    }

    @ParameterizedTest
    @CsvSource({"90, accepted 1 x80 720.00", "125, accepted 1 x80 1000.00", "126, rejected 1 insufficient_funds"})
    void parkedOrderFreezesAtTheMarkOfItsDecision(long mark, String expectedEvent) {
        sendOrder(ACCOUNT, 1, 80, 50);

        setMark(mark);
        runLedger();

        expectEvents(expectedEvent);
    }

    @Test
    void correctionDuringAFreezeRejectsTheParkedOrder() {
        sendOrder(ACCOUNT, 1, 80, 100);

        setMarginCall(true);
        runLedger();

        expectEvents("rejected 1 margin_call");
    }

    @Test
    void parkedAutomaticOrderBecomesACloseIfThePositionArrivesFirst() {
        placeOrder(HOLDING_ACCOUNT, 1, 40, 100);
        sendSell(2, 50, Effect.AUTO);

        fillOrder(1, 40, 100);
        runLedger();

        expectEvents("filled 1 x40 400.00", "accepted 2 x50 0.00");
    }

    @Test
    void fullQueueRejectsWithOverloadedAndLeavesOtherAccountsAlone() {
        sendOrder(ACCOUNT, 1, 80, 100);
        byte[] replace = Messages.encode(
                new ReplaceOrderEncoder(), request -> request.account(ACCOUNT).orderId(1));

        sendOrder(GROUP_ACCOUNT, 3, 1, 100);
        sendRequests(Collections.nCopies(ParkedRequests.MAX_COUNT_PER_ACCOUNT, replace));
        sendOrder(GROUP_ACCOUNT, 4, 1, 100);

        expectEvents("accepted 3 x1 10.00", "replace_rejected 1 overloaded", "accepted 4 x1 10.00");
        sendCancel(ACCOUNT, 1);
    }
}
