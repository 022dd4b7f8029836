package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Listings during the day. The first new contract has index 2. */
class ListingTest extends ScriptedTest {
    private static final int LISTED = 2;

    @Test
    void newMonthTradesAndSharesTheLimitOfItsProduct() {
        assertResponse(createListedOrder(0, Side.BUY, 1, "200"), Reason.UNKNOWN_CONTRACT);
        assertSucceeds(createListing(createContract("C2", "P", 1)), createSell(COUNTERPARTY, 47, "140"));

        assertSucceeds(createListedOrder(0, Side.BUY, 3, "200"), createListedOrder(COUNTERPARTY, Side.SELL, 3, "200"));

        assertFunds("0", "600");
        assertResponse(createListedOrder(COUNTERPARTY, Side.SELL, 1, "200"), Reason.MEMBER_POSITION_LIMIT);
    }

    @Test
    void newProductHasItsOwnLimitsAndASpreadLowersTheRequirement() {
        assertSucceeds(
                createProductListing(),
                createListedOrder(0, Side.BUY, 2, "200"),
                createListedOrder(COUNTERPARTY, Side.SELL, 2, "200"),
                createSell(0, 2, "100"),
                createBuy(COUNTERPARTY, 2, "100"));
        assertResponse(createListedOrder(COUNTERPARTY, Side.SELL, 4, "200"), Reason.MEMBER_POSITION_LIMIT);
        assertSucceeds(createListedOrder(COUNTERPARTY_ON_GATEWAY_0, Side.SELL, 3, "210"), createClosingOrder());
        assertFunds("0", "600");

        assertSucceeds(createCommand(
                new Command.AddListings(List.of(), List.of(), List.of(new Command.NewSpread("P", 1, "Q", 1, 7_500)))));
        runForMs(600);

        // Closing the short leg would remove the spread's whole credit.
        assertFunds("450", "150");
    }

    @Test
    void newMonthFollowsTodaysTradesOfTheLeadAndNotYesterdays() {
        assertSucceeds(createCommand(new Command.SetMarkVolume("P", 10)));
        tradeFrontMonth(10, "120");
        assertSucceeds(createCommand(Command.Settle.createAtMarks()), createListing(createContract("C2", "P", 1)));
        tradeFrontMonth(10, "108");

        // The lead has traded 10% lower.
        assertListedMark("180");
    }

    @Test
    void contractOnAnotherEngineStartsAtThePriceOfEarlierTrades() {
        assertSucceeds(
                createProductListing(),
                createCommand(new Command.SetMarkVolume("Q", 5)),
                createListedOrder(COUNTERPARTY, Side.BUY, 5, "180"),
                createListedOrder(FIRST_GROUP_ACCOUNT + 1, Side.SELL, 5, "180"));
        runForMs(300);

        assertSucceeds(createListing(createContract("Q2", "Q", 0)));
        runForMs(300);

        assertThat(exchange.getGateway(1).getView().getMark(LISTED + 1))
                .isEqualTo(exchange.getLedger(1).getMark(LISTED + 1))
                .isEqualTo(Prices.parse("180"));
    }

    @Test
    void markThatOvertakesTheListingAppliesWhenThatArrives() {
        int authority = exchange.getLayout().getShardGroup(0);
        exchange.getCluster().blockGroupLink(authority, exchange.getLayout().getShardGroup(1));
        exchange.getCluster().blockGroupLink(authority, 0);
        exchange.sendRequest(createListing(createContract("C2", "P", 1)));
        runForMs(50);
        Call mark = exchange.sendRequest(createCommand(new Command.SetMark("C2", Prices.parse("210"))));
        runForMs(300);
        assertThat(mark.isAnswered()).isFalse();
        healFaults();

        assertThat(mark.getReason()).isEqualTo(Reason.NONE);
        assertListedMark("210");
    }

    @Test
    void productMarkThatOvertakesTheListingReachesEveryGroup() {
        assertSucceeds(createProductListing());
        exchange.getCluster()
                .blockGroupLink(
                        exchange.getLayout().getShardGroup(0),
                        exchange.getLayout().getShardGroup(1));
        exchange.sendRequest(createListing(createContract("Q2", "Q", 0)));
        runForMs(50);

        // The owner defers the mark until it knows Q2.
        Call mark = exchange.sendRequest(createCommand(new Command.SetProductMark("Q2", Prices.parse("210"))));

        assertListedMark("200");
        assertThat(mark.isAnswered()).isFalse();
        healFaults();
        assertThat(mark.getReason()).isEqualTo(Reason.NONE);
        assertListedMark("210");
    }

    @Test
    void gatewayKeepsAMarkThatPrecedesTheListing() {
        exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(0), 0);
        exchange.sendRequest(createListing(createContract("C2", "P", 1)));
        runForMs(50);
        assertResponse(createCommand(new Command.SetMark("C2", Prices.parse("210"))), Reason.NONE);
        runForMs(50);
        healFaults();

