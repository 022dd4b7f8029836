package io.tidemark.ledger;

import org.junit.jupiter.api.Test;

/** Earlier releases can leave an engine with a wrong open interest, so an upgrade recounts it from the positions. */
class OpenInterestTest {
    private static final int PREVIOUS_VERSION = 3;

    @Test
    void leadIsKnownBeforeItsFirstTrade() {
        var market = new MarkFixture(5_000, 0, 0);
        market.cluster.dropOpenInterests();

        market.cluster.upgradeEngines(PREVIOUS_VERSION);
        market.openLots("BACK", 20, "80");

        market.assertMarks("100", "100", "80");
    }

    @Test
    void fillsInTransitAndFillsDuringTheRecountCountOnce() {
        var market = new MarkFixture(100, 0, 0);
        market.cluster.dropOpenInterests();
        market.cluster.cutChannel(market.cluster.layout.getEngineGroup(0), market.cluster.layout.getShardGroup(0));
        market.openLots("FRONT", 60, "100");

        market.cluster.upgradeEngines(PREVIOUS_VERSION);
        market.openLots("FRONT", 30, "100");
        market.healChannels();

        // The open interest is then 200, so these lots are a tenth of the minimum volume.
        market.openLots("FRONT", 10, "80");
        market.assertMarks("98", "98", "98");
    }
}
