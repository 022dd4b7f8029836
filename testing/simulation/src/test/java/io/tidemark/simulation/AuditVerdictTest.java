package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.ClusterAudit;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The audit judges false rejects and deposits exactly if the history explains the logs. */
class AuditVerdictTest extends ScriptedTest {
    private static final String HEADER = "time_us,direction,type,account,member,sequence,order_id,trade_id,"
            + "contract,side,effect,quantity,price,amount,reason,time_in_force,scheduled_us,freeze_price\n";

    @TempDir
    Path directory;

    AuditVerdictTest() {
        super(new Exchange(ReferenceData.builder()
                .addProduct("P", "0.1", "0", 50, 20)
                .addProduct("Q", "0.1", "0", 50, 20)
                .addContract("C0", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("C1", "P", 1, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("LARGE", "Q", 0, "60000000", "0.01", "100", "50", "150", "0", 1)
                .addContract("C2", "Q", 0, "100000", "0.01", "100", "50", "150", "0", 1)
                .addMember("M0", "1000000")
                .addMember("M1", "1000000")
                .addAccount("A0", "M0", 0, "")
                .addAccount("A1", "M1", 1, "")
                .build()));
    }

    @Test
    void markThatAnotherEngineRelaysCountsOnce() throws IOException {
        for (int round = 0; round < 3; round++) {
            tradeSecondContract("100");
            tradeSecondContract("100.01");
            assertResponse(createMark("100.0" + round), Reason.NONE);
            tradeSecondContract("100.02");
        }

        assertThat(runAudit("").activity().markCount()).isEqualTo(3);
    }

    @Test
    void historyWithAllMarksIsJudged() throws IOException {
        assertSucceeds(createMark("101"));

        AuditReport report = runAudit("1,sent,mark,,,,,,C0,,,,101,,,,1,\n");

        assertThat(report.falseRejects()).isPresent();
        assertThat(report.uncheckedPromises()).isEmpty();
    }

    @Test
    void refusedMarkDoesNotStandInForOneThatTheHistoryLacks() throws IOException {
        assertSucceeds(createMark("101"));

        AuditReport report = runAudit("1,sent,mark,,,,,,UNLISTED,,,,101,,,,1,\n");

        assertThat(report.uncheckedPromises()).containsExactly(AuditedPromise.DEPOSIT_USABLE);
        assertThat(report.notes())
                .anyMatch(note -> note.contains("the history lacks") && note.contains("0 of 1 marks"));
    }

    @Test
    void marginRateThatWasRaisedAndRestoredIsAnOperatorChange() throws IOException {
        assertSucceeds(
                createCommand(new Command.SetMarginRate("P", 2_000)),
                createCommand(new Command.SetMarginRate("P", 1_000)));

        assertThat(runAudit("").falseRejects()).isEmpty();
    }

    @Test
    void failureOfTheFalseRejectCounterIsNoPass() {
        // A reject without a sequence number is the client library's, so the logs cannot contradict its freeze price.
        assertThatThrownBy(() -> runAudit("""
                        1,sent,new,A0,M0,,1,,LARGE,buy,open,1,100,,,day,1,
                        2,received,rejected,A0,M0,,1,,LARGE,buy,open,1,100,,insufficient_funds,day,1,9000000000
                        """)).hasMessageContaining("could not be judged");
    }

    @Test
    void depositIsNotReportedAsUsableIfAnOrderThatNeedsItGetsCreditUnavailable() throws IOException {
        assertSucceeds(createDeposit("100"));

        // The order needs 1,000,100.00. Without a sequence number, its reject need not be in the logs.
        AuditReport report = runAudit("""
                1,sent,deposit,,M0,,1,,,,,,,100,,,1,
                2,received,deposited,,M0,,1,,,,,,,100,,,1,
                5000000,sent,new,A0,M0,,1,,C2,buy,open,1,100.01,,,day,5000000,
                5000001,received,rejected,A0,M0,,1,,C2,buy,open,1,100.01,,credit_unavailable,day,5000000,100.01
                """);

        assertThat(report.falseRejects().orElseThrow().getTotal().falseRejectCount())
                .isOne();
        assertThat(report.uncheckedPromises()).containsExactly(AuditedPromise.DEPOSIT_USABLE);
        assertThat(report.notes()).anyMatch(note -> note.contains("order 1 of account A0"));
    }

    private void tradeSecondContract(String price) {
        assertResponse(createOrder(0, 1, Side.SELL, Effect.OPEN, 1, price), Reason.NONE);
        assertResponse(createOrder(1, 1, Side.BUY, Effect.OPEN, 1, price), Reason.NONE);
    }

    private AuditReport runAudit(String historyRows) throws IOException {
        runForMs(1_000);
        return ClusterAudit.run(
                exchange.getOpeningBooks(),
                exchange.getLayout(),
                exchange.getConfig().policy(),
                node -> Optional.of(exchange.getCluster().getNodes().get(node).openLogView()),
                Files.writeString(directory.resolve("history.csv"), HEADER + historyRows));
    }
}
