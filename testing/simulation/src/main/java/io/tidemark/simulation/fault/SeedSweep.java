package io.tidemark.simulation.fault;

import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The outcome of simulating a range of seeds.
 *
 * @param counts the sums of the passed runs' counts
 */
public record SeedSweep(SortedMap<Long, Throwable> failureBySeed, SortedMap<String, Long> counts) {
    /** Runs the seeds in ascending order on {@code threadCount} threads. Starts no run after {@code maxFailureCount} have failed. */
    public static SeedSweep runSeeds(
            long firstSeed,
            long seedCount,
            int threadCount,
            int maxFailureCount,
            LongFunction<FaultSimulation> simulationFactory)
            throws InterruptedException {
        var sweep = new SeedSweep(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
        var startedCount = new AtomicLong();
        Runnable worker = () -> LongStream.generate(startedCount::getAndIncrement)
                .takeWhile(index -> index < seedCount && sweep.failureBySeed.size() < maxFailureCount)
                .forEach(index -> sweep.runSeed(firstSeed + index, simulationFactory));
        List<Thread> threads = IntStream.range(0, threadCount)
                .mapToObj(index -> new Thread(worker, "simulation-" + index))
                .toList();
        threads.forEach(Thread::start);
        for (Thread thread : threads) {
            thread.join();
        }
        return sweep;
    }

    private void runSeed(long seed, LongFunction<FaultSimulation> simulationFactory) {
        try {
            simulationFactory.apply(seed).run().forEach((name, count) -> counts.merge(name, count, Long::sum));
        } catch (RuntimeException | Error failure) {
            failureBySeed.put(seed, failure);
        }
    }
}
