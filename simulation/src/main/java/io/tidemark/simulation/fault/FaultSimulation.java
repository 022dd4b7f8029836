package io.tidemark.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.audit.promise.OrderEvent;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.channel.ChannelConfig;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.Fault;
import io.tidemark.replication.simulated.FaultInjector;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.PromiseCheck;
import io.tidemark.simulation.Request;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulationConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One run of the simulator. The seed decides the exchange, its settings, the workload and the faults. */
public final class FaultSimulation {
    private static final int PHASE_COUNT = 24;

    private final SplittableRandom random;
    private final Consumer<String> trace;
    private final SimulatedExchange exchange;
    private final RandomWorkload workload;
    private final FaultInjector injector;
    private final List<Fault> faults;
    private final List<Call> calls = new ArrayList<>();
    private final Map<String, Long> counts = new TreeMap<>();

    /** {@code trace} receives a line for each fault and each stage of the run. */
    public FaultSimulation(long seed, Consumer<String> trace) {
        this.trace = trace;
        random = new SplittableRandom(seed);
        exchange = new SimulatedExchange(RandomExchange.createExchange(random.split()), drawConfig());
        workload = new RandomWorkload(random.split(), exchange);
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.addCommitListener(new DurabilityCheck(exchange.getCluster()));
        exchange.addCommitListener((group, buffer, offset, length) -> countEarlyCommit(group));
        if (random.nextBoolean()) {
            workload.enableOperatorCommands();
        }
        injector = new FaultInjector(exchange.getCluster(), random.split(), this::traceEvent);
        double inclusionProbability = random.nextDouble(0.1, 1);
        faults = Arrays.stream(Fault.values())
                .filter(fault -> random.nextDouble() < inclusionProbability)
                .toList();
    }

