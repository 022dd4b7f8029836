package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B503: a lower position limit or maximum order size binds the orders that are already live. */
class LoweredLimitTest extends ScriptedTest {
    private static final String CANCEL_FOR_MEMBER_LIMIT = "cancelled %d member_position_limit";

    @BeforeEach
    void fundMember() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createDeposit("1000000"));
    }

    @Test
    void bidBeyondTheNewLimitNeitherFillsNorIsRepriced() {
        var bid = createBuy(0, 40, "100");
        assertSucceeds(bid);

        assertResponse(createMemberLimit(10), Reason.NONE);

        assertResponse(createReplace(bid, 40, "101"), Reason.UNKNOWN_ORDER);
        assertSucceeds(createSell(COUNTERPARTY, 40, "100"));
        assertThat(describeEvents(bid)).contains(CANCEL_FOR_MEMBER_LIMIT.formatted(40));
        assertThat(exchange.getLedger(0).getLots(0, 0, true)).isZero();
    }

    @Test
    void newestOrdersOfAllGatewaysAreCancelledUntilTheRestFitsBesideThePosition() {
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(0, 5, "100"));
        var close = createClosingSell(0, 5, "120");
        var otherSide = createSell(1, 20, "130");
        List<SimulatedRequest.NewOrder> bids =
                List.of(createBuy(2, 12, "90"), createBuy(0, 3, "91"), createBuy(1, 1, "92"), createBuy(2, 9, "89"));
        assertSucceeds(close, otherSide);
        bids.forEach(this::assertSucceeds);

        assertSucceeds(createMemberLimit(20));

        assertThat(bids).map(this::isCancelled).containsExactly(false, false, true, true);
        assertThat(List.of(close, otherSide)).noneMatch(this::isCancelled);
        assertResponse(createBuy(1, 1, "90"), Reason.MEMBER_POSITION_LIMIT);
    }

    @Test
    void positionBeyondTheNewLimitLeavesOnlyTheCloses() {
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(0, 5, "100"));
        var close = createClosingSell(0, 5, "120");
        var bid = createBuy(1, 1, "90");

        assertSucceeds(close, bid, createMemberLimit(2));

        assertThat(List.of(close, bid)).map(this::isCancelled).containsExactly(false, true);
    }

    @Test
    void groupLimitBindsOrdersOfSeveralMembersOnSeveralEngines() {
        List<SimulatedRequest.NewOrder> bids = List.of(
                createOrder(FIRST_GROUP_ACCOUNT, 0, Side.BUY, Effect.OPEN, 6, "90"),
                createOrder(FIRST_GROUP_ACCOUNT + 1, 1, Side.BUY, Effect.OPEN, 4, "90"),
                createOrder(FIRST_GROUP_ACCOUNT + 2, 1, Side.BUY, Effect.OPEN, 5, "90"));
        bids.forEach(this::assertSucceeds);

        assertSucceeds(createCommand(new Command.SetPositionLimit(Scope.GROUP, null, "P", 10)));

        assertThat(bids).map(this::isCancelled).containsExactly(false, false, true);
        assertThat(describeEvents(bids.get(2))).contains("cancelled 5 group_position_limit");
    }

    @Test
    void limitThatOnlyIdleSlicesExceedCancelsNothing() {
        var bid = createBuy(0, 10, "90");

        assertSucceeds(bid, createMemberLimit(10));

        assertThat(isCancelled(bid)).isFalse();
    }

    @Test
    void limitCompletesOnlyAfterTheCancelOfAnOrderInTransit() {
        exchange.getCluster().blockGroupLink(0, getEngineGroup(0));
        var bid = createBuy(0, 2, "90");
        assertResponse(bid, Reason.NONE);

        Call command = exchange.sendRequest(createMemberLimit(1));
        runForMs(2_000);
        assertThat(command.isAnswered()).isFalse();
        healFaults();

        assertThat(command.getReason()).isEqualTo(Reason.NONE);
        assertThat(describeEvents(bid)).contains(CANCEL_FOR_MEMBER_LIMIT.formatted(2));
    }

    /** The random simulation requires no completion during such a cut. */
    @Test
    void limitDoesNotWaitForACutOffGatewayWhoseOrdersFit() {
        var fitting = createBuy(0, 5, "90");
        var excess = createBuy(1, 20, "90");
        assertSucceeds(fitting, excess);
        exchange.getCluster().blockGroupLink(0, getEngineGroup(0));
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);

        assertResponse(createMemberLimit(10), Reason.NONE);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(1);
        assertThat(isCancelled(excess)).isTrue();
    }

    @Test
    void cancelsOfManyOrdersTakeSeveralSteps() {
        assertSucceeds(createMemberLimit(3_000));
        Stream.generate(() -> createBuy(0, 1, "90")).limit(3_000).forEach(exchange::sendRequest);
        exchange.waitUntilQuiescent();
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(3_000);

        assertResponse(createMemberLimit(7), Reason.NONE);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(7);
    }

    @Test
    void maximumOrderSizeCancelsTheOrdersWithMoreOpenLots() {
        var mostlyFilled = createBuy(0, 20, "100");
        var oversized = createBuy(1, 6, "90");
        var fitting = createBuy(1, 5, "90");
        assertSucceeds(mostlyFilled, oversized, fitting, createSell(COUNTERPARTY, 15, "100"));

        assertResponse(createCommand(new Command.SetMaxOrderQuantity("P", 5)), Reason.NONE);

        assertThat(describeEvents(oversized)).contains("cancelled 6 max_order_size");
        assertThat(List.of(mostlyFilled, fitting)).noneMatch(this::isCancelled);
    }

    @Test
    void maximumOrderSizeBindsAnOrderOnAnEngineThatItsGatewayCannotReach() {
        assertSucceeds(createBuy(0, 6, "90"));
        exchange.getCluster().blockGroupLink(0, getEngineGroup(0));

        assertResponse(createCommand(new Command.SetMaxOrderQuantity("P", 5)), Reason.NONE);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
    }

    private SimulatedRequest createMemberLimit(long lots) {
        return createCommand(new Command.SetPositionLimit(Scope.MEMBER, "M0", "P", lots));
    }

    private boolean isCancelled(SimulatedRequest.NewOrder order) {
        return describeEvents(order).stream().anyMatch(event -> event.startsWith("cancelled"));
    }
}
