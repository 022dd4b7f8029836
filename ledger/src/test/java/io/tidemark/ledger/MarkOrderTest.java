package io.tidemark.ledger;

import static io.tidemark.ledger.MarkFixture.createListing;
import static io.tidemark.ledger.MarkFixture.createMark;
import static io.tidemark.ledger.MarkFixture.createProductMark;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import org.junit.jupiter.api.Test;

/** Operators' marks apply in the order of their commands, whichever engine is delayed. */
class MarkOrderTest {
    private final MarkFixture market = new MarkFixture(0, 0, 0);

    @Test
    void delayedProductMarkYieldsToALaterCommand() {
        isolateEngine(0);
        market.exchange.executeCommand(createProductMark("FRONT", "99"));
        market.exchange.executeCommand(createMark("BACK", "80"));

        market.healChannels();

        market.assertMarks("99", "99", "80");
    }

    @Test
    void delayedProductMarkYieldsToALaterMarkAtTheEngine() {
        isolateEngine(0);
        market.exchange.executeCommand(createProductMark("FRONT", "99"));
        market.exchange.setMark("BACK", "80");

        market.healChannels();

        market.assertMarks("99", "99", "80");
    }

    @Test
    void productMarkMovesTheResultOfADelayedMark() {
        isolateEngine(1);
        market.exchange.executeCommand(createMark("BACK", "90"));
        market.exchange.executeCommand(createProductMark("FRONT", "110"));

        market.healChannels();

        market.assertMarks("110", "110", "100");
    }

    @Test
    void settlementAtMarksUsesAMarkThatItsCommandOvertook() {
        isolateEngine(1);
        market.exchange.executeCommand(createMark("BACK", "90"));
        market.exchange.executeCommand(Command.Settle.createAtMarks());

        market.healChannels();

        assertThat(market.cluster.getLedger(0).getTradingDay()).isEqualTo(2);
        market.assertMarks("100", "100", "90");
    }

    @Test
    void markOfAContractCompletesOnlyAfterItsListing() {
        market.cluster.isolateGroup(market.cluster.layout.getShardGroup(1));
        market.exchange.executeCommand(createListing("NEW", 1));
        String key = market.exchange.sendCommand(createMark("NEW", "90"));
        market.completeCommand(createMark("BACK", "95"));
        assertThat(market.exchange.getChange(key).status()).isEqualTo(Change.Status.IN_PROGRESS);
        market.exchange.sendCommand(Command.Settle.createAtMarks());

        market.healChannels();

        assertThat(market.exchange.getChange(key).status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(market.cluster.getLedger(0).getTradingDay()).isEqualTo(2);
        market.assertMarks("100", "100", "95", "90");
    }

    private void isolateEngine(int engine) {
        market.cluster.isolateGroup(market.cluster.layout.getEngineGroup(engine));
    }
}
