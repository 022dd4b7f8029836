package io.tidemark.simulation;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.ReplicaConfig;
import io.tidemark.replication.log.LogConfig;
import java.time.Duration;
import java.util.function.UnaryOperator;

/**
 * The settings of a {@link SimulatedExchange}.
 *
 * @param roundTripTime the mean network round trip between any two nodes, and between a client and a node
 * @param replicaTuning changes the default settings of each replica
 */
public record SimulationConfig(
        long seed,
        int shardCount,
        AllocationPolicy policy,
        Duration roundTripTime,
        LogFactory logFactory,
        UnaryOperator<ReplicaConfig> replicaTuning) {

    public static SimulationConfig withSeed(long seed) {
        LogConfig log = LogConfig.builder()
                .setRetentionBytes(1 << 20)
                .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
                .build();
        return new SimulationConfig(
                seed,
                2,
                AllocationPolicy.createDefault(),
                Duration.ofNanos(100_000),
                LogFactory.fromConfig(log),
                UnaryOperator.identity());
    }

    public SimulationConfig withShardCount(int count) {
        return new SimulationConfig(seed, count, policy, roundTripTime, logFactory, replicaTuning);
    }

    public SimulationConfig withPolicy(AllocationPolicy allocationPolicy) {
        return new SimulationConfig(seed, shardCount, allocationPolicy, roundTripTime, logFactory, replicaTuning);
    }

    public SimulationConfig withRoundTripTime(Duration duration) {
        return new SimulationConfig(seed, shardCount, policy, duration, logFactory, replicaTuning);
    }

    public SimulationConfig withLogFactory(LogFactory factory) {
        return new SimulationConfig(seed, shardCount, policy, roundTripTime, factory, replicaTuning);
    }

    public SimulationConfig withReplicaTuning(UnaryOperator<ReplicaConfig> tuning) {
        return new SimulationConfig(seed, shardCount, policy, roundTripTime, logFactory, tuning);
    }
}