        assertListedMark("210");
    }

    @Test
    void stalledListingDelaysOnlyTheSettingsOfItsOwnProduct() {
        exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(0), getEngineGroup(1));
        exchange.sendRequest(createProductListing());
        runForMs(50);
        exchange.sendRequest(createCommand(new Command.SetHalt("Q", true)));
        exchange.sendRequest(createCommand(new Command.SetHalt("P", true)));
        runForMs(50);
        assertResponse(createBuy(0, 1, "100"), Reason.HALTED);

        healFaults();
        assertResponse(createListedOrder(0, Side.BUY, 1, "200"), Reason.HALTED);
    }

    @Test
    void marginRateAndLimitsOvertakeARateThatWaitsForItsListing() {
        exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(0), getEngineGroup(1));
        exchange.sendRequest(createProductListing());
        runForMs(50);
        exchange.sendRequest(createCommand(new Command.SetMarginRate("Q", 3_000)));
        exchange.sendRequest(createCommand(new Command.SetMarginRate("P", 5_000)));
        exchange.sendRequest(createCommand(new Command.SetPriceLimits(
                List.of(new Command.PriceLimits("C0", Prices.parse("95"), Prices.parse("105"))))));
        runForMs(50);

        var gatewayData = exchange.getGateway(0).getReferenceData();
        assertThat(gatewayData.getProduct(0).marginRate()).isEqualTo(5_000);
        assertResponse(createBuy(0, 1, "94"), Reason.PRICE_LIMIT);
        healFaults();
        assertThat(exchange.getGateway(0).getReferenceData().getProduct(1).marginRate())
                .isEqualTo(3_000);
    }

    @Test
    void listingIsRefusedDuringASettlement() {
        exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(0), 0);
        exchange.sendRequest(createCommand(Command.Settle.createAtMarks()));
        runForMs(100);

        assertRejected(
                new Command.AddListings(List.of(), List.of(createContract("C2", "P", 0)), List.of()),
                "a settlement is in progress");
    }

    @Test
    void oneBadRowRejectsTheWholeListing() {
        assertContractRejected(createContract("C0", "P", 0), "duplicate contract 'C0'");
        assertContractRejected(createContract("C3", "Z", 0), "contract 'C3': unknown product 'Z'");
        assertContractRejected(createContract("C3", "P", 2), "contract 'C3': engine 2 must be between 0 and 1");
        assertRejected(
                new Command.AddListings(List.of(), List.of(), List.of()), "one of products, contracts and spreads");
        var product = new Command.NewProduct("Q", 1_000, 0, 5, 5, null);
        var spreads =
                List.of(new Command.NewSpread("P", 1, "Q", 2, 5_000), new Command.NewSpread("Q", 2, "P", 1, 6_000));
        assertRejected(
                new Command.AddListings(List.of(product), List.of(), spreads),
                "spread of 'Q' and 'P': a row with these ratios exists");
    }

    private void assertContractRejected(Command.NewContract row, String expectedError) {
        assertRejected(
                new Command.AddListings(List.of(), List.of(createContract("C2", "P", 0), row), List.of()),
                expectedError);
    }

    private void assertListedMark(String expected) {
        runForMs(300);
        assertThat(List.of(
                        exchange.getLedger(0).getMark(LISTED),
                        exchange.getLedger(1).getMark(LISTED),
                        exchange.getGateway(0).getView().getMark(LISTED)))
                .containsOnly(Prices.parse(expected));
    }

    private void tradeFrontMonth(long quantity, String price) {
        assertSucceeds(createBuy(COUNTERPARTY, quantity, price), createSell(FIRST_GROUP_ACCOUNT + 1, quantity, price));
        runForMs(300);
    }

    private SimulatedRequest createClosingOrder() {
        return createOrder(0, 0, Side.BUY, Effect.CLOSE, 2, "99");
    }

    private SimulatedRequest createListedOrder(int account, Side side, long quantity, String price) {
        return createOrder(account, LISTED, side, Effect.OPEN, quantity, price);
    }

    private SimulatedRequest createProductListing() {
        return createCommand(new Command.AddListings(
                List.of(new Command.NewProduct("Q", 1_000, 0, 5, 5, null)),
                List.of(createContract("Q1", "Q", 1)),
                List.of()));
    }

    private SimulatedRequest createListing(Command.NewContract row) {
        return createCommand(new Command.AddListings(List.of(), List.of(row), List.of()));
    }

    private static Command.NewContract createContract(String name, String product, int engine) {
        return new Command.NewContract(
                name,
                product,
                engine,
                10 * Prices.ONE,
                Prices.parse("0.01"),
                200 * Prices.ONE,
                100 * Prices.ONE,
                300 * Prices.ONE,
                0,
                1);
    }
}
