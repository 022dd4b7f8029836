package io.tidemark.gateway;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.OrderCapacityEncoder;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Test;

/** The fixture also applies each entry to a copy restored from a snapshot. */
class OrderCapacityTest extends GatewayFixture {
    @Test
    void loggedCapacityRejectsNewOrdersAndKeepsLiveOnes() {
        placeOrder(ACCOUNT, 1, 1, 100);
        placeOrder(ACCOUNT, 2, 1, 100);

        setCapacity(1);
        sendOrder(ACCOUNT, 3, 1, 100);
        expectEvents("rejected 3 overloaded");
        sendCancel(ACCOUNT, 1);
        runEngine();
        skipEvents();
        sendOrder(ACCOUNT, 3, 1, 100);
        expectEvents("rejected 3 overloaded");

        setCapacity(2);
        placeOrder(ACCOUNT, 3, 1, 100);
    }

    @Test
    void firstCloseOfAPositionMayExceedTheMembersShare() {
        setCapacity(16);
        for (int orderId = 1; orderId <= 14; orderId++) {
            placeOrder(HOLDING_ACCOUNT, orderId, 1, 100);
        }

        sendOrder(HOLDING_ACCOUNT, 15, 1, 100);
        sendOrder(HOLDING_ACCOUNT, 16, 1, 100, order -> order.side(Side.SELL).effect(Effect.CLOSE));

        expectEvents("rejected 15 overloaded", "accepted 16 x1 0.00");
    }

    private void setCapacity(int maxOrderCount) {
        applyCommand(Messages.encode(new OrderCapacityEncoder(), command -> command.maxOrderCount(maxOrderCount)));
    }
}
