package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * B783. Account 0 is long and short 200 lots of 20 contracts, and closes 80 lots of each, on alternating sides. Their linear reserve of
 * $320,000 exceeds its member's $300,000, and their ranges need $160,000.
 */
class OffsettingQuotesTest extends ScriptedTest {
    private static final int CONTRACT_COUNT = 20;
    private static final int QUOTE_COUNT = 60;

    OffsettingQuotesTest() {
        super(createHedge());
    }

    @BeforeEach
    void sendCloses() {
        exchange.enableSnapshotChecks();
        IntStream.range(0, CONTRACT_COUNT).forEach(contract -> assertSucceeds(createQuote(contract, 80)));
        runForMs(2_000);
    }

    /** A pass is due every 50 ms, and the requests are sent one at a time. */
    @Test
    void quotesAndCancelsTakeFewPasses() {
        long passCount = exchange.getGateway(0).getReserveEvaluationCount();

        sendQuotes().forEach(quote -> assertResponse(createCancel(quote), Reason.NONE));

        assertThat(exchange.getGateway(0).getReserveEvaluationCount() - passCount)
                .isLessThan(QUOTE_COUNT / 2);
    }

    /** With the quotes, 830 lots can close on each side. */
    @Test
    void boundsOfTheQuotesLeaveTheLastCentWithdrawable() {
        sendQuotes();

        assertWithdrawable("134000");
    }

    @Test
    void cancelledQuotesReleaseTheirBounds() {
        sendQuotes().forEach(quote -> assertResponse(createCancel(quote), Reason.NONE));
        runForMs(100);

        assertFunds("160000", "0");
    }

    private List<SimulatedRequest.NewOrder> sendQuotes() {
        List<SimulatedRequest.NewOrder> quotes = IntStream.range(0, QUOTE_COUNT)
                .mapToObj(index -> createQuote(index % CONTRACT_COUNT, 1))
                .toList();
        quotes.forEach(quote -> assertResponse(quote, Reason.NONE));
        return quotes;
    }

    private SimulatedRequest.NewOrder createQuote(int contract, long quantity) {
        return createOrder(0, contract, contract % 2 == 0 ? Side.BUY : Side.SELL, Effect.CLOSE, quantity, "100");
    }

    private static Exchange createHedge() {
        ReferenceDataBuilder builder = ReferenceData.builder().addProduct("P", "0.1", "0", 50_000, 50_000);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            builder.addContract("C" + contract, "P", 0, "10", "0.01", "100", "50", "150", "0", 1);
        }
        ReferenceData referenceData =
                builder.addMember("M0", "300000").addAccount("A0", "M0", 0, "").build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            positions.add(0, contract, 200, 200);
        }
        return new Exchange(referenceData, positions.build());
    }
}
