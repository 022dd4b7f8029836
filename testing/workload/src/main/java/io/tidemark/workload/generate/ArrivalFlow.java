package io.tidemark.workload.generate;

import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.scenario.TrafficPattern;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws the time, account and contract of each new order, and numbers the orders. */
final class ArrivalFlow {
    /** The order rate is constant within an interval of this length. */
    private static final long INTERVAL_US = 10_000;

    private static final int INTERVALS_PER_CHUNK = 10;
    private static final double BURST_PROBABILITY = 0.03;
    private static final double BURST_FACTOR = 2;

    private final TrafficPattern pattern;
    private final SplittableRandom random;
    private final double[] cumulativeWeights;
    private final long[] nextOrderIds;
    private int nextInterval;
    private long orderCount;
    private long rank;

    /** {@code rank} is the time in units of {@link Market#RANKS_PER_US}, and differs for all arrivals. */
    record Arrival(long timeUs, long rank, int account, int contract, long orderId) {}

    interface Listener {
        /** Precedes each arrival, and ends the tape. */
        void runUntil(long timeUs);

        void addOrder(Arrival arrival);
    }

    ArrivalFlow(TrafficPattern pattern, SplittableRandom random) {
        this.pattern = pattern;
        this.random = random;
        nextOrderIds = new long[pattern.options.accountCount()];
        Arrays.fill(nextOrderIds, pattern.options.firstOrderId());
        cumulativeWeights = new double[(int) ((pattern.options.getDurationUs() + INTERVAL_US - 1) / INTERVAL_US)];
        double total = 0;
        for (int interval = 0; interval < cumulativeWeights.length; interval++) {
            double factor = random.nextDouble() < BURST_PROBABILITY ? BURST_FACTOR : random.nextDouble(0.75, 1.25);
            total += factor * pattern.getIntensity(interval * INTERVAL_US);
            cumulativeWeights[interval] = total;
        }
    }

    int getChunkCount() {
        return (cumulativeWeights.length - 1) / INTERVALS_PER_CHUNK + 2;
    }

    /** Together, the chunks have exactly the order count of the pattern. */
    void generateChunk(Listener listener) {
        while (nextInterval < cumulativeWeights.length) {
            generateInterval(nextInterval, listener);
            if (nextInterval++ % INTERVALS_PER_CHUNK == 0) {
                return;
            }
        }
        listener.runUntil(pattern.options.getDurationUs() - 1);
    }

    private void generateInterval(int interval, Listener listener) {
        double ordersPerWeight = pattern.getOrderCount() / cumulativeWeights[cumulativeWeights.length - 1];
        long startUs = interval * INTERVAL_US;
        long endUs = Math.min(pattern.options.getDurationUs(), startUs + INTERVAL_US);
        long count = Math.round(cumulativeWeights[interval] * ordersPerWeight) - orderCount;
        for (long timeUs : random.longs(count, startUs, endUs).sorted().toArray()) {
            listener.runUntil(timeUs);
            int account = pattern.selectAccount(timeUs, random);
            int contract = pattern.selectContract(account, random);
            rank = Math.max(rank, timeUs * Market.RANKS_PER_US) + 1;
            listener.addOrder(new Arrival(timeUs, rank, account, contract, nextOrderIds[account]++));
        }
        orderCount += count;
    }
}
