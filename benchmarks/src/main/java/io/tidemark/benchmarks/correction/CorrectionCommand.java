package io.tidemark.benchmarks.correction;

import io.tidemark.benchmarks.correction.ShardDriver.Pass;
import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.escrow.OpeningAllocation;
import io.tidemark.margin.Bounds;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.workload.generate.Preset;
import io.tidemark.workload.generate.Scenario;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.WorkloadOptions;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the shards' state machines one after another in this process. Commits are not run, but added as a constant. */
@Command(name = "correction", description = "Time the recomputation of all accounts after a 7%% price move.")
public final class CorrectionCommand implements Callable<Integer> {
    private static final int MOVED_PERCENT = 93;
    private static final int TRADING_BEFORE_MOVE_MS = 2_000;

    @Spec
    CommandSpec spec;

    @Option(names = "--accounts", paramLabel = "N", description = "Accounts, with about 10 positions each.")
    int accountCount = 90_000;

    @Option(names = "--shards", paramLabel = "N", description = "Ledger shards.")
    int shardCount = 4;

    @Option(names = "--commit-ms", paramLabel = "N", description = "The assumed time to commit one log entry.")
    int commitMs = 10;

    @Option(names = "--fill-rate", paramLabel = "N", description = "Fills per second over all shards.")
    int fillsPerSecond = 60_000;

    @Option(names = "--moves", paramLabel = "N", description = "Price moves, alternately down and back up.")
    int moveCount = 6;

    @Override
    public Integer call() {
        Bounds.checkRange("--shards", shardCount, 1, 64);
        Bounds.checkRange("--commit-ms", commitMs, 1, 100);
        Exchange exchange = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.TIDEMARK, Scenario.PRICE_MOVE)
                        .accountCount(accountCount)
                        .duration(Duration.ofSeconds(1))
                        .build())
                .exchange();
        ReferenceData data = exchange.referenceData();
        GroupLayout layout = new GroupLayout(data.getGatewayCount(), data.getEngineCount(), shardCount);
        AllocationPolicy policy = AllocationPolicy.createDefault();
        OpeningAllocation opening = new OpeningAllocation(exchange, layout, policy);
        List<ShardDriver> shards = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ShardDriver(shard, layout, exchange, opening, policy))
                .toList();

        // Fills arrive before the first move too. The marks stay, so the code of a pass is still cold in that move.
        for (int entry = 0; entry < TRADING_BEFORE_MOVE_MS / commitMs; entry++) {
            runSlowestPass(shards, 100);
        }

        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                Locale.ROOT,
                "%,d accounts, %,d positions. The slowest shard of each move:%n",
                accountCount,
                exchange.positions().getRowCount());
        output.println("move  elapsed_ms  apply_ms  entries  longest_entry_ms");
        for (int move = 1; move <= moveCount; move++) {
            Pass pass = runSlowestPass(shards, move % 2 == 1 ? MOVED_PERCENT : 100);
            shards.forEach(ShardDriver::checkFigures);
            output.printf(
                    Locale.ROOT,
                    "%4d  %10.1f  %8.1f  %7d  %16.1f%n",
                    move,
                    pass.elapsedNs() / 1e6,
                    pass.applyNs() / 1e6,
                    pass.entryCount(),
                    pass.longestEntryNs() / 1e6);
        }
        output.println("All members' figures equal a computation from scratch.");
        return ExitCode.OK;
    }

    private Pass runSlowestPass(List<ShardDriver> shards, int percent) {
        int fillsPerEntry = (int) ((long) fillsPerSecond * commitMs / 1_000 / shardCount);
        return shards.stream()
                .map(shard -> shard.runPass(percent, TimeUnit.MILLISECONDS.toNanos(commitMs), fillsPerEntry))
                .max(Comparator.comparingLong(Pass::elapsedNs))
                .orElseThrow();
    }
}
