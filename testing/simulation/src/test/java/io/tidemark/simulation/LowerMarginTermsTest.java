package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.Test;

/** The member's $10,000 equal the requirement of its 100 long lots, which account 0 holds on gateway 0. */
class LowerMarginTermsTest extends HedgedAccountTest {
    LowerMarginTermsTest() {
        super("10000", positions -> positions.add(0, X1, 100, 0));
    }

    @Test
    void freedMarginIsNotLentBeforeTheGatewayOfItsAccountHasTheRate() {
        exchange.enableSnapshotChecks();
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        Call change = sendMarginRate(500);

        assertResponse(createBuy(1, 1, "100"), Reason.INSUFFICIENT_FUNDS);
        assertResponse(createWithdrawal("0.01"), Reason.INSUFFICIENT_FUNDS);
        healFaults();

        assertThat(change.getReason()).isEqualTo(Reason.NONE);
        assertWithdrawable("5000");
    }

    @Test
    void highestRateThatTheGatewayMayHaveCounts() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createDeposit("15000"));
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        sendMarginRate(2_000);
        sendMarginRate(1_000);
        sendMarginRate(500);

        assertResponse(createBuy(1, 101, "100"), Reason.INSUFFICIENT_FUNDS);
        healFaults();

        assertWithdrawable("20000");
    }

    @Test
    void otherGatewayThatLacksTheRateDelaysNothing() {
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 2);
        Call change = sendMarginRate(500);

        assertResponse(createBuy(1, 50, "100"), Reason.NONE);
        assertThat(change.isAnswered()).isFalse();
    }

    @Test
    void closeUnderTheOldRateUsesTheWithheldMargin() {
        assertSucceeds(createCounterOrder(X1, Side.BUY, 50, "90"));
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        sendMarginRate(500);

        assertResponse(createClose(X1, Side.SELL, 50, "90"), Reason.NONE);
        runForMs(300);
        assertResponse(createBuy(1, 1, "100"), Reason.INSUFFICIENT_FUNDS);
        healFaults();

        assertSucceeds(createCommand(new Command.ConfirmMarks(null)));
        assertWithdrawable("2500");
    }

    @Test
    void restingCloseOfAPausedGatewayUsesTheWithheldMargin() {
        assertSucceeds(createClose(X1, Side.SELL, 100, "90"));
        var nodes = exchange.getCluster().getGroupNodes(0);
        nodes.forEach(SimulatedNode::pauseProcess);
        sendMarginRate(500);

        assertResponse(createBuy(1, 1, "100"), Reason.INSUFFICIENT_FUNDS);
        assertResponse(createCounterOrder(X1, Side.BUY, 100, "90"), Reason.NONE);
        runForMs(300);
        assertResponse(createBuy(1, 1, "100"), Reason.INSUFFICIENT_FUNDS);
        nodes.forEach(SimulatedNode::resumeProcess);
        exchange.waitUntilQuiescent();

        assertThat(exchange.getLedgerFunds(MEMBER).markedEquity()).isZero();
        assertFunds("0", "0");
    }

    @Test
    void freezeThatAFillAtTheLowerRateLeavesIsNotSpentBeforeTheGatewayHasTheRate() {
        assertSucceeds(createDeposit("100000"), createBuy(0, 10, "100"));
        long idleCents = exchange.getGateway(0).getView().getIdleFunds(MEMBER);
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        sendMarginRate(500);

        for (int fill = 0; fill < 10; fill++) {
            assertResponse(createCounterOrder(X1, Side.SELL, 1, "100"), Reason.NONE);
            runForMs(20);
        }

        assertThat(exchange.getGateway(0).getView().getIdleFunds(MEMBER))
                .isPositive()
                .isEqualTo(idleCents);
    }

    @Test
    void lostGatewayKeepsNoMarginOnceTheCommandIsComplete() {
        exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::crashProcess);
        Call change = sendMarginRate(500);
        runForMs(15_000);

        assertThat(change.getReason()).isEqualTo(Reason.NONE);
        assertWithdrawable("5000");
    }

    private Call sendMarginRate(long marginRate) {
        Call change = exchange.sendRequest(createCommand(new Command.SetMarginRate("P", marginRate)));
        runForMs(300);
        return change;
    }
}
