package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import org.junit.jupiter.api.Test;

/** Both legs of a spread fall just after their engine has published marks. The equity falls by 500, and the close reserve by more. */
class ShortfallMarksTest extends ScriptedTest {
    private static final int LONG_LEG = 0;
    private static final int SHORT_LEG = 1;
    private static final int ORDERED_CONTRACT = 2;
    private static final int UNRELATED_CONTRACT = 3;
    private static final int SELLER = 2;
    private static final int BUYER = 3;

    ShortfallMarksTest() {
        super(createExchange());
    }

    @Test
    void capDoesNotPrecedeTheMarksThatLowerTheReserve() {
        assertOrdersSurviveFall(/* orderAccount= */ 0, /* isEngineBusy= */ true);
    }

    @Test
    void reserveOfEarlierMarksCancelsNoOrderAtAnotherGateway() {
        assertOrdersSurviveFall(/* orderAccount= */ 1, /* isEngineBusy= */ false);
    }

    @Test
    void reserveOfEarlierMarksOnABusyEngineCancelsNoOrderAtAnotherGateway() {
        assertOrdersSurviveFall(/* orderAccount= */ 1, /* isEngineBusy= */ true);
    }

    private void assertOrdersSurviveFall(int orderAccount, boolean isEngineBusy) {
        var close = createOrder(0, LONG_LEG, Side.SELL, Effect.CLOSE, 100, "110");
        var order = createOrder(orderAccount, ORDERED_CONTRACT, Side.BUY, Effect.OPEN, 200, "100");
        assertSucceeds(close, order, createOrder(SELLER, UNRELATED_CONTRACT, Side.SELL, Effect.OPEN, 1, "100"));
        runForMs(1_000);
        assertFunds("38000", "2000");
        // These offers rest too briefly to move the marks.
        assertSucceeds(
                createOrder(SELLER, SHORT_LEG, Side.SELL, Effect.OPEN, 1_000, "90"),
                createOrder(SELLER, LONG_LEG, Side.SELL, Effect.OPEN, 1_000, "89.5"));
        if (isEngineBusy) {
            exchange.sendRequest(createOrder(BUYER, UNRELATED_CONTRACT, Side.BUY, Effect.OPEN, 1, "100"));
            runForMs(10);
        }

        exchange.sendRequest(createOrder(BUYER, SHORT_LEG, Side.BUY, Effect.OPEN, 1_000, "90"));
        exchange.sendRequest(createOrder(BUYER, LONG_LEG, Side.BUY, Effect.OPEN, 1_000, "89.5"));
        runForMs(1_000);

        assertThat(describeEvents(close)).containsExactly("accepted 100");
        assertThat(describeEvents(order)).containsExactly("accepted 200");
        assertThat(exchange.getLedgerFunds(MEMBER).requirement()).isLessThan(2_000_00);
    }

    private static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (int index = 0; index <= UNRELATED_CONTRACT; index++) {
            builder.addProduct("P" + index, "0.1", "0", 1_000_000, 1_000_000)
                    .addContract("X" + index, "P" + index, 0, "10", "0.5", "100", "85", "115", "0", 1);
        }
        ReferenceData referenceData = builder.addSpread("P0", 1, "P1", 1, "0.9")
                .addMember("M0", "40000")
                .addMember("M1", "100000000")
                .addMember("M2", "100000000")
                .addAccount("A0", "M0", 0, "")
                .addAccount("A1", "M0", 1, "")
                .addAccount("A2", "M1", 2, "")
                .addAccount("A3", "M2", 2, "")
                .build();
        return new Exchange(
                referenceData,
                CarriedPositions.builder(referenceData)
                        .add(0, LONG_LEG, 100, 0)
                        .add(0, SHORT_LEG, 0, 100)
                        .build());
    }
}
