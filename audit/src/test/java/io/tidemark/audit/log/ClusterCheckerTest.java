package io.tidemark.audit.log;

import static io.tidemark.audit.log.CheckedCluster.ENGINE;
import static io.tidemark.audit.log.CheckedCluster.LEDGER;
import static io.tidemark.audit.promise.ViolationAssertions.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.log.state.CashBook;
import io.tidemark.audit.promise.Activity;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.AllocationEncoder;
import io.tidemark.protocol.wire.CreditReturnEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.FillReportEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LoggedTransferEncoder;
import io.tidemark.protocol.wire.PositionConfirmationEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCheckerTest {
    private static final long FUNDS = ResourceIds.getFunds(0);
    private static final long MEMBER_LIMIT = ResourceIds.getMemberLimit(0, 0, true);
    private static final long GROUP_LIMIT = ResourceIds.getGroupLimit(0, 0, true);

    private final CheckedCluster cluster = new CheckedCluster();

    @Test
    void correctClusterPasses() {
        trade();
        sendTransfer(TransferType.DEPOSIT, 1, "100");
        sendTransfer(TransferType.DEPOSIT, 1, "100");
        sendTransfer(TransferType.WITHDRAW, 2, "100");
        cluster.sendOrder(0, Side.BUY, 8);
        cluster.checker.checkFinalState();

        assertThat(cluster.checker.isQuiescent()).isTrue();
        assertThat(cluster.checker.getActivity()).isEqualTo(new Activity(5, 2, 0));
    }

    @Test
    void detectsAGatewayThatFreezesFundsItWasNotLent() {
        cluster.injectHiddenMessage(LEDGER, 0, encodeAllocation(FUNDS, Money.parse("1100")));

        assertViolation(
                AuditedPromise.MARGIN_WITHIN_EQUITY,
                "funds of member M: live orders use 1100.00",
                () -> cluster.sendOrder(0, Side.BUY, 11));
    }

    @Test
    void detectsALedgerThatLendsTheSameFundsTwice() {
        cluster.sendOrder(1, Side.BUY, 10);
        cluster.runTimer(LEDGER);

        assertViolation(AuditedPromise.MARGIN_WITHIN_EQUITY, "exceed the recorded equity of 1000.00", () -> {
            cluster.injectHiddenMessage(1, LEDGER, encodeReturn(FUNDS, Money.parse("100")));
            cluster.sendOrder(0, Side.BUY, 1);
        });
    }

    @Test
    void detectsAGatewayThatExceedsAPositionLimit() {
        sendTransfer(TransferType.DEPOSIT, 1, "100000");
        cluster.injectHiddenMessage(LEDGER, 0, encodeAllocation(MEMBER_LIMIT, 101));
        cluster.injectHiddenMessage(LEDGER, 0, encodeAllocation(GROUP_LIMIT, 101));

        assertViolation(
                AuditedPromise.POSITION_LIMITS,
                "long limit of member M in P",
                () -> cluster.sendOrder(0, Side.BUY, 101));
    }

    @Test
    void detectsALedgerThatLendsBeyondAGroupLimit() {
        sendTransfer(TransferType.DEPOSIT, 1, "100000");

        assertViolation(AuditedPromise.POSITION_LIMITS, "long limit of group G in P", () -> {
            cluster.injectHiddenMessage(1, LEDGER, encodeReturn(GROUP_LIMIT, 100));
            cluster.sendOrder(0, Side.BUY, 100);
        });
    }

    @Test
    void detectsAFillThatIsDeliveredTwice() {
        cluster.channel = message ->
                message.getTemplateId() == FillReportDecoder.TEMPLATE_ID ? List.of(message, message) : List.of(message);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "side of trade 1", this::trade);
    }

    @Test
    void detectsAFillThatIsLost() {
        cluster.channel =
                message -> message.getTemplateId() == FillReportDecoder.TEMPLATE_ID ? List.of() : List.of(message);
        sendTransfer(TransferType.DEPOSIT, 1, "100000");
        trade();
        cluster.channel = List::of;
        IntStream.range(0, 20).forEach(index -> trade());

        assertViolation(
                AuditedPromise.EXACTLY_ONCE,
                "the messages applied from engine-0 differ",
                cluster.checker::checkFinalState);
    }

    @Test
    void detectsALedgerThatAppliesAFillItDidNotReceive() {
        byte[] fill = Messages.encode(
                new FillReportEncoder(),
                report -> report.tradeId(1)
                        .price(100 * Prices.ONE)
                        .quantity(1)
                        .side(Side.BUY)
                        .effect(Effect.OPEN));
        cluster.injectHiddenMessage(ENGINE, LEDGER, fill);

        assertViolation(
                AuditedPromise.EXACTLY_ONCE,
                "the long position of account A in C is 1 at the ledger",
                cluster.checker::checkFinalState);
    }

    @Test
    void detectsALedgerThatGrantsAHedgeCreditWithoutAConfirmation() {
        trade();
        byte[] confirmation = Messages.encode(
                new PositionConfirmationEncoder(),
                message ->
                        message.longLots(1).shortLots(1).replacesAll(Flag.TRUE).complete(Flag.TRUE));
        cluster.injectHiddenMessage(0, LEDGER, confirmation);

        assertViolation(
                AuditedPromise.MARGIN_WITHIN_EQUITY,
                "collected and pending margin are 0.00",
                cluster.checker::checkFinalState);
    }

    @Test
    void detectsAWithdrawalThatIsAcknowledgedWhileAHolderIsUnreachable() {
        cluster.channel = message -> message.destination() == 1 ? List.of() : List.of(message);
        sendTransfer(TransferType.WITHDRAW, 1, "1");

        assertViolation(
                AuditedPromise.WITHDRAWAL_AFTER_RECALL,
                "before gateway-1 answered",
                () -> cluster.injectHiddenMessage(1, LEDGER, encodeReturn(FUNDS, 0)));
    }

    @Test
    void retryOfAWithdrawalThatPrecedesTheSnapshotNeedsNoSecondRecall() throws IOException {
        cluster.sendOrder(0, Side.BUY, 1);
        Runnable deliverRecall = cluster.delayMessagesTo(1);
        sendTransfer(TransferType.WITHDRAW, 1, "1");
        cluster.restoreFromSnapshot(LEDGER);
        CashBook cashBook = ((LedgerChecker) cluster.getGroup(LEDGER)).cashBook;
        sendTransfer(TransferType.WITHDRAW, 1, "1");
        assertThat(cashBook.getCash(0)).isEqualTo(Money.parse("1000"));

        deliverRecall.run();

        assertThat(cashBook.getCash(0)).isEqualTo(Money.parse("999"));
    }

    @Test
    void detectsAnUnansweredRecallOfARetriedWithdrawalThatFollowsTheSnapshot() throws IOException {
        cluster.restoreFromSnapshot(LEDGER);
        cluster.channel = message -> message.destination() == 1 ? List.of() : List.of(message);
        sendTransfer(TransferType.WITHDRAW, 1, "1");
        sendTransfer(TransferType.WITHDRAW, 1, "1");

        assertViolation(
                AuditedPromise.WITHDRAWAL_AFTER_RECALL,
                "before gateway-1 answered",
                () -> cluster.injectHiddenMessage(1, LEDGER, encodeReturn(FUNDS, 0)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnThatIsHeldBackStillCountsAsHeld(boolean startsFromSnapshot) throws IOException {
        cluster.isLedgerChannelFull = true;
        sendTransfer(TransferType.WITHDRAW, 1, "1000");
        if (startsFromSnapshot) {
            cluster.restoreFromSnapshot(0);
        }
        cluster.getGroup(0).checkState();

        cluster.isLedgerChannelFull = false;
        cluster.sendOrder(0, Side.BUY, 1);

        cluster.getGroup(0).checkState();
        assertThat(((GatewayChecker) cluster.getGroup(0)).getBalances().getHeld(FUNDS))
                .isZero();
    }

    private void trade() {
        cluster.sendOrder(0, Side.BUY, 1);
        cluster.sendOrder(1, Side.SELL, 1);
    }

    private void sendTransfer(TransferType type, long transferId, String amount) {
        cluster.sendCommand(
                cluster.getGroup(LEDGER),
                Messages.encode(
                        new LoggedTransferEncoder(),
                        transfer -> transfer.transferType(type)
                                .member(0)
                                .transferId(transferId)
                                .amount(Money.parse(amount))
                                .actor("operator")));
    }

    private static byte[] encodeAllocation(long resource, long amount) {
        return Messages.encode(
                new AllocationEncoder(),
                allocation -> allocation.resource(resource).amount(amount).allowance(2 * amount));
    }

    private static byte[] encodeReturn(long resource, long amount) {
        return Messages.encode(
                new CreditReturnEncoder(),
                creditReturn -> creditReturn.resource(resource).amount(amount).allocationNumber(1_000));
    }
}
