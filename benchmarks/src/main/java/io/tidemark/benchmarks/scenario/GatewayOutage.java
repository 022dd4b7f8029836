package io.tidemark.benchmarks.scenario;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.workload.replay.Replay;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Stops and resumes all replicas of gateway 0 while a tape plays, and watches the ledger in between. */
final class GatewayOutage implements Replay.ProgressListener {
    static final int GATEWAY = 0;
    static final int STOP_SECOND = 3;
    static final int RESUME_SECOND = 16;

    /** After the lease has expired, and before the earliest fence. */
    private static final int WATCH_SECOND = 10;

    enum Fault {
        KILL,
        PAUSE,
        EXTERNAL
    }

    private final ScenarioRun run;
    private final Fault fault;
    private final List<String> pids;
    private List<LedgerFunds.Loan> loans = List.of();
    private long lastUnfencedTimeUs;

    GatewayOutage(ScenarioRun run, Fault fault) throws IOException {
        this.run = run;
        this.fault = fault;
        String group = run.getOperator().getLayout().getGroupName(GATEWAY);
        pids = fault == Fault.EXTERNAL
                ? List.of()
                : run.requireLocalRun().getNodes().listNodes().stream()
                        .filter(node -> node.group().equals(group))
                        .map(node -> String.valueOf(node.pid()))
                        .toList();
    }

    /** Returns each member's loan to the gateway before the fence. */
    List<LedgerFunds.Loan> getLoans() {
        return loans;
    }

    /** Returns the Unix time of the last query that found no fence at any shard. The fence is later. */
    long getLastUnfencedTimeUs() {
        return lastUnfencedTimeUs;
    }

    @Override
    public void onProgress(long second, long answeredCount) throws IOException {
        try {
            if (second == STOP_SECOND && fault != Fault.EXTERNAL) {
                sendSignal(fault == Fault.KILL ? "KILL" : "STOP");
            } else if (second == WATCH_SECOND) {
                loans = queryLoans();
                awaitFence();
            } else if (second == RESUME_SECOND && fault == Fault.PAUSE) {
                sendSignal("CONT");
            } else if (second == RESUME_SECOND && fault == Fault.KILL) {
                run.requireLocalRun().startMissingNodes();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted in second " + second + " of the outage", interruption);
        }
    }

    private List<LedgerFunds.Loan> queryLoans() {
        return run.queryGroups(Role.LEDGER, new LedgerRequest.ListFunds(null, Page.Cursor.START)).stream()
                .flatMap(page -> page.rows().stream())
                .flatMap(funds -> funds.loans().stream())
                .filter(loan -> loan.group() == GATEWAY)
                .toList();
    }

    private void awaitFence() throws InterruptedException {
        Instant deadline = Instant.now().plusSeconds(RESUME_SECOND - WATCH_SECOND);
        for (Instant now = Instant.now();
                now.isBefore(deadline)
                        && run.queryCounter(Role.LEDGER, "fences_total").getMax() == 0;
                now = Instant.now()) {
            lastUnfencedTimeUs = ChronoUnit.MICROS.between(Instant.EPOCH, now);
            Thread.sleep(10);
        }
    }

    private void sendSignal(String signal) throws IOException, InterruptedException {
        String command = "kill -" + signal + " " + String.join(" ", pids);
        if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
            throw new IOException("'" + command + "' failed");
        }
    }
}
