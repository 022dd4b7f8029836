package io.tidemark.engine.feed;

import static io.tidemark.engine.EngineFixture.FUNDED_ACCOUNT;
import static io.tidemark.engine.EngineFixture.UNFUNDED_ACCOUNT;
import static io.tidemark.protocol.wire.Side.BUY;
import static io.tidemark.protocol.wire.Side.SELL;
import static io.tidemark.protocol.wire.TimeInForce.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.EngineFixture;
import io.tidemark.marks.MarkTable;
import io.tidemark.replication.entry.StateMachine;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PriceSetTest {
    private final EngineFixture fixture = new EngineFixture();
    private long orderCount;

    @Test
    void unchangedProductIsSentOnceAndAnIdleEngineStopsPolling() {
        addTrade(100);
        fixture.placeOrder(++orderCount, FUNDED_ACCOUNT, BUY, 20, 99, DAY);

        for (int poll = 0; poll < 30 && fixture.engine.getNextDeadlineNs() != StateMachine.NO_DEADLINE; poll++) {
            fixture.advanceToNextDeadline();
        }

        assertThat(fixture.engine.getNextDeadlineNs()).isEqualTo(StateMachine.NO_DEADLINE);
        assertThat(fixture.gatewayMarks).containsExactly(100L);
    }

    @Test
    void tradesBetweenTwoPollsCauseOnePriceSetAlsoAfterARestart() throws IOException {
        for (int price = 101; price <= 110; price++) {
            addTrade(price);
        }
        fixture.restartFromSnapshot();

        fixture.advanceTime(MarkTable.POLL_INTERVAL_NS);

        assertThat(fixture.gatewayMarks).containsExactly(100L, 110L);
    }

    @Test
    void offerIsReadAtTheDepthOfTheMarkVolume() {
        for (int price = 71; price <= 90; price++) {
            fixture.placeOrder(++orderCount, FUNDED_ACCOUNT, SELL, 2, price, DAY);
        }

        for (int poll = 0; poll < 5; poll++) {
            fixture.advanceToNextDeadline();
        }

        assertThat(fixture.gatewayMarks).containsExactly(100L, 80L);
    }

    private void addTrade(int price) {
        fixture.placeOrder(++orderCount, FUNDED_ACCOUNT, BUY, 20, price, DAY);
        fixture.placeOrder(++orderCount, UNFUNDED_ACCOUNT, SELL, 20, price, DAY);
    }
}
