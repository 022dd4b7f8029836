package io.tidemark.benchmarks.scenario;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.simulation.process.PartitionProxy.Partition;
import io.tidemark.simulation.process.Signals;
import io.tidemark.workload.replay.Replay;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Injects and repairs a fault of gateway 0 while a tape plays, and watches the ledger in between. Times are Unix times. */
final class GatewayOutage implements Replay.ProgressListener {
    static final int GATEWAY = 0;
    static final int FAULT_SECOND = 3;
    static final int REPAIR_SECOND = 16;

    /** After the lease has expired, and before the earliest fence. */
    static final int WATCH_SECOND = 10;

    private final ScenarioRun run;
    private final GatewayFault fault;
    private final GroupLayout layout;
    private final Set<Integer> cutGroups;
    private final List<ProcessHandle> processes;
    private CompletableFuture<List<LedgerFunds>> watchedFunds = CompletableFuture.completedFuture(List.of());
    private long faultTimeUs;
    private long lastUnfencedTimeUs;
    private long repairTimeUs;

    /** A partition from one shard selects the shard of {@code member}. */
    GatewayOutage(ScenarioRun run, GatewayFault fault, String member) throws IOException {
        this.run = run;
        this.fault = fault;
        layout = run.getOperator().getLayout();
        cutGroups = fault.selectCutGroups(
                layout, layout.getOwnerShard(run.getReferenceData().requireMember(member)));
        String groupName = layout.getGroupName(GATEWAY);
        processes = fault == GatewayFault.EXTERNAL
                ? List.of()
                : run.requireLocalRun().getNodes().listNodes().stream()
                        .filter(node -> node.group().equals(groupName))
                        .map(node -> Optional.ofNullable(node.pid())
                                .flatMap(ProcessHandle::of)
                                .orElseThrow())
                        .toList();
    }

    boolean expectsFence() {
        return fault.causesFence();
    }

    boolean isShardCut(int member) {
        return cutGroups.contains(layout.getShardGroup(layout.getOwnerShard(member)));
    }

    boolean isEngineCut(int engine) {
        return cutGroups.contains(layout.getEngineGroup(engine));
    }

    long countCutGroups(Role role) {
        return layout.listGroups(role).filter(cutGroups::contains).count();
    }

    long countConnectedGroups(Role role) {
        return layout.listGroups(role).count() - countCutGroups(role);
    }

    /** Returns the loans to the gateway at {@link #WATCH_SECOND}, of the shards that are cut off or of the others. */
    List<LedgerFunds.Loan> listLoans(boolean isShardCut) {
        return watchedFunds.join().stream()
                .filter(funds -> isShardCut(funds.memberIndex()) == isShardCut)
                .flatMap(funds -> funds.loans().stream())
                .filter(loan -> loan.group() == GATEWAY)
                .toList();
    }

    /** Returns whether the gateway had funds of {@code member} at {@link #WATCH_SECOND}. */
    boolean hasLoan(int member) {
        return watchedFunds.join().stream()
                .filter(funds -> funds.memberIndex() == member)
                .flatMap(funds -> funds.loans().stream())
                .anyMatch(loan -> loan.group() == GATEWAY);
    }

    /** Returns a time at which the fault was already in force. */
    long getFaultTimeUs() {
        return faultTimeUs;
    }

    /** Returns the time of the last query that found no fence at any shard. A fence is later. */
    long getLastUnfencedTimeUs() {
        return lastUnfencedTimeUs;
    }

    /** Returns a time at which the fault was still in force. */
    long getRepairTimeUs() {
        return repairTimeUs;
    }

    long countFences() {
        return run.queryCounter(Role.LEDGER, "fences_total").getSum();
    }

    @Override
    public void onProgress(long second, long answeredCount) throws IOException {
        try {
            if (second == FAULT_SECOND) {
                injectFault();
                faultTimeUs = readClockUs();
            } else if (second > FAULT_SECOND && second < WATCH_SECOND) {
                pollFence();
            } else if (second == WATCH_SECOND) {
                // On another thread, because the fence may come a second later.
                watchedFunds = CompletableFuture.supplyAsync(this::queryFunds);
                awaitFence();
            } else if (second == REPAIR_SECOND) {
                repairTimeUs = readClockUs();
                repairFault();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted in second " + second + " of the outage", interruption);
        }
    }

    private void injectFault() throws IOException, InterruptedException {
        switch (fault) {
            case KILL -> Signals.sendSignal("KILL", processes);
            case PAUSE -> Signals.sendSignal("STOP", processes);
            case EXTERNAL -> {}
            default -> run.requireLocalRun().setPartition(fault.createPartition(cutGroups));
        }
    }

    private void repairFault() throws IOException, InterruptedException {
        switch (fault) {
            case KILL -> run.requireLocalRun().startMissingNodes();
            case PAUSE -> Signals.sendSignal("CONT", processes);
            case EXTERNAL -> {}
            default -> run.requireLocalRun().setPartition(Partition.NONE);
        }
    }

    private List<LedgerFunds> queryFunds() {
        return run.queryAllRows(Role.LEDGER, start -> new LedgerRequest.ListFunds(null, start));
    }

    /** Returns at the first fence, or when the repair is due. */
    private void awaitFence() throws InterruptedException {
        long deadlineUs = faultTimeUs + TimeUnit.SECONDS.toMicros(REPAIR_SECOND - FAULT_SECOND);
        while (readClockUs() < deadlineUs && !pollFence()) {
            Thread.sleep(10);
        }
    }

    /** Returns whether a shard has sent a fence, and otherwise records the time. */
    private boolean pollFence() {
        long nowUs = readClockUs();
        if (countFences() > 0) {
            return true;
        }
        lastUnfencedTimeUs = nowUs;
        return false;
    }

    private static long readClockUs() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
