package io.tidemark.gateway.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.gateway.query.LiveOrder;
import io.tidemark.protocol.wire.Reason;
import org.junit.jupiter.api.Test;

/** The gateway starts with 7 of the member's 30 lots of {@code LIMITED}. */
class UndecidedOrderTest extends GatewayFixture {
    @Test
    void orderThatLacksLotsGoesToItsEngineAndLaterOrdersDoNotWait() {
        sendLimitedOrder(1, 10);
        sendOrder(ACCOUNT, 2, 1, 100);

        expectEvents("accepted 2 x1 10.00");
        assertThat(view.listLiveOrders(MEMBER)).map(LiveOrder::orderId).containsExactly(2L);
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(20_00);
        runEngine();
        expectEvents("accepted 1 x10 10.00");
    }

    @Test
    void undecidedOrderUsesUpItsIdOnlyUntilItIsRejected() {
        holdLots(1);
        sendLimitedOrder(1, 30);
        sendLimitedOrder(2, 30);
        sendOrder(ACCOUNT, 2, 1, 100);
        runEngine();
        sendOrder(ACCOUNT, 1, 1, 100);

        expectEvents(
                "rejected 2 duplicate_order_id",
                "rejected 1 member_position_limit",
                "rejected 2 member_position_limit",
                "accepted 1 x1 10.00");
    }

    @Test
    void responsesToReplacesAndCancelsFollowTheAcceptance() {
        sendLimitedOrder(1, 10);
        sendReplace(ACCOUNT, 1, 10, 101);
        sendReplace(ACCOUNT, 1, 12, 100);
        sendCancel(ACCOUNT, 1);
        expectEvents();

        runEngine();

        expectEvents(
                "accepted 1 x10 10.00",
                "replace_rejected 1 price_limit",
                "replaced 1 x12 12.00",
                "cancelled 1 x12 12.00 cancel_requested");
    }

    @Test
    void rejectionPrecedesThoseOfItsReplacesAndCancels() {
        holdLots(1);
        sendLimitedOrder(1, 30);
        sendReplace(ACCOUNT, 1, 5, 100);
        sendCancel(ACCOUNT, 1);

        runEngine();

        expectEvents(
                "rejected 1 member_position_limit",
                "replace_rejected 1 unknown_order",
                "cancel_rejected 1 unknown_order");
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(1_00);
    }

    @Test
    void replaceNeedsOnlyItsExtraLotsFromTheEngine() {
        sendLimitedOrder(1, 7);
        sendReplace(ACCOUNT, 1, 31, 100);
        sendReplace(ACCOUNT, 1, 30, 100);
        runEngine();
        fillOrder(1, 8, 100);
        removeOrder(1, Reason.EXPIRED);

        expectEvents(
                "accepted 1 x7 7.00",
                "replace_rejected 1 member_position_limit",
                "replaced 1 x30 30.00",
                "filled 1 x8 8.00",
                "cancelled 1 x22 22.00 expired");
    }

    @Test
    void fundsOfAnOrderThatItsEngineRejectsServeAnOrderThatWaitedForThem() {
        holdLots(10);
        sendLimitedOrder(1, 30);
        sendOrder(HOLDING_ACCOUNT, 1, 99, 100);
        while (peers.deliverMessage(nowNs)) {
            expectEvents();
        }

        runLedger();

        expectEvents("rejected 1 member_position_limit", "accepted 1 x99 990.00");
    }

    @Test
    void limitTakesPrecedenceOverFundsForAReplace() {
        sendLimitedOrder(1, 1);
        setMarginCall(true);
        sendReplace(ACCOUNT, 1, 31, 100);
        sendReplace(ACCOUNT, 1, 30, 100);

        runEngine();

        expectEvents(
                "accepted 1 x1 1.00", "replace_rejected 1 member_position_limit", "replace_rejected 1 margin_call");
    }

    @Test
    void orderLargerThanTheWholeLimitIsRejectedAtOnce() {
        sendLimitedOrder(1, 31);

        expectEvents("rejected 1 member_position_limit");
    }

    private void holdLots(long quantity) {
        sendOrder(GROUP_ACCOUNT, 1, quantity, 100, order -> order.contract(LIMITED));
        runLedger();
        skipEvents();
    }

    private void sendLimitedOrder(long orderId, long quantity) {
        sendOrder(ACCOUNT, orderId, quantity, 100, order -> order.contract(LIMITED));
    }
}
