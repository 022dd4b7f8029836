package io.tidemark.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulationConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** Open-loop traffic at a multiple of an exchange's capacity. Two members trade, and a third moves funds. */
final class OverloadRun {
    /** The load of a normal peak, as a multiple of the capacity. */
    static final double PEAK_LOAD = 0.7;

    private static final Duration SEND_INTERVAL = Duration.ofMillis(5);
    private static final int SENDS_PER_PROBE = 10;

    /** Each probe cancels one of the orders that rest from the start. */
    private static final int MAX_PROBE_COUNT = 700;

    private static final Duration RECOVERY_TIME = Duration.ofSeconds(2);
    private static final long MAX_LATENCY_NS = SECONDS.toNanos(1);
    private static final long MAX_PASSING_CANCEL_LATENCY_NS = MILLISECONDS.toNanos(250);
    private static final long MAX_USUAL_LATENCY_NS = MILLISECONDS.toNanos(30);
    private static final long CORRECTION_CYCLE_US = SECONDS.toMicros(2);
    private static final long TRADE_PRICE = 100 * Prices.ONE;
    private static final long MOVED_PRICE = 101 * Prices.ONE;
    private static final long RESTING_PRICE = 95 * Prices.ONE;

    // The index of each member, and of its only account.
    private static final int BUYER = 0;
    private static final int SELLER = 1;
    private static final int PROBE = 2;

    final SimulatedExchange exchange;
    private final Bottleneck bottleneck;
    private final ClientKind clientKind;
    private @Nullable Call withdrawal;
    private long lastId;
    private int probeCount;
    private double unsentPairCount;

    /** Whether the clients keep their excess, as the client library does, or send every order, as a FIX engine does. */
    enum ClientKind {
        WITH_WINDOW,
        WITHOUT_WINDOW
    }

    OverloadRun(long seed, Bottleneck bottleneck, ClientKind clientKind) {
        this.clientKind = clientKind;
        this.bottleneck = bottleneck;
        SimulationConfig config = SimulationConfig.withSeed(seed)
                .withShardCount(1)
                .withReplicaTuning(replica -> replica.withMaxEntryInputBytes(Bottleneck.MAX_ENTRY_INPUT_BYTES)
                        .withChannels(replica.channels().withMinCongestedBytes(Bottleneck.MIN_CONGESTED_BYTES)));
        exchange = new SimulatedExchange(createExchange(), config)
                .setTuning(Bottleneck.TUNING)
                .start();
        if (clientKind == ClientKind.WITH_WINDOW) {
            exchange.enableWindows(Bottleneck.BURST_COUNT);
        }
        while (lastId < MAX_PROBE_COUNT) {
            sendOrder(BUYER, Side.BUY, RESTING_PRICE);
        }
        sendOrder(SELLER, Side.BUY, RESTING_PRICE);
        exchange.runFor(Duration.ofSeconds(2));
        exchange.waitUntilQuiescent();
        bottleneck.limitCapacity(exchange);
    }

    /** Checks an overload and the recovery from it, and returns the number of rejected orders. */
    long verifyOverload(double load, Duration duration) {
        var loggedBytes = new MutableLong();
        exchange.addCommitListener(
                (group, buffer, offset, length) -> loggedBytes.addAndGet(Bottleneck.computeDiskBytes(exchange, group)));
        List<Call> overloadCalls = sendTraffic(load, duration);
        Invariant.check(
                bottleneck != Bottleneck.DISK
                        || loggedBytes.get() >= 0.98 * Bottleneck.DISK_BYTES_PER_SECOND * duration.toSeconds(),
                "an overloaded disk is at least 98% busy",
                loggedBytes.get());
        List<Call> recoveryCalls = sendTraffic(PEAK_LOAD, RECOVERY_TIME);
        List<Call> usualCalls = sendTraffic(PEAK_LOAD, Duration.ofMillis(250));
        exchange.waitUntilQuiescent();

        for (int gateway = 0; gateway < exchange.getLayout().gatewayCount(); gateway++) {
            Invariant.check(
                    exchange.getLedger(0).getFirstUnfencedEpoch(gateway) == 0,
                    "an overload fences no gateway",
                    gateway);
        }
        overloadCalls.forEach(call -> verifyCall(call, Reason.OVERLOADED, getMaxLatencyNs(call)));
        recoveryCalls.forEach(call -> verifyCall(call, Reason.OVERLOADED, getMaxLatencyNs(call)));
        usualCalls.forEach(
                call -> verifyCall(call, Reason.NONE, isOrder(call) ? MAX_USUAL_LATENCY_NS : getMaxLatencyNs(call)));
        long acceptedCount = countOrders(overloadCalls, Reason.NONE);
        // An order that a client keeps costs the exchange nothing.
        double sentLoad = clientKind == ClientKind.WITH_WINDOW ? 1 : load;
        Invariant.check(
                acceptedCount >= 0.9 * bottleneck.computeMaxAcceptRate(sentLoad) * duration.toSeconds(),
                "an overloaded exchange accepts at least 90% of the orders that it can",
                acceptedCount);
        return countOrders(overloadCalls, Reason.OVERLOADED);
    }

