package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.workload.history.HistoryType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClosingOrderTest extends ScriptedTest {
    @Test
    void onlyOneOfTwoClosesOfOnePositionIsAccepted() {
        assertSucceeds(createSell(COUNTERPARTY, 4, "100"), createBuy(0, 4, "100"));
        var first = createClosingSell(0, 3, "110");
        List<Call> calls = List.of(exchange.sendRequest(first), exchange.sendRequest(createClosingSell(0, 3, "110")));
        exchange.waitUntilQuiescent();

        assertThat(calls).extracting(Call::getReason).containsExactly(Reason.NONE, Reason.INSUFFICIENT_POSITION);
        assertSucceeds(createCancel(first), createClosingSell(0, 4, "110"));
    }

    @Test
    void closeNeedsNoFreeFundsAndReleasesMarginAtOnce() {
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(0, 10, "100"));
        assertResponse(createBuy(1, 1, "90"), Reason.INSUFFICIENT_FUNDS);

        assertSucceeds(createBuy(COUNTERPARTY, 10, "100"), createClosingSell(0, 10, "100"));
        assertFunds("0", "0");
        assertSucceeds(createBuy(1, 10, "90"));
    }

    @Test
    void selfTradeAppliesBothSides() {
        assertSucceeds(createBuy(0, 3, "100"), createSell(0, 3, "100"));

        List<AuditedEvent> fills = exchange.getEvents().stream()
                .filter(event -> event.type() == HistoryType.FILLED)
                .toList();
        assertThat(fills).extracting(AuditedEvent::side).containsExactly(Side.BUY, Side.SELL);
        assertThat(fills.get(0).tradeId()).isEqualTo(fills.get(1).tradeId());
        assertThat(exchange.getLedger(0).getLots(0, 0, true)).isEqualTo(3);
        assertThat(exchange.getLedger(0).getLots(0, 0, false)).isEqualTo(3);
        // The two sides net to no requirement.
        assertWithdrawable("1000");
    }
}
