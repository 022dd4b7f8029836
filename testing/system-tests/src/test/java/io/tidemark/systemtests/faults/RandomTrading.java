package io.tidemark.systemtests.faults;

import io.tidemark.client.Order;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.systemtests.faults.TightExchange.Trader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Sends seeded random requests for as long as a test takes. They ask for more credit than the members have. */
final class RandomTrading implements AutoCloseable {
    private static final long TICK_INTERVAL_MS = 4;
    private static final int MAX_UNANSWERED_COUNT = 10_000;
    private static final int MAX_UNCANCELLED_COUNT = 60;

    private final RecordingClient client;
    private final SplittableRandom random;
    private final int actionsPerTick;
    private final List<Order> uncancelledOrders = new ArrayList<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Future<?> ticks;
    private boolean isActive;
    private long lastId;

    RandomTrading(RecordingClient client, long seed, int actionsPerTick) {
        this.client = client;
        this.actionsPerTick = actionsPerTick;
        random = new SplittableRandom(seed);
        ticks = thread.scheduleWithFixedDelay(this::runTick, 0, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    synchronized void setActive(boolean isActive) {
        this.isActive = isActive;
    }

    /** Returns an id that is higher than every order id and transfer id before it. */
    synchronized long allocateId() {
        return ++lastId;
    }

    synchronized void cancelAllOrders() {
        uncancelledOrders.forEach(client::sendCancel);
        uncancelledOrders.clear();
    }

    /** Throws the error that has ended the client's thread, if any. */
    void checkIsRunning() throws InterruptedException, ExecutionException {
        if (ticks.isDone()) {
            ticks.get();
        }
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private synchronized void runTick() {
        for (int i = 0;
                isActive && i < actionsPerTick && client.countUnansweredRequests() < MAX_UNANSWERED_COUNT;
                i++) {
            sendRandomAction();
        }
        try {
            client.poll();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void sendRandomAction() {
        Trader trader = List.of(Trader.values()).get(random.nextInt(Trader.values().length));
        int choice = random.nextInt(1_000);
        if (choice < 3) {
            client.sendMarks(TightExchange.SETTLEMENT_PRICE + random.nextLong(-15, 16));
        } else if (choice < 30) {
            sendTransfer(trader);
        } else if (choice < 180 && !uncancelledOrders.isEmpty()) {
            client.sendReplace(
                    uncancelledOrders.get(random.nextInt(uncancelledOrders.size())), chooseQuantity(), choosePrice());
        } else {
            sendOrder(trader);
        }
    }

    /** Keeps the cash near its opening value, so that the funds stay tight. */
    private void sendTransfer(Trader trader) {
        TransferType type =
                client.getTransferredCents(trader.name()) > 0 ? TransferType.WITHDRAW : TransferType.DEPOSIT;
        client.sendTransfer(type, trader.name(), allocateId(), random.nextLong(1, 20_000));
    }

    private void sendOrder(Trader trader) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        Effect oneSidedEffect = side == trader.openingSide ? Effect.OPEN : Effect.CLOSE;
        boolean isImmediate = random.nextInt(5) == 0;
        var order = new Order(
                trader.getAccountName(random.nextInt(TightExchange.GATEWAY_COUNT)),
                allocateId(),
                trader.getContractName(random.nextInt(TightExchange.ENGINE_COUNT)),
                side,
                side == trader.openingSide ? 2 * chooseQuantity() - 1 : chooseQuantity(),
                isImmediate && random.nextBoolean() ? null : BigDecimal.valueOf(choosePrice()),
                trader.openingSide == Side.NULL_VAL ? Effect.AUTO : oneSidedEffect,
                isImmediate ? TimeInForce.IOC : TimeInForce.DAY);
        client.sendOrder(order);
        if (!isImmediate) {
            uncancelledOrders.add(order);
        }
        if (uncancelledOrders.size() > MAX_UNCANCELLED_COUNT) {
            client.sendCancel(uncancelledOrders.remove(random.nextInt(uncancelledOrders.size())));
        }
    }

    private long chooseQuantity() {
        return random.nextLong(1, 7);
    }

    private long choosePrice() {
        return TightExchange.SETTLEMENT_PRICE + random.nextLong(-2, 3);
    }
}
