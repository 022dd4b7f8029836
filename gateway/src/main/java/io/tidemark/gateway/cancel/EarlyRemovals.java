package io.tidemark.gateway.cancel;

import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.OrderRemovedEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Delays the report of a removal whose {@linkplain RequestForwarder forwarded} cancel was lost with a former leader, until the
 * client has sent that cancel again. The client then gets the same response as without the failover.
 */
public final class EarlyRemovals {
    static final long TIMEOUT_NS = CancelOnDisconnect.GRACE_PERIOD_NS;

    private final OrderTable orders;
    private final OrderLifecycle lifecycle;

    /** In the order of the deadlines. */
    private final Map<Long, Long> deadlinesByOrderKey = new LinkedHashMap<>();

    private final OrderRemovedEncoder reportEncoder = new OrderRemovedEncoder();
    private final OrderRemovedDecoder reportDecoder = new OrderRemovedDecoder();
    /** Orders with lower keys are of an earlier trading day. */
    private long firstKeyOfDay;

    private long entryTimeNs;

    /** Linked in advance, because linking it in a failover would discard the compiled code of its callers. */
    private final Predicate<Map.Entry<Long, Long>> orderEnder = this::tryEndOrder;

    public EarlyRemovals(OrderTable orders, OrderLifecycle lifecycle) {
        var buffer = new HeapBuffer(new byte[Messages.HEADER_LENGTH + OrderRemovedEncoder.BLOCK_LENGTH]);
        Messages.wrapEncoder(reportEncoder, buffer, 0);
        Messages.wrapDecoder(reportDecoder, buffer, 0);
        this.orders = orders;
        this.lifecycle = lifecycle;
    }

    public void onRemoved(OrderRemovedDecoder report, long nowNs) {
        if (report.reason() == Reason.NONE
                && !orders.getByKey(report.orderKey()).isBeingCancelled()) {
            deadlinesByOrderKey.put(report.orderKey(), nowNs + TIMEOUT_NS);
        } else {
            lifecycle.onRemoved(report);
        }
    }

    /** The end of a day waits for no client, because positions expire only after their orders have ended. */
    public void onDayClosed() {
        firstKeyOfDay = orders.getKeyBound();
    }

    public void endEntry(long nowNs) {
        if (!deadlinesByOrderKey.isEmpty()) {
            entryTimeNs = nowNs;
            deadlinesByOrderKey.entrySet().removeIf(orderEnder);
        }
    }

    public long getNextDeadlineNs() {
        return deadlinesByOrderKey.isEmpty()
                ? StateMachine.NO_DEADLINE
                : deadlinesByOrderKey.values().iterator().next();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                deadlinesByOrderKey.entrySet(),
                entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
        output.writeLong(firstKeyOfDay);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> deadlinesByOrderKey.put(input.readLong(), input.readLong()));
        firstKeyOfDay = input.readLong();
    }

    private boolean tryEndOrder(Map.Entry<Long, Long> deadline) {
        long orderKey = deadline.getKey();
        Order order = orders.getByKey(orderKey);
        if (!order.isBeingCancelled() && orderKey >= firstKeyOfDay && entryTimeNs < deadline.getValue()) {
            return false;
        }
        lifecycle.requestRemoval(order, Reason.CANCEL_REQUESTED);
        reportEncoder.orderKey(orderKey).reason(Reason.NONE);
        lifecycle.onRemoved(reportDecoder);
        return true;
    }
}
