package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Test;

/** The reserve of a close of all 51 long lots takes the member's last available cent. */
class ReducedCloseFundingTest extends HedgedAccountTest {
    ReducedCloseFundingTest() {
        super("15000", positions -> positions.add(0, X1, 51, 50).add(0, Y, 1, 0));
    }

    /** The remaining lot releases 100 and loses as much. The engine refuses the replace after any fill. */
    @Test
    void reductionToALotWhoseReleasedMarginCoversItsLossNeedsNoFunds() {
        var close = createClose(X1, Side.SELL, 51, "110");
        assertSucceeds(close);

        assertResponse(createReplace(close, 1, "90"), Reason.NONE);
    }

    @Test
    void reviewBeforeTheConfirmationOfAReductionCancelsNoFundedClose() {
        var close = createClose(X1, Side.SELL, 51, "110");
        assertSucceeds(close);
        exchange.sendRequest(new SimulatedRequest.SetMark(X2, Prices.parse("100.01")));
        runForMs(300);
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        exchange.sendRequest(createReplace(close, 1, "90"));
        runForMs(400);
        healFaults();

        assertThat(describeEvents(close)).noneMatch(event -> event.startsWith("cancelled"));
    }
}
