package io.tidemark.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedTransferTest extends ScriptedTest {
    @Test
    void depositIsUsableAtGatewaysThatHaveJustRejected() {
        assertSucceeds(createBuy(0, 10, "100"));
        for (int gateway = 0; gateway < 3; gateway++) {
            assertResponse(createBuy(gateway, 1, "100"), Reason.INSUFFICIENT_FUNDS);
        }

        exchange.sendRequest(createDeposit("300"));
        runForMs(10);
        assertSucceeds(createBuy(0, 1, "100"), createBuy(1, 1, "100"), createBuy(2, 1, "100"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 2000})
    void depositAppliesOnceAndIsUsableWithinOneSecondAcrossLedgerFailover(int powerLossDelayUs) {
        assertSucceeds(createBuy(0, 10, "100"));
        assertResponse(createBuy(1, 1, "100"), Reason.INSUFFICIENT_FUNDS);

        exchange.sendRequest(createDeposit("100"));
        exchange.runFor(Duration.ofNanos(MICROSECONDS.toNanos(powerLossDelayUs)));
        exchange.getCluster().findLeader(getMemberShardGroup()).orElseThrow().losePower();
        runForMs(950);
        assertResponse(createBuy(1, 1, "100"), Reason.NONE);
        assertResponse(createBuy(1, 1, "100"), Reason.INSUFFICIENT_FUNDS);
    }

    /** Group 2 is a gateway, and group 4 the engine of another contract. */
    @ParameterizedTest
    @CsvSource({"2, 20", "4, 20", "2, 5", "4, 5", "2, 1", "4, 1"})
    void wholeDepositIsUsableWhileAnotherHolderIsDown(int lostGroup, int orderQuantity) {
        for (int lot = 0; lot < 10; lot++) {
            assertSucceeds(createBuy(0, 1, "100"));
        }
        for (int gateway = 0; gateway < 3; gateway++) {
            assertResponse(createBuy(gateway, 1, "100"), Reason.INSUFFICIENT_FUNDS);
        }
        runForMs(1000);
        exchange.getCluster().getGroupNodes(lostGroup).forEach(SimulatedNode::losePower);

        assertResponse(createDeposit("2000"), Reason.NONE);
        runForMs(100);
        for (int lotCount = 0; lotCount < 20; lotCount += orderQuantity) {
            assertResponse(createBuy(0, orderQuantity, "100"), Reason.NONE);
        }
    }

    @Test
    void retriedWithdrawalAppliesOnce() {
        SimulatedRequest withdrawal = createWithdrawal("300");
        exchange.sendRequest(withdrawal);
        runForMs(1);
        exchange.getCluster().findLeader(getMemberShardGroup()).orElseThrow().crashProcess();
        assertSucceeds(withdrawal, withdrawal);

        assertWithdrawable("700");
    }

    @Test
    void withdrawalCannotTakeFrozenMargin() {
        assertSucceeds(createBuy(1, 4, "100"));

        assertResponse(createWithdrawal("600.01"), Reason.INSUFFICIENT_FUNDS);
        assertWithdrawable("600");
    }

    @Test
    void withdrawalAndOrderNeverBothGetSameMoney() {
        List<Call> calls =
                List.of(exchange.sendRequest(createWithdrawal("600")), exchange.sendRequest(createBuy(0, 6, "100")));
        exchange.waitUntilQuiescent();

        assertThat(calls).extracting(Call::getReason).containsExactlyInAnyOrder(Reason.NONE, Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void withdrawalWaitsForUnreachableGatewayEvenIfPoolCoversIt() {
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        Call withdrawal = exchange.sendRequest(createWithdrawal("1"));
        runForMs(5000);
        assertThat(withdrawal.isAnswered()).isFalse();

        healFaults();
        assertThat(withdrawal.getReason()).isEqualTo(Reason.NONE);
    }

    @Test
    void withdrawalTimesOutWhileEngineIsUnreachable() {
        exchange.getCluster().getGroupNodes(getEngineGroup(1)).forEach(SimulatedNode::losePower);
        assertResponse(createWithdrawal("1"), Reason.CREDIT_UNAVAILABLE);

        healFaults();
        assertWithdrawable("1000");
    }
}
