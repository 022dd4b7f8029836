package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Test;

/** The counterparty's two gateways and the two engines each start with 12 of its 50 lots. */
class EngineSliceTest extends ScriptedTest {
    private static final long LONG_LIMIT = ResourceIds.getMemberLimit(1, 0, true);

    @Test
    void orderThatMissesAtItsGatewayNeedsNoLedger() {
        assertSucceeds(createBuy(COUNTERPARTY, 12, "100"));
        pauseGroup(getCounterpartyShardGroup());

        assertResponse(createBuy(COUNTERPARTY, 12, "100"), Reason.NONE);
    }

    @Test
    void orderThatWaitsAtItsEngineDelaysOnlyTheTradesOfItsAccount() {
        assertSucceeds(createSell(0, 2, "100"));
        pauseGroup(getCounterpartyShardGroup());
        SimulatedRequest.NewOrder waiting = createBuy(COUNTERPARTY, 30, "99");
        SimulatedRequest.NewOrder later = createBuy(COUNTERPARTY, 1, "100");
        SimulatedRequest.NewOrder ofOtherAccount = createBuy(COUNTERPARTY_ON_GATEWAY_0, 1, "100");

        sendRequests(waiting, later, ofOtherAccount);

        assertThat(describeEvents(waiting)).isEmpty();
        assertThat(describeEvents(later)).containsExactly("accepted 1");
        assertThat(describeEvents(ofOtherAccount)).containsExactly("accepted 1", "filled 1");
        healFaults();
        assertThat(describeEvents(waiting)).containsExactly("accepted 30");
        assertThat(describeEvents(later)).containsExactly("accepted 1", "filled 1");
    }

    @Test
    void offerDoesNotTradeWithABidWhoseReplaceWaitsForLots() {
        SimulatedRequest.NewOrder bid = createBuy(COUNTERPARTY, 5, "99");
        SimulatedRequest.NewOrder offer = createSell(COUNTERPARTY, 5, "101");
        assertSucceeds(bid, offer);
        SimulatedRequest.NewOrder newOffer = createSell(COUNTERPARTY, 1, "99");

        sendRequests(createReplace(bid, 50, "97"), createReplace(offer, 5, "99"), newOffer);
        exchange.waitUntilQuiescent();

        assertThat(describeEvents(bid)).containsExactly("accepted 5", "replaced 50");
        assertSucceeds(createBuy(0, 6, "99"));
        assertThat(describeEvents(offer)).containsExactly("accepted 5", "replaced 5", "filled 5");
        assertThat(describeEvents(newOffer)).containsExactly("accepted 1", "filled 1");
    }

    @Test
    void offerDoesNotTradeWithABidWhoseReplaceWaitsForFunds() {
        SimulatedRequest.NewOrder bid = createBuy(0, 1, "99");
        SimulatedRequest.NewOrder offer = createSell(0, 1, "101");
        assertSucceeds(bid, offer);

        sendRequests(createReplace(bid, 8, "97"), createReplace(offer, 1, "99"));
        exchange.waitUntilQuiescent();

        assertThat(describeEvents(bid)).containsExactly("accepted 1", "replaced 8");
        assertThat(describeEvents(offer)).containsExactly("accepted 1", "replaced 1");
    }

    @Test
    void cancelOfAWaitingOrderReleasesTheOrdersBehindIt() {
        assertSucceeds(createSell(0, 1, "100"));
        pauseGroup(getCounterpartyShardGroup());
        SimulatedRequest.NewOrder waiting = createBuy(COUNTERPARTY, 30, "99");
        SimulatedRequest.NewOrder cancelled = createBuy(COUNTERPARTY, 1, "100");
        SimulatedRequest.NewOrder later = createBuy(COUNTERPARTY, 1, "100");

        sendRequests(waiting, cancelled, later, createCancel(cancelled), createCancel(waiting));

        assertThat(describeEvents(cancelled)).containsExactly("accepted 1", "cancelled 1 cancel_requested");
        assertThat(describeEvents(later)).containsExactly("accepted 1", "filled 1");
    }

    @Test
    void orderThatIsCancelledWhileItWaitsIsRejectedAndHoldsNothing() {
        pauseGroup(getCounterpartyShardGroup());
        SimulatedRequest.NewOrder waiting = createBuy(COUNTERPARTY, 30, "100");
        exchange.sendRequest(waiting);
        assertResponse(createCancel(waiting), Reason.UNKNOWN_ORDER);
        healFaults();

        assertThat(describeEvents(waiting)).startsWith("rejected 30 cancel_requested");
        assertSucceeds(createOrder(COUNTERPARTY_ON_GATEWAY_0, 1, Side.BUY, Effect.OPEN, 50, "100"));
    }

    @Test
    void lotsOfACancelAreUsableAtOnceAfterADenial() {
        SimulatedRequest.NewOrder resting = createBuy(COUNTERPARTY, 10, "100");
        assertSucceeds(resting, createBuy(COUNTERPARTY, 40, "100"));
        assertResponse(createOrder(COUNTERPARTY, 1, Side.BUY, Effect.OPEN, 1, "100"), Reason.MEMBER_POSITION_LIMIT);

        assertResponse(createCancel(resting), Reason.NONE);

        assertResponse(createOrder(COUNTERPARTY, 1, Side.BUY, Effect.OPEN, 10, "100"), Reason.NONE);
    }

    @Test
    void fenceKeepsTheLotsThatAnEngineCoveredExact() {
        assertSucceeds(createBuy(COUNTERPARTY_ON_GATEWAY_0, 20, "100"), createSell(1, 5, "100"));
        pauseGroup(0);
        runForMs(15_000);

        assertThat(exchange.getPool(LONG_LIMIT).getSettled()).isEqualTo(5);
        assertResponse(createBuy(COUNTERPARTY, 46, "100"), Reason.MEMBER_POSITION_LIMIT);
        assertResponse(createBuy(COUNTERPARTY, 45, "100"), Reason.NONE);
    }

    @Test
    void stoppedEngineKeepsOnlyItsOwnSlice() {
        pauseGroup(getEngineGroup(1));

        assertResponse(createBuy(COUNTERPARTY, 38, "100"), Reason.NONE);
        assertResponse(createBuy(COUNTERPARTY, 1, "100"), Reason.CREDIT_UNAVAILABLE);
    }

    private void sendRequests(SimulatedRequest... requests) {
        for (SimulatedRequest request : requests) {
            exchange.sendRequest(request);
        }
        runForMs(20);
    }

    private void pauseGroup(int group) {
        exchange.getCluster().getGroupNodes(group).forEach(node -> node.pauseProcess());
    }

    private int getCounterpartyShardGroup() {
        return exchange.getLayout().getShardGroup(exchange.getLayout().getOwnerShard(1));
    }
}
