package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * B784. A close of the short leg has reserved all of the member's 10,000. Its fill leaves 100 long lots, which the shard knows and
 * the gateway does not confirm. Their margin rises to 12,000, so a deposit of 3,000 makes only 1,000 available.
 */
class UndoneHedgeTest extends HedgedAccountTest {
    private static final Duration BINDING_TIME = Duration.ofSeconds(2);

    UndoneHedgeTest() {
        super("10000", positions -> positions.add(0, X1, 100, 0).add(0, X2, 0, 100));
    }

    @BeforeEach
    void sendClose() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createClose(X2, Side.BUY, 100, "100"));
        assertFunds("10000", "0");
    }

    @Test
    void higherMarksAfterTheFillFreeNoCredit() {
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        fillClose();

        exchange.sendRequest(createCommand(new Command.SetProductMark("X1", Prices.parse("120"))));

        assertOnlyTheRestIsAvailable();
    }

    @Test
    void higherMarginRateAfterTheFillFreesNoCredit() {
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        fillClose();

        raiseMarginRate();

        assertOnlyTheRestIsAvailable();
    }

    @Test
    void fillAfterAHigherMarginRateFreesNoCredit() {
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        exchange.getCluster().blockGroupLink(0, getEngineGroup(1));
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        raiseMarginRate();
        runForMs(500);

        fillClose();

        assertOnlyTheRestIsAvailable();
    }

    @Test
    void fillThatTheGatewayLacksFreesNoCreditAtAHigherMarginRate() {
        exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
        fillClose();

        raiseMarginRate();

        assertOnlyTheRestIsAvailable();
    }

    /** The charge of 10,000 made the close neutral, and its removal adds that much credit. */
    @Test
    void lowerCalendarChargeAfterTheFillFreesNoCredit() {
        assertSucceeds(createCommand(new Command.SetCalendarCharge("P", 100_00)));
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        fillClose();

        exchange.sendRequest(createCommand(new Command.SetCalendarCharge("P", 0)));
        exchange.runFor(BINDING_TIME);

        assertThat(exchange.executeRequest(createOrder(1, X1, Side.BUY, Effect.OPEN, 1, "100")))
                .isIn(Reason.INSUFFICIENT_FUNDS, Reason.CREDIT_UNAVAILABLE);
    }

    @Test
    void constantMarksLeaveEveryCentUsable() {
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        fillClose();
        exchange.runFor(BINDING_TIME);

        assertResponse(createDeposit("3000"), Reason.NONE);

        assertResponse(createOrder(1, X1, Side.BUY, Effect.OPEN, 30, "100"), Reason.NONE);
    }

    private void raiseMarginRate() {
        exchange.sendRequest(createCommand(new Command.SetMarginRate("P", 1_200)));
    }

    private void fillClose() {
        assertResponse(createCounterOrder(X2, Side.SELL, 100, "100"), Reason.NONE);
        runForMs(20);
        assertThat(countFilledLots(COUNTERPARTY)).isEqualTo(100);
    }

    private void assertOnlyTheRestIsAvailable() {
        exchange.runFor(BINDING_TIME);
        assertResponse(createDeposit("3000"), Reason.NONE);

        assertThat(exchange.executeRequest(createOrder(1, X1, Side.BUY, Effect.OPEN, 20, "100")))
                .isIn(Reason.INSUFFICIENT_FUNDS, Reason.CREDIT_UNAVAILABLE);
        healFaults();
        assertResponse(createOrder(1, X1, Side.BUY, Effect.OPEN, 8, "100"), Reason.NONE);
    }
}
