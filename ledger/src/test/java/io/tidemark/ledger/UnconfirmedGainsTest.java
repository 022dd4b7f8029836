package io.tidemark.ledger;

import static io.tidemark.ledger.MarkFixture.createMark;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import org.junit.jupiter.api.Test;

/** FRONT is the lead. M holds 1 lot of it, and the first day is settled. */
class UnconfirmedGainsTest {
    private final MarkFixture market = new MarkFixture(100_000, 0, 0);

    UnconfirmedGainsTest() {
        buyLots("FRONT", 1, "100");
        buyLots("BACK", 1, "100");
        market.completeCommand(Command.Settle.createAtMarks());
    }

    @Test
    void markOfOneContractConfirmsNoGainOfAnother() {
        buyLots("BACK", 9, "100");
        reverseFall("BACK");
        assertWithheld("1000");

        market.completeCommand(createMark("FRONT", "100"));
        assertWithheld("1000");

        market.completeCommand(createMark("BACK", "100"));
        assertWithheld("0");
    }

    @Test
    void markThatPrecedesAReversalDoesNotConfirmIt() {
        buyLots("BACK", 9, "100");
        market.completeCommand(createMark("BACK", "100"));
        reverseFall("BACK");

        market.completeCommand(createMark("FRONT", "100"));
        assertWithheld("1000");

        market.completeCommand(createMark("BACK", "100"));
        assertWithheld("0");
    }

    @Test
    void markThatConfirmedNothingDoesNotConfirmALaterClose() {
        buyLots("BACK", 9, "100");
        market.completeCommand(createMark("FRONT", "100"));
        market.openLots("BACK", 1_000, "90");
        market.executeTrade("L", "M", "BACK", Effect.CLOSE, 10, "100");

        market.openLots("NEXT", 100, "101");

        assertWithheld("1000");
    }

    @Test
    void unchangedPositionNeedsNoMarkAfterAFillInAnotherContract() {
        buyLots("BACK", 9, "100");
        reverseFall("BACK");

        market.completeCommand(createMark("BACK", "100"));

        assertWithheld("0");
    }

    @Test
    void markOfOneContractInventsNoGainInAnother() {
        market.completeCommand(createMark("BACK", "100"));
        market.openLots("FRONT", 500, "107");
        buyLots("BACK", 10, "107");
        market.completeCommand(createMark("FRONT", "107"));
        market.completeCommand(createMark("FRONT", "107"));

        // The two carried lots have gained 140, which is no cash yet.
        assertWithheld("0");
    }

    @Test
    void marksInTurnConfirmAlsoAfterAnOlderMarkOfTheSecondContract() {
        market.completeCommand(createMark("FRONT", "90"));
        market.completeCommand(createMark("BACK", "90"));
        market.completeCommand(createMark("BACK", "90"));

        market.completeCommand(createMark("FRONT", "100"));
        market.completeCommand(createMark("BACK", "100"));

        assertWithheld("0");
    }

    @Test
    void settlementConfirmsAFillThatArrivesAfterAnotherEnginesPrices() {
        int shardGroup = market.cluster.layout.getShardGroup(0);
        market.executeTrade("L", "M", "BACK", Effect.CLOSE, 1, "100");
        market.exchange.sendCommand(Command.Settle.createAtMarks());
        // Both engines answer the probe. Shard 1 then holds back the close.
        market.cluster.runStep();
        market.cluster.cutChannel(shardGroup, market.cluster.layout.getShardGroup(1));
        market.cluster.runStep();
        market.cluster.cutChannel(market.cluster.layout.getEngineGroup(1), shardGroup);
        buyLots("BACK", 1, "96");
        market.cluster.healChannels();
        market.cluster.cutChannel(market.cluster.layout.getEngineGroup(1), shardGroup);
        market.cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        market.healChannels();

        assertThat(market.exchange.getFunds("M").cash()).isEqualTo(Money.parse("20040"));
        assertWithheld("0");
    }

    @Test
    void withdrawalValuesAThinContractAtTheWorseOfItsMarkAndItsImpliedPrice() {
        market.openLots("BACK", 100, "110");
        buyLots("BACK", 9, "110");
        market.assertMarks("100", "100", "110");
        assertWithheld("900");

        market.completeCommand(createMark("BACK", "110"));
        assertWithheld("0");
    }

    private void reverseFall(String contract) {
        market.openLots(contract, 1_000, "90");
        market.openLots(contract, 1_000, "100");
    }

    private void buyLots(String contract, long quantity, String price) {
        market.executeTrade("M", "L", contract, Effect.OPEN, quantity, price);
    }

    /** Checks the part of M's recorded equity that a withdrawal does not count. */
    private void assertWithheld(String expected) {
        market.cluster.restoreSecondReplicas();
        LedgerFunds funds = market.exchange.getFunds("M");
        assertThat(funds.recordedEquity() - funds.withdrawableEquity()).isEqualTo(Money.parse(expected));
    }
}
