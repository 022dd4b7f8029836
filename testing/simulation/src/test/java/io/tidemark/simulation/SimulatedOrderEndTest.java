package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every way in which an order ends leaves nothing frozen. */
class SimulatedOrderEndTest extends ScriptedTest {
    @Test
    void cancelReleasesWholeFreeze() {
        var order = createBuy(0, 4, "100");
        assertSucceeds(order);
        assertFunds("400", "0");

        assertSucceeds(createCancel(order));
        assertThat(describeEvents(order)).containsExactly("accepted 4", "cancelled 4 cancel_requested");
        assertWithdrawable("1000");
    }

    @Test
    void fillAtBetterPriceReleasesDifference() {
        assertSucceeds(createSell(COUNTERPARTY, 4, "100"), createBuy(0, 4, "105"));

        assertFunds("0", "400");
        assertWithdrawable("600");
    }

    @Test
    void cancelAfterPartialFillReleasesRemainder() {
        var order = createBuy(0, 5, "100");
        assertSucceeds(order, createSell(COUNTERPARTY, 2, "100"));
        assertFunds("300", "200");

        assertSucceeds(createCancel(order));
        assertWithdrawable("800");
    }

    @ParameterizedTest
    @ValueSource(longs = {100 * Prices.ONE, Messages.NO_PRICE})
    void unfilledPartOfImmediateOrderIsCancelled(long price) {
        var order = createImmediateBuy(0, 5, price);
        assertSucceeds(createSell(COUNTERPARTY, 2, "100"), order);

        assertThat(describeEvents(order)).containsExactly("accepted 5", "filled 2", "cancelled 3 ioc_unfilled");
        assertWithdrawable("800");
    }

    @Test
    void engineSliceCoversFillAboveFreeze() {
        assertSucceeds(createBuy(COUNTERPARTY, 8, "120"), createSell(0, 8, "100"), createMark("120"));

        assertFunds("0", "960");
        assertWithdrawable("40");
    }

    @Test
    void orderIsCancelledWhenMemberCannotCoverFillAboveFreeze() {
        var order = createSell(0, 9, "100");
        assertSucceeds(createBuy(COUNTERPARTY, 9, "120"), order);

        assertThat(describeEvents(order)).containsExactly("accepted 9", "cancelled 9 insufficient_funds");
        assertWithdrawable("1000");
    }

    @Test
    void orderIsCancelledWhenTopUpDoesNotArriveInTime() {
        assertSucceeds(createBuy(COUNTERPARTY, 6, "150"));
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), getEngineGroup(0));
        var order = createSell(0, 6, "100");
        assertResponse(order, Reason.NONE);
        runForMs(800);
        healFaults();

        assertThat(describeEvents(order)).containsExactly("accepted 6", "cancelled 6 credit_unavailable");
        assertWithdrawable("1000");
    }

    @Test
    void shortfallCancelsNewestOrderFirst() {
        assertSucceeds(createSell(COUNTERPARTY, 4, "100"), createBuy(0, 4, "100"));
        var older = createBuy(1, 3, "80");
        var newer = createBuy(1, 3, "80");
        assertSucceeds(older, newer, createMark("95"));
        runForMs(250);

        assertThat(describeEvents(older)).containsExactly("accepted 3");
        assertThat(describeEvents(newer)).containsExactly("accepted 3", "cancelled 3 shortfall");
        assertFunds("300", "380");
        assertWithdrawable("120");
    }

    @Test
    void killSwitchCancelsLiveOrders() {
        var order = createBuy(0, 4, "100");
        assertSucceeds(order, createCommand(new Command.SetKillSwitch(Scope.MEMBER, "M0", true)));

        assertThat(describeEvents(order)).containsExactly("accepted 4", "cancelled 4 kill_switch");
        assertWithdrawable("1000");
    }

    @Test
    void settlementExpiresDayOrders() {
        var order = createBuy(0, 4, "100");
        assertSucceeds(order, createCommand(new Command.Settle(List.of())));

        assertThat(describeEvents(order)).containsExactly("accepted 4", "cancelled 4 expired");
        assertWithdrawable("1000");
    }
}
