package io.tidemark.benchmarks.check;

import java.util.List;
import org.openjdk.jmh.infra.BenchmarkParams;
import org.openjdk.jmh.infra.IterationParams;
import org.openjdk.jmh.profile.InternalProfiler;
import org.openjdk.jmh.results.AggregationPolicy;
import org.openjdk.jmh.results.IterationResult;
import org.openjdk.jmh.results.ScalarResult;

/**
 * Reports the part of an iteration of {@link GatewayBenchmark} that was spent deciding new orders, and what the gateway
 * allocated for all of its input. JMH's own profiler would add the 6 KB that JMH allocates for an iteration.
 */
public final class CheckProfiler implements InternalProfiler {
    private static volatile long checkTimeNs;
    private static volatile long allocatedByteCount;

    static void recordIteration(long timeNs, long byteCount) {
        allocatedByteCount = byteCount;
        checkTimeNs = timeNs;
    }

    @Override
    public String getDescription() {
        return "Time spent deciding new orders, and bytes allocated";
    }

    @Override
    public void beforeIteration(BenchmarkParams benchmark, IterationParams iteration) {}

    @Override
    public List<ScalarResult> afterIteration(
            BenchmarkParams benchmark, IterationParams iteration, IterationResult result) {
        return List.of(
                new ScalarResult(
                        "check",
                        (double) checkTimeNs / benchmark.getOpsPerInvocation(),
                        "ns/op",
                        AggregationPolicy.AVG),
                new ScalarResult(
                        "allocation",
                        (double) allocatedByteCount / benchmark.getOpsPerInvocation(),
                        "B/op",
                        AggregationPolicy.AVG));
    }
}
