package io.tidemark.benchmarks.check;

import java.util.List;
import org.openjdk.jmh.infra.BenchmarkParams;
import org.openjdk.jmh.infra.IterationParams;
import org.openjdk.jmh.profile.InternalProfiler;
import org.openjdk.jmh.results.AggregationPolicy;
import org.openjdk.jmh.results.IterationResult;
import org.openjdk.jmh.results.ScalarResult;

/** Reports the part of an iteration of {@link GatewayBenchmark} that was spent deciding new orders. */
public final class CheckTimeProfiler implements InternalProfiler {
    private static volatile long checkTimeNs;

    static void recordTime(long timeNs) {
        checkTimeNs = timeNs;
    }

    @Override
    public String getDescription() {
        return "Time spent deciding new orders";
    }

    @Override
    public void beforeIteration(BenchmarkParams benchmark, IterationParams iteration) {}

    @Override
    public List<ScalarResult> afterIteration(
            BenchmarkParams benchmark, IterationParams iteration, IterationResult result) {
        return List.of(new ScalarResult(
                "check", (double) checkTimeNs / benchmark.getOpsPerInvocation(), "ns/op", AggregationPolicy.AVG));
    }
}
