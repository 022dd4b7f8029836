package io.tidemark.simulation;

import static io.tidemark.workload.history.HistoryRow.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.audit.history.HistoryChecker;
import io.tidemark.audit.log.ClusterChecker;
import io.tidemark.audit.log.LogAudit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Removes the rows of a history whose absence leaves no gap in the sequence numbers. */
class IncompleteHistoryTest extends ScriptedTest {
    private static final int SELL_ACCEPTED_INDEX = 4;
    private static final int SELL_FILLED_INDEX = 5;

    private final SimulatedRequest.NewOrder buy = createBuy(0, 1, "100");
    private final SimulatedRequest.NewOrder sell = createSell(COUNTERPARTY, 1, "100");
    private final SimulatedRequest.Transfer deposit = new SimulatedRequest.Transfer(TransferType.DEPOSIT, 0, 1, 5_00);
    private ClusterChecker logs;
    private long fillTimeUs;
    private long depositTimeUs;

    @BeforeEach
    void executeTrade() {
        assertSucceeds(buy, sell);
        applyDeposit(deposit);
        auditLogs();
        fillTimeUs = logs.listEventStreams("A3").get(0).findLoggedFill(2).timeUs();
    }

    @Test
    void detectsAMissingFirstEvent() {
        assertThatThrownBy(() -> checkHistoryWithout(SELL_ACCEPTED_INDEX, fillTimeUs))
                .hasMessageContaining("account A3 received event 2, but not the earlier answer to its order 2");
    }

    @Test
    void detectsAMissingLastFill() {
        assertThatThrownBy(() -> checkHistoryWithout(SELL_FILLED_INDEX, fillTimeUs))
                .hasMessageContaining("account A0 received its side of trade 1, but account A3 did not");
    }

    @Test
    void acceptsAMissingFillThatItsGatewayLoggedMuchLater() {
        assertThatCode(() -> checkHistoryWithout(SELL_FILLED_INDEX, fillTimeUs - 5_000_000))
                .doesNotThrowAnyException();
    }

    @Test
    void detectsAMissingAcknowledgementOfADeposit() {
        assertThatThrownBy(() -> checkUnansweredDeposit(deposit.transferId()))
                .hasMessageContaining("changed the cash by 5.00, but the history has no answer");
    }

    @Test
    void acceptsAnUnansweredDepositThatWasAppliedAfterTheHistoryEnded() {
        assertThatCode(() ->
                        checkUnansweredDeposit(deposit.transferId(), fillTimeUs - 5_000_000, fillTimeUs - 4_000_000))
                .doesNotThrowAnyException();
    }

    @Test
    void acceptsAnUnansweredDepositThatWasAppliedBetweenTwoReplays() {
        assertThatCode(() ->
                        checkUnansweredDeposit(deposit.transferId(), fillTimeUs - 5_000_000, fillTimeUs + 5_000_000))
                .doesNotThrowAnyException();
    }

    @Test
    void acceptsAnUnansweredDepositAfterWhichTheClientReceivedNothing() {
        assertThatCode(() -> checkUnansweredDeposit(deposit.transferId(), depositTimeUs, depositTimeUs))
                .doesNotThrowAnyException();
    }

    @Test
    void acceptsAnUnansweredDepositThatTheLedgerNeverApplied() {
        assertThatCode(() -> checkUnansweredDeposit(deposit.transferId() + 1)).doesNotThrowAnyException();
    }

    @Test
    void acceptsAnUnansweredDepositWhoseLeaderFailedAfterTheCommit() {
        applyDeposit(new SimulatedRequest.Transfer(TransferType.DEPOSIT, 0, 2, 5_00));
        exchange.getCluster()
                .findLeader(exchange.getLayout().getShardGroup(0))
                .orElseThrow()
                .losePower();
        runForMs(2_000);
        auditLogs();

        assertThat(logs.getActivity().transferCount()).isEqualTo(2);
        assertThatCode(() -> checkUnansweredDeposit(2)).doesNotThrowAnyException();
    }

    @Test
    void detectsTheRejectionOfADepositThatTheLedgerApplied() {
        assertThatThrownBy(() -> checkRejectedDeposit(depositTimeUs - 500_000))
                .hasMessageContaining("changed the cash by 5.00, but its request was rejected");
    }

