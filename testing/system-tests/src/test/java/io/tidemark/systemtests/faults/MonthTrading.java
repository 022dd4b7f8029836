package io.tidemark.systemtests.faults;

import io.tidemark.client.Order;
import io.tidemark.protocol.admin.ExchangeInfo;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.systemtests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Sends orders near the settlement prices on its own thread, also in halted and expired contracts, and cancels some. */
final class MonthTrading implements AutoCloseable {
    private static final int MAX_UNANSWERED_COUNT = 200;

    private final SplittableRandom random = new SplittableRandom(14);
    private final RecordingClient client;
    private final List<String> accounts;
    private final CompletableFuture<?> task;
    private volatile List<ExchangeInfo.ContractInfo> contracts = List.of();
    private volatile boolean isClosed;
    private long lastOrderId;

    MonthTrading(RecordingClient client, List<String> accounts) {
        this.client = client;
        this.accounts = accounts;
        task = CompletableFuture.runAsync(this::runLoop, runnable -> new Thread(runnable, "month-trading").start());
    }

    /** An empty list stops the orders. */
    void setContracts(List<ExchangeInfo.ContractInfo> contracts) {
        this.contracts = contracts;
    }

    void awaitEvents(int count) throws Exception {
        long expectedCount = client.getEventCount() + count;
        TestCluster.waitUntil(
                count + " more events arrive", () -> task.isDone() || client.getEventCount() >= expectedCount);
    }

    @Override
    public void close() {
        isClosed = true;
        task.join();
    }

    private void runLoop() {
        try {
            while (!isClosed) {
                List<ExchangeInfo.ContractInfo> current = contracts;
                if (!current.isEmpty() && client.countUnansweredRequests() < MAX_UNANSWERED_COUNT) {
                    sendOrder(current.get(random.nextInt(current.size())));
                }
                client.poll();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void sendOrder(ExchangeInfo.ContractInfo contract) {
        long ticks = contract.settlementPrice() / contract.tickSize() + random.nextInt(-10, 11);
        Order order = Order.createLimit(
                        accounts.get(random.nextInt(accounts.size())),
                        ++lastOrderId,
                        contract.contract(),
                        random.nextBoolean() ? Side.BUY : Side.SELL,
                        random.nextInt(1, 4),
                        contract.decimalTickSize().multiply(BigDecimal.valueOf(ticks)))
                .withEffect(random.nextInt(4) == 0 ? Effect.OPEN : Effect.AUTO);
        client.sendOrder(order);
        if (random.nextInt(4) == 0) {
            client.sendCancel(order);
        }
    }
}
