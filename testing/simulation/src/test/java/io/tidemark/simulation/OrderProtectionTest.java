package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The mark is 100, a tick is 0.01, and a lot's value is ten times its price. */
class OrderProtectionTest extends ScriptedTest {
    @BeforeEach
    void fundMember() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createDeposit("1000000"));
    }

    @Test
    void priceBandBindsTheAggressiveSideAndFollowsTheMark() {
        var bid = createBuy(0, 2, "103");
        assertSucceeds(bid, createCommand(new Command.SetPriceBand("P", 200L)));

        assertResponse(createBuy(0, 1, "102.01"), Reason.PRICE_BAND);
        assertResponse(createSell(COUNTERPARTY, 1, "97.99"), Reason.PRICE_BAND);
        assertResponse(createReplace(bid, 3, "103"), Reason.PRICE_BAND);
        assertSucceeds(
                createReplace(bid, 1, "102.50"),
                createBuy(0, 1, "102"),
                createBuy(0, 1, "50"),
                createSell(1, 1, "150"));
        assertSucceeds(createMark("104"), createReplace(bid, 1, "106"));
        assertSucceeds(createCommand(new Command.SetPriceBand("P", null)), createReplace(bid, 1, "120"));
    }

    @Test
    void marketOrderTradesOnlyWithinTheBand() {
        assertSucceeds(
                createSell(COUNTERPARTY, 1, "102"),
                createSell(COUNTERPARTY, 1, "102.01"),
                createCommand(new Command.SetPriceBand("P", 200L)));
        var opening = createImmediateBuy(0, 2, Messages.NO_PRICE);
        var close = createImmediateClose(1, Messages.NO_PRICE);

        assertSucceeds(opening, createBuy(COUNTERPARTY, 1, "97.99"), close);

        assertThat(describeEvents(opening)).containsExactly("accepted 2", "filled 1", "cancelled 1 ioc_unfilled");
        assertThat(describeEvents(close)).containsExactly("accepted 1", "cancelled 1 ioc_unfilled");
        assertSucceeds(createCommand(new Command.Liquidate("A0", "C0", Side.SELL, 1, null)));
    }

    @Test
    void maximumValueCountsThePriceOrTheMarkWhicheverIsHigher() {
        var bid = createBuy(0, 9, "90");
        assertSucceeds(bid, createCommand(new Command.SetMaxOrderValue("P", 5_000_00L)));

        assertResponse(createSell(1, 5, "100.01"), Reason.MAX_ORDER_VALUE);
        assertResponse(createBuy(1, 6, "50"), Reason.MAX_ORDER_VALUE);
        assertResponse(createReplace(bid, 10, "90"), Reason.MAX_ORDER_VALUE);
        assertSucceeds(createReplace(bid, 8, "90"), createSell(1, 5, "100"));
    }

    @Test
    void rateLimitAllowsOneSecondsBurstAndSparesCancelsAndReductions() {
        var bid = createBuy(0, 5, "90");
        var cancelledBid = createBuy(0, 1, "90");
        assertSucceeds(bid, cancelledBid, createCommand(new Command.SetRateLimit("M0", 4L)));

        List<SimulatedRequest> requests = new ArrayList<>(Stream.<SimulatedRequest>generate(() -> createBuy(0, 1, "90"))
                .limit(5)
                .toList());
        requests.addAll(List.of(
                createReplace(bid, 6, "90"),
                createReplace(bid, 4, "90"),
                createCancel(cancelledBid),
                createBuy(COUNTERPARTY_ON_GATEWAY_0, 1, "90")));
        List<Call> calls = requests.stream().map(exchange::sendRequest).toList();
        runForMs(300);

        assertThat(calls.subList(4, 6)).map(Call::getReason).containsOnly(Reason.RATE_LIMIT);
        assertThat(calls).filteredOn(call -> call.getReason() == Reason.NONE).hasSize(7);
        List<Call> laterCalls = Stream.generate(() -> createBuy(0, 1, "90"))
                .limit(2)
                .map(exchange::sendRequest)
                .toList();
        exchange.waitUntilQuiescent();
        assertThat(laterCalls).map(Call::getReason).containsExactly(Reason.NONE, Reason.RATE_LIMIT);
    }

    @Test
    void accountsWithOneSelfMatchIdCancelTheRestingOrderInsteadOfTrading() {
        var values = AccountLimit.Values.NONE.withLimit(AccountLimit.Kind.SELF_MATCH_ID, 7);
        assertSucceeds(createCommand(new Command.SetAccountLimits(
                null,
                Stream.of("A0", "A1", "A3")
                        .map(account -> new AccountLimit.Update(account, null, values))
                        .toList())));
        assertSucceeds(createCommand(new Command.SetAccountLimits(
                "M0",
                List.of(new AccountLimit.Update("A1", null, values.withLimit(AccountLimit.Kind.SELF_MATCH_ID, 1))))));
        var ownOffer = createSell(1, 1, "100");
        var offerWithoutId = createSell(2, 1, "100");
        var otherMembersOffer = createSell(COUNTERPARTY, 1, "100");
        var bid = createBuy(0, 2, "99");

        assertSucceeds(ownOffer, offerWithoutId, otherMembersOffer, bid, createReplace(bid, 2, "100"));

        assertThat(describeEvents(ownOffer)).containsExactly("accepted 1", "cancelled 1 self_match");
        assertThat(describeEvents(bid)).containsExactly("accepted 2", "replaced 2", "filled 1", "filled 1");
        assertThat(exchange.getFrozenFunds(MEMBER)).isZero();
    }

    @Test
    void invalidValueNamesItsCauseAndChangesNothing() {
        assertRejected(new Command.SetPriceBand("X", 1L), "unknown product 'X'");
        assertRejected(new Command.SetPriceBand("P", 0L), "ticks 0 must be between 1 and");
        assertRejected(new Command.SetMaxOrderValue("P", -1L), "value -0.01 must be between 0.01 and");
        assertRejected(new Command.SetRateLimit("M0", 0L), "requests_per_second 0 must be between 1 and");

        assertThat(exchange.getLedger(0).listProtections(new LedgerRequest.ListProtections(null)))
                .isEmpty();
    }
}
