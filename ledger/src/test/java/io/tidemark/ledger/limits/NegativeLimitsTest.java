package io.tidemark.ledger.limits;

import io.tidemark.ledger.marks.MarkFixture;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B656. Months move one for one once a limit is negative, also if an operator makes it so during the day. */
class NegativeLimitsTest {
    private final MarkFixture market = MarkFixture.createSlow(100_000, 0, 0);

    @ParameterizedTest
    @ValueSource(strings = {"FRONT", "BACK"})
    void negativeLimitEndsMovesInTheRatioOfTheSettlementPrices(String widenedContract) {
        market.completeCommand(new Command.Settle(
                null,
                List.of(createPrices("FRONT", 20), createPrices("NEXT", 20), createPrices("BACK", 40)),
                true,
                null));
        market.openLots("FRONT", 40, "18");
        market.assertMarks("18", "18", "36");

        market.setLimits(widenedContract, -50, 60);
        market.assertMarks("18", "18", "36");
        market.openLots("FRONT", 40, "12");

        market.assertMarks("12", "12", "30");
    }

    private static Command.ContractPrices createPrices(String contract, long price) {
        return new Command.ContractPrices(contract, price * Prices.ONE, 10 * Prices.ONE, 60 * Prices.ONE, null);
    }
}
