package io.tidemark.ledger.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.ledger.state.TransferRequest;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransferTest {
    private static final int SMALL = 0;

    private final TestExchange exchange = TestExchange.createDefault();
    private final TestCluster cluster = exchange.cluster;

    @Test
    void retriedTransferMovesMoneyOnceAndReturnsTheFirstResult() {
        assertThat(transferFunds(1, TransferType.WITHDRAW, 1_500_00)).containsExactly(Reason.INSUFFICIENT_FUNDS);
        assertThat(transferFunds(2, TransferType.DEPOSIT, 900_00)).containsExactly(Reason.NONE);
        cluster.restoreSecondReplicas();

        assertThat(transferFunds(2, TransferType.DEPOSIT, 900_00)).containsExactly(Reason.NONE);
        assertThat(transferFunds(1, TransferType.WITHDRAW, 1_500_00)).containsExactly(Reason.INSUFFICIENT_FUNDS);
        assertThat(transferFunds(2, TransferType.DEPOSIT, 1)).containsExactly(Reason.DUPLICATE_TRANSFER_ID);
        assertThat(exchange.getFunds("SMALL").cash()).isEqualTo(1_900_00);
    }

    @Test
    void invalidTransferChangesNothing() {
        assertThat(transferFunds(1, TransferType.DEPOSIT, 0)).containsExactly(Reason.INVALID_AMOUNT);
        assertThat(transferFunds(1, TransferType.WITHDRAW, -1)).containsExactly(Reason.INVALID_AMOUNT);
        assertThat(transferFunds(1, TransferType.DEPOSIT, Long.MAX_VALUE)).containsExactly(Reason.INVALID_AMOUNT);
        assertThat(transferFunds(2, TransferType.DEPOSIT, Money.MAX_CENTS)).containsExactly(Reason.INVALID_AMOUNT);
        assertThat(transferFunds(0, TransferType.DEPOSIT, 1)).containsExactly(Reason.INVALID_FIELD);
        exchange.sendTransfer(-2, 1, TransferType.DEPOSIT, 1);
        exchange.sendTransfer(2, 1, TransferType.DEPOSIT, 1);

        assertThat(takeResults()).containsExactly(Reason.UNKNOWN_MEMBER, Reason.UNKNOWN_MEMBER);
        assertThat(exchange.getFunds("SMALL").cash()).isEqualTo(1_000_00);
    }

    @Test
    void withdrawnDepositsLeaveRoomForFurtherOnes() {
        long amount = Money.MAX_CENTS / 10 * 6;
        assertThat(transferFunds(1, TransferType.DEPOSIT, amount)).containsExactly(Reason.NONE);
        assertThat(transferFunds(2, TransferType.WITHDRAW, amount)).containsExactly(Reason.NONE);

        assertThat(transferFunds(3, TransferType.DEPOSIT, amount)).containsExactly(Reason.NONE);
    }

    @Test
    void recallRestoresNoSliceToAStoppedEngine() {
        assertThat(transferFunds(1, TransferType.WITHDRAW, 1_000_00)).containsExactly(Reason.NONE);
        exchange.cluster.isolateGroup(exchange.cluster.layout.getEngineGroup(1));
        exchange.cluster.runFor(Duration.ofSeconds(3));
        assertThat(transferFunds(2, TransferType.DEPOSIT, 100_000_00)).containsExactly(Reason.NONE);
        exchange.placeBuyOrder("S0", 1, "100");

        exchange.sendTransfer(0, 3, TransferType.WITHDRAW, 1_00);
        exchange.placeBuyOrder("S1", 1, "100");

        assertThat(exchange.cluster
                        .getLedger(0)
                        .peekPool(ResourceIds.getFunds(0))
                        .getOutstanding(exchange.cluster.layout.getEngineGroup(1)))
                .isZero();
    }

    @Test
    void exactlyTheAvailableAmountCanBeWithdrawn() {
        exchange.executeTrade("S0", "X2", Side.BUY, 2, "100");
        exchange.placeBuyOrder("S1", 3, "60");
        exchange.setMark("X2", "99");

        assertThat(transferFunds(1, TransferType.WITHDRAW, 482_01)).containsExactly(Reason.INSUFFICIENT_FUNDS);
        assertThat(transferFunds(2, TransferType.WITHDRAW, 482_00)).containsExactly(Reason.NONE);
        assertThat(exchange.getFunds("SMALL"))
                .returns(498_00L, LedgerFunds::recordedEquity)
                .returns(0L, LedgerFunds::pool);
    }

    @Test
    void concurrentWithdrawalsAreDecidedInOrder() {
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 600_00);
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 600_00);
        exchange.sendTransfer(SMALL, 2, TransferType.WITHDRAW, 600_00);

        assertThat(transferFunds(3, TransferType.WITHDRAW, 400_00))
                .containsExactly(Reason.NONE, Reason.INSUFFICIENT_FUNDS, Reason.NONE);
    }

    @Test
    void withdrawalWaitsUntilAnUnreachableGatewayIsReclaimed() {
        cluster.isolateGroup(1);
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 1);

        cluster.runFor(Duration.ofMillis(9_900));
        assertThat(takeResults()).isEmpty();
        cluster.runFor(Duration.ofMillis(200));
        assertThat(takeResults()).containsExactly(Reason.NONE);
    }

    @Test
    void withdrawalTimesOutOnAnUnreachableEngineAndReleasesItsHold() {
        cluster.isolateGroup(cluster.layout.getEngineGroup(1));
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 900_00);

        cluster.runFor(Duration.ofMillis(29_900));
        assertThat(takeResults()).isEmpty();
        cluster.runFor(Duration.ofMillis(200));

        assertThat(takeResults()).containsExactly(Reason.CREDIT_UNAVAILABLE);
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S0", 9, "60"))).isEqualTo("accepted");
    }

    @Test
    void lossDuringTheRecallOutranksTheWithdrawal() {
        exchange.executeTrade("S0", "X1", Side.BUY, 2, "100");
        exchange.sendTransfer(SMALL, 1, TransferType.WITHDRAW, 800_00);

        exchange.setMark("X1", "99");

        assertThat(takeResults()).containsExactly(Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void evictedTransferIdIsNeverNewAgain() {
        TransferHistory history = new TransferHistory();

        for (long id = TransferHistory.MAX_TRANSFER_COUNT + 10; id >= 10; id--) {
            history.addOutcome(new TransferRequest(SMALL, id, TransferType.DEPOSIT, 1), Reason.NONE, id);
        }

        assertThat(history.findOutcome(10)).isNull();
        assertThat(history.isEvicted(10)).isTrue();
        assertThat(history.isEvicted(11)).isFalse();
    }

    private List<Reason> transferFunds(long transferId, TransferType type, long amount) {
        exchange.sendTransfer(SMALL, transferId, type, amount);
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        return takeResults();
    }

    private List<Reason> takeResults() {
        List<Reason> reasons = exchange.transferOutcomes.stream()
                .map(TestExchange.TransferOutcome::reason)
                .toList();
        exchange.transferOutcomes.clear();
        return reasons;
    }
}
