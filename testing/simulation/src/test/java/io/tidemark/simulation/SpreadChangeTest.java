package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Account 0 has a gross margin of $20,000, which its member's equity equals. A spread at 80% frees $16,000. */
class SpreadChangeTest extends HedgedAccountTest {
    private static final Command.SpreadLegs LEGS = new Command.SpreadLegs("P", 100, "Q", 1);

    SpreadChangeTest() {
        super("20000", positions -> positions.add(0, X1, 100, 0).add(0, Y, 0, 1));
    }

    @BeforeEach
    void addSpread() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createCommand(new Command.AddListings(
                List.of(), List.of(), List.of(new Command.NewSpread("P", 100, "Q", 1, 8_000)))));
    }

    @Test
    void changeAndRemovalTakeTheCreditBack() {
        assertSucceeds(createCommand(new Command.SetSpread(new Command.SpreadLegs("Q", 1, "P", 100), 5_000)));
        assertFunds("0", "10000");
        assertThat(listSpreads()).containsExactly(new ExchangeInfo.SpreadInfo(1, "P", 100, "Q", 1, 5_000));

        assertSucceeds(createCommand(new Command.RemoveSpread(LEGS)));

        assertFunds("0", "20000");
        assertThat(listSpreads()).isEmpty();
    }

    @Test
    void removalBeyondTheFundsCausesAMarginCall() {
        assertWithdrawable("16000");

        assertSucceeds(createCommand(new Command.RemoveSpread(LEGS)));

        assertThat(exchange.getLedgerFunds(MEMBER).marginCall()).isEqualTo(16_000_00);
    }

    @Test
    void restingCloseReservesTheNewCredit() {
        var close = createClose(X1, Side.SELL, 100, "101");
        assertSucceeds(close, createCommand(new Command.SetSpread(LEGS, 5_000)));
        assertFunds("10000", "10000");

        assertSucceeds(createCommand(new Command.SetSpread(LEGS, 9_000)));

        assertFunds("18000", "2000");
        assertThat(describeEvents(close)).containsExactly("accepted 100");
    }

    @Test
    void creditOfAnIntermediateVersionStaysBlockedUntilTheGatewayIsCurrent() {
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        exchange.sendRequest(createCommand(new Command.SetSpread(LEGS, 0)));
        runForMs(200);
        Call restoration = exchange.sendRequest(createCommand(new Command.SetSpread(LEGS, 8_000)));
        runForMs(300);

        assertThat(exchange.getLedgerFunds(MEMBER).requirement()).isEqualTo(4_000_00);
        assertThat(exchange.getPool(ResourceIds.getFunds(MEMBER)).getBlocked()).isEqualTo(16_000_00);
        healFaults();

        assertThat(restoration.getReason()).isEqualTo(Reason.NONE);
        assertWithdrawable("16000");
    }

    @Test
    void calendarChargeAppliesToOffsettingMonths() {
        assertSucceeds(
                createCommand(new Command.RemoveSpread(LEGS)),
                createDeposit("10000"),
                createCounterOrder(X2, Side.BUY, 100, "100"),
                createOrder(0, X2, Side.SELL, Effect.OPEN, 100, "100"));
        assertFunds("0", "10000");

        assertSucceeds(createCommand(new Command.SetCalendarCharge("P", 30_00)));
        assertFunds("0", "13000");
        assertSucceeds(createCommand(new Command.SetCalendarCharge("P", 10_00)));

        assertWithdrawable("19000");
    }

    @Test
    void badInputNamesItsCause() {
        assertRejected(
                new Command.RemoveSpread(new Command.SpreadLegs("P", 3, "Q", 2)), "there is no spread of 3 P and 2 Q");
        assertRejected(new Command.RemoveSpread(new Command.SpreadLegs("P", 1, "Z", 1)), "unknown product 'Z'");
        assertRejected(new Command.SetSpread(LEGS, 10_001), "credit_rate");
        assertRejected(new Command.SetCalendarCharge("P", -1), "calendar_charge");
    }

    private List<ExchangeInfo.SpreadInfo> listSpreads() {
        return exchange.getLedger(0)
                .listSpreads(new LedgerRequest.ListSpreads(Page.Cursor.START))
                .rows();
    }
}
