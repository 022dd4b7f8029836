package io.tidemark.gateway;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.OrderRemovedEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Delays the report of a removal whose {@linkplain RequestForwarder forwarded} cancel was lost with a former leader, until the
 * client has sent that cancel again. The client then gets the same response as without the failover.
 */
final class EarlyRemovals {
    static final long TIMEOUT_NS = CancelOnDisconnect.GRACE_PERIOD_NS;

    private final OrderTable orders;
    private final OrderLifecycle lifecycle;

    /** In the order of the deadlines. */
    private final Map<Long, Long> deadlinesByOrderKey = new LinkedHashMap<>();

    EarlyRemovals(OrderTable orders, OrderLifecycle lifecycle) {
        this.orders = orders;
        this.lifecycle = lifecycle;
    }

    void onRemoved(OrderRemovedDecoder report, long nowNs) {
        if (report.reason() == Reason.NONE
                && !orders.getByKey(report.orderKey()).isBeingCancelled()) {
            deadlinesByOrderKey.put(report.orderKey(), nowNs + TIMEOUT_NS);
        } else {
            lifecycle.onRemoved(report);
        }
    }

    void endEntry(long nowNs) {
        if (!deadlinesByOrderKey.isEmpty()) {
            deadlinesByOrderKey.entrySet().removeIf(entry -> tryEndOrder(entry.getKey(), nowNs >= entry.getValue()));
        }
    }

    long getNextDeadlineNs() {
        return deadlinesByOrderKey.isEmpty()
                ? StateMachine.NO_DEADLINE
                : deadlinesByOrderKey.values().iterator().next();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                deadlinesByOrderKey.entrySet(),
                entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> deadlinesByOrderKey.put(input.readLong(), input.readLong()));
    }

    private boolean tryEndOrder(long orderKey, boolean isOverdue) {
        Order order = orders.getByKey(orderKey);
        if (!order.isBeingCancelled() && !isOverdue) {
            return false;
        }
        lifecycle.requestRemoval(order, Reason.CANCEL_REQUESTED);
        byte[] report = Messages.encode(
                new OrderRemovedEncoder(), encoder -> encoder.orderKey(orderKey).reason(Reason.NONE));
        lifecycle.onRemoved(Messages.wrapDecoder(new OrderRemovedDecoder(), new HeapBuffer(report), 0));
        return true;
    }
}
