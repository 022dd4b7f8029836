package io.tidemark.benchmarks.channels;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.margin.Bounds;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.NodeEnvironment;
import io.tidemark.replication.NodeIds;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaConfig;
import io.tidemark.replication.channel.ChannelConfig;
import io.tidemark.replication.channel.ChannelCounters;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Sends Poisson traffic from 48 gateways to 16 engines and back. Time is simulated, so the result is exact for any host. */
@Command(name = "channels", description = "Count the packets and syncs of the traffic between gateways and engines.")
public final class ChannelsCommand implements Runnable {
    private static final int GATEWAY_COUNT = 48;
    private static final int GROUP_COUNT = GATEWAY_COUNT + 16;
    private static final long SECOND_NS = SECONDS.toNanos(1);

    @Spec
    CommandSpec spec;

    @Option(names = "--rate", paramLabel = "N", description = "Messages per second, in both directions together.")
    int messagesPerSecond = 700_000;

    @Option(names = "--flush-interval-us", paramLabel = "N", description = "Minimum time between packets to one group.")
    int flushIntervalUs;

    @Option(names = "--ack-delay-us", paramLabel = "N", description = "How long an acknowledgement waits for data.")
    long ackDelayUs = TimeUnit.NANOSECONDS.toMicros(ChannelConfig.DEFAULT.ackDelayNs());

    @Option(names = "--entry-interval-us", paramLabel = "N", description = "Minimum time between an engine's entries.")
    int entryIntervalUs;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Histogram echoTimesNs = new Histogram(3);

    private record Totals(long dataPacketCount, long controlPacketCount, long engineSyncCount) {}

    @Override
    public void run() {
        Bounds.checkRange("--rate", messagesPerSecond, 2, 20_000_000);
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "warn");
        new Run().printResult(spec.commandLine().getOut());
    }

    private final class Run {
        private final SimulatedCluster<EchoMachine> cluster =
                new SimulatedCluster<>(1, GROUP_COUNT, this::createReplica);
        private final Scheduler scheduler = cluster.getScheduler();

        void printResult(PrintWriter output) {
            cluster.startStoppedNodes();
            scheduler.runFor(SECOND_NS);
            sendMessages(SECOND_NS / 4);
            echoTimesNs.reset();
            Totals before = readTotals();
            sendMessages(SECOND_NS);
            Totals after = readTotals();
            output.printf(
                    Locale.ROOT,
                    "%,d data packets/s, %,d control packets/s, %,d engine syncs/s, echo p50 %.1f ms, p99 %.1f ms%n",
                    after.dataPacketCount() - before.dataPacketCount(),
                    after.controlPacketCount() - before.controlPacketCount(),
                    after.engineSyncCount() - before.engineSyncCount(),
                    echoTimesNs.getValueAtPercentile(50) / 1e6,
                    echoTimesNs.getValueAtPercentile(99) / 1e6);
        }

        private void sendMessages(long durationNs) {
            List<SimulatedNode<EchoMachine>> leaders = IntStream.range(0, GATEWAY_COUNT)
                    .mapToObj(group -> cluster.findLeader(group).orElseThrow())
                    .toList();
            var message = new UnsafeBuffer(new byte[EchoMachine.MESSAGE_LENGTH]);
            long endNs = scheduler.nanoTime() + durationNs;
            while (scheduler.nanoTime() < endNs) {
                message.putLong(EchoMachine.SEND_TIME_OFFSET, scheduler.nanoTime());
                message.putInt(EchoMachine.ENGINE_GROUP_OFFSET, random.nextInt(GATEWAY_COUNT, GROUP_COUNT));
                SimulatedNode<EchoMachine> leader = leaders.get(random.nextInt(GATEWAY_COUNT));
                Invariant.check(leader.getReplica().submit(message, 0, message.capacity()), "the gateway keeps up");
                leader.wakeUp();
                scheduler.runFor(Math.round(random.nextExponential() * 2 * SECOND_NS / messagesPerSecond));
            }
        }

        private Totals readTotals() {
            long dataPacketCount = 0;
            long controlPacketCount = 0;
            long engineSyncCount = 0;
            for (SimulatedNode<EchoMachine> node : cluster.getNodes()) {
                ChannelCounters counters = node.getReplica().getCounters().channels();
                dataPacketCount += counters.getDataPacketCount();
                controlPacketCount += counters.getControlPacketCount();
                engineSyncCount += NodeIds.getGroup(node.getId()) < GATEWAY_COUNT
                        ? 0
                        : node.getDisk().getSyncCount();
            }
            return new Totals(dataPacketCount, controlPacketCount, engineSyncCount);
        }

        private Replica<EchoMachine> createReplica(int node, NodeEnvironment environment) {
            int group = NodeIds.getGroup(node);
            LogConfig log = LogConfig.builder()
                    .setRetentionBytes(4 << 20)
                    .setBufferBytes(1 << 20)
                    .build();
            ReplicaConfig config = ReplicaConfig.createDefault(node, GROUP_COUNT, LogFactory.fromConfig(log))
                    .withMinEntryIntervalNs(group < GATEWAY_COUNT ? 0 : MICROSECONDS.toNanos(entryIntervalUs))
                    .withChannels(ChannelConfig.DEFAULT
                            .withMinFlushIntervalNs(MICROSECONDS.toNanos(flushIntervalUs))
                            .withAckDelayNs(MICROSECONDS.toNanos(ackDelayUs)));
            LongConsumer echoListener = sendTimeNs -> {
                if (cluster.getNodes().get(node).getReplica().isLeader()) {
                    echoTimesNs.recordValue(scheduler.nanoTime() - sendTimeNs);
                }
            };
            return new Replica<>(config, outbox -> new EchoMachine(group, outbox, echoListener), environment);
        }
    }
}
