package io.tidemark.gateway.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every way in which an order ends. The fixture checks that nothing stays frozen. */
class OrderEndTest extends GatewayFixture {
    @Test
    void cancelReleasesOnlyWhenTheEngineConfirms() {
        placeOrder(ACCOUNT, 1, 5, 100);

        long requestId = sendCancel(ACCOUNT, 1);
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(50_00);
        runEngine();

        expectEvents("cancelled 1 x5 50.00 cancel_requested");
        assertThat(getLastEvent().requestId()).isEqualTo(requestId);
        assertThat(view.getFrozenFunds(MEMBER)).isZero();
    }

    @Test
    void fillBelowTheFreezePriceLeavesTheDifferenceToTheShard() {
        setMark(110);
        placeOrder(ACCOUNT, 1, 5, 110);
        long idle = view.getIdleFunds(MEMBER);

        fillOrder(1, 2, 100);
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(33_00);
        assertThat(view.getIdleFunds(MEMBER)).isEqualTo(idle);
        assertThat(peers.getOutstanding(ResourceIds.getFunds(MEMBER))).isEqualTo(idle + 33_00);
        fillOrder(1, 3, 110);

        expectEvents("filled 1 x2 20.00", "filled 1 x3 33.00");
        assertThat(view.getLiveOrderCount()).isZero();
        assertThat(view.copyPositions().getLots(ACCOUNT, MINI, true)).isEqualTo(5);
    }

    @Test
    void fillAboveTheFreezePriceReportsTheEnginesTopUp() {
        sendOrder(ACCOUNT, 1, 2, 100, order -> order.side(Side.SELL));

        fillOrder(1, 1, 120);

        expectEvents("accepted 1 x2 20.00", "filled 1 x1 12.00");
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(10_00);
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC_UNFILLED", "INSUFFICIENT_FUNDS", "CREDIT_UNAVAILABLE", "EXPIRED"})
    void removalByTheEngineReleasesTheUnfilledLots(Reason reason) {
        placeOrder(GROUP_ACCOUNT, 1, 5, 100);

        fillOrder(1, 2, 100);
        removeOrder(1, reason);

        expectEvents("filled 1 x2 20.00", "cancelled 1 x3 30.00 " + Codes.getCode(reason));
        assertThat(view.getFrozenFunds(MEMBER)).isZero();
    }

    @Test
    void partialFillThatCrossesACancelLeavesTheRestToCancel() {
        placeOrder(ACCOUNT, 1, 5, 100);

        sendCancel(ACCOUNT, 1);
        fillOrder(1, 2, 100);
        runEngine();

        expectEvents("filled 1 x2 20.00", "cancelled 1 x3 30.00 cancel_requested");
    }

    @Test
    void completeFillAnswersTheRequestsThatItCrossesInOrder() {
        placeOrder(ACCOUNT, 1, 5, 100);

        long firstRequestId = sendReplace(ACCOUNT, 1, 8, 100);
        sendCancel(ACCOUNT, 1);
        sendReplace(ACCOUNT, 1, 9, 100);
        sendCancel(ACCOUNT, 1);
        fillOrder(1, 5, 100);
        runEngine();

        expectEvents(
                "filled 1 x5 50.00",
                "replace_rejected 1 unknown_order",
                "cancel_rejected 1 unknown_order",
                "replace_rejected 1 unknown_order",
                "cancel_rejected 1 unknown_order");
        assertThat(events.subList(2, 6))
                .map(event -> event.requestId() - firstRequestId)
                .containsExactly(0L, 1L, 2L, 3L);
        assertThat(view.getFrozenFunds(MEMBER)).isZero();
    }

    @Test
    void requestsBehindACancelReachNoEngineAndFreezeNothing() {
        placeOrder(ACCOUNT, 1, 5, 100);

        sendCancel(ACCOUNT, 1);
        sendCancel(ACCOUNT, 1);
        sendReplace(ACCOUNT, 1, 9, 100);
        assertThat(engine.listUnreadTemplateIds()).containsExactly(RemoveOrderDecoder.TEMPLATE_ID);
        runEngine();

        expectEvents(
                "cancelled 1 x5 50.00 cancel_requested",
                "cancel_rejected 1 unknown_order",
                "replace_rejected 1 unknown_order");
    }

    @Test
    void immediateOrCancelOrderEndsBeforeItsCancelAndReplace() {
        sendOrder(ACCOUNT, 1, 5, 100, order -> order.timeInForce(TimeInForce.IOC));
        sendCancel(ACCOUNT, 1);
        sendOrder(ACCOUNT, 2, 5, 100, order -> order.timeInForce(TimeInForce.IOC));
        sendReplace(ACCOUNT, 2, 6, 100);
        skipEvents();

        removeOrder(1, Reason.IOC_UNFILLED);
        removeOrder(2, Reason.IOC_UNFILLED);

        expectEvents(
                "cancelled 1 x5 50.00 ioc_unfilled",
                "cancel_rejected 1 unknown_order",
                "cancelled 2 x5 50.00 ioc_unfilled",
                "replace_rejected 2 unknown_order");
    }

    @Test
    void endedOrderIsUnknownAlthoughItsSlotIsReused() {
        placeOrder(ACCOUNT, 1, 1, 100);
        fillOrder(1, 1, 100);
        placeOrder(ACCOUNT, 2, 1, 100);

        sendCancel(ACCOUNT, 1);
        sendReplace(ACCOUNT, 1, 2, 100);
        sendCancel(GROUP_ACCOUNT, 2);

        expectEvents(
                "cancel_rejected 1 unknown_order",
                "replace_rejected 1 unknown_order",
                "cancel_rejected 2 unknown_order");
        assertThat(getEngineOrder(2).key).isGreaterThan(getEngineOrder(1).key);
    }

    @Test
    void bothSidesOfASelfTradeAreApplied() {
        sendOrder(HOLDING_ACCOUNT, 1, 3, 100);
        sendSell(2, 3, Effect.OPEN);
        skipEvents();

        fillOrder(1, 3, 100);
        fillOrder(2, 3, 100);

        expectEvents("filled 1 x3 30.00", "filled 2 x3 30.00");
        assertThat(view.copyPositions().getLots(HOLDING_ACCOUNT, MINI, true)).isEqualTo(13);
        assertThat(view.copyPositions().getLots(HOLDING_ACCOUNT, MINI, false)).isEqualTo(3);
    }
}
