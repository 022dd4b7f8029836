package io.tidemark.ledger.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestExchange;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import org.junit.jupiter.api.Test;

/** Contracts X and Y are one product on two engines. Member M carries positions in them, and accounts C and L trade. */
class LeadContractTest {
    private TestExchange exchange;

    @Test
    void idleMonthMovesOnlyItsOwnMark() {
        startExchange(createMonths(), "15000", 100, 0);
        exchange.executeTrade("C", "X", Side.BUY, 500, "100");

        for (int lot = 0; lot < 20; lot++) {
            exchange.executeTrade("C", "Y", lot % 2 == 0 ? Side.BUY : Side.SELL, 1, "90");
        }
        // Those lots took 16 s.
        assertMarksWithoutMarginCall("100", "100");
        exchange.executeTrade("C", "Y", Side.BUY, 20, "90");
        assertMarksWithoutMarginCall("100", "90");
        exchange.executeTrade("C", "Y", Side.BUY, 400, "91");

        assertMarksWithoutMarginCall("100", "91");
    }

    @Test
    void twentyLotsDoNotMoveOneLegOfASpreadInAProductWithALargerMarkVolume() {
        startExchange(createMonths(), "1500", 100, -100);
        exchange.executeCommand(new Command.SetMarkVolume("P", 50));
        exchange.executeTrade("C", "X", Side.BUY, 500, "100");

        exchange.executeTrade("C", "Y", Side.BUY, 20, "110");

        assertMarksWithoutMarginCall("100", "100");
    }

    @Test
    void ownMarkSurvivesTheLeadsTradesAndFollowsItsMove() {
        startExchange(createMonths(), "50000", 1_000, -1_000);
        exchange.executeTrade("C", "X", Side.BUY, 1_000, "100");
        exchange.executeTrade("C", "Y", Side.BUY, 500, "95");

        exchange.executeTrade("C", "X", Side.BUY, 1_000, "100");
        assertMarksWithoutMarginCall("100", "95");
        exchange.executeTrade("C", "X", Side.BUY, 500, "102");

        assertMarksWithoutMarginCall("102", "97");
    }

    @Test
    void expiringMonthFallsAlone() {
        startExchange(
                createProduct("0.1")
                        .addContract("X", "P", 0, "1000", "0.01", "18.27", "12", "24", "0", 1)
                        .addContract("Y", "P", 1, "1000", "0.01", "25.03", "19", "31", "0", 1),
                "50000",
                0,
                10);
        exchange.executeTrade("C", "Y", Side.BUY, 500, "23.12");
        exchange.setMark("X", "13.99");
        exchange.setMark("Y", "23.12");

        exchange.executeTrade("C", "X", Side.BUY, 20, "13.99");

        assertMarksWithoutMarginCall("13.99", "23.12");
    }

    @Test
    void miniInAnotherUnitFollowsByRatio() {
        startExchange(
                createProduct("0.04")
                        .addContract("X", "P", 0, "100", "1", "46000", "43240", "48760", "0", 1000)
                        .addContract("Y", "P", 1, "1", "1", "4600", "4324", "4876", "0", 1),
                "300000",
                0,
                1_000);

        exchange.executeTrade("C", "X", Side.BUY, 20, "45770");

        assertMarksWithoutMarginCall("45770", "4577");
    }

    @Test
    void productMarkMovesBothLegsOfASpreadAtOnceWhileAnEngineIsUnreachable() {
        startExchange(createMonths(), "1500", 100, -100);
        exchange.cluster.isolateGroup(exchange.cluster.layout.getEngineGroup(1));

        exchange.executeCommand(new Command.SetProductMark("X", Prices.parse("93")));
        exchange.cluster.healChannels();
        exchange.cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertMarksWithoutMarginCall("93", "93");
    }

    private static ReferenceDataBuilder createProduct(String marginRate) {
        return ReferenceData.builder().addProduct("P", marginRate, "10", 1_000_000, 1_000_000);
    }

    private static ReferenceDataBuilder createMonths() {
        return createProduct("0.1")
                .addContract("X", "P", 0, "10", "1", "100", "90", "110", "0", 1)
                .addContract("Y", "P", 1, "10", "1", "100", "90", "110", "0", 1);
    }

    private void startExchange(ReferenceDataBuilder contracts, String equity, long longLotsOfX, long netLotsOfY) {
        ReferenceData data = contracts
                .addMember("M", equity)
                .addMember("C", "100000000")
                .addMember("L", "100000000")
                .addAccount("M", "M", 0, "")
                .addAccount("C", "C", 0, "")
                .addAccount("L", "L", 0, "")
                .build();
        exchange = new TestExchange(new Exchange(
                data,
                CarriedPositions.builder(data)
                        .add("M", "X", longLotsOfX, 0)
                        .add("M", "Y", Math.max(0, netLotsOfY), Math.max(0, -netLotsOfY))
                        .build()));
    }

    private void assertMarksWithoutMarginCall(String... expectedMarks) {
        exchange.cluster.runFor(MarkFixture.SPREAD_DELAY);
        exchange.cluster.restoreSecondReplicas();
        for (int contract = 0; contract < expectedMarks.length; contract++) {
            assertThat(Prices.format(exchange.cluster.getLedger(0).getMark(contract)))
                    .isEqualTo(expectedMarks[contract]);
            assertThat(Prices.format(exchange.cluster.getGateway(0).getView().getMark(contract)))
                    .isEqualTo(expectedMarks[contract]);
        }
        assertThat(exchange.getCounter(0, LedgerCounter.MARGIN_CALLS_TOTAL)).isZero();
    }
}
