package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Test;

/** Requests that cross a fill, a grant or a correction. A one-way partition fixes the order of arrival. */
class OrderRaceTest extends ScriptedTest {
    @Test
    void completeFillCrossingCancelRejectsCancel() {
        var order = createBuy(0, 4, "100");
        fillBeforeRequestArrives(order, createCancel(order), 4);

        assertThat(describeEvents(order)).containsExactly("accepted 4", "filled 4", "cancel_rejected 0 unknown_order");
        assertWithdrawable("600");
    }

    @Test
    void partialFillCrossingCancelLeavesRemainderToCancel() {
        var order = createBuy(0, 4, "100");
        fillBeforeRequestArrives(order, createCancel(order), 1);

        assertThat(describeEvents(order)).containsExactly("accepted 4", "filled 1", "cancelled 3 cancel_requested");
        assertWithdrawable("900");
    }

    @Test
    void fillCrossingReducingReplaceRefusesIt() {
        var order = createBuy(0, 5, "100");
        fillBeforeRequestArrives(order, createReplace(order, 3, "100"), 3);

        assertThat(describeEvents(order))
                .containsExactly("accepted 5", "filled 3", "replace_rejected 3 invalid_quantity");
        assertFunds("200", "300");
        assertWithdrawable("500");
    }

    @Test
    void fillCrossingReplaceWithHigherQuantityAndLowerPriceIsCovered() {
        var order = createSell(0, 4, "120");
        fillBeforeRequestArrives(order, createReplace(order, 6, "100"), 3);
        assertSucceeds(createMark("120"));

        // The $660 in use exceeds the freeze of either version alone.
        assertThat(describeEvents(order)).containsExactly("accepted 4", "filled 3", "replaced 6");
        assertFunds("300", "360");
        assertWithdrawable("340");
    }

    @Test
    void refusedReplaceLeavesOrderAndPriorityUnchanged() {
        var order = createBuy(0, 4, "100");
        assertSucceeds(order, createBuy(COUNTERPARTY_ON_GATEWAY_0, 4, "100"));
        assertResponse(createReplace(order, 11, "100"), Reason.INSUFFICIENT_FUNDS);
        assertFunds("400", "0");

        assertSucceeds(createSell(COUNTERPARTY, 4, "100"));
        assertThat(describeEvents(order)).endsWith("filled 4");
    }

    @Test
    void cancelRejectsParkedOrderWithoutWaitingForCredit() {
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        var order = createBuy(0, 9, "100");
        exchange.sendRequest(order);
        runForMs(20);
        assertThat(describeEvents(order)).isEmpty();

        exchange.sendRequest(createCancel(order));
        runForMs(5);
        assertThat(describeEvents(order))
                .containsExactly("rejected 9 cancel_requested", "cancel_rejected 0 unknown_order");
        healFaults();
        assertWithdrawable("1000");
    }

    @Test
    void correctionDoesNotOverwriteConcurrentFreeze() {
        assertSucceeds(createSell(COUNTERPARTY, 1, "100"), createBuy(1, 1, "100"));
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        assertResponse(createMark("50"), Reason.NONE);
        runForMs(50);
        assertResponse(createBuy(0, 1, "50"), Reason.NONE);
        healFaults();

        assertThat(exchange.getLedgerFunds(MEMBER).recordedEquity()).isEqualTo(Money.parse("500"));
        assertFunds("100", "50");
        assertWithdrawable("350");
    }

    @Test
    void lossStaysPendingWhileItsMoneyIsFrozenAtUninformedGateway() {
        assertSucceeds(createSell(COUNTERPARTY, 2, "100"), createBuy(1, 2, "100"));
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        assertResponse(createMark("50"), Reason.NONE);
        runForMs(50);
        var order = createBuy(0, 1, "50");
        assertResponse(order, Reason.NONE);
        LedgerFunds funds = exchange.getLedgerFunds(MEMBER);
        assertThat(funds.markedEquity()).isZero();
        assertThat(funds.pendingLoss()).isEqualTo(funds.recordedEquity()).isGreaterThanOrEqualTo(Money.parse("50"));

        healFaults();
        runForMs(250);
        assertThat(describeEvents(order)).containsExactly("accepted 1", "cancelled 1 shortfall");
        assertThat(exchange.getLedgerFunds(MEMBER).recordedEquity()).isZero();
        assertResponse(createBuy(0, 1, "50"), Reason.MARGIN_CALL);
    }

    private void fillBeforeRequestArrives(
            SimulatedRequest.NewOrder order, SimulatedRequest request, long filledQuantity) {
        assertSucceeds(order);
        exchange.getCluster().blockGroupLink(0, getEngineGroup(0));
        exchange.sendRequest(request);
        runForMs(50);
        Side side = order.side() == Side.BUY ? Side.SELL : Side.BUY;
        exchange.sendRequest(
                createOrder(COUNTERPARTY, 0, side, Effect.OPEN, filledQuantity, Prices.format(order.price())));
        runForMs(50);
        healFaults();
    }
}
