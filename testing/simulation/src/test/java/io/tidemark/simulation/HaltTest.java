package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Halts, and changes of the price limits during the day. */
class HaltTest extends ScriptedTest {
    @Test
    void haltKeepsRestingOrdersAndAllowsOnlyCancels() {
        var kept = createBuy(0, 2, "100");
        var cancelled = createBuy(1, 2, "100");
        assertSucceeds(kept, cancelled, createHalt("P", true));

        assertResponse(createSell(COUNTERPARTY, 1, "100"), Reason.HALTED);
        assertResponse(createReplace(kept, 3, "101"), Reason.HALTED);
        assertSucceeds(createCancel(cancelled), createHalt("P", false), createSell(COUNTERPARTY, 4, "100"));

        assertThat(describeEvents(kept)).containsExactly("accepted 2", "replace_rejected 3 halted", "filled 2");
        assertThat(describeEvents(cancelled)).containsExactly("accepted 2", "cancelled 2 cancel_requested");
    }

    @Test
    void marketHaltLastsThroughASettlementAndLeavesTheHaltOfAProduct() {
        assertSucceeds(createHalt(null, true), createCommand(Command.Settle.createAtMarks()));
        assertResponse(createBuy(0, 1, "100"), Reason.HALTED);

        assertSucceeds(createHalt("P", true), createHalt(null, false));
        assertResponse(createBuy(0, 1, "100"), Reason.HALTED);
        assertSucceeds(createHalt("P", false), createBuy(0, 1, "100"));
    }

    @Test
    void engineEnforcesAHaltThatAGatewayHasNotReceived() {
        var resting = createBuy(1, 1, "100");
        var amended = createSell(COUNTERPARTY_ON_GATEWAY_0, 1, "105");
        assertSucceeds(resting, amended);
        exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(0), 0);
        exchange.sendRequest(createHalt(null, true));
        runForMs(100);

        var crossing = createSell(COUNTERPARTY_ON_GATEWAY_0, 1, "100");
        assertResponse(crossing, Reason.NONE);
        assertResponse(createReplace(amended, 1, "100"), Reason.HALTED);
        healFaults();

        assertThat(describeEvents(crossing)).containsExactly("accepted 1", "cancelled 1 halted");
        assertThat(describeEvents(amended)).containsExactly("accepted 1", "replace_rejected 1 halted");
        assertThat(describeEvents(resting)).containsExactly("accepted 1");
    }

    @Test
    void widerLimitsAdmitNewPrices() {
        assertResponse(createBuy(0, 1, "49"), Reason.PRICE_LIMIT);
        var buy = createBuy(0, 1, "49");
        assertSucceeds(createLimits("C0", "40", "150"), buy, createSell(COUNTERPARTY, 1, "49"));

        assertThat(describeEvents(buy)).containsExactly("accepted 1", "filled 1");
    }

    @Test
    void orderOutsideNarrowerLimitsIsCancelledInsteadOfTrading() {
        var outside = createBuy(0, 1, "120");
        var inside = createBuy(1, 1, "110");
        assertSucceeds(outside, inside, createLimits("C0", "90", "110"), createSell(COUNTERPARTY, 1, "100"));

        assertThat(describeEvents(outside)).containsExactly("accepted 1", "cancelled 1 price_limit");
        assertThat(describeEvents(inside)).containsExactly("accepted 1", "filled 1");
    }

    @Test
    void newLimitsMoveNoMarkAtAnyGroup() {
        assertSucceeds(
                createLimits("C1", "95", "105"),
                createBuy(COUNTERPARTY, 20, "90"),
                createSell(FIRST_GROUP_ACCOUNT + 1, 20, "90"));
        assertMarkOfC1("90");

        assertSucceeds(createLimits("C1", "80", "120"));
        assertMarkOfC1("90");
        assertSucceeds(createLimits("C1", "95", "105"));
        assertMarkOfC1("90");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    C9 | 90     | 110 | unknown contract 'C9'
                    C1 | 90     | 110 | duplicate contract 'C1'
                    C0 | 90.001 | 110 | contract 'C0': lower_limit 90.001 is not a multiple of tick_size 0.01
                    C0 | 101    | 110 | contract 'C0': settlement_price 100 must be between lower_limit 101 and upper_limit 110
                    C0 | 1      | 110 | contract 'C0': lower_limit 1 and upper_limit 110 allow prices near zero
                    """)
    void oneBadRowRejectsAllLimits(String contract, String lowerLimit, String upperLimit, String expectedError) {
        assertRejected(
                new Command.SetPriceLimits(
                        List.of(createRow("C1", "80", "120"), createRow(contract, lowerLimit, upperLimit))),
                expectedError);
    }

    private void assertMarkOfC1(String expected) {
        runForMs(300);
        assertThat(List.of(
                        exchange.getLedger(0).getMark(1),
                        exchange.getLedger(1).getMark(1),
                        exchange.getGateway(0).getView().getMark(1)))
                .containsOnly(Prices.parse(expected));
    }

    @Test
    void orderOutsideNarrowedLimitsCanBeReduced() {
        var order = createBuy(0, 10, "92");
        assertSucceeds(order, createLimits("C0", "95", "105"));

        assertResponse(createReplace(order, 11, "92"), Reason.PRICE_LIMIT);
        assertResponse(createReplace(order, 2, "93"), Reason.PRICE_LIMIT);
        assertResponse(createReplace(order, 2, "92"), Reason.NONE);
    }

    private SimulatedRequest createHalt(@Nullable String product, boolean isHalted) {
        return createCommand(new Command.SetHalt(product, isHalted));
    }

    private SimulatedRequest createLimits(String contract, String lowerLimit, String upperLimit) {
        return createCommand(new Command.SetPriceLimits(List.of(createRow(contract, lowerLimit, upperLimit))));
    }

    private static Command.PriceLimits createRow(String contract, String lowerLimit, String upperLimit) {
        return new Command.PriceLimits(contract, Prices.parse(lowerLimit), Prices.parse(upperLimit));
    }
}
