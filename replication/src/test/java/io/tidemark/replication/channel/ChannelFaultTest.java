package io.tidemark.replication.channel;

import static io.tidemark.replication.SequenceMachine.GROUP_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.SequenceCluster;
import io.tidemark.replication.SequenceMachine;
import io.tidemark.replication.channel.packet.ChannelConfig;
import io.tidemark.replication.simulated.FaultInjector;
import io.tidemark.replication.simulated.SimulatedFault;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ChannelFaultTest {
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 10));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void everyMessageArrivesExactlyOnceInOrder(int seed) {
        SequenceCluster cluster = runWithFaults(seed);

        for (int group = 0; group < GROUP_COUNT; group++) {
            SequenceMachine machine = cluster.getMachine(group);
            for (int peer = 0; peer < GROUP_COUNT; peer++) {
                assertThat(cluster.getMachine(peer).receivedCounts[group])
                        .isPositive()
                        .isEqualTo(machine.sentCounts[peer]);
                assertThat(machine.outbox.isResponsive(peer)).isTrue();
            }
            assertThat(cluster.simulation.getGroupNodes(group))
                    .extracting(node -> node.getReplica().getStateMachine().historyHash)
                    .containsOnly(machine.historyHash);
        }
    }

    @Test
    void seedDeterminesRun() {
        assertThat(runWithFaults(0).getMachine(0).historyHash)
                .isEqualTo(runWithFaults(0).getMachine(0).historyHash);
    }

    private static SequenceCluster runWithFaults(int seed) {
        var random = new SplittableRandom(seed);
        ChannelConfig channels = ChannelConfig.DEFAULT
                .withWindowBytes(1 << random.nextInt(6, 21))
                .withMinFlushIntervalNs(MILLISECONDS.toNanos(random.nextInt(3)));
        var cluster = new SequenceCluster(seed, config -> config.withChannels(channels));
        cluster.simulation.getNetwork().setLatency(random.nextLong(2_000_000), random.nextLong(10_000_000));
        var injector = new FaultInjector(cluster.simulation, random.split(), description -> {});
        List<SimulatedFault> faults = List.of(SimulatedFault.values());
        for (int step = 0; step < 3000; step++) {
            int length = random.nextInt(200) == 0 ? Outbox.MAX_MESSAGE_LENGTH : random.nextInt(8, 200);
            cluster.sendMessages(
                    random.nextInt(GROUP_COUNT), random.nextInt(GROUP_COUNT), random.nextInt(1, 5), length);
            if (step > 100 && random.nextInt(80) == 0) {
                long durationNs = MILLISECONDS.toNanos(1L << random.nextInt(12));
                injector.injectFault(
                        faults.get(random.nextInt(faults.size())), random.nextInt(GROUP_COUNT), durationNs);
            }
            cluster.runForMs(random.nextInt(10));
        }
        injector.healFaults();
        cluster.runForMs(30_000);
        return cluster;
    }
}
