package io.tidemark.gateway.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NewOrderTest extends GatewayFixture {
    @Test
    void orderIsAcceptedFromTheOpeningSliceWithoutTheLedger() {
        long requestId = sendOrder(ACCOUNT, 1, 2, 100);

        expectEvents("accepted 1 x2 20.00");
        assertThat(getLastEvent().requestId()).isEqualTo(requestId);
        assertThat(view.getFrozenFunds(MEMBER)).isEqualTo(20_00);
        assertThat(peers.listTemplateIdsInFlight()).isEmpty();
    }

    @Test
    void freezePriceIsTheLargerInAbsoluteValueOfLimitPriceAndMark() {
        sendOrder(ACCOUNT, 1, 1, 90);
        sendOrder(ACCOUNT, 2, 1, 110, order -> order.side(Side.SELL));
        sendOrder(ACCOUNT, 3, 1, -120);
        setMark(130);
        sendOrder(ACCOUNT, 4, 1, 0);

        expectEvents("accepted 1 x1 10.00", "accepted 2 x1 11.00", "accepted 3 x1 12.00", "accepted 4 x1 13.00");
        assertThat(events).map(event -> event.freezePrice() / Prices.ONE).containsExactly(100L, 110L, -120L, 130L);
    }

    @Test
    void marketOrderIsImmediateOrCancelAndFreezesAtTheLargerDailyLimit() {
        sendOrder(ACCOUNT, 1, 1, 0, order -> order.price(Messages.NO_PRICE).side(Side.SELL));

        expectEvents("accepted 1 x1 20.00");
        assertThat(getLastEvent().timeInForce()).isEqualTo(TimeInForce.IOC);
        assertThat(getLastEvent().price()).isEqualTo(Messages.NO_PRICE);
        assertThat(getEngineOrder(1).price)
                .as("the mark less the frozen margin")
                .isEqualTo(80 * Prices.ONE);
    }

    @Test
    void invalidOrderIsRejectedAndChangesNothing() {
        long idle = view.getIdleFunds(MEMBER);

        sendOrder(ACCOUNT, 1, 1, 100, order -> order.contract(2));
        sendOrder(ACCOUNT, 1, 1, 100, order -> order.contract(-1));
        sendOrder(ACCOUNT, 1, 1, 201);
        sendOrder(ACCOUNT, 1, 1, -151);
        sendOrder(ACCOUNT, 1, 1, 0, order -> order.price(100 * Prices.ONE + 1));
        sendOrder(ACCOUNT, 1, 0, 100);
        sendOrder(ACCOUNT, 1, (1L << 32) + 1, 100);
        sendOrder(ACCOUNT, 0, 1, 100);

        expectEvents(
                "rejected 1 unknown_contract",
                "rejected 1 unknown_contract",
                "rejected 1 price_limit",
                "rejected 1 price_limit",
                "rejected 1 invalid_price",
                "rejected 1 invalid_quantity",
                "rejected 1 invalid_quantity",
                "rejected 0 invalid_order_id");
        assertThat(view.getIdleFunds(MEMBER)).isEqualTo(idle);
        placeOrder(ACCOUNT, 1, 1, 100);
    }

    @Test
    void orderIdMustExceedTheLastAcceptedOne() {
        placeOrder(ACCOUNT, 5, 1, 100);
        fillOrder(5, 1, 100);
        skipEvents();

        sendOrder(ACCOUNT, 5, 1, 100);
        sendOrder(ACCOUNT, 4, 1, 100);
        sendOrder(GROUP_ACCOUNT, 4, 1, 100);

        expectEvents("rejected 5 duplicate_order_id", "rejected 4 duplicate_order_id", "accepted 4 x1 10.00");
    }

    @Test
    void firstReasonThatAppliesWins() {
        placeOrder(ACCOUNT, 1, 100, 100);
        setMarginCall(true);

        sendOrder(GROUP_ACCOUNT, 2, 31, 101, order -> order.contract(LIMITED).effect(Effect.CLOSE));
        sendOrder(GROUP_ACCOUNT, 3, 31, 100, order -> order.contract(LIMITED).effect(Effect.CLOSE));
        sendOrder(GROUP_ACCOUNT, 4, 31, 100, order -> order.contract(LIMITED));
        sendOrder(GROUP_ACCOUNT, 5, 21, 100, order -> order.contract(LIMITED));
        sendOrder(GROUP_ACCOUNT, 6, 20, 100, order -> order.contract(LIMITED));
        runLedger();
        setMarginCall(false);
        sendOrder(GROUP_ACCOUNT, 7, 20, 100, order -> order.contract(LIMITED));
        runLedger();

        expectEvents(
                "rejected 2 price_limit",
                "rejected 3 insufficient_position",
                "rejected 4 member_position_limit",
                "rejected 5 group_position_limit",
                "rejected 6 margin_call",
                "rejected 7 insufficient_funds");
    }

    @Test
    void lastLotOfAGroupLimitIsUsableAndEachSideCountsSeparately() {
        sendOrder(GROUP_ACCOUNT, 1, 19, 100, order -> order.contract(LIMITED));
        runLedger();
        sendOrder(OTHER_ACCOUNT, 2, 1, 100, order -> order.contract(LIMITED));
        runLedger();
        sendOrder(OTHER_ACCOUNT, 3, 1, 100, order -> order.contract(LIMITED));
        sendOrder(OTHER_ACCOUNT, 4, 20, 100, order -> order.contract(LIMITED).side(Side.SELL));
        runLedger();

        expectEvents(
                "accepted 1 x19 19.00",
                "accepted 2 x1 1.00",
                "rejected 3 group_position_limit",
                "accepted 4 x20 20.00");
    }

    @Test
    void retransmittedRequestIsAppliedOnce() {
        byte[] cancel = Messages.encode(
                new CancelOrderEncoder(), request -> request.account(ACCOUNT).orderId(9));

        applyBatch(sendRequest(cancel), cancel);

        expectEvents("cancel_rejected 9 unknown_order");
    }

    @Test
    void requestForAnAccountOfAnotherGatewayGetsAResultAndNoEvent() {
        long remoteRequestId = sendOrder(REMOTE_ACCOUNT, 1, 1, 100);
        long unknownRequestId = sendCancel(99, 1);

        expectEvents();
        assertThat(results)
                .isEqualTo(Map.of(remoteRequestId, Reason.UNKNOWN_ACCOUNT, unknownRequestId, Reason.UNKNOWN_ACCOUNT));
    }

    @Test
    void requestThatTheServerHasRefusedGetsOnlyItsResult() {
        long requestId = sendCancel(-1, 1);

        expectEvents();
        assertThat(results).isEqualTo(Map.of(requestId, Reason.UNKNOWN_ACCOUNT));
        assertThat(gateway.getNextRequestId(CLIENT_ID)).isEqualTo(CLIENT_ID + 1);
    }

    @Test
    void unresponsiveEngineGetsCancelsAndReducingReplacesOnly() {
        placeOrder(ACCOUNT, 1, 5, 100);
        replicas.unresponsiveGroups.set(ENGINE_GROUP);

        sendOrder(ACCOUNT, 2, 1, 100);
        sendReplace(ACCOUNT, 1, 6, 100);
        sendReplace(ACCOUNT, 1, 4, 100);
        sendCancel(ACCOUNT, 1);
        runEngine();

        expectEvents(
                "rejected 2 engine_unavailable",
                "replace_rejected 1 engine_unavailable",
                "replaced 1 x4 40.00",
                "cancelled 1 x4 40.00 cancel_requested");
    }
}
