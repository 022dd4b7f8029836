package io.tidemark.gateway.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.gateway.query.LiveOrder;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import io.tidemark.protocol.wire.Side;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplaceTest extends GatewayFixture {
    @Test
    void reductionIsReleasedOnlyWhenTheEngineConfirms() {
        placeOrder(ACCOUNT, 1, 10, 100);

        long requestId = sendReplace(ACCOUNT, 1, 4, 100);
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(100_00);
        runEngine();

        expectEvents("replaced 1 x4 40.00");
        assertThat(getLastEvent().requestId()).isEqualTo(requestId);
    }

    @Test
    void fillThatCrossesAHigherQuantityAtALowerPriceStaysCovered() {
        placeOrder(ACCOUNT, 1, Side.SELL, 10, 200);

        sendReplace(ACCOUNT, 1, 20, 100);
        runLedger();
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(400_00);
        fillOrder(1, 9, 200);
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(220_00);
        runEngine();

        expectEvents("filled 1 x9 180.00", "replaced 1 x20 110.00");
    }

    @Test
    void severalReplacesInFlightHoldTheWorstCaseAndAreConfirmedInOrder() {
        placeOrder(ACCOUNT, 1, Side.SELL, 2, 100);

        sendReplace(ACCOUNT, 1, 1, 150);
        sendReplace(ACCOUNT, 1, 4, 100);
        sendReplace(ACCOUNT, 1, 3, 110);
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(60_00);
        runEngine();

        expectEvents("replaced 1 x1 60.00", "replaced 1 x4 40.00", "replaced 1 x3 33.00");
    }

    @Test
    void replaceThatAFillOvertakesIsRefusedAndLeavesTheOrder() {
        placeOrder(ACCOUNT, 1, 10, 100);

        sendReplace(ACCOUNT, 1, 6, 200);
        runLedger();
        fillOrder(1, 6, 100);
        runEngine();

        expectEvents("filled 1 x6 60.00", "replace_rejected 1 invalid_quantity");
        assertThat(view.listLiveOrders(MEMBER))
                .extracting(LiveOrder::quantity, LiveOrder::price, LiveOrder::frozen)
                .containsExactly(tuple(10, 100 * Prices.ONE, 40_00L));
    }

    @Test
    void refusedReplaceLeavesTheOrderAsItWas() {
        placeOrder(ACCOUNT, 1, 10, 100);
        fillOrder(1, 3, 100);
        skipEvents();
        List<LiveOrder> ordersBefore = view.listLiveOrders(MEMBER);

        sendReplace(ACCOUNT, 1, 3, 100);
        sendReplace(ACCOUNT, 1, 5, 201);
        sendRequest(Messages.encode(
                new ReplaceOrderEncoder(),
                replace -> replace.account(ACCOUNT).orderId(1).quantity(5).price(Messages.NO_PRICE)));
        sendReplace(ACCOUNT, 1, 101, 100);
        runLedger();

        expectEvents(
                "replace_rejected 1 invalid_quantity",
                "replace_rejected 1 price_limit",
                "replace_rejected 1 invalid_price",
                "replace_rejected 1 insufficient_funds");
        assertThat(view.listLiveOrders(MEMBER)).isEqualTo(ordersBefore);
        assertThat(engine.listUnreadTemplateIds()).isEmpty();
    }

    @Test
    void higherQuantityCountsTowardThePositionLimit() {
        sendOrder(ACCOUNT, 1, 1, 100, order -> order.contract(LIMITED));

        sendReplace(ACCOUNT, 1, 31, 100);
        sendReplace(ACCOUNT, 1, 30, 100);
        runLedger();
        runEngine();

        expectEvents("accepted 1 x1 1.00", "replace_rejected 1 member_position_limit", "replaced 1 x30 30.00");
    }

    @Test
    void lowerQuantityAtAHigherPricePassesWithNoFreeFundsIfItFreezesLess() {
        placeOrder(ACCOUNT, 1, Side.SELL, 100, 100);

        sendReplace(ACCOUNT, 1, 50, 110);
        sendReplace(ACCOUNT, 1, 100, 105);
        runLedger();
        runEngine();

        expectEvents("replace_rejected 1 insufficient_funds", "replaced 1 x50 550.00");
    }

    @Test
    void reducingReplaceKeepsItsFreezePriceIfTheHigherMarkIsNotCovered() {
        placeOrder(ACCOUNT, 1, 100, 100);
        setMark(120);
        setMarginCall(true);

        sendReplace(ACCOUNT, 1, 99, 95);
        runEngine();

        expectEvents("replaced 1 x99 990.00");
        assertThat(getLastEvent().freezePrice()).isEqualTo(100 * Prices.ONE);
    }

    @Test
    void reducingReplaceFreezesAtTheHigherMarkIfTheSliceCoversIt() {
        placeOrder(ACCOUNT, 1, 10, 100);
        setMark(120);

        sendReplace(ACCOUNT, 1, 9, 100);
        runEngine();

        expectEvents("replaced 1 x9 108.00");
    }

    @Test
    void replacesInFlightAreBoundedButTheCancelStillPasses() {
        placeOrder(ACCOUNT, 1, 1, 100);
        byte[] replace = Messages.encode(
                new ReplaceOrderEncoder(),
                request -> request.account(ACCOUNT).orderId(1).quantity(1).price(0));

        sendRequests(Collections.nCopies(UnconfirmedRequests.MAX_COUNT_PER_ORDER + 1, replace));
        expectEvents("replace_rejected 1 overloaded");
        sendCancel(ACCOUNT, 1);

        assertThat(engine.listUnreadTemplateIds()).endsWith(RemoveOrderDecoder.TEMPLATE_ID);
        fillOrder(1, 1, 100);
    }
}
