package io.tidemark.cli;

import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.reference.model.Bounds;
import io.tidemark.simulation.fault.FaultSimulation;
import io.tidemark.simulation.fault.SeedSweep;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = "Run a whole cluster in one thread under random faults, and check every promise.")
final class SimulateCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed. A seed always gives the same run.")
    long firstSeed = 1;

    @Option(
            names = "--count",
            paramLabel = "N",
            description = "Number of consecutive seeds. With 1, each fault is printed.")
    long seedCount = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Number of seeds that run at once.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "N", description = "Stop after this many seeds have failed.")
    int maxFailureCount = 10;

    @Override
    public Integer call() throws InterruptedException {
        Bounds.checkRange("--count", seedCount, 1, Integer.MAX_VALUE);
        Bounds.checkRange("--threads", threadCount, 1, 1024);
        Bounds.checkRange("--max-failures", maxFailureCount, 1, 10_000);
        // The nodes' warnings about injected faults would obscure the result.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "off");
        PrintWriter output = spec.commandLine().getOut();
        Consumer<String> trace = seedCount == 1 ? output::println : line -> {};

        SeedSweep sweep = SeedSweep.runSeeds(
                firstSeed, seedCount, threadCount, maxFailureCount, seed -> new FaultSimulation(seed, trace));
        if (sweep.failureBySeed().isEmpty()) {
            sweep.counts().forEach((name, count) -> output.printf(Locale.ROOT, "%,14d  %s%n", count, name));
            output.printf(Locale.ROOT, "Passed: %,d of %,d seeds%n", seedCount, seedCount);
            return ExitCode.OK;
        }
        sweep.failureBySeed().forEach((seed, failure) -> {
            output.print("Seed " + seed + " failed: ");
            if (seedCount == 1) {
                failure.printStackTrace(output);
            } else {
                output.println(failure);
            }
        });
        throw new CommandFailedException("replay the first failure with: tidemark simulate --seed "
                + sweep.failureBySeed().firstKey());
    }
}
