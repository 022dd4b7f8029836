package io.tidemark.ledger.marks;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Earlier releases can leave an engine with a wrong open interest, so an upgrade recounts it from the positions. */
class OpenInterestTest {
    private static final int PREVIOUS_VERSION = 3;

    @Test
    void leadIsKnownBeforeItsFirstTrade() {
        var market = MarkFixture.createSlow(0, 0, 5_000);
        market.cluster.dropOpenInterests();

        market.cluster.upgradeEngines(PREVIOUS_VERSION);
        market.openLots("FRONT", 20, "80");

        market.assertMarks("80", "100", "100");
    }

    @ParameterizedTest
    @CsvSource({"189, 80", "191, 100"})
    void fillsInTransitAndFillsDuringTheRecountCountOnce(long nextLots, String expectedBackMark) {
        var market = new MarkFixture(100, nextLots, 0);
        market.cluster.dropOpenInterests();
        market.cluster.cutChannel(market.cluster.layout.getEngineGroup(0), market.cluster.layout.getShardGroup(0));
        market.openLots("FRONT", 60, "100");

        market.cluster.upgradeEngines(PREVIOUS_VERSION);
        market.openLots("FRONT", 30, "100");
        market.healChannels();

        // FRONT has 190 lots, so it is the lead if NEXT has fewer.
        market.openLots("FRONT", 40, "80");
        market.cluster.runFor(MarkFixture.SPREAD_DELAY);
        market.assertMarks("80", expectedBackMark, expectedBackMark);
    }
}
