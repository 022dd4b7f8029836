package io.tidemark.simulation.fault;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One seed of the simulator: a run with short faults, then one with long faults on a new cluster. */
public final class FaultSimulation {

    private static final int SHARED_PROCESS_PERIOD = 3;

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
        return counts;
    }
}
