package io.tidemark.benchmarks.bulk;

import static io.tidemark.benchmarks.bulk.TimedExchange.LAYOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.GatewayQuery;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.ClientConnectedEncoder;
import io.tidemark.protocol.wire.ClientDisconnectedEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.MassCancelEncoder;
import io.tidemark.protocol.wire.ReduceFrozenEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.simulation.SimulatedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rests the orders of one member, and runs a {@link BulkCase} on them. Meanwhile another member sends an IOC order for another
 * contract every millisecond, whose cancel needs the same gateway, the same engine and the channels between them.
 */
final class BulkTrial {
    /** Times are in nanoseconds. {@code cpuNs} is the sum over all groups. */
    record Result(int orderCount, long maxWaitNs, long longestEntryNs, int rejectCount, long durationNs, long cpuNs) {}

    private static final int BATCH_LENGTH = 500;
    private static final long PROBE_INTERVAL_NS = MILLISECONDS.toNanos(1);
    private static final long TIMEOUT_NS = SECONDS.toNanos(60);
    private static final long BEST_PRICE = 1_000_000;

    // Accounts. Those of the large member and of the probes exist on both gateways.
    private static final int FIRST_PROBE_ACCOUNT = 2;
    private static final int TAKER_ACCOUNT = 4;

    private final BulkCase bulkCase;
    private final TimedExchange exchange;
    private final AccountEventDecoder event = new AccountEventDecoder();
    private final Map<Long, Long> probeTimesById = new HashMap<>();
    private final List<Long> endedProbeIds = new ArrayList<>();
    private final int probeGateway;
    private long lastOrderId;
    private long maxWaitNs;
    private int rejectCount;
    private int endedOrderCount;
    private Page.@Nullable Cursor cursor = Page.Cursor.START;

    BulkTrial(BulkCase bulkCase) {
        this.bulkCase = bulkCase;
        probeGateway = bulkCase == BulkCase.FENCE ? 1 : 0;
        exchange =
                new TimedExchange(createExchange(), (position, member, buffer, offset, end) -> onEvent(buffer, offset));
    }

    Result runTrial(int requestedOrderCount) {
        int orderCount = switch (bulkCase) {
            case PRICE_LEVELS -> requestedOrderCount / 5;
            case REPEATED_CANCELS -> requestedOrderCount / 2_000;
            default -> requestedOrderCount;
        };
        // One gateway cannot hold a million orders of a member, so a tenth goes to the second one.
        int firstCount = bulkCase == BulkCase.REPEATED_CANCELS ? orderCount : orderCount - orderCount / 10;
        runFor(MILLISECONDS.toNanos(50));
        restOrders(0, firstCount);
        restOrders(1, orderCount - firstCount);
        runFor(SECONDS.toNanos(2));
        if (exchange.getEngine().getLiveOrderCount() != orderCount) {
            throw new IllegalStateException(exchange.getEngine().getLiveOrderCount() + " of " + orderCount + " rest");
        }
        exchange.groups.forEach(group -> group.longestTaskNs = group.totalCpuNs = 0);
        long startNs = exchange.nowNs;
        int affectedCount = bulkCase == BulkCase.FENCE || bulkCase == BulkCase.QUERY ? firstCount : orderCount;
        BooleanSupplier isComplete = startOperation(orderCount, affectedCount);
        while (!isComplete.getAsBoolean() && exchange.nowNs - startNs < TIMEOUT_NS) {
            runTick(/* hasProbes= */ true);
        }
        long endNs = Math.max(exchange.nowNs, exchange.groups.get(0).busyUntilNs);
        while (!probeTimesById.isEmpty()) {
            runTick(/* hasProbes= */ false);
        }
        return new Result(
                affectedCount,
                maxWaitNs,
                exchange.groups.stream()
                        .mapToLong(group -> group.longestTaskNs)
                        .max()
                        .orElseThrow(),
                rejectCount,
                endNs - startNs,
                exchange.groups.stream().mapToLong(group -> group.totalCpuNs).sum());
    }

    /** Returns the test for the operation's end. */
    private BooleanSupplier startOperation(int orderCount, int affectedCount) {
        switch (bulkCase) {
            case SWEEP -> submitOrder(0, TAKER_ACCOUNT, 0, Side.SELL, orderCount, BEST_PRICE, TimeInForce.IOC);
            case KILL_SWITCH -> submitCommand(new Command.SetKillSwitch(Scope.MEMBER, "LARGE", true));
            case SETTLEMENT -> submitCommand(new Command.Settle(null, List.of()));
            case MASS_CANCEL, PRICE_LEVELS -> {
                byte[] request = Messages.encode(
                        new MassCancelEncoder(),
                        cancel -> cancel.member(0).account(-1).contract(-1).side(Side.NULL_VAL));
                IntStream.of(0, 1).forEach(gateway -> exchange.submitRequests(gateway, List.of(request)));
            }
            case DISCONNECT -> {
                for (int gateway = 0; gateway < LAYOUT.gatewayCount(); gateway++) {
                    exchange.submitCommand(
                            gateway, Messages.encode(new ClientConnectedEncoder(), command -> command.clientId(1)));
                    exchange.submitCommand(
                            gateway, Messages.encode(new ClientDisconnectedEncoder(), command -> command.clientId(1)));
                }
            }
            case SHORTFALL -> {
                byte[] cap = Messages.encode(
                        new ReduceFrozenEncoder(), target -> target.member(0).maxFrozen(0));
                var input = new TimedGroup.Input(LAYOUT.getShardGroup(0), new UnsafeBuffer(cap), exchange.nowNs);
                IntStream.of(0, 1)
                        .forEach(gateway -> exchange.groups.get(gateway).inputs.add(input));
            }
            case FENCE -> {
                exchange.groups.get(0).isPaused = true;
                return () -> exchange.getEngine().getLiveOrderCount() <= orderCount - affectedCount;
            }
            case QUERY -> {
                return this::readPage;
            }
            case REPEATED_CANCELS -> cancelRepeatedly(orderCount);
        }
        return () -> endedOrderCount == affectedCount;
    }

