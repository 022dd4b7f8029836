package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Reason;
import org.junit.jupiter.api.Test;

/** Orders that freeze no loss trade only near the mark. The daily limits are 50 and 150. */
class PriceProtectionTest extends ScriptedTest {
    private static final long LOWER_LIMIT = Prices.parse("50");

    @Test
    void marketCloseDoesNotTradeWithABidAtTheDailyLimit() {
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(0, 10, "100"), createBuy(COUNTERPARTY, 10, "50"));
        var limitClose = createImmediateClose(10, LOWER_LIMIT);
        var marketClose = createImmediateClose(10, Messages.NO_PRICE);

        assertSucceeds(limitClose, marketClose);

        assertThat(describeEvents(limitClose)).containsExactly("accepted 10", "cancelled 10 ioc_unfilled");
        assertThat(describeEvents(marketClose)).containsExactly("accepted 10", "cancelled 10 ioc_unfilled");
    }

    @Test
    void marketCloseTradesAsFarAsTheMarginThatItReleases() {
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(0, 10, "100"));
        assertSucceeds(createBuy(COUNTERPARTY, 4, "90"), createBuy(COUNTERPARTY, 6, "89.99"));
        var close = createImmediateClose(10, Messages.NO_PRICE);

        assertSucceeds(close);

        assertThat(describeEvents(close)).containsExactly("accepted 10", "filled 4", "cancelled 6 ioc_unfilled");
    }

    @Test
    void closeAtTheDailyLimitTradesAtTheMarkDuringAMarginCall() {
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(0, 10, "100"));
        assertSucceeds(createMark("99"), createBuy(COUNTERPARTY, 10, "99"));
        runForMs(2_000);
        assertResponse(createBuy(0, 1, "99"), Reason.MARGIN_CALL);
        var limitClose = createImmediateClose(5, LOWER_LIMIT);
        var marketClose = createImmediateClose(5, Messages.NO_PRICE);

        assertSucceeds(limitClose, marketClose);

        assertThat(describeEvents(limitClose)).containsExactly("accepted 5", "filled 5");
        assertThat(describeEvents(marketClose)).containsExactly("accepted 5", "filled 5");
    }

    @Test
    void openingMarketOrderTradesAsFarAsTheMarginThatItFreezes() {
        assertSucceeds(createSell(COUNTERPARTY, 2, "115"), createSell(COUNTERPARTY, 3, "115.01"));
        var order = createImmediateBuy(0, 5, Messages.NO_PRICE);

        assertSucceeds(order);

        assertThat(describeEvents(order)).containsExactly("accepted 5", "filled 2", "cancelled 3 ioc_unfilled");
    }
}
