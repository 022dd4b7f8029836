package io.tidemark.workload.replay.driver;

import io.tidemark.client.flow.OrderBacklog;
import io.tidemark.client.flow.WaitingRequest;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Passes the rows of one gateway through its window. A refused row gets {@code overloaded}. The replaces and the cancel of a refused
 * order get {@code unknown_order} without being sent, as a program that knows of the refusal would not send them.
 */
final class WindowedRows {
    /** Responds to a row that is not sent. */
    @FunctionalInterface
    interface ResultListener {
        void onResult(int row, Reason reason);
    }

    /** Where the order request in a row goes. */
    interface Routes {
        int getMember(int row);

        int getShardGroup(int row);

        int getEngineGroup(int row);
    }

    private final Routes routes;
    private final Tape tape;
    private final OrderBacklog backlog;
    private final IntConsumer sender;
    private final ResultListener listener;

    /** The ids of the refused orders whose cancels may follow. */
    private final Int2ObjectHashMap<LongHashSet> refusedIdsByAccount = new Int2ObjectHashMap<>();

    WindowedRows(Tape tape, Routes routes, OrderBacklog backlog, IntConsumer sender, ResultListener listener) {
        this.routes = routes;
        this.backlog = backlog;
        this.sender = sender;
        this.listener = listener;
        this.tape = tape;
    }

    void addRow(int row) {
        Action action = tape.getAction(row);
        if (!refusedIdsByAccount.isEmpty() && checkRefusedOrder(row, action)) {
            listener.onResult(row, Reason.UNKNOWN_ORDER);
        } else if (action == Action.CANCEL
                ? backlog.getRequestCount() == 0
                : backlog.canSend(routes.getEngineGroup(row), routes.getShardGroup(row))) {
            sender.accept(row);
        } else if (action == Action.NEW) {
            backlog.addOrder(new WaitingRow(row));
        } else if (action == Action.REPLACE) {
            backlog.addReplace(new WaitingRow(row));
        } else {
            backlog.addCancel(new WaitingRow(row));
        }
    }

    void poll(long nowNs) {
        backlog.poll(nowNs, () -> true);
    }

    /** Returns whether {@code row} changes a refused order. A cancel is an order's last row, and a new order may use its id again. */
    private boolean checkRefusedOrder(int row, Action action) {
        LongHashSet orderIds = refusedIdsByAccount.get(tape.getAccount(row));
        long orderId = tape.getOrderId(row);
        return orderIds != null
                && (action == Action.REPLACE
                        ? orderIds.contains(orderId)
                        : orderIds.remove(orderId) && action == Action.CANCEL);
    }

    private final class WaitingRow extends WaitingRequest {
        private final int row;

        WaitingRow(int row) {
            super(
                    new Route(
                            routes.getMember(row),
                            tape.getAccount(row),
                            routes.getEngineGroup(row),
                            routes.getShardGroup(row)),
                    tape.getOrderId(row),
                    System.nanoTime());
            this.row = row;
        }

        @Override
        protected void send() {
            sender.accept(row);
        }

        @Override
        protected boolean refuse() {
            if (tape.getAction(row) == Action.NEW) {
                refusedIdsByAccount
                        .computeIfAbsent(tape.getAccount(row), account -> new LongHashSet())
                        .add(tape.getOrderId(row));
            }
            listener.onResult(row, Reason.OVERLOADED);
            return true;
        }

        @Override
        protected void onOrderRefused() {
            checkRefusedOrder(row, tape.getAction(row));
            listener.onResult(row, Reason.UNKNOWN_ORDER);
        }
    }
}
