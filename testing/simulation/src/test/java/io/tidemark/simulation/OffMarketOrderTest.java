package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Reason;
import org.junit.jupiter.api.Test;

/** Orders whose limit price is far worse than the mark. A lot loses 10 for each unit of price. */
class OffMarketOrderTest extends ScriptedTest {
    @Test
    void openingOrderFreezesItsLossBeyondHalfTheMargin() {
        assertResponse(createBuy(0, 8, "120"), Reason.INSUFFICIENT_FUNDS);
        assertSucceeds(createBuy(0, 2, "120"));
        assertFunds("520", "0");

        assertSucceeds(createSell(COUNTERPARTY, 2, "120"), createMark("100"));

        assertFunds("0", "200");
        assertWithdrawable("400");
    }

    @Test
    void sellBelowTheMarkFreezesItsLossToo() {
        assertSucceeds(createSell(0, 2, "80"));

        assertFunds("500", "0");
    }

    @Test
    void orderNearTheMarkAndMarketOrderFreezeOnlyMargin() {
        assertSucceeds(createBuy(0, 2, "105"));
        assertFunds("210", "0");

        assertSucceeds(createImmediateBuy(0, 5, Messages.NO_PRICE));
    }

    @Test
    void replaceAwayFromTheMarkIsSecured() {
        var order = createSell(0, 8, "100");
        assertSucceeds(order);

        assertResponse(createReplace(order, 8, "80"), Reason.INSUFFICIENT_FUNDS);
        assertSucceeds(createReplace(order, 8, "93"));
        assertFunds("960", "0");
    }

    @Test
    void orderThatTheMarketHasMovedThroughIsNotCheckedAgain() {
        var order = createBuy(0, 10, "100");
        assertSucceeds(order, createMark("80"), createReplace(order, 9, "100"), createSell(COUNTERPARTY, 9, "100"));

        assertThat(describeEvents(order)).containsExactly("accepted 10", "replaced 9", "filled 9");
    }

    @Test
    void closeSecuresItsLossBeyondTheReleasedMargin() {
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(0, 10, "100"));
        var close = createClosingSell(0, 10, "90");
        assertSucceeds(close);
        assertResponse(createReplace(close, 10, "85"), Reason.INSUFFICIENT_FUNDS);

        assertSucceeds(createDeposit("500"), createReplace(close, 10, "85"));
        assertFunds("500", "1000");
        assertSucceeds(createBuy(COUNTERPARTY, 10, "85"));

        assertFunds("0", "0");
        assertThat(exchange.getLedgerFunds(MEMBER).markedEquity()).isZero();
    }

    @Test
    void unfundedDayCloseTradesWithinTheReleasedMarginAndDoesNotRest() {
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(0, 10, "100"));
        assertSucceeds(createBuy(COUNTERPARTY, 3, "90"), createBuy(COUNTERPARTY, 7, "89"));
        var close = createClosingSell(0, 10, "85");

        assertSucceeds(close);

        assertThat(describeEvents(close)).containsExactly("accepted 10", "filled 3", "cancelled 7 insufficient_funds");
    }
}
