package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaces that follow the conversion of an {@code auto} close before its engine has decided it. The account is long 5 lots. */
class ConversionTest extends ScriptedTest {
    private SimulatedRequest.NewOrder close;

    @BeforeEach
    void placeClose() {
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(0, 5, "100"), createDeposit("100000"));
        close = createOrder(0, 0, Side.SELL, Effect.AUTO, 2, "101");
        assertSucceeds(close);
    }

    @Test
    void laterOrdersOfTheAccountDoNotWaitForTheEngine() {
        assertSucceeds(createBuy(0, 1, "90"));
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        exchange.sendRequest(createReplace(close, 40, "101"));
        exchange.sendRequest(createReplace(close, 4, "101"));

        Call laterOrder = exchange.sendRequest(createBuy(0, 1, "90"));
        runForMs(100);

        assertThat(laterOrder.getReason()).isEqualTo(Reason.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void replaceOpensIfTheConversionSucceeds(int quantity) {
        assertReplaces(quantity, Reason.NONE);
        assertFunds(String.valueOf(101 * quantity), "500");

        // The order has released the position.
        assertSucceeds(createClosingSell(0, 5, "110"), createBuy(COUNTERPARTY, 5, "101"));

        assertLots(5, quantity);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void replaceClosesIfTheConversionIsRefused(int quantity) {
        assertSucceeds(createSell(1, 50, "120"));
        assertReplaces(quantity, Reason.MEMBER_POSITION_LIMIT);
        assertFunds("6000", "500");

        assertResponse(createClosingSell(0, 6 - quantity, "110"), Reason.INSUFFICIENT_POSITION);
        assertSucceeds(createBuy(COUNTERPARTY, 5, "101"));

        assertLots(5 - quantity, 0);
    }

    @Test
    void secondConversionDecidesOnlyTheReplacesBehindIt() {
        assertSucceeds(createSell(1, 35, "120"));
        for (int quantity : new int[] {40, 4, 10, 3}) {
            exchange.sendRequest(createReplace(close, quantity, "101"));
        }
        exchange.waitUntilQuiescent();

        assertThat(describeEvents(close))
                .endsWith("replace_rejected 40 member_position_limit", "replaced 4", "replaced 10", "replaced 3");
        assertSucceeds(createBuy(COUNTERPARTY, 5, "101"));
        assertLots(5, 3);
    }

    @Test
    void marginOfAReplaceThatHasBecomeACloseHidesNoShortfall() {
        exchange.enableSnapshotChecks();
        var order = createSell(1, 50, "120");
        assertSucceeds(order);
        assertReplaces(4, Reason.MEMBER_POSITION_LIMIT);
        assertWithdrawable("94500");
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        assertResponse(createBuy(COUNTERPARTY, 4, "101"), Reason.NONE);
        runForMs(100);
        assertResponse(createOrder(0, 1, Side.BUY, Effect.OPEN, 3, "100"), Reason.NONE);

        exchange.sendRequest(createMark("80"));
        runForMs(500);

        assertThat(describeEvents(order)).containsExactly("accepted 50", "cancelled 50 shortfall");
    }

    @Test
    void replaceWithoutTheMarginOfAnOpeningOrderWaitsForTheConversion() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createSell(1, 50, "120"), createWithdrawal("93894"));
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);

        // The conversion freezes the last 606, and the next replace needs 750 if it opens.
        Call conversion = exchange.sendRequest(createReplace(close, 6, "101"));
        Call reduction = exchange.sendRequest(createReplace(close, 5, "150"));
        runForMs(700);
        healFaults();

        assertThat(conversion.getReason()).isEqualTo(Reason.MEMBER_POSITION_LIMIT);
        assertThat(reduction.getReason()).isEqualTo(Reason.NONE);
    }

    @Test
    void replaceThatOpensTakesNoMarginWithoutALease() {
        assertSucceeds(createSell(1, 44, "120"), createBuy(0, 1, "90"));
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        runForMs(5_050);
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        Call conversion = exchange.sendRequest(createReplace(close, 6, "101"));
        while (exchange.getGateway(0).isReady()) {
            runForMs(10);
        }

        Call reduction = exchange.sendRequest(createReplace(close, 5, "150"));
        runForMs(20);
        exchange.getCluster().healFaults();
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        runForMs(2_000);

        assertThat(conversion.getReason()).isEqualTo(Reason.NONE);
        assertThat(reduction.getReason()).isEqualTo(Reason.CREDIT_UNAVAILABLE);
    }

    private void assertReplaces(int quantity, Reason expectedConversionReason) {
        Call conversion = exchange.sendRequest(createReplace(close, 40, "101"));
        Call reduction = exchange.sendRequest(createReplace(close, quantity, "101"));
        exchange.waitUntilQuiescent();

        assertThat(conversion.getReason()).isEqualTo(expectedConversionReason);
        assertThat(reduction.getReason()).isEqualTo(Reason.NONE);
    }

    private void assertLots(long expectedLongLots, long expectedShortLots) {
        assertThat(exchange.getLedger(0).getLots(0, 0, true)).isEqualTo(expectedLongLots);
        assertThat(exchange.getLedger(0).getLots(0, 0, false)).isEqualTo(expectedShortLots);
    }
}
