package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The audit must accept the linear reserve that a close freezes in a portfolio of over 16 contracts. */
class CloseEstimateAuditTest extends ScriptedTest {
    private static final int CONTRACT_COUNT = 18;

    CloseEstimateAuditTest() {
        super(createPortfolio());
    }

    /** The reserve of 100 lots is at its cap, the margin that the account's hedge offsets. */
    @ParameterizedTest
    @CsvSource({"1, 616.69", "100, 20000"})
    void soleCloseFreezesItsLinearReserve(int lots, String expectedReserve) {
        for (int attempt = 0; attempt < 2; attempt++) {
            var close = createClosingSell(0, lots, "100");
            assertResponse(close, Reason.NONE);
            assertThat(exchange.getGateway(0).getCloseReserves(MEMBER)).isEqualTo(Money.parse(expectedReserve));

            assertResponse(createCancel(close), Reason.NONE);
            assertThat(exchange.getGateway(0).getCloseReserves(MEMBER)).isZero();
        }
        exchange.waitUntilQuiescent();
    }

    /** Account 0 is long 100 lots of {@code C0}, and short 10 lots of each contract of the other product. */
    private static Exchange createPortfolio() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("X", "0.1", "150", 1_000, 1_000)
                .addProduct("Y", "0.1", "0", 1_000, 1_000)
                .addSpread("X", 2, "Y", 3, "0.8");
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            builder.addContract("C" + contract, contract == 0 ? "X" : "Y", 0, "10", "1", "100", "50", "150", "0", 1);
        }
        ReferenceData data =
                builder.addMember("M0", "1000000").addAccount("A0", "M0", 0, "").build();
        var positions = CarriedPositions.builder(data);
        positions.add(0, 0, 100, 0);
        for (int contract = 1; contract < CONTRACT_COUNT; contract++) {
            positions.add(0, contract, 0, 10);
        }
        return new Exchange(data, positions.build());
    }
}