    /** Returns how many of the orders of {@link #sendTraffic} rest, because those of the other side were rejected. */
    long countUntradedOrders() {
        return exchange.getEngine(0).getLiveOrderCount() - (MAX_PROBE_COUNT + 1L - probeCount);
    }

    /** Sends orders at {@code load} times the capacity, without waiting for their responses. */
    List<Call> sendTraffic(double load, Duration duration) {
        List<Call> calls = new ArrayList<>();
        for (long index = 0; index < duration.dividedBy(SEND_INTERVAL); index++) {
            unsentPairCount += load * Bottleneck.ORDERS_PER_SECOND / 2 * SEND_INTERVAL.toNanos() / SECONDS.toNanos(1);
            for (; unsentPairCount >= 1; unsentPairCount--) {
                calls.add(sendOrder(BUYER, Side.BUY, TRADE_PRICE));
                calls.add(sendOrder(SELLER, Side.SELL, TRADE_PRICE));
            }
            if (index % SENDS_PER_PROBE == 0) {
                sendProbes(calls);
            }
            exchange.runFor(SEND_INTERVAL);
        }
        return calls;
    }

    private void sendProbes(List<Call> calls) {
        calls.add(exchange.sendRequest(new SimulatedRequest.Cancel(BUYER, ++probeCount)));
        calls.add(
                exchange.sendRequest(new SimulatedRequest.SetMark(0, probeCount % 2 == 0 ? TRADE_PRICE : MOVED_PRICE)));
        calls.add(exchange.sendRequest(new SimulatedRequest.Transfer(TransferType.DEPOSIT, PROBE, ++lastId, 100)));
        // A shard decides one member's withdrawals one after the other.
        if (withdrawal == null || withdrawal.isAnswered()) {
            withdrawal =
                    exchange.sendRequest(new SimulatedRequest.Transfer(TransferType.WITHDRAW, PROBE, ++lastId, 100));
            calls.add(withdrawal);
        }
        long delayUs = exchange.getGateway(0).getView().getCounters().getValue(Counters.CORRECTION_DELAY);
        Invariant.check(delayUs < CORRECTION_CYCLE_US, "a correction reaches a gateway within its cycle", delayUs);
    }

    private Call sendOrder(int account, Side side, long price) {
        return exchange.sendRequest(
                new SimulatedRequest.NewOrder(account, ++lastId, 0, side, Effect.OPEN, 1, price, TimeInForce.DAY));
    }

    private long getMaxLatencyNs(Call call) {
        boolean passesBacklog =
                clientKind == ClientKind.WITH_WINDOW && call.getRequest() instanceof SimulatedRequest.Cancel;
        return passesBacklog ? MAX_PASSING_CANCEL_LATENCY_NS : MAX_LATENCY_NS;
    }

    private static void verifyCall(Call call, Reason permittedOrderReason, long maxLatencyNs) {
        if (call.getReason() != Reason.NONE && !(isOrder(call) && call.getReason() == permittedOrderReason)) {
            throw Invariant.createViolation("an overload rejects only its excess orders: " + call);
        }
        if (call.getLatencyNs() > maxLatencyNs) {
            throw Invariant.createViolation(
                    "during or after an overload, a response takes at most %d ms: %s after %d ms"
                            .formatted(
                                    NANOSECONDS.toMillis(maxLatencyNs),
                                    call,
                                    NANOSECONDS.toMillis(call.getLatencyNs())));
        }
    }

    private static long countOrders(List<Call> calls, Reason reason) {
        return calls.stream()
                .filter(call -> isOrder(call) && call.getReason() == reason)
                .count();
    }

    private static boolean isOrder(Call call) {
        return call.getRequest() instanceof SimulatedRequest.NewOrder;
    }

    private static Exchange createExchange() {
        ReferenceData data = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000_000, 1_000_000_000)
                .addContract("C", "P", 0, "10", "1", "100", "90", "110", "20", 1)
                .addMember("BUYER", "100000000000")
                .addMember("SELLER", "100000000000")
                .addMember("PROBE", "100000000000")
                .addAccount("BUYER", "BUYER", 0, "")
                .addAccount("SELLER", "SELLER", 1, "")
                .addAccount("PROBE", "PROBE", 0, "")
                .build();
        return new Exchange(data, CarriedPositions.builder(data).build());
    }
}
