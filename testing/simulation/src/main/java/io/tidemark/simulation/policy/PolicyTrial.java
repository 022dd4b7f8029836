package io.tidemark.simulation.policy;

import io.tidemark.audit.history.FalseRejectCounter;
import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.CreditRequestDecoder;
import io.tidemark.protocol.wire.CreditReturnDecoder;
import io.tidemark.protocol.wire.DenialDecoder;
import io.tidemark.protocol.wire.LimitDemandDecoder;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import io.tidemark.protocol.wire.OrderAdmittedDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReservationReleaseDecoder;
import io.tidemark.protocol.wire.ReservationRequestDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.simulation.TapeRequests;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Long2LongHashMap;

/** One workload without transfers, played on an {@link UnreplicatedExchange}, with the figures that the allocation decides. */
public final class PolicyTrial {
    /** Longer than any wait for credit. */
    private static final long DRAIN_TIME_NS = TimeUnit.SECONDS.toNanos(3);

    private final UnreplicatedExchange exchange;
    private final ReferenceData referenceData;
    private final FalseRejectCounter falseRejectCounter;
    private final Consumer<AuditedEvent> eventListener;
    private final Histogram responseLatenciesNs = new Histogram(3);
    private final Long2LongHashMap sendTimesNs = new Long2LongHashMap(-1);
    private final long startNs;
    private Counts learningCounts = new Counts(0, 0, 0, 0);
    private long orderCount;

    /**
     * What the orders of a period cost.
     *
     * @param forwardedCount the orders that an engine accepted, because their gateway lacked the lots
     * @param requestCount the credit requests and the reports of demand
     * @param messageCount all messages that move credit or ask for it
     */
    public record Counts(long orderCount, long forwardedCount, long requestCount, long messageCount) {
        public double getForwardedRatio() {
            return (double) forwardedCount / orderCount;
        }

        public double getRequestsPerThousandOrders() {
            return 1_000.0 * requestCount / orderCount;
        }
    }

    private PolicyTrial(
            Workload workload, AllocationPolicy policy, CommitTimes commitTimes, Consumer<AuditedEvent> eventListener) {
        this.eventListener = eventListener;
        referenceData = workload.exchange().referenceData();
        falseRejectCounter = new FalseRejectCounter(workload.exchange());
        exchange = new UnreplicatedExchange(workload.exchange(), policy, commitTimes, this::recordEvent);
        startNs = exchange.getTimeNs();
    }

    public static PolicyTrial runTrial(
            Workload workload, CommitTimes commitTimes, Consumer<AuditedEvent> eventListener) {
        return runTrial(workload, AllocationPolicy.createDefault(), commitTimes, eventListener);
    }

    public static PolicyTrial runTrial(
            Workload workload, AllocationPolicy policy, CommitTimes commitTimes, Consumer<AuditedEvent> eventListener) {
        PolicyTrial trial = new PolicyTrial(workload, policy, commitTimes, eventListener);
        trial.playTape(workload.tape());
        return trial;
    }

    public FalseRejectReport countFalseRejects() {
        return falseRejectCounter.createReport().orElseThrow();
    }

    /** Returns a percentile of the simulated time in which new orders were accepted or rejected. */
    public Duration getResponseLatency(double percentile) {
        return Duration.ofNanos(responseLatenciesNs.getValueAtPercentile(percentile));
    }

    /** Returns the part of the credit checks that a gateway decided alone. */
    public double getSliceHitRatio() {
        return exchange.getSliceHitRatio();
    }

    /** Returns the requests for funds that the gateways have sent for {@code member}. */
    public long countFundsRequests(String member) {
        long funds = ResourceIds.getFunds(referenceData.requireMember(member));
        return exchange.listGateways().stream()
                .mapToLong(gateway -> gateway.getHolder().getSlice(funds).getRequestCount())
                .sum();
    }

