package io.tidemark.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.marks.MarkFixture;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** M is long 50 lots of the lead BACK from 100. Its engine has traded at 90, and cannot report that to the owner (B651). */
class StaleSettlementTest {
    private final MarkFixture market = new MarkFixture(0, 0, 1_000);

    StaleSettlementTest() {
        market.executeTrade("M", "L", "BACK", Effect.OPEN, 50, "100");
        market.cluster.cutChannel(market.cluster.layout.getEngineGroup(1), market.cluster.layout.getEngineGroup(0));
        market.openLots("BACK", 40, "90");
    }

    @Test
    void settlementAtStaleMarksIsRejected() {
        String key = market.exchange.sendCommand(Command.Settle.createAtMarks());
        market.cluster.runFor(Duration.ofSeconds(4));

        assertThat(market.exchange.getChange(key).status()).isEqualTo(Change.Status.REJECTED);
        assertThat(market.exchange.getChange(key).detail()).contains("contract 'BACK'", "its mark is stale");
    }

    @Test
    void settlementAtMarksWaitsForTheDelayedTrades() {
        market.exchange.executeCommand(Command.Settle.createAtMarks());
        market.cluster.restoreSecondReplicas();

        market.healChannels();

        assertThat(market.exchange.getStatement("M", 1).profit()).isEqualTo(-5_000_00);
    }

    @Test
    void settlementWithAllPricesNeedsNoMarks() {
        market.completeCommand(new Command.Settle(Stream.of("FRONT", "NEXT", "BACK")
                .map(name -> new Command.ContractPrices(name, 90 * Prices.ONE, 80 * Prices.ONE, 120 * Prices.ONE))
                .toList()));

        assertThat(market.exchange.getStatement("M", 1).profit()).isEqualTo(-5_000_00);
    }
}