    private void cancelRepeatedly(int orderCount) {
        TimedGroup engine = exchange.groups.get(LAYOUT.getEngineGroup(0));
        engine.isPaused = true;
        for (int round = 0; round < 1_000; round++) {
            submitPaced(0, orderCount, index -> new SimulatedRequest.Cancel(0, index + 1).encodeMessage());
        }
        engine.isPaused = false;
        while (!engine.inputs.isEmpty()) {
            exchange.runTick();
        }
    }

    /** Returns whether the last page has been read. */
    private boolean readPage() {
        TimedGroup gateway = exchange.groups.get(0);
        Page.Cursor start = cursor;
        if (start != null && gateway.isIdle(exchange.nowNs - PROBE_INTERVAL_NS / 2)) {
            var query = new GatewayQuery.ListOrders("LARGE", null, start);
            gateway.runTask(
                    exchange.nowNs,
                    () -> cursor =
                            exchange.getGateway(0).getView().listOrders(query).next());
        }
        return cursor == null;
    }

    private void restOrders(int gateway, int orderCount) {
        submitPaced(gateway, orderCount, index -> {
            long price = BEST_PRICE - (bulkCase == BulkCase.PRICE_LEVELS ? BEST_PRICE / 4 - lastOrderId : 0);
            return encodeOrder(gateway, 0, Side.BUY, 1, price, TimeInForce.DAY);
        });
    }

    /** Submits each batch when the gateway has applied the previous one. */
    private void submitPaced(int gateway, int requestCount, IntFunction<byte[]> requests) {
        for (int first = 0; first < requestCount; first += BATCH_LENGTH) {
            exchange.submitRequests(
                    gateway,
                    IntStream.range(first, Math.min(requestCount, first + BATCH_LENGTH))
                            .mapToObj(requests)
                            .toList());
            do {
                exchange.runTick();
            } while (!exchange.groups.stream()
                    .allMatch(group -> group.isPaused || (group.inputs.isEmpty() && group.isIdle(exchange.nowNs))));
        }
    }

    private void runFor(long durationNs) {
        for (long endNs = exchange.nowNs + durationNs; exchange.nowNs < endNs; ) {
            exchange.runTick();
        }
    }

    private void runTick(boolean hasProbes) {
        if (hasProbes && exchange.nowNs % PROBE_INTERVAL_NS == 0) {
            submitOrder(probeGateway, FIRST_PROBE_ACCOUNT + probeGateway, 1, Side.BUY, 1, BEST_PRICE, TimeInForce.IOC);
            probeTimesById.put(lastOrderId, exchange.nowNs);
        }
        exchange.runTick();
        for (long orderId : endedProbeIds) {
            long waitNs = exchange.groups.get(probeGateway).busyUntilNs - probeTimesById.getOrDefault(orderId, 0L);
            maxWaitNs = Math.max(maxWaitNs, waitNs);
            probeTimesById.remove(orderId);
        }
        endedProbeIds.clear();
    }

    private void onEvent(DirectBuffer buffer, int offset) {
        EventType type = Messages.wrapDecoder(event, buffer, offset).eventType();
        if (event.account() < FIRST_PROBE_ACCOUNT) {
            endedOrderCount += type == EventType.CANCELLED || type == EventType.FILLED ? 1 : 0;
        } else if (event.account() < TAKER_ACCOUNT && type != EventType.ACCEPTED) {
            rejectCount += type == EventType.REJECTED ? 1 : 0;
            endedProbeIds.add(event.orderId());
        }
    }

    private void submitCommand(Command command) {
        exchange.submitCommand(
                LAYOUT.getShardGroup(0), new SimulatedRequest.OperatorCommand("bulk", command).encodeMessage());
    }

    private void submitOrder(
            int gateway, int account, int contract, Side side, int quantity, long price, TimeInForce timeInForce) {
        exchange.submitRequests(gateway, List.of(encodeOrder(account, contract, side, quantity, price, timeInForce)));
    }

    private byte[] encodeOrder(
            int account, int contract, Side side, int quantity, long price, TimeInForce timeInForce) {
        return new SimulatedRequest.NewOrder(
                        account, ++lastOrderId, contract, side, Effect.OPEN, quantity, price * Prices.ONE, timeInForce)
                .encodeMessage();
    }

    private static Exchange createExchange() {
        String funds = "100000000000";
        return new Exchange(ReferenceData.builder()
                .addProduct("P", "0.001", "0", 1_000_000_000, 1_000_000_000)
                .addProduct("Q", "0.001", "0", 1_000_000_000, 1_000_000_000)
                .addContract("SWEPT", "P", 0, "1", "0.01", "1000000", "500000", "1500000", "0", 1)
                .addContract("OTHER", "Q", 0, "1", "0.01", "1000000", "500000", "1500000", "0", 1)
                .addMember("LARGE", funds)
                .addMember("PROBE", funds)
                .addMember("TAKER", funds)
                .addAccount("LARGE0", "LARGE", 0, "")
                .addAccount("LARGE1", "LARGE", 1, "")
                .addAccount("PROBE0", "PROBE", 0, "")
                .addAccount("PROBE1", "PROBE", 1, "")
                .addAccount("TAKER0", "TAKER", 0, "")
                .build());
    }
}
