package io.tidemark.engine.cancel;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderPool;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.engine.book.SelectedOrders;
import io.tidemark.engine.book.SelectedOrders.Completion;
import io.tidemark.engine.book.SelectedOrders.Pass;
import io.tidemark.engine.matching.Matcher;
import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.settings.OrderSelection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Ends the {@link SelectedOrders} in steps, and then releases the messages that have to follow the last cancel. */
public final class BulkCancels {
    private final SelectedOrders selected;
    private final BookOrderTable orders;
    private final Matcher matcher;
    private final BatchScheduler pacer;
    private final Consumer<Completion> completionHandler;
    private final BookOrderPool pool;
    private final BookOrder candidate;

    /** The selected orders that the current step has found. */
    private final List<BookOrder> batch = new ArrayList<>();

    public BulkCancels(
            SelectedOrders selected,
            BookOrderPool pool,
            BookOrderTable orders,
            Matcher matcher,
            BatchScheduler pacer,
            Consumer<Completion> completionHandler) {
        this.selected = selected;
        this.orders = orders;
        this.matcher = matcher;
        this.pacer = pacer;
        this.completionHandler = completionHandler;
        this.pool = pool;
        candidate = new BookOrder(pool);
    }

    /** Cancels the orders of {@code selection} that have arrived so far. */
    public void cancelSelection(OrderSelection selection, Reason reason) {
        selected.scan.getOrAddPass().selections.addSelection(selection, orders.getSequenceBound(), reason);
    }

    public void cancelBlockedOrders(OrderSelection selection) {
        cancelSelection(selection, Reason.KILL_SWITCH);
        selected.scan.getOrAddPass().isPartOfChange = true;
    }

    /** Cancels the orders of {@code gateway} with cancel on disconnect that have arrived so far. */
    void cancelDisconnectedOrders(int gateway) {
        selected.scan.getOrAddPass().disconnectBounds.put(gateway, orders.getSequenceBound());
    }

    /** The caller has fenced {@code epoch}. */
    public void cancelFencedOrders(int gateway, int epoch) {
        selected.scan.getOrAddPass().completions.add(new Completion(Completion.Kind.BARRIER, gateway, epoch));
    }

    public void expireOrders(int tradingDay) {
        Pass pass = selected.scan.getOrAddPass();
        pass.expiryBound = orders.getSequenceBound();
        pass.isPartOfChange = true;
        pass.completions.add(new Completion(Completion.Kind.DAY_CLOSED, /* group= */ 0, tradingDay));
    }

    /** Asks the ledger for what the live orders lack at the current margin rates, so that few fills wait for it. */
    public void anticipateTopUps() {
        selected.scan.getOrAddPass().anticipatesTopUps = true;
    }

    /** Acknowledges an operator's change behind the cancels of that change and of all earlier ones. */
    public void acknowledgeChange(int sourceGroup, long changeNumber) {
        var completion = new Completion(Completion.Kind.CHANGE_ACK, sourceGroup, changeNumber);
        selected.scan.getPasses().stream()
                .filter(pass -> pass.isPartOfChange)
                .reduce((earlier, later) -> later)
                .ifPresentOrElse(pass -> pass.completions.add(completion), () -> completionHandler.accept(completion));
    }

    public boolean hasWork() {
        return selected.scan.isActive();
    }

    public void runBatch() {
        int lastSlot = orders.getLastSlot();
        selected.scan.runBatch(
                pacer,
                lastSlot,
                (pass, slot) -> {
                    visitSlot(pass, slot);
                    // The pass must still select its orders while they are cancelled, or one that waited behind another
                    // could trade.
                    if (slot == lastSlot) {
                        cancelBatch();
                    }
                },
                pass -> pass.completions.forEach(completionHandler));
        cancelBatch();
    }

    private void visitSlot(Pass pass, int slot) {
        if (!candidate.moveTo(slot).isLive()) {
            return;
        }
        if (selected.findReason(candidate) != Reason.NONE) {
            pacer.spendOrder(candidate.getGateway());
            batch.add(new BookOrder(pool).moveTo(slot));
        } else if (pass.anticipatesTopUps) {
            matcher.anticipateTopUp(candidate);
        }
    }

    /** Cancels the oldest first. One cancel may end later orders of the batch. */
    private void cancelBatch() {
        batch.sort(Comparator.comparingInt(BookOrder::getGateway).thenComparingLong(BookOrder::getKey));
        for (BookOrder order : batch) {
            if (order.isLive()) {
                matcher.cancelIfSelected(order);
            }
        }
        batch.clear();
    }
}
