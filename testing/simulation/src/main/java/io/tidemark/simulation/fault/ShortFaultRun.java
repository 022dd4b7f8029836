package io.tidemark.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.replication.simulated.FaultInjector;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.replication.simulated.SimulatedFault;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.siteloss.SiteLossCheck;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Overlaps many faults of up to 20 s, of processes, networks and disks. */
final class ShortFaultRun {
    private static final int PHASE_COUNT = 24;

    private final SplittableRandom random;
    private final RandomCluster cluster;
    private final SimulatedExchange exchange;

    private final FaultInjector injector;
    private final List<SimulatedFault> faults;

    ShortFaultRun(SplittableRandom random, Consumer<String> trace, Map<String, Long> counts) {
        this.random = random;
        cluster = new RandomCluster(random, trace, counts);
        exchange = cluster.exchange;
        cluster.feedWorkload.enableAtRandom();

        if (random.nextBoolean()) {
            cluster.workload.enableOperatorCommands();
        }
        injector = new FaultInjector(exchange.getCluster(), random.split(), cluster::traceEvent);
        double inclusionProbability = random.nextDouble(0.1, 1);
        faults = Arrays.stream(SimulatedFault.values())
                .filter(fault -> random.nextDouble() < inclusionProbability)
                .toList();
    }

    /** Hosts all replicas on a few processes, whose write-ahead logs are small enough to wrap around and to fill up. */
    void shareProcesses() {
        int processCount = random.nextInt(3, 7);
        long logCapacity = (32L << 10) << random.nextInt(4);
        cluster.traceEvent(
                "placing the replicas on " + processCount + " processes with logs of " + logCapacity + " bytes");
        cluster.addCount("runs on shared processes", 1);
        exchange.getCluster().shareProcesses(processCount, logCapacity);
    }

    void runFaults() {

        cluster.traceEvent("starting " + exchange.getLayout() + " with faults " + faults);
        var siteLoss = new SiteLossCheck(exchange, cluster.calls);
        int siteLossPhase = siteLoss.drawPhase(PHASE_COUNT);
        exchange.start();
        int maxFaultsPerPhase = faults.isEmpty() ? 0 : random.nextInt(1, 5);
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            if (random.nextInt(PHASE_COUNT) == 0) {
                loseGateway();
            }
            long durationNs = cluster.drawDurationNs(Duration.ofMillis(1), Duration.ofSeconds(15));
            if (phase == siteLossPhase) {
                siteLoss.scheduleCopies(durationNs);
            }
            runPhase(durationNs, random.nextInt(maxFaultsPerPhase + 1));
        }
        cluster.traceEvent("ending all faults");
        injector.healFaults();
        cluster.verifyRecovery();
        cluster.traceEvent("recovering a second cluster from copies of the disks");
        cluster.addCount(siteLoss.verifyRecovery(), 1);
    }

    /** Brings a gateway back at about the time of its fence, which independent faults rarely do. */
    private void loseGateway() {
        long durationNs = cluster.drawDurationNs(Duration.ofSeconds(8), Duration.ofSeconds(13));
        SimulatedFault fault = List.of(
                        SimulatedFault.GROUP_PARTITION, SimulatedFault.GROUP_PAUSE, SimulatedFault.GROUP_POWER_LOSS)
                .get(random.nextInt(3));
        int gateway = random.nextInt(exchange.getLayout().gatewayCount());
        long burstNs = MILLISECONDS.toNanos(20);
        exchange.getCluster()
                .getScheduler()
                .schedule(burstNs / 2, () -> injector.injectFault(fault, gateway, durationNs));
        cluster.addCount("faults", 1);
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
        cluster.scheduleRequests(requestCount, durationNs);
        scheduler.runFor(durationNs);
    }

    private void injectFault(int group) {
        SimulatedFault fault = faults.get(random.nextInt(faults.size()));
        // One fault in four lasts about as long as a fence takes.
        Duration minDuration = random.nextInt(4) == 0 ? Duration.ofSeconds(6) : Duration.ofMillis(1);
        injector.injectFault(fault, group, cluster.drawDurationNs(minDuration, Duration.ofSeconds(20)));
        cluster.addCount("faults", 1);
    }
}
