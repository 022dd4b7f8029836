package io.tidemark.simulation.fault;

import io.tidemark.simulation.funds.HedgeRun;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One seed of the simulator: a run with short faults, one with long faults and one with hedges, each on a new cluster. Some seeds add an overload. */
public final class FaultSimulation {

    private static final int SHARED_PROCESS_PERIOD = 3;
    private static final int HEDGE_MOVE_PERIOD = 4;
    private static final int OVERLOAD_PERIOD = 25;

    private final long seed;
    private final Consumer<String> trace;

    /** {@code trace} receives a line for each fault and each stage of a run. */
    public FaultSimulation(long seed, Consumer<String> trace) {
        this.seed = seed;
        this.trace = trace;
    }

    /**
     * Returns counts of what happened, by name, which show what the seed has exercised.
     *
     * @throws AssertionError at the first violation of a check
     */
    public Map<String, Long> run() {
        Map<String, Long> counts = new TreeMap<>();
        var shortRun = new ShortFaultRun(new SplittableRandom(seed), trace, counts);
        if (seed % SHARED_PROCESS_PERIOD == 0) {
            shortRun.shareProcesses();
        }
        shortRun.runFaults();
        new LongFaultRun(new SplittableRandom(~seed), trace, counts).runFaults();
        var hedgeRun = new HedgeRun(new SplittableRandom(seed).split(), trace);
        if (seed % HEDGE_MOVE_PERIOD == 0) {
            hedgeRun.enableMoves();
        }
        counts.put("checks near the limit of the funds", hedgeRun.runFaults());
        if (seed % OVERLOAD_PERIOD == 0) {
            counts.put("orders rejected in an overload", runOverload());
        }
        return counts;
    }

    private long runOverload() {
        Bottleneck bottleneck =
                List.of(Bottleneck.values()).get(Math.floorMod(seed / OVERLOAD_PERIOD, Bottleneck.values().length));
        double load = new SplittableRandom(seed).nextDouble(1.5, 5);
        long rejectedCount = 0;
        for (OverloadRun.ClientKind clientKind : OverloadRun.ClientKind.values()) {
            trace.accept("overloading the " + bottleneck + " by a factor of " + load + " from clients " + clientKind);
            rejectedCount += new OverloadRun(seed, bottleneck, clientKind).verifyOverload(load, Duration.ofSeconds(4));
        }
        return rejectedCount;
    }
}
