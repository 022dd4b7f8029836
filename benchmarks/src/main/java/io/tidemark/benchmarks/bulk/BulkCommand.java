package io.tidemark.benchmarks.bulk;

import io.tidemark.reference.model.Bounds;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs each {@link BulkCase} in a {@link BulkTrial}. */
@Command(name = "bulk", description = "Time how long an operation on many orders delays another member's orders.")
public final class BulkCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Option(names = "--orders", paramLabel = "N", description = "Resting orders.")
    int orderCount = 1_000_000;

    @Option(names = "--cases", split = ",", paramLabel = "CASE", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<BulkCase> cases = List.of(BulkCase.values());

    @Override
    public void run() {
        Bounds.checkRange("--orders", orderCount, 20_000, 1_000_000);
        PrintWriter output = spec.commandLine().getOut();
        output.println("case,orders,other_member_max_ms,longest_entry_ms,rejects,duration_ms,cpu_ms");
        for (BulkCase bulkCase : cases) {
            // The first trial lets the JIT compiler finish.
            new BulkTrial(bulkCase).runTrial(orderCount / 10);
            BulkTrial.Result result = new BulkTrial(bulkCase).runTrial(orderCount);
            output.printf(
                    Locale.ROOT,
                    "%s,%d,%.1f,%.1f,%d,%.0f,%.0f%n",
                    bulkCase.name().toLowerCase(Locale.ROOT),
                    result.orderCount(),
                    result.maxWaitNs() / 1e6,
                    result.longestEntryNs() / 1e6,
                    result.rejectCount(),
                    result.durationNs() / 1e6,
                    result.cpuNs() / 1e6);
            output.flush();
        }
    }
}
