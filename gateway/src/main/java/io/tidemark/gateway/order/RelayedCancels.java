package io.tidemark.gateway.order;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.RelayedCancelDecoder;
import io.tidemark.protocol.wire.RelayedCancelEncoder;
import io.tidemark.replication.channel.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Sends every cancel that waits for an unresponsive engine through the member's shard too. That includes a client's, because
 * the cluster's own cancels skip an order that is being cancelled already. Passes over the orders find them, so a cancel costs nothing more.
 */
public final class RelayedCancels {
    /** Bounds what the shards queue for an engine that is down. */
    static final int MAX_UNCONFIRMED_COUNT = 4_096;

    private static final long PASS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long NO_POSITION = -1;

    private final int gateway;
    private final GroupLayout layout;
    private final AccountStates accounts;
    private final Contracts contracts;
    private final OrderTable orders;
    private final BatchScheduler batches;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final OrderPasses passes;

    /** By order key, whether the engine has confirmed the relayed cancel. */
    private final Map<Long, Boolean> confirmationsByKey = new TreeMap<>();

    // By engine. A pass has relayed the cancels in the channel up to the position.
    private final long[] relayedPositions;
    private final long[] unconfirmedCounts;

    public RelayedCancels(
            int gateway,
            GroupLayout layout,
            AccountStates accounts,
            Contracts contracts,
            OrderTable orders,
            BatchScheduler batches,
            Outbox outbox) {
        this.gateway = gateway;
        this.layout = layout;
        this.accounts = accounts;
        this.contracts = contracts;
        this.orders = orders;
        this.batches = batches;
        this.outbox = outbox;
        writer = new MessageWriter(outbox);
        passes = new OrderPasses(orders, batches, PASS_INTERVAL_NS, this::visitOrder);
        relayedPositions = new long[layout.engineCount()];
        unconfirmedCounts = new long[layout.engineCount()];
    }

    /** Returns false once the engine has removed the live {@code order}, although its report has not arrived. */
    public boolean canTrade(Order order) {
        return !confirmationsByKey.getOrDefault(order.key, false);
    }

    public void onConfirmed(RelayedCancelDecoder cancel) {
        unconfirmedCounts[cancel.engine()]--;
        confirmationsByKey.replace(cancel.orderKey(), true);
    }

    public void endEntry(long nowNs) {
        if (needsPass() && passes.tryStartPass(nowNs)) {
            for (int engine = 0; engine < relayedPositions.length; engine++) {
                if (hasNewMessages(engine)) {
                    relayedPositions[engine] = outbox.getSentPosition(layout.getEngineGroup(engine));
                }
            }
        }
        if (passes.runBatch(nowNs)) {
            confirmationsByKey.keySet().removeIf(key -> orders.getBySlot(OrderTable.toSlot(key)).key != key);
        }
    }

    public long getNextDeadlineNs() {
        return passes.getNextDeadlineNs(needsPass());
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        passes.writeSnapshot(output);
        Snapshots.writeLongs(output, relayedPositions);
        Snapshots.writeLongs(output, unconfirmedCounts);
        Snapshots.writeEach(output, confirmationsByKey.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            output.writeBoolean(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        passes.readSnapshot(input);
        Snapshots.readLongs(input, relayedPositions);
        Snapshots.readLongs(input, unconfirmedCounts);
        Snapshots.readEach(input, () -> confirmationsByKey.put(input.readLong(), input.readBoolean()));
    }

    /** The passes also remove the keys of ended orders, which is due once every engine responds again. */
    private boolean needsPass() {
        boolean areAllResponsive = true;
        for (int engine = 0; engine < relayedPositions.length; engine++) {
            if (hasNewMessages(engine)) {
                return true;
            }
            areAllResponsive &= isResponsive(engine);
        }
        return areAllResponsive && !confirmationsByKey.isEmpty();
    }

    private boolean hasNewMessages(int engine) {
        return !isResponsive(engine)
                && unconfirmedCounts[engine] < MAX_UNCONFIRMED_COUNT
                && relayedPositions[engine] != outbox.getSentPosition(layout.getEngineGroup(engine));
    }

    private boolean isResponsive(int engine) {
        return outbox.isResponsive(layout.getEngineGroup(engine));
    }

    private void visitOrder(Order order) {
        int engine = contracts.getContract(order.contract).engine();
        if (!order.isBeingCancelled() || isResponsive(engine) || confirmationsByKey.containsKey(order.key)) {
            return;
        }
        if (unconfirmedCounts[engine] == MAX_UNCONFIRMED_COUNT) {
            relayedPositions[engine] = NO_POSITION;
            return;
        }
        int shardGroup = layout.getShardGroup(accounts.getAccount(order.account).member.shard);
        unconfirmedCounts[engine]++;
        confirmationsByKey.put(order.key, false);
        batches.spendOrder(shardGroup);
        writer.send(
                shardGroup,
                writer.begin(new RelayedCancelEncoder())
                        .orderKey(order.key)
                        .changeNumber(0)
                        .gateway(gateway)
                        .engine(engine));
    }
}
