package io.tidemark.ledger.funds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members M and P are on shard 0, N and Q on shard 1. Each has 11,000.00 and one account of its own name. */
class HeldGainsTest {
    private final TestExchange exchange = createExchange();
    private long lastTransferId;

    @Test
    void gainIsHeldUpToTheDeficitUntilThatIsPaid() {
        transferByTrades("M", "N", 100);

        assertThat(settleDay().detail()).isEqualTo("settlement gains are held against deficits of 9000.00: M 9000.00");
        assertWithdrawable("N", 22_000_00);
        transferFunds("M", TransferType.DEPOSIT, 4_000_00);
        assertWithdrawable("N", 4_000_00);
        transferFunds("M", TransferType.DEPOSIT, 5_000_00);
        assertWithdrawable("N", 5_000_00);
    }

    @Test
    void holdIsNotProratedAndExcludesGainsBeforeTheDeficit() {
        transferByTrades("Q", "P", 5);
        assertThat(settleDay().detail()).isEmpty();
        transferByTrades("Q", "P", 10);
        transferByTrades("M", "N", 100);
        settleDay();

        assertWithdrawable("N", 22_000_00);
        assertWithdrawable("P", 12_000_00);
        assertWithdrawable("Q", 8_000_00);
    }

    @Test
    void heldGainFundsOrdersAndIsHeldAgainAtItsNextOwner() {
        transferByTrades("M", "N", 100);
        settleDay();
        assertWithdrawable("N", 22_000_00);

        transferByTrades("N", "P", 45);
        settleDay();
        settleDay();

        assertThat(exchange.getFunds("P").cash()).isEqualTo(20_000_00);
        assertWithdrawable("P", 11_000_00);
    }

    @Test
    void earlierLossDoesNotOffsetALaterGain() {
        transferByTrades("Q", "P", 10);
        transferByTrades("M", "N", 100);
        settleDay();
        transferByTrades("N", "Q", 10);
        settleDay();

        assertWithdrawable("Q", 9_000_00);
    }

    @Test
    void operatorReleasesOneMember() {
        transferByTrades("Q", "P", 10);
        transferByTrades("M", "N", 100);
        settleDay();

        assertThat(exchange.executeCommand(new Command.ReleaseGains("N")).status())
                .isEqualTo(Change.Status.COMPLETED);

        assertWithdrawable("N", 31_000_00);
        assertWithdrawable("P", 11_000_00);
    }

    @Test
    void withdrawalWaitsForTheDeficitsOfEveryShard() {
        transferByTrades("N", "M", 100);
        TestCluster cluster = exchange.cluster;
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getShardGroup(1));
        settleDay();
        assertThat(exchange.getFunds("M").cash()).isEqualTo(31_000_00);

        exchange.sendTransfer(0, ++lastTransferId, TransferType.WITHDRAW, 31_000_00);
        assertThat(exchange.executeCommand(new Command.ReleaseGains("M")).detail())
                .isEqualTo("a settlement is in progress");
        assertThat(exchange.transferOutcomes).isEmpty();
        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(exchange.transferOutcomes.get(0).reason()).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        assertWithdrawable("M", 22_000_00);
    }

    @Test
    void withdrawalThatNeedsNoGainsWaitsForNoOtherShard() {
        transferByTrades("N", "M", 100);
        TestCluster cluster = exchange.cluster;
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getShardGroup(1));
        settleDay();

        assertThat(transferFunds("M", TransferType.WITHDRAW, 31_000_01)).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        assertThat(exchange.getFunds("M").withdrawableEquity()).isEqualTo(11_000_00);
        assertThat(transferFunds("M", TransferType.WITHDRAW, 11_000_00)).isEqualTo(Reason.NONE);
    }

    private static TestExchange createExchange() {
        var builder = ReferenceData.builder()
                .addProduct("X", "0.1", "10", 1_000_000, 1_000_000)
                .addContract("X1", "X", 0, "10", "1", "100", "90", "110", "0", 1);
        for (String member : List.of("M", "N", "P", "Q")) {
            builder.addMember(member, "11000").addAccount(member, member, 0, "");
        }
        return new TestExchange(new Exchange(builder.build()));
    }

    /** Moves 200.00 a lot. Each trade is at the mark, so no check of an order can refuse it. */
    private void transferByTrades(String payer, String payee, int lots) {
        executeTrade(payer, payee, lots, "110");
        executeTrade(payee, payer, lots, "90");
    }

    private void executeTrade(String buyer, String seller, int lots, String price) {
        exchange.setMark("X1", price);
        exchange.sendOrder(seller, "X1", Side.SELL, Effect.AUTO, lots, price);
        long orderId = exchange.sendOrder(buyer, "X1", Side.BUY, Effect.AUTO, lots, price);
        exchange.cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(exchange.getStatus(orderId)).isEqualTo("filled");
    }

    private Change settleDay() {
        Change change = exchange.executeCommand(new Command.Settle(
                List.of(new Command.ContractPrices("X1", 100 * Prices.ONE, 90 * Prices.ONE, 110 * Prices.ONE))));
        exchange.cluster.restoreSecondReplicas();
        return change;
    }

    private void assertWithdrawable(String member, long amount) {
        assertThat(transferFunds(member, TransferType.WITHDRAW, amount + 1)).isEqualTo(Reason.INSUFFICIENT_FUNDS);
        assertThat(exchange.getFunds(member).withdrawableEquity()).isEqualTo(amount);
        assertThat(transferFunds(member, TransferType.WITHDRAW, amount)).isEqualTo(Reason.NONE);
    }

    private Reason transferFunds(String member, TransferType type, long amount) {
        exchange.transferOutcomes.clear();
        exchange.sendTransfer(exchange.getReferenceData().requireMember(member), ++lastTransferId, type, amount);
        exchange.cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        return exchange.transferOutcomes.get(0).reason();
    }
}
