package io.tidemark.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.channel.packet.ChannelConfig;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.server.archive.ArchiveConfig;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.PromiseCheck;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulationConfig;
import io.tidemark.simulation.check.ArchiveCheck;
import io.tidemark.simulation.check.CancelCheck;
import io.tidemark.simulation.check.ChangeCheck;
import io.tidemark.simulation.check.DurabilityCheck;
import io.tidemark.simulation.check.LiveOrderCheck;
import io.tidemark.simulation.check.RecoveryCheck;
import io.tidemark.simulation.check.WarningCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A random exchange with random settings, its workload, and the checks that hold under any fault. */
final class RandomCluster {

    private static final List<Integer> STEP_SIZES = List.of(1, 1, 4, AllocationPolicy.DEFAULT_STEP_SIZE);

    final SimulatedExchange exchange;
    final RandomWorkload workload;
    final FeedWorkload feedWorkload;
    final List<Call> calls = new ArrayList<>();

    private final SplittableRandom random;
    private final Consumer<String> trace;
    private final Map<String, Long> counts;
    private final ChangeCheck changeCheck;
    private final LiveOrderCheck liveOrderCheck;
    private final CancelCheck cancelCheck;
    private final ListingWorkload listingWorkload;
    private final CorrectionWorkload correctionWorkload;
    private final LimitWorkload limitWorkload;

    /** Adds what happens to {@code counts}, by name. */
    RandomCluster(SplittableRandom random, Consumer<String> trace, Map<String, Long> counts) {
        this.random = random;
        this.trace = trace;
        this.counts = counts;
        exchange = new SimulatedExchange(RandomExchange.createExchange(random.split()), drawConfig());
        changeCheck = new ChangeCheck(exchange);
        liveOrderCheck = new LiveOrderCheck(exchange);
        cancelCheck = new CancelCheck(exchange);
        listingWorkload = new ListingWorkload(this);
        correctionWorkload = new CorrectionWorkload(this);
        limitWorkload = new LimitWorkload(this);
        feedWorkload = new FeedWorkload(this);
        // The seed's bits decide, so that the other draws stay the same.
        for (int gateway = 0; gateway < exchange.getLayout().gatewayCount(); gateway++) {
            if ((exchange.getConfig().seed() >>> (Byte.SIZE + gateway) & 1) != 0) {
                exchange.enableCancelOnDisconnect(gateway);
            }
        }
        // Segments hold from one record to a few hundred, and no day expires.
        int segmentBytes = 32 << Math.floorMod(exchange.getConfig().seed(), 9);
        exchange.setArchiveConfig(new ArchiveConfig(Integer.MAX_VALUE, segmentBytes, 0));
        workload = new RandomWorkload(random.split(), exchange);
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.addCommitListener(new DurabilityCheck(exchange.getCluster()));
        exchange.addCommitListener(changeCheck);
        exchange.addCommitListener(liveOrderCheck);
        exchange.enableSnapshotChecks();
    }

    Scheduler getScheduler() {
        return exchange.getCluster().getScheduler();
    }

    Call sendRequest(SimulatedRequest request) {
        return recordCall(exchange.sendRequest(request));
    }

    /** Schedules {@code requestCount} requests of the workload at random times within {@code durationNs}. */
    void scheduleRequests(int requestCount, long durationNs) {
        for (int index = 0; index < requestCount; index++) {
            getScheduler().schedule(random.nextLong(durationNs), () -> recordCall(workload.sendRequest()));
        }
        cancelCheck.scheduleCancelAlls(durationNs);
        listingWorkload.scheduleCommands(durationNs);
        correctionWorkload.scheduleCommands(durationNs);
        limitWorkload.scheduleCommands(durationNs);
        feedWorkload.scheduleBatches(durationNs);
    }

    /** Runs the final checks. All faults must have ended. */
    void verifyRecovery() {
        correctionWorkload.stopCommands();
        limitWorkload.stopCommands();
        feedWorkload.endFeed();
        listingWorkload.resumeTrading();
        addCount("archive files", new ArchiveCheck(exchange, calls).verifyArchives());
        exchange.waitUntilQuiescent();
        cancelCheck.verifyCancels(calls);
        correctionWorkload.verifyFills();
        addCount("warnings after the faults", new WarningCheck(exchange).verifyWarnings());
        limitWorkload.removeLimits();
        new RecoveryCheck(exchange, calls).verifyRecovery();
        addCount("confirmed cancel-alls", cancelCheck.getConfirmationCount());
        addCount("orders that a change in force forbade", changeCheck.verifyForbiddenOrders());
        countOutcomes();
    }

    /** Draws log-uniformly, so that every order of magnitude is equally likely. */
    long drawDurationNs(Duration min, Duration max) {
        return (long) (min.toNanos() * StrictMath.pow((double) max.toNanos() / min.toNanos(), random.nextDouble()));
    }

    void addCount(String name, long count) {
        counts.merge(name, count, Long::sum);
    }

    void traceEvent(String description) {
        trace.accept(String.format(Locale.ROOT, "%11.6f s  %s", getScheduler().nanoTime() / 1e9, description));
    }

    private Call recordCall(Call call) {
        calls.add(call);
        changeCheck.onRequest(call);
        liveOrderCheck.onRequest(call);
        feedWorkload.onRequest(call);
        return call;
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
        // Without this draw, every recorded seed would select another cluster and other faults.
        random.nextInt(2);
        long seed = random.nextLong();
        // Small steps let the faults hit operations that are half done.
        int stepSize = STEP_SIZES.get(Math.floorMod(seed, STEP_SIZES.size()));
        return SimulationConfig.withSeed(seed)
                .withPolicy(new AllocationPolicy(AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS, stepSize))
                .withShardCount(random.nextInt(1, 3))
                .withRoundTripTime(Duration.ofNanos(drawDurationNs(Duration.ofNanos(50_000), Duration.ofMillis(3))))
                .withLogFactory(LogFactory.fromConfig(logConfig))
                .withReplicaTuning(config -> config.withChannels(channels));
    }

    private void countOutcomes() {
        addCount("requests", calls.size());
        listingWorkload.countOutcomes();
        addCount(
                "simulated seconds",
                TimeUnit.NANOSECONDS.toSeconds(
                        exchange.getCluster().getScheduler().nanoTime()));
        for (AuditedEvent event : exchange.getEvents()) {
            addCount(describeOutcome(event.type(), event.reason()), 1);
        }
        for (Call call : calls) {
            if (call.getRequest() instanceof SimulatedRequest.Transfer transfer) {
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
}
