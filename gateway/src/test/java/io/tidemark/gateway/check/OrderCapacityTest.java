package io.tidemark.gateway.check;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.gateway.fix.FixTestConnection;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.OrderCapacityEncoder;
import io.tidemark.protocol.wire.Side;
import java.util.List;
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

    @Test
    void fixOrderCountsTwice() {
        setCapacity(4);
        FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER").logOn("");

        List.of("a", "b", "c").forEach(clOrdId -> trader.sendOrder(clOrdId, 1, "100"));

        trader.expectMessages("150=0|11=a", "150=0|11=b", "150=8|11=c|58=overloaded");
    }

    /** 1% of the limit is 327 statuses. */
    @Test
    void loggedPercentageEvictsFixStatusesAndStillRefusesTheirIds() {
        String terms = "|1=ACCOUNT|55=UNKNOWN|54=1|40=2|38=1|44=100|";
        FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER").logOn("");
        trader.sendMessages(400, "D", index -> "11=order" + index + terms);
        trader.skipMessages();
        trader.sendMessage("H", "11=order0" + terms);
        trader.expectMessages("150=I|11=order0");

        setCapacity(100, /* fixPercent= */ 1);
        trader.sendMessage("H", "11=order0" + terms);
        trader.sendMessage("D", "11=order0" + terms);
        trader.sendMessage("H", "11=order399" + terms);

        trader.expectMessages("35=j|379=order0", "35=j|379=order0", "150=I|11=order399");
    }

    private void setCapacity(int maxOrderCount) {
        setCapacity(maxOrderCount, /* fixPercent= */ 100);
    }

    private void setCapacity(int maxOrderCount, int fixPercent) {
        applyCommand(Messages.encode(
                new OrderCapacityEncoder(),
                command -> command.maxOrderCount(maxOrderCount)
                        .fixIdPercent(fixPercent)
                        .fixFillPercent(fixPercent)));
    }
}
