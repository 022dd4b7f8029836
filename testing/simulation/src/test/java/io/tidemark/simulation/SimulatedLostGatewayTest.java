package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Gateway 0 is lost while it has an order for 5 lots. Two of them fill in its absence. */
class SimulatedLostGatewayTest extends ScriptedTest {
    enum Loss {
        CRASH,
        POWER_LOSS,
        PAUSE,
        PARTITION,
        CANNOT_SEND,
        CANNOT_RECEIVE,
        CUT_OFF_FROM_MEMBER_SHARD,
        CUT_OFF_FROM_OTHER_SHARD
    }

    private final SimulatedRequest.NewOrder order = createBuy(0, 5, "100");

    @ParameterizedTest
    @EnumSource
    void exactlyUnspentCreditIsUsableElsewhereWithinOneSecondOfFence(Loss loss) {
        loseGateway(loss);
        runForMs(7000);
        assertThat(exchange.executeRequest(createBuy(1, 6, "90")))
                .isIn(Reason.CREDIT_UNAVAILABLE, Reason.INSUFFICIENT_FUNDS);

        waitForFence();
        runForMs(950);
        assertResponse(createBuy(1, 8, "90"), Reason.NONE);
        assertResponse(createBuy(1, 1, "90"), Reason.INSUFFICIENT_FUNDS);

        healFaults();
        runForMs(1000);
        assertThat(describeEvents(order)).containsExactly("accepted 5", "filled 2", "cancelled 3 gateway_fenced");
        assertResponse(createBuy(0, 1, "90"), Reason.INSUFFICIENT_FUNDS);
        assertFunds("800", "200");
        assertSucceeds(createDeposit("100"), createBuy(0, 1, "90"));
    }

    @Test
    void amountInDoubtIsVisibleUntilReclaim() {
        loseGateway(Loss.PARTITION);
        runForMs(7000);
        long unspentCents = exchange.getGateway(0).getView().getIdleFunds(MEMBER) + Money.parse("300");
        assertThat(getAmountInDoubt()).isEqualTo(unspentCents);

        waitForFence();
        runForMs(1000);
        assertThat(getAmountInDoubt()).isZero();
    }

    @Test
    void withdrawalIsAcknowledgedOnlyAfterReclaim() {
        loseGateway(Loss.CRASH);
        Call withdrawal = exchange.sendRequest(createWithdrawal("800"));
        waitForFence();
        assertThat(withdrawal.isAnswered()).isFalse();

        runForMs(1000);
        assertThat(withdrawal.getReason()).isEqualTo(Reason.NONE);
    }

    @Test
    void reclaimWaitsForBarrierOfEveryEngine() {
        loseGateway(Loss.CRASH);
        List<SimulatedNode<StateMachine>> otherEngine = exchange.getCluster().getGroupNodes(getEngineGroup(1));
        otherEngine.forEach(SimulatedNode::pauseProcess);
        exchange.runFor(Duration.ofMinutes(5));
        assertThat(exchange.getPool(ResourceIds.getFunds(MEMBER)).getOutstanding(0))
                .isGreaterThanOrEqualTo(Money.parse("300"));

        otherEngine.forEach(SimulatedNode::resumeProcess);
        assertWithdrawable("800");
    }

    @Test
    void gatewayWithExpiredLeaseAcceptsOnlyClosesAndCancels() {
        loseGateway(Loss.CUT_OFF_FROM_MEMBER_SHARD);
        runForMs(6000);

        assertResponse(createCancel(order), Reason.NONE);
        assertResponse(createBuy(0, 1, "90"), Reason.CREDIT_UNAVAILABLE);
        assertResponse(createClosingSell(0, 2, "110"), Reason.NONE);
    }

    @Test
    void resumedGatewayDoesNotSpendReclaimedSlice() {
        loseGateway(Loss.PAUSE);
        assertResponse(createWithdrawal("800"), Reason.NONE);
        Call queuedOrder = exchange.sendRequest(createBuy(0, 1, "50"));
        healFaults();

        assertThat(queuedOrder.getReason()).isIn(Reason.CREDIT_UNAVAILABLE, Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void lossOfOneReplicaCausesNoFence() {
        assertSucceeds(order);
        exchange.getCluster().findLeader(0).orElseThrow().losePower();
        exchange.runFor(Duration.ofMinutes(1));

        assertSucceeds(createSell(COUNTERPARTY, 5, "100"));
        assertThat(describeEvents(order)).containsExactly("accepted 5", "filled 5");
    }

    private void loseGateway(Loss loss) {
        assertSucceeds(order);
        SimulatedCluster<StateMachine> cluster = exchange.getCluster();
        IntStream otherGroups = IntStream.range(1, cluster.getGroupCount());
        switch (loss) {
            case CRASH -> cluster.getGroupNodes(0).forEach(SimulatedNode::crashProcess);
            case POWER_LOSS -> cluster.getGroupNodes(0).forEach(SimulatedNode::losePower);
            case PAUSE -> cluster.getGroupNodes(0).forEach(SimulatedNode::pauseProcess);
            case PARTITION -> otherGroups.forEach(this::cutOffFrom);
            case CANNOT_SEND -> otherGroups.forEach(group -> cluster.blockGroupLink(0, group));
            case CANNOT_RECEIVE -> otherGroups.forEach(group -> cluster.blockGroupLink(group, 0));
            case CUT_OFF_FROM_MEMBER_SHARD -> cutOffFrom(getMemberShardGroup());
            case CUT_OFF_FROM_OTHER_SHARD -> cutOffFrom(getMemberShardGroup() + 1);
        }
        assertResponse(createSell(COUNTERPARTY, 2, "100"), Reason.NONE);
        runForMs(10);
    }

    private void cutOffFrom(int group) {
        exchange.getCluster().blockGroupLink(0, group);
        exchange.getCluster().blockGroupLink(group, 0);
    }

    private void waitForFence() {
        exchange.waitUntil(
                "the fence cancels the order", () -> exchange.getEngine(0).getLiveOrderCount() == 0);
    }

    private long getAmountInDoubt() {
        return exchange.getLedgerFunds(MEMBER).loans().stream()
                .mapToLong(LedgerFunds.Loan::inDoubt)
                .sum();
    }
}
