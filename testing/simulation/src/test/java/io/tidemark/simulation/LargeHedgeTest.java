package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Account 0 holds 20 contracts, and is net long 5 lots. That takes $500 of its member's $2,000. Each test starts with three
 * closing lots that lower the requirement, and whose linear reserve is $200 each.
 */
class LargeHedgeTest extends ScriptedTest {
    private static final int CONTRACT_COUNT = 20;

    private final SimulatedRequest.NewOrder openingOrder = createBuy(0, 15, "100");
    private final SimulatedRequest.NewOrder firstClose = createClosingSell(0, 1, "101");
    private final SimulatedRequest.NewOrder secondClose = createClosingSell(0, 2, "100");

    LargeHedgeTest() {
        super(createLargeHedge());
    }

    @BeforeEach
    void placeCloses() {
        // This draws the free funds to the account's gateway.
        assertSucceeds(openingOrder, createCancel(openingOrder));
        assertResponse(firstClose, Reason.NONE);
        assertFunds("200", "500");
        assertResponse(secondClose, Reason.NONE);
        assertFunds("600", "500");
    }

    @Test
    void missOfTheSliceEndsTheLinearReserve() {
        assertResponse(createOrder(0, 2, Side.BUY, Effect.OPEN, 12, "100"), Reason.NONE);

        assertFunds("1200", "500");
    }

    @Test
    void cancelLowersTheEstimateToTheBoundOfTheOtherCloses() {
        assertResponse(createCancel(secondClose), Reason.NONE);
        assertFunds("200", "500");
        assertResponse(createCancel(firstClose), Reason.NONE);
        assertFunds("0", "500");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void lastCentIsUsableFromAnyGateway(int account) {
        assertResponse(createOrder(account, 2, Side.BUY, Effect.OPEN, 15, "100"), Reason.NONE);
    }

    @Test
    void lastCentIsWithdrawable() {
        assertWithdrawable("1500");
    }

    @Test
    void closeWhoseBoundExceedsTheFundsIsJudgedExactly() {
        assertResponse(createClosingSell(0, 20, "101"), Reason.INSUFFICIENT_FUNDS);
        assertResponse(createClosingSell(0, 19, "101"), Reason.NONE);
        assertFunds("1500", "500");
    }

    @Test
    void floodOfClosesIsNeverRefusedForItsEstimates() {
        assertResponse(createOrder(0, 1, Side.BUY, Effect.CLOSE, 5, "99"), Reason.NONE);
        List<Call> calls = new ArrayList<>();
        for (int attempt = 0; attempt < 400; attempt++) {
            var close = createClosingSell(0, 19, "101");
            calls.add(exchange.sendRequest(close));
            exchange.executeRequest(createCancel(close));
        }

        assertThat(calls).extracting(Call::getReason).containsOnly(Reason.NONE);
    }

    @Test
    void fillRaisesTheReserveOfRestingCloses() {
        var close = createClosingSell(0, 7, "101");
        assertResponse(close, Reason.NONE);
        assertFunds("300", "500");

        assertResponse(createOrder(COUNTERPARTY, 2, Side.BUY, Effect.OPEN, 1, "100"), Reason.NONE);
        assertResponse(createOrder(0, 2, Side.SELL, Effect.OPEN, 1, "100"), Reason.NONE);
        runForMs(100);

        assertWithdrawable("1100");
        assertFunds("500", "400");
        assertThat(describeEvents(close)).containsExactly("accepted 7");
    }

    private static Exchange createLargeHedge() {
        ReferenceDataBuilder builder = ReferenceData.builder().addProduct("P", "0.1", "0", 5_000, 5_000);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            builder.addContract("C" + contract, "P", 0, "10", "0.01", "100", "50", "150", "0", 1);
        }
        builder.addMember("M0", "2000").addMember("M1", "1000000");
        for (int account = 0; account <= COUNTERPARTY; account++) {
            builder.addAccount("A" + account, account == COUNTERPARTY ? "M1" : "M0", Math.min(account, 1), "");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            positions.add(0, contract, contract == 0 ? 25 : 20, 20);
        }
        return new Exchange(referenceData, positions.build());
    }
}