    @Test
    void acceptsTheRejectionOfADepositThatALaterAttemptApplied() {
        assertThatCode(() -> checkRejectedDeposit(depositTimeUs - 5_000_000)).doesNotThrowAnyException();
    }

    /** The rejection follows 1 s after the request. */
    private void checkRejectedDeposit(long sentUs) {
        HistoryChecker history = new HistoryChecker(exchange.getReferenceData());
        history.accept(createDepositRow(sentUs, HistoryType.DEPOSIT, deposit.transferId(), Reason.NONE));
        history.accept(createDepositRow(
                sentUs + 1_000_000, HistoryType.DEPOSIT_REJECTED, deposit.transferId(), Reason.INVALID_FIELD));
        history.checkAgainstLogs(logs);
    }

    private void applyDeposit(SimulatedRequest.Transfer transfer) {
        assertSucceeds(transfer);
        depositTimeUs = exchange.getLedger(0)
                .listChanges(new LedgerRequest.ListChanges(Long.MAX_VALUE, 1))
                .get(0)
                .timeUs();
    }

    private void auditLogs() {
        runForMs(1_000);
        logs = new ClusterChecker(
                exchange.getOpeningBooks(),
                exchange.getLayout(),
                exchange.getConfig().policy());
        LogAudit.run(
                logs,
                node -> Optional.of(exchange.getCluster().getNodes().get(node).openLogView()));
    }

    private void checkUnansweredDeposit(long transferId) {
        checkUnansweredDeposit(transferId, depositTimeUs, depositTimeUs + 1_000_000);
    }

    /** The history ends with the rejection of another deposit at {@code lastResponseUs}. */
    private void checkUnansweredDeposit(long transferId, long sentUs, long lastResponseUs) {
        HistoryChecker history = new HistoryChecker(exchange.getReferenceData());
        history.accept(createDepositRow(sentUs, HistoryType.DEPOSIT, transferId, Reason.NONE));
        history.accept(createDepositRow(lastResponseUs, HistoryType.DEPOSIT, 99, Reason.NONE));
        history.accept(createDepositRow(lastResponseUs, HistoryType.DEPOSIT_REJECTED, 99, Reason.INVALID_FIELD));
        history.checkAgainstLogs(logs);
    }

    private HistoryRow createDepositRow(long timeUs, HistoryType type, long transferId, Reason reason) {
        return new HistoryRow(
                timeUs,
                type,
                /* account= */ "",
                exchange.getReferenceData().getMember(0).name(),
                /* sequence= */ ABSENT,
                transferId,
                /* tradeId= */ ABSENT,
                /* contract= */ "",
                Side.NULL_VAL,
                Effect.NULL_VAL,
                /* quantity= */ ABSENT,
                /* price= */ ABSENT,
                /* amount= */ 5_00,
                reason,
                TimeInForce.NULL_VAL,
                /* scheduledUs= */ ABSENT,
                /* freezePrice= */ ABSENT);
    }

    private void checkHistoryWithout(int rowIndex, long timeUs) {
        List<HistoryRow> rows = new ArrayList<>();
        for (SimulatedRequest.NewOrder order : List.of(buy, sell)) {
            rows.add(createRow(timeUs, HistoryType.NEW, ABSENT, order));
            rows.add(createRow(timeUs, HistoryType.ACCEPTED, 1, order));
            rows.add(createRow(timeUs, HistoryType.FILLED, 2, order));
        }
        rows.remove(rowIndex);
        HistoryChecker history = new HistoryChecker(exchange.getReferenceData());
        rows.forEach(history);
        history.checkAgainstLogs(logs);
    }

    private static HistoryRow createRow(long timeUs, HistoryType type, long sequence, SimulatedRequest.NewOrder order) {
        return new HistoryRow(
                timeUs,
                type,
                "A" + order.account(),
                /* member= */ "",
                sequence,
                order.orderId(),
                HistoryRow.keepIf(type == HistoryType.FILLED, 1),
                "C0",
                order.side(),
                order.effect(),
                order.quantity(),
                order.price(),
                /* amount= */ 100_00,
                Reason.NONE,
                order.timeInForce(),
                /* scheduledUs= */ ABSENT,
                /* freezePrice= */ ABSENT);
    }
}
