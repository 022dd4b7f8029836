package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Statement;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import org.junit.jupiter.api.Test;

/** C0 expires, and C1 stays. Group G belongs to shard 0, and member M1, which has its account A5, to shard 1. */
class ExpiryTest extends ScriptedTest {
    @Test
    void expiryClosesPositionsAtTheFinalPriceAndReleasesTheirMargin() {
        assertSucceeds(createBuy(0, 4, "100"), createSell(COUNTERPARTY, 4, "100"));
        var resting = createClosingSell(0, 2, "120");
        assertSucceeds(resting);
        assertFunds("0", "400");

        assertSucceeds(createExpiry("102.505"));

        assertThat(describeEvents(resting)).containsExactly("accepted 2", "cancelled 2 expired");
        assertThat(exchange.getLedger(0).getStatement(new LedgerRequest.GetStatement("M0", 1)))
                .isEqualTo(new Statement(1, "M0", 1000_00, 0, 0, 100_20, 1100_20, 0, 0, 2, List.of()));
        assertThat(exchange.getGateway(0).getView().copyPositions().getEntryCount(0))
                .isZero();
        assertWithdrawable("1100.20");
    }

    @Test
    void eventsAloneGiveThePositionsAfterAnExpiry() {
        assertSucceeds(createBuy(0, 4, "100"), createSell(COUNTERPARTY, 4, "100"));

        assertSucceeds(createExpiry("102.505"));
        exchange.waitUntilQuiescent();

        assertThat(exchange.getEvents())
                .filteredOn(event -> event.effect() == Effect.CLOSE)
                .extracting(
                        AuditedEvent::account,
                        AuditedEvent::sequence,
                        AuditedEvent::side,
                        AuditedEvent::quantity,
                        AuditedEvent::price,
                        AuditedEvent::reason)
                .containsExactlyInAnyOrder(
                        tuple(0, 3L, Side.SELL, 4L, Prices.parse("102.505"), Reason.EXPIRED),
                        tuple(COUNTERPARTY, 3L, Side.BUY, 4L, Prices.parse("102.505"), Reason.EXPIRED));
    }

    @Test
    void expiredContractTakesNoOrderAndNoMark() {
        assertSucceeds(createExpiry("102"));

        assertResponse(createBuy(0, 1, "102"), Reason.EXPIRED);
        assertResponse(createMark("102"), Reason.EXPIRED);
        assertRejected(new Command.SetMark("C0", Prices.parse("102")), "contract 'C0' has expired");
        assertRejected(createSettlement("C0", "102"), "contract 'C0' has expired");
        assertSucceeds(
                createCommand(new Command.SetProductMark("C1", Prices.parse("90"))),
                createCommand(Command.Settle.createAtMarks()));
        assertThat(exchange.getLedger(1).getMark(0)).isEqualTo(Prices.parse("102"));
    }

    @Test
    void badExpiryChangesNothing() {
        assertRejected(createSettlement("C9", "100"), "unknown contract 'C9'");
        assertRejected(createSettlement("C0", "1000"), "contract 'C0': final_price 1000 is outside today's limits");
        var prices = new Command.ContractPrices("C0", Prices.parse("100"), Prices.parse("50"), Prices.parse("150"));
        assertRejected(
                new Command.Settle(
                        1, List.of(prices), null, null, List.of(new Command.Expiry("C0", Prices.parse("100")))),
                "duplicate contract 'C0'");
    }

    @Test
    void expiryFreesTheLotsOfAMemberAndOfAGroupOnAnotherShard() {
        assertSucceeds(
                createBuy(FIRST_GROUP_ACCOUNT, 20, "100"),
                createBuy(COUNTERPARTY_ON_GATEWAY_0, 30, "100"),
                createSell(COUNTERPARTY, 50, "100"));
        assertResponse(createBackMonthBuy(FIRST_GROUP_ACCOUNT + 1, 1), Reason.GROUP_POSITION_LIMIT);
        assertResponse(createBackMonthBuy(COUNTERPARTY, 1), Reason.MEMBER_POSITION_LIMIT);

        assertSucceeds(
                createExpiry("100"),
                createBackMonthBuy(FIRST_GROUP_ACCOUNT + 1, 20),
                createBackMonthBuy(COUNTERPARTY, 50));
        assertResponse(createBackMonthBuy(FIRST_GROUP_ACCOUNT + 2, 1), Reason.GROUP_POSITION_LIMIT);
    }

    @Test
    void reportOfExpiredLotsWaitsForTheFillsThatOpenedThem() {
        var buy = createBuy(FIRST_GROUP_ACCOUNT, 5, "100");
        assertSucceeds(buy);

        Call expiry = exchange.sendRequest(createExpiry("100"));
        exchange.waitUntil(
                "shard 0 has started the settlement",
                () -> exchange.getReferenceData().isExpired(0));
        // The engines trade until shard 1 has acknowledged the settlement.
        exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(1), getMemberShardGroup());
        exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());
        assertResponse(createSell(COUNTERPARTY, 5, "100"), Reason.NONE);
        runForMs(50);
        exchange.getCluster().healFaults();
        exchange.getCluster().blockGroupLink(getEngineGroup(0), getMemberShardGroup());
        exchange.waitUntil(
                "shard 0 has the report",
                () -> !exchange.getLedger(0).getEarlyExpiredLots().isEmpty());
        healFaults();

        assertThat(expiry.getReason()).isEqualTo(Reason.NONE);
        assertThat(describeEvents(buy)).containsExactly("accepted 5", "filled 5");
        assertSucceeds(createBackMonthBuy(FIRST_GROUP_ACCOUNT + 1, 20));
    }

    @Test
    void gatewayRemovesAPositionWhoseFillArrivesAfterTheSettlement() {
        var buy = createBuy(0, 4, "100");
        assertSucceeds(buy);
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        assertResponse(createSell(COUNTERPARTY, 3, "100"), Reason.NONE);
        runForMs(50);
        assertResponse(createExpiry("101"), Reason.NONE);
        healFaults();

        assertThat(describeEvents(buy)).containsExactly("accepted 4", "filled 3", "cancelled 1 expired");
        assertThat(exchange.getGateway(0).getView().copyPositions().getEntryCount(0))
                .isZero();
        assertWithdrawable("1030");
    }

    @Test
    void nextMonthLeadsTheMarksAfterAnExpiry() {
        assertSucceeds(
                createBuy(FIRST_GROUP_ACCOUNT + 1, 10, "100"),
                createSell(COUNTERPARTY, 10, "100"),
                createExpiry("100"));
        assertSucceeds(
                createOrder(FIRST_GROUP_ACCOUNT + 1, 1, Side.BUY, Effect.OPEN, 20, "96"),
                createOrder(COUNTERPARTY, 1, Side.SELL, Effect.OPEN, 20, "96"));
        runForMs(300);

        // The mark of a month that is not the lead would follow only after 1 s.
        assertThat(exchange.getLedger(0).getMark(1)).isEqualTo(Prices.parse("96"));
    }

    private SimulatedRequest createBackMonthBuy(int account, long quantity) {
        return createOrder(account, 1, Side.BUY, Effect.OPEN, quantity, "100");
    }

    private SimulatedRequest createExpiry(String finalPrice) {
        return createCommand(createSettlement("C0", finalPrice));
    }

    private static Command createSettlement(String contract, String finalPrice) {
        return new Command.Settle(
                null, List.of(), null, null, List.of(new Command.Expiry(contract, Prices.parse(finalPrice))));
    }
}
