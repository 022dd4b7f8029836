package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import org.junit.jupiter.api.Test;

/** Resting orders whose freeze is below the margin of their fill. The withdrawals recall the engine's slice. */
class MarginRateRiseTest extends ScriptedTest {
    @Test
    void fundedOrdersFillInTheirPriority() {
        var first = createBuy(0, 4, "100");
        var second = createBuy(1, 2, "100");
        var sell = createSell(COUNTERPARTY, 6, "100");
        assertSucceeds(first, second, createRateRise(), createWithdrawal("100"), sell);

        assertThat(describeEvents(first)).containsExactly("accepted 4", "filled 4");
        assertThat(describeEvents(second)).containsExactly("accepted 2", "filled 2");
        assertThat(describeEvents(sell)).containsExactly("accepted 6", "filled 4", "filled 2");
        assertFunds("0", "900");
    }

    @Test
    void unfundedOrderIsCancelledAndTheNextOneFills() {
        var unfunded = createBuy(0, 8, "100");
        var funded = createBuy(COUNTERPARTY_ON_GATEWAY_0, 8, "100");
        assertSucceeds(unfunded, funded, createRateRise(), createSell(COUNTERPARTY, 8, "100"));

        assertThat(describeEvents(unfunded)).containsExactly("accepted 8", "cancelled 8 insufficient_funds");
        assertThat(describeEvents(funded)).containsExactly("accepted 8", "filled 8");
        assertWithdrawable("1000");
    }

    @Test
    void incomingOrderCanBeCancelledWhileItWaits() {
        var resting = createBuy(0, 6, "100");
        assertSucceeds(resting, createRateRise(), createWithdrawal("1"));
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), getEngineGroup(0));
        var sell = createSell(COUNTERPARTY, 6, "100");
        assertResponse(sell, Reason.NONE);
        assertResponse(createCancel(sell), Reason.NONE);
        healFaults();

        assertSucceeds(createSell(COUNTERPARTY, 6, "100"));
        assertThat(describeEvents(resting)).containsExactly("accepted 6", "filled 6");
    }

    @Test
    void silentLedgerCancelsTheRestingOrderAndNotTheIncomingOne() {
        var resting = createBuy(0, 6, "100");
        assertSucceeds(resting, createRateRise(), createWithdrawal("1"));
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), getEngineGroup(0));
        var sell = createSell(COUNTERPARTY, 6, "100");
        assertResponse(sell, Reason.NONE);
        runForMs(1_000);
        healFaults();

        assertThat(describeEvents(resting)).containsExactly("accepted 6", "cancelled 6 credit_unavailable");
        assertThat(describeEvents(sell)).containsExactly("accepted 6");
    }

    private SimulatedRequest createRateRise() {
        return createCommand(new Command.SetMarginRate("P", 1_500));
    }
}