    public Counts getCounts() {
        long requestCount = exchange.countMessages(CreditRequestDecoder.TEMPLATE_ID, LimitDemandDecoder.TEMPLATE_ID);
        return new Counts(
                orderCount,
                exchange.countMessages(OrderAdmittedDecoder.TEMPLATE_ID, LotsReservedDecoder.TEMPLATE_ID)
                        - exchange.countMessages(ReservationReleaseDecoder.TEMPLATE_ID),
                requestCount,
                requestCount
                        + exchange.countMessages(
                                AllocationDecoder.TEMPLATE_ID,
                                CreditReturnDecoder.TEMPLATE_ID,
                                DenialDecoder.TEMPLATE_ID));
    }

    /** Returns the part of the orders that an engine accepted without a reservation, which takes three commits or more. */
    public double getUnreservedRatio() {
        return (double) exchange.countMessages(OrderAdmittedDecoder.TEMPLATE_ID) / orderCount;
    }

    /** Returns the messages that reservations add. One that is used replaces the order's admission. */
    public double getReservationMessagesPerThousandOrders() {
        long messageCount = exchange.countMessages(ReservationRequestDecoder.TEMPLATE_ID)
                + 2 * exchange.countMessages(ReservationReleaseDecoder.TEMPLATE_ID);
        return 1_000.0 * messageCount / orderCount;
    }

    /** Returns the counts of the second half of the tape, when the slices have had time to follow the demand. */
    public Counts getLaterCounts() {
        Counts total = getCounts();
        return new Counts(
                total.orderCount - learningCounts.orderCount,
                total.forwardedCount - learningCounts.forwardedCount,
                total.requestCount - learningCounts.requestCount,
                total.messageCount - learningCounts.messageCount);
    }

    /** Runs on without orders, and returns the number of credit messages meanwhile. */
    public long countIdleMessages(Duration duration) {
        long messageCount = getCounts().messageCount;
        exchange.runUntil(exchange.getTimeNs() + duration.toNanos());
        return getCounts().messageCount - messageCount;
    }

    private void playTape(Tape tape) {
        for (int row = 0; row < tape.getRowCount(); row++) {
            long timeUs = tape.getTimeUs(row);
            exchange.runUntil(startNs + TimeUnit.MICROSECONDS.toNanos(timeUs));
            if (row == tape.getRowCount() / 2) {
                learningCounts = getCounts();
            }
            falseRejectCounter.accept(HistoryRow.fromTape(
                    tape,
                    row,
                    HistoryType.fromAction(tape.getAction(row)),
                    Reason.NONE,
                    timeUs,
                    timeUs,
                    account -> account.isEmpty() ? "" : getMemberName(referenceData.requireAccount(account))));
            if (tape.getAction(row) == Action.NEW) {
                orderCount++;
                sendTimesNs.put(toKey(tape.getAccount(row), tape.getOrderId(row)), exchange.getTimeNs());
            }
            exchange.sendRequest(TapeRequests.createRequest(tape, row, referenceData));
        }
        exchange.runUntil(exchange.getTimeNs() + DRAIN_TIME_NS);
        Invariant.check(sendTimesNs.isEmpty(), "every order has a response", sendTimesNs.size());
    }

    private void recordEvent(AuditedEvent event) {
        if (event.type() == HistoryType.ACCEPTED || event.type() == HistoryType.REJECTED) {
            responseLatenciesNs.recordValue(
                    exchange.getTimeNs() - sendTimesNs.remove(toKey(event.account(), event.orderId())));
        }
        falseRejectCounter.accept(new HistoryRow(
                TimeUnit.NANOSECONDS.toMicros(exchange.getTimeNs() - startNs),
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
        eventListener.accept(event);
    }

    private long toKey(int account, long orderId) {
        return orderId * referenceData.getAccountCount() + account;
    }

    private String getMemberName(int account) {
        return referenceData.getMember(referenceData.getAccountMember(account)).name();
    }
}
