package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.ChangeAckDecoder;
import io.tidemark.protocol.wire.ChangeEndEncoder;
import io.tidemark.protocol.wire.CloseDayEncoder;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.reference.ReferenceUpdate;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperatorChangeTest extends GatewayFixture {
    @Test
    void maximumOrderSizeBindsNewOrdersAndIncreasesButNotReductions() {
        placeOrder(ACCOUNT, 1, 8, 100);
        applyUpdates(new ReferenceUpdate.SetMaxOrderQuantity("INDEX", 2));

        sendOrder(ACCOUNT, 2, 3, 100);
        sendOrder(ACCOUNT, 3, 2, 100);
        sendReplace(ACCOUNT, 3, 3, 100);
        sendReplace(ACCOUNT, 1, 7, 100);
        runEngine();

        expectEvents(
                "rejected 2 max_order_size",
                "accepted 3 x2 20.00",
                "replace_rejected 3 max_order_size",
                "replaced 1 x7 70.00");
    }

    @Test
    void newMarginRateAppliesToLaterOrdersOnly() {
        placeOrder(ACCOUNT, 1, 1, 100);
        applyUpdates(new ReferenceUpdate.SetMarginRate("INDEX", 2_000));

        sendOrder(ACCOUNT, 2, 1, 90);
        sendCancel(ACCOUNT, 1);
        runEngine();

        expectEvents("accepted 2 x1 20.00", "cancelled 1 x1 10.00 cancel_requested");
    }

    @Test
    void newMemberTradesThroughANewAccountInANewGroup() {
        applyUpdates(
                new ReferenceUpdate.AddMember("NEW_MEMBER", 50_00),
                new ReferenceUpdate.AddAccount("NEW", "NEW_MEMBER", 0, "NEW_GROUP"));
        int account = gateway.getReferenceData().requireAccount("NEW");

        sendOrder(account, 1, 5, 100);
        sendOrder(account, 2, 1, 100);
        runLedger();

        expectEvents("accepted 1 x5 50.00", "rejected 2 insufficient_funds");
    }

    @Test
    void closeOfDayExpiresParkedOrdersTellsTheEnginesAndIsAcknowledged() {
        sendOrder(ACCOUNT, 1, 80, 100);
        applyUpdates(new ReferenceUpdate.SetDailyPrices(
                List.of(new ReferenceUpdate.DailyPrices("MINI", 100 * Prices.ONE, 90 * Prices.ONE, 110 * Prices.ONE))));

        sendFromShard(new CloseDayEncoder(), message -> message.tradingDay(1));
        sendFromShard(new ChangeEndEncoder(), message -> message.changeNumber(1));
        sendOrder(ACCOUNT, 2, 1, 111);

        expectEvents("rejected 1 expired", "rejected 2 price_limit");
        assertThat(engine.listUnreadTemplateIds()).containsExactly(DayClosedDecoder.TEMPLATE_ID);
        assertThat(peers.listTemplateIdsInFlight()).contains(ChangeAckDecoder.TEMPLATE_ID);
    }
}
