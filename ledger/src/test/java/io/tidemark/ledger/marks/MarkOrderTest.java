package io.tidemark.ledger.marks;

import static io.tidemark.ledger.marks.MarkFixture.createListing;
import static io.tidemark.ledger.marks.MarkFixture.createMark;
import static io.tidemark.ledger.marks.MarkFixture.createProductMark;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
    void delayedProductMarkTakesALaterMarkAtTheEngineNoFurtherThanItsLimit() {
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

    @Test
    void markAtAnEngineThatReachesTheOwnerAfterTheSettlementIsDropped() {
        market.cluster.cutChannel(market.cluster.layout.getEngineGroup(1), market.cluster.layout.getEngineGroup(0));
        market.exchange.setMark("BACK", "90");
        // A settlement at the marks would wait for a poll of BACK.
        market.completeCommand(new Command.Settle(Stream.of("FRONT", "NEXT", "BACK")
                .map(contract ->
                        new Command.ContractPrices(contract, 100 * Prices.ONE, 80 * Prices.ONE, 120 * Prices.ONE))
                .toList()));

        market.healChannels();

        market.assertMarks("100", "100", "100");
    }

    @Test
    void markAtAnEngineThatOvertakesTheOwnersSettlementFollowsIt() {
        int shardGroup = market.cluster.layout.getShardGroup(0);
        market.exchange.sendCommand(Command.Settle.createAtMarks());
        // The probe and its responses take two steps.
        market.cluster.runStep();
        market.cluster.cutChannel(shardGroup, market.cluster.layout.getEngineGroup(0));
        market.cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        market.exchange.setMark("BACK", "90");

        market.healChannels();

        assertThat(market.cluster.getLedger(0).getTradingDay()).isEqualTo(2);
        market.assertMarks("100", "100", "90");
    }

    @Test
    void priceSetOfMoreContractsThanAMessageHoldsMovesAll() {
        List<Command.NewContract> rows = IntStream.range(0, 1_500)
                .mapToObj(index -> ((Command.AddListings) createListing("NEW" + index, index % 2))
                        .contracts()
                        .get(0))
                .toList();
        for (int start = 0; start < rows.size(); start += 100) {
            market.completeCommand(new Command.AddListings(List.of(), rows.subList(start, start + 100), List.of()));
        }

        market.openLots("FRONT", 20, "93");

        assertThat(market.listMarks()).hasSize(1_503).containsOnly(Prices.parse("93"));
    }

    private void isolateEngine(int engine) {
        market.cluster.isolateGroup(market.cluster.layout.getEngineGroup(engine));
    }
}
