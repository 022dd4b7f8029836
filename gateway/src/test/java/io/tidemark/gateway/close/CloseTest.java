package io.tidemark.gateway.close;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.LeaseTerms;
import io.tidemark.gateway.Event;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CloseTest extends GatewayFixture {
    @Test
    void twoClosesCannotReserveTheSameLots() {
        sendSell(1, 7, Effect.CLOSE);
        sendSell(2, 4, Effect.CLOSE);
        sendSell(3, 3, Effect.CLOSE);

        expectEvents("accepted 1 x7 0.00", "rejected 2 insufficient_position", "accepted 3 x3 0.00");
    }

    @Test
    void confirmedCancelFreesTheUnfilledLots() {
        sendSell(1, 10, Effect.CLOSE);
        fillOrder(1, 4, 100);
        sendCancel(HOLDING_ACCOUNT, 1);
        sendSell(2, 1, Effect.CLOSE);
        runEngine();
        sendSell(3, 7, Effect.CLOSE);
        sendSell(4, 6, Effect.CLOSE);

        expectEvents(
                "accepted 1 x10 0.00",
                "filled 1 x4 0.00",
                "rejected 2 insufficient_position",
                "cancelled 1 x6 0.00 cancel_requested",
                "rejected 3 insufficient_position",
                "accepted 4 x6 0.00");
    }

    @Test
    void automaticEffectClosesOnlyIfTheUnreservedPositionCoversTheWholeQuantity() {
        sendSell(1, 6, Effect.AUTO);
        sendSell(2, 5, Effect.AUTO);
        sendSell(3, 4, Effect.AUTO);

        expectEvents("accepted 1 x6 0.00", "accepted 2 x5 50.00", "accepted 3 x4 0.00");
        assertThat(events).map(Event::effect).containsExactly(Effect.CLOSE, Effect.OPEN, Effect.CLOSE);
    }

    @Test
    void replaceOfACloseReservesTheLargestUnconfirmedQuantity() {
        sendSell(1, 5, Effect.CLOSE);
        skipEvents();

        sendReplace(HOLDING_ACCOUNT, 1, 11, 100);
        sendReplace(HOLDING_ACCOUNT, 1, 10, 100);
        sendReplace(HOLDING_ACCOUNT, 1, 2, 100);
        sendSell(2, 1, Effect.CLOSE);
        runEngine();
        sendSell(3, 8, Effect.CLOSE);

        expectEvents(
                "replace_rejected 1 insufficient_position",
                "rejected 2 insufficient_position",
                "replaced 1 x10 0.00",
                "replaced 1 x2 0.00",
                "accepted 3 x8 0.00");
    }

    @Test
    void automaticCloseThatGrowsBeyondThePositionOpensAndFreesThePosition() {
        sendSell(1, 8, Effect.AUTO);
        sendReplace(HOLDING_ACCOUNT, 1, 10, 100);
        sendReplace(HOLDING_ACCOUNT, 1, 12, 100);
        sendReplace(HOLDING_ACCOUNT, 1, 9, 100);
        sendSell(2, 1, Effect.CLOSE);
        runEngine();
        sendSell(3, 10, Effect.CLOSE);
        fillOrder(1, 9, 100);

        expectEvents(
                "accepted 1 x8 0.00",
                "rejected 2 insufficient_position",
                "replaced 1 x10 120.00",
                "replaced 1 x12 120.00",
                "replaced 1 x9 90.00",
                "accepted 3 x10 0.00",
                "filled 1 x9 90.00");
        assertThat(events)
                .filteredOn(event -> event.orderId() == 1)
                .map(Event::effect)
                .containsExactly(Effect.CLOSE, Effect.CLOSE, Effect.OPEN, Effect.OPEN, Effect.OPEN);
    }

    @Test
    void fillThatOvertakesAConversionClosesAndLowersTheFreeze() {
        sendSell(1, 8, Effect.AUTO);
        runEngine();
        sendReplace(HOLDING_ACCOUNT, 1, 12, 100);
        fillOrder(1, 5, 100);
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(70_00);
        runEngine();

        expectEvents("accepted 1 x8 0.00", "filled 1 x5 0.00", "replaced 1 x12 70.00");
        assertThat(events).map(Event::effect).containsExactly(Effect.CLOSE, Effect.CLOSE, Effect.OPEN);
    }

    @Test
    void conversionWithoutFundsLeavesTheClose() {
        sendSell(1, 10, Effect.AUTO);
        setMarginCall(true);
        sendReplace(HOLDING_ACCOUNT, 1, 11, 100);
        runEngine();
        fillOrder(1, 10, 100);

        expectEvents("accepted 1 x10 0.00", "replace_rejected 1 margin_call", "filled 1 x10 0.00");
    }

    @Test
    void closePassesWithNoFreeFundsInAMarginCallAndWithoutALease() {
        placeOrder(ACCOUNT, 1, 100, 100);
        setMarginCall(true);
        advanceTime(Duration.ofNanos(LeaseTerms.DURATION_NS).plusMillis(1));

        sendSell(2, 10, Effect.CLOSE);

        expectEvents("accepted 2 x10 0.00");
        assertThat(gateway.isReady()).isFalse();
    }

    @Test
    void fillOfAnEarlierReleaseThatAddsTheOtherSideConfirmsAllLots() {
        int versionOffset = 6;
        placeOrder(HOLDING_ACCOUNT, 1, Side.SELL, 1, 100);
        placeOrder(HOLDING_ACCOUNT, 2, Side.BUY, 1, 100);
        runEngine();
        fillOrder(2, 1, 100);

        executeFill(getEngineOrder(1), 1, getEngineOrder(1).price);
        engineReports.forEach(report -> report[versionOffset] = 3);
        deliverEngineReports();

        runLedger();
        assertThat(peers.confirmations).containsExactly("all 0: 11/1 withheld 0.00 spent 0.00");
    }

    @Test
    void closingFillFreesItsLotsOfBothPositionLimits() {
        sendOrder(GROUP_ACCOUNT, 1, 20, 100, order -> order.contract(LIMITED));
        runLedger();
        fillOrder(1, 20, 100);
        sendOrder(
                GROUP_ACCOUNT,
                2,
                15,
                100,
                order -> order.contract(LIMITED).side(Side.SELL).effect(Effect.CLOSE));
        fillOrder(2, 15, 100);
        skipEvents();

        sendOrder(GROUP_ACCOUNT, 3, 15, 100, order -> order.contract(LIMITED));
        runLedger();
        sendOrder(GROUP_ACCOUNT, 4, 1, 100, order -> order.contract(LIMITED));
        runLedger();

        expectEvents("accepted 3 x15 15.00", "rejected 4 group_position_limit");
    }
}
