package io.tidemark.benchmarks;

import io.tidemark.margin.Contract;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.csv.ExchangeReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "margin", description = "Time the loading of an exchange and the margin formulas, on one thread.")
final class MarginCommand implements Callable<Integer> {
    private static final int RUN_COUNT = 7;
    private static final int LOT_MARGIN_COUNT = 10_000_000;

    @Spec
    CommandSpec spec;

    @Option(names = "--exchange", required = true, paramLabel = "DIR", description = "An exchange directory.")
    Path exchangeDirectory;

    @Override
    public Integer call() throws Exception {
        Exchange exchange = timeRuns("read CSV files", 1, () -> ExchangeReader.read(exchangeDirectory));
        ReferenceData data = exchange.referenceData();
        Path binaryFile = Files.createTempFile("exchange", ".bin");
        try {
            exchange.writeBinaryFile(binaryFile);
            timeRuns("read binary file", RUN_COUNT, () -> Exchange.readBinaryFile(binaryFile));
        } finally {
            Files.delete(binaryFile);
        }
        PositionStore positions = exchange.createPositionStore(account -> true);
        PortfolioCalculator calculator = new PortfolioCalculator(data);
        long checksum = timeRuns(
                "requirement and profit of " + data.getAccountCount() + " accounts",
                RUN_COUNT,
                () -> sumPortfolios(calculator, positions, data.getAccountCount()));
        checksum += timeRuns(LOT_MARGIN_COUNT + " lot margins", RUN_COUNT, () -> sumLotMargins(data));
        spec.commandLine().getOut().println("checksum " + checksum);
        return ExitCode.OK;
    }

    private static long sumPortfolios(PortfolioCalculator calculator, PositionStore positions, int accountCount) {
        long sum = 0;
        for (int account = 0; account < accountCount; account++) {
            sum += calculator.computeRequirement(positions, account) + calculator.computeProfit(positions, account);
        }
        return sum;
    }

    private static long sumLotMargins(ReferenceData data) {
        long[] prices = data.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
        long sum = 0;
        int contract = 0;
        for (int index = 0; index < LOT_MARGIN_COUNT; index++) {
            sum += data.computeLotMargin(contract, prices[contract]);
            contract = contract + 1 == prices.length ? 0 : contract + 1;
        }
        return sum;
    }

    /** Prints the duration of each run, the cold first one included, and returns the last result. */
    private <T> T timeRuns(String label, int runCount, Callable<T> task) throws Exception {
        List<Long> durationsMs = new ArrayList<>();
        T result;
        do {
            long startNs = System.nanoTime();
            result = task.call();
            durationsMs.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
        } while (durationsMs.size() < runCount);
        spec.commandLine().getOut().println(label + ": " + durationsMs + " ms");
        return result;
    }
}
