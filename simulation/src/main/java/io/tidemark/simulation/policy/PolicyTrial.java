package io.tidemark.simulation.policy;

import io.tidemark.audit.history.FalseRejectCounter;
import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.promise.OrderEvent;
import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.LogFactory;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.Request;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulationConfig;
import io.tidemark.workload.generate.Workload;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.tape.Tape;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** One workload without transfers, played on the simulated exchange under one policy. */
public final class PolicyTrial {
    private static final int SHARD_COUNT = 4;

    /** Large enough that a trial takes no snapshot. */
    private static final int LOG_RETENTION_BYTES = 256 << 20;

    /** Keeps the number of simulated entries, and so the running time, independent of the round trip time. */
    private static final long ENTRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final SimulatedExchange exchange;
    private final ReferenceData referenceData;
    private final FalseRejectCounter falseRejectCounter;
    private final Histogram answerLatenciesNs = new Histogram(3);
    private int recordedEventCount;

    private PolicyTrial(Workload workload, SimulationConfig config) {
        exchange = new SimulatedExchange(workload.exchange(), config).start();
        referenceData = workload.exchange().referenceData();
        falseRejectCounter = new FalseRejectCounter(workload.exchange());
    }

    public static PolicyTrial runTrial(Workload workload, AllocationPolicy policy, Duration roundTripTime) {
        LogConfig log = LogConfig.builder()
                .setRetentionBytes(LOG_RETENTION_BYTES)
                .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
                .build();
        SimulationConfig config = SimulationConfig.withSeed(1)
                .withShardCount(SHARD_COUNT)
                .withPolicy(policy)
                .withRoundTripTime(roundTripTime)
                .withLogFactory(LogFactory.fromConfig(log))
                .withReplicaTuning(replica -> replica.withMinEntryIntervalNs(ENTRY_INTERVAL_NS));
        PolicyTrial trial = new PolicyTrial(workload, config);
        trial.playTape(workload.tape());
        return trial;
    }

    public SimulatedExchange getExchange() {
        return exchange;
    }

    public FalseRejectReport countFalseRejects() {
        return falseRejectCounter.createReport().orElseThrow();
    }

    /** Returns a percentile of the simulated time in which new orders were answered. */
    public Duration getAnswerLatency(double percentile) {
        return Duration.ofNanos(answerLatenciesNs.getValueAtPercentile(percentile));
    }

    public double getSliceHitRatio() {
        long hitCount = streamGateways()
                .mapToLong(gateway -> exchange.getGateway(gateway).getView().getSliceHitCount())
                .sum();
        long checkCount = streamGateways()
                .mapToLong(gateway -> exchange.getGateway(gateway).getView().getCreditCheckCount())
                .sum();
        return (double) hitCount / checkCount;
    }

    public long getLedgerRequestCount() {
        return streamGateways()
                        .mapToLong(gateway ->
                                exchange.getGateway(gateway).getHolder().getRequestCount())
                        .sum()
                + IntStream.range(0, referenceData.getEngineCount())
                        .mapToLong(
                                engine -> exchange.getEngine(engine).getHolder().getRequestCount())
                        .sum();
    }

    public double getLedgerRequestsPerThousandOrders() {
        return 1_000.0 * getLedgerRequestCount() / answerLatenciesNs.getTotalCount();
    }

    private void playTape(Tape tape) {
        List<Call> calls = exchange.playTape(tape, row -> {
            long timeUs = tape.getTimeUs(row);
            recordNewEvents(timeUs);
            HistoryType type = HistoryType.fromAction(tape.getAction(row));
            falseRejectCounter.accept(HistoryRow.fromTape(
                    tape,
                    row,
                    type,
                    Reason.NONE,
                    timeUs,
                    timeUs,
                    account -> account.isEmpty() ? "" : getMemberName(referenceData.requireAccount(account))));
        });
        recordNewEvents(tape.getTimeUs(tape.getRowCount() - 1));
        calls.stream()
                .filter(call -> call.getRequest() instanceof Request.NewOrder)
                .forEach(call -> answerLatenciesNs.recordValue(call.getLatencyNs()));
    }

    private void recordNewEvents(long timeUs) {
        List<OrderEvent> events = exchange.getEvents();
        for (; recordedEventCount < events.size(); recordedEventCount++) {
            OrderEvent event = events.get(recordedEventCount);
            falseRejectCounter.accept(new HistoryRow(
                    timeUs,
                    event.type(),
                    referenceData.getAccountName(event.account()),
                    getMemberName(event.account()),
                    event.sequence(),
                    event.orderId(),
                    event.tradeId(),
                    event.contract() < 0
                            ? ""
                            : referenceData.getContract(event.contract()).name(),
                    event.side(),
                    event.effect(),
                    event.quantity(),
                    event.price(),
                    event.amount(),
                    event.reason(),
                    event.timeInForce(),
                    /* scheduledUs= */ HistoryRow.ABSENT,
                    event.freezePrice()));
        }
    }

    private String getMemberName(int account) {
        return referenceData.getMember(referenceData.getAccountMember(account)).name();
    }

    private IntStream streamGateways() {
        return IntStream.range(0, referenceData.getGatewayCount());
    }
}
