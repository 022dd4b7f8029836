package io.tidemark.gateway.close;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A request that only reduces risk is never refused as overloaded. */
class RiskReductionTest extends GatewayFixture {
    @AfterEach
    void verifyNothingWasOverloaded() {
        assertThat(events).noneMatch(event -> event.reason() == Reason.OVERLOADED);
    }

    @Test
    void endOfAnOrderRespondsToABoundedNumberOfRepeatedCancels() {
        placeOrder(ACCOUNT, 1, 1, 100);
        byte[] cancel = Messages.encode(
                new CancelOrderEncoder(), request -> request.account(ACCOUNT).orderId(1));
        sendRequests(Collections.nCopies(2 * UnconfirmedRequests.MAX_COUNT_PER_ORDER, cancel));
        assertThat(getLastEvent().toSummary()).isEqualTo("cancel_rejected 1 cancel_requested");
        int eventCount = events.size();

        runEngine();

        assertThat(events).hasSize(eventCount + 1 + UnconfirmedRequests.MAX_LATE_COUNT_PER_ORDER);
    }

    @Test
    void reductionPassesBeyondTheLimitOfUnconfirmedReplaces() {
        placeOrder(ACCOUNT, 1, 2, 100);
        sendRequests(Collections.nCopies(UnconfirmedRequests.MAX_COUNT_PER_ORDER, encodeReplace(1, 2, 100)));

        sendReplace(ACCOUNT, 1, 1, 100);
        runEngine();

        assertThat(getLastEvent().toSummary()).isEqualTo("replaced 1 x1 10.00");
    }

    @Test
    void reductionBeyondTwiceTheLimitCancelsItsOrder() {
        int replaceCount = 2 * UnconfirmedRequests.MAX_COUNT_PER_ORDER + 1;
        setMark(0);
        placeOrder(ACCOUNT, 1, replaceCount + 1, 0);

        sendRequests(IntStream.range(0, replaceCount)
                .mapToObj(index -> encodeReplace(1, replaceCount - index, 0))
                .toList());
        expectEvents("replace_rejected 1 cancel_requested");
        runEngine();

        assertThat(getLastEvent().toSummary()).isEqualTo("cancelled 1 x2 0.00 cancel_requested");
    }

    @Test
    void reductionJoinsAFullQueue() {
        placeOrder(ACCOUNT, 1, 2, 100);
        sendOrder(ACCOUNT, 2, 80, 100);
        sendRequests(Collections.nCopies(ParkedRequests.MAX_COUNT_PER_ACCOUNT - 1, encodeReplace(3, 1, 100)));

        sendReplace(ACCOUNT, 1, 1, 100);
        runLedger();
        runEngine();

        assertThat(getLastEvent().toSummary()).isEqualTo("replaced 1 x1 10.00");
    }

    private static byte[] encodeReplace(long orderId, long quantity, long price) {
        return Messages.encode(
                new ReplaceOrderEncoder(),
                request -> request.account(ACCOUNT)
                        .orderId(orderId)
                        .quantity(quantity)
                        .price(price * Prices.ONE));
    }
}
