package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B514: order ids may start again after a settlement. */
class OrderIdTest extends ScriptedTest {
    @BeforeEach
    void enableSnapshotChecks() {
        exchange.enableSnapshotChecks();
    }

    @Test
    void idsStartAgainAfterASettlementAndThenIncrease() {
        assertSucceeds(createBid(1_000), createBid(Long.MAX_VALUE));
        assertDuplicate(1_001, Long.MAX_VALUE);

        assertSucceeds(createSettlement(), createBid(1_000));

        assertDuplicate(1_000, 1_000);
        assertResponse(createBid(0), Reason.INVALID_ORDER_ID);
        assertSucceeds(createCancel(createBid(1_000)));
        assertDuplicate(999, 1_000);
    }

    @Test
    void idsThatContinueAfterASettlementCannotStartAgainOnThatDay() {
        assertSucceeds(createBid(5), createSettlement(), createBid(6), createCancel(createBid(6)));

        assertDuplicate(1, 6);
    }

    @Test
    void idsStartAgainOnlyOnceTheOrdersOfTheEarlierDayHaveEnded() {
        assertSucceeds(createBid(5));
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        assertResponse(createSettlement(), Reason.NONE);

        assertDuplicate(5, 5);
        healFaults();

        assertSucceeds(createBid(5));
        assertThat(describeEvents(createBid(5)))
                .containsExactly("accepted 1", "rejected 1 duplicate_order_id", "cancelled 1 expired", "accepted 1");
    }

    /** B630: the rejected order of the earlier day has a higher id than the orders of the new day. */
    @Test
    void orderThatIsUndecidedAtASettlementLetsNoIdRepeatOnTheNextDay() {
        assertSucceeds(createDeposit("1000000"), createBuy(1, 20, "99"), createBid(5));
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        Call undecided = exchange.sendRequest(createBid(100, /* quantity= */ 40));
        runForMs(100);
        assertResponse(createSettlement(), Reason.NONE);
        assertThat(exchange.getEvents()).noneMatch(event -> event.orderId() == 100);
        healFaults();
        assertThat(undecided.getReason()).isEqualTo(Reason.MEMBER_POSITION_LIMIT);

        assertSucceeds(createBid(6), createCancel(createBid(6)));

        assertDuplicate(6, 6);
    }

    private void assertDuplicate(long orderId, long expectedHighestId) {
        assertResponse(createBid(orderId), Reason.DUPLICATE_ORDER_ID);
        assertThat(exchange.getEvents()).last().returns(expectedHighestId, AuditedEvent::tradeId);
    }

    private SimulatedRequest createSettlement() {
        return createCommand(Command.Settle.createAtMarks());
    }

    private static SimulatedRequest.NewOrder createBid(long orderId) {
        return createBid(orderId, /* quantity= */ 1);
    }

    private static SimulatedRequest.NewOrder createBid(long orderId, long quantity) {
        return new SimulatedRequest.NewOrder(
                0, orderId, 0, Side.BUY, Effect.OPEN, quantity, Prices.parse("99"), TimeInForce.DAY);
    }
}