    /**
     * Returns counts of what happened, by name, which show what the run has exercised.
     *
     * @throws AssertionError at the first violation of a check
     */
    public Map<String, Long> run() {
        traceEvent("starting " + exchange.getLayout() + " with faults " + faults);
        exchange.start();
        int maxFaultsPerPhase = faults.isEmpty() ? 0 : random.nextInt(1, 5);
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            if (random.nextInt(PHASE_COUNT) == 0) {
                loseGateway();
            }
            runPhase(
                    drawDurationNs(Duration.ofMillis(1), Duration.ofSeconds(15)),
                    random.nextInt(maxFaultsPerPhase + 1));
        }
        traceEvent("ending all faults");
        injector.healFaults();
        new RecoveryCheck(exchange, calls).verifyRecovery();
        countOutcomes();
        return counts;
    }

    /** Brings a gateway back at about the time of its fence, which independent faults rarely do. */
    private void loseGateway() {
        long durationNs = drawDurationNs(Duration.ofSeconds(8), Duration.ofSeconds(13));
        Fault fault = List.of(Fault.GROUP_PARTITION, Fault.GROUP_PAUSE, Fault.GROUP_POWER_LOSS)
                .get(random.nextInt(3));
        int gateway = random.nextInt(exchange.getLayout().gatewayCount());
        long burstNs = MILLISECONDS.toNanos(20);
        exchange.getCluster()
                .getScheduler()
                .schedule(burstNs / 2, () -> injector.injectFault(fault, gateway, durationNs));
        addCount("faults", 1);
        runPhase(burstNs, 0);
        runPhase(durationNs, faults.isEmpty() ? 0 : random.nextInt(4));
    }

    /** Sends requests at one rate, from a burst within a single commit to a trickle that outlasts a lease. */
    private void runPhase(long durationNs, int faultCount) {
        int requestCount = random.nextInt(1, 120);
        Scheduler scheduler = exchange.getCluster().getScheduler();
        int preferredGroup = random.nextInt(exchange.getLayout().getGroupCount());
        for (int index = 0; index < faultCount; index++) {
            int group = random.nextBoolean()
                    ? preferredGroup
                    : random.nextInt(exchange.getLayout().getGroupCount());
            scheduler.schedule(random.nextLong(durationNs), () -> injectFault(group));
        }
        for (int index = 0; index < requestCount; index++) {
            scheduler.schedule(random.nextLong(durationNs), () -> calls.add(workload.sendRequest()));
        }
        scheduler.runFor(durationNs);
    }

    private void injectFault(int group) {
        Fault fault = faults.get(random.nextInt(faults.size()));
        // One fault in four lasts about as long as a fence takes.
        Duration minDuration = random.nextInt(4) == 0 ? Duration.ofSeconds(6) : Duration.ofMillis(1);
        injector.injectFault(fault, group, drawDurationNs(minDuration, Duration.ofSeconds(20)));
        addCount("faults", 1);
    }

    private SimulationConfig drawConfig() {
        LogConfig logConfig = LogConfig.builder()
                .setRetentionBytes((long) LogConfig.MIN_RETENTION_BYTES << random.nextInt(5))
                .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
                .setPipelineDepth(1 << random.nextInt(4))
                .setStandbyLazy(random.nextBoolean())
                .build();
        ChannelConfig channels = ChannelConfig.DEFAULT
                .withWindowBytes(1 << random.nextInt(10, 21))
                .withMinFlushIntervalNs(MILLISECONDS.toNanos(random.nextInt(2)));
        long entryIntervalNs = MILLISECONDS.toNanos(random.nextInt(2));
        return SimulationConfig.withSeed(random.nextLong())
                .withShardCount(random.nextInt(1, 3))
                .withRoundTripTime(Duration.ofNanos(drawDurationNs(Duration.ofNanos(50_000), Duration.ofMillis(3))))
                .withLogFactory(LogFactory.fromConfig(logConfig))
                .withReplicaTuning(config -> config.withChannels(channels).withMinEntryIntervalNs(entryIntervalNs));
    }

    /** Draws log-uniformly, so that every order of magnitude is equally likely. */
    private long drawDurationNs(Duration min, Duration max) {
        return (long) (min.toNanos() * StrictMath.pow((double) max.toNanos() / min.toNanos(), random.nextDouble()));
    }

    private void countEarlyCommit(int group) {
        exchange.getCluster()
                .findLeader(group)
                .filter(leader -> leader.getReplica().getCounters().commitIndex() < exchange.getAppliedIndex(group))
                .ifPresent(leader -> addCount("log entries committed first by a follower", 1));
    }

    private void countOutcomes() {
        addCount("requests", calls.size());
        addCount("discarded speculations", exchange.getDiscardedSpeculationCount());
        addCount(
                "simulated seconds",
                TimeUnit.NANOSECONDS.toSeconds(
                        exchange.getCluster().getScheduler().nanoTime()));
        for (OrderEvent event : exchange.getEvents()) {
            addCount(describeOutcome(event.type(), event.reason()), 1);
        }
        for (Call call : calls) {
            if (call.getRequest() instanceof Request.Transfer transfer) {
                addCount(describeOutcome(transfer.type(), call.getReason()), 1);
            }
        }
        for (int gateway = 0; gateway < exchange.getLayout().gatewayCount(); gateway++) {
            addCount("fenced epochs", exchange.getGateway(gateway).getEpoch());
        }
        for (int group = 0; group < exchange.getLayout().getGroupCount(); group++) {
            addCount("log entries", exchange.getAppliedIndex(group));
        }
    }

    private static String describeOutcome(Enum<?> type, Reason reason) {
        return Codes.getCode(type) + (reason == Reason.NONE ? "" : ": " + Codes.getCode(reason));
    }

    private void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    private void traceEvent(String description) {
        trace.accept(String.format(
                Locale.ROOT,
                "%11.6f s  %s",
                exchange.getCluster().getScheduler().nanoTime() / 1e9,
                description));
    }
}
