package io.tidemark.gateway.prefetch;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.gateway.check.LoadShedder;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.entry.InputCursor;
import io.tidemark.replication.entry.WindowPrefetcher;
import org.agrona.DirectBuffer;

/**
 * Loads what the next requests and engine reports will need into the processor's cache. Each of them would wait for its
 * cache misses one after the other. Here one short loop follows one more reference for a whole window of them, and no
 * unpredictable branch depends on a value that is still being loaded, so the misses overlap. It changes no state.
 * {@code journal/gateway-speed.md} has the gain.
 */
public final class Prefetcher extends WindowPrefetcher {

    private final OrderTable orders;
    private final LoadShedder shedder;
    private final OrderPrefetcher orderPrefetcher;
    private final AccountPrefetcher accountPrefetcher;
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replace = new ReplaceOrderDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();
    private final OrderFilledDecoder filled = new OrderFilledDecoder();
    private final OrderAmendedDecoder amended = new OrderAmendedDecoder();

    private final int[] reportedSlots = new int[WINDOW_LENGTH];
    private final boolean[] isFillByReport = new boolean[WINDOW_LENGTH];
    private int reportCount;

    // The rest of the batch at the cursor.
    private int requestOffset;
    private int batchEndOffset;

    public Prefetcher(
            AccountStates accounts, Contracts contracts, Positions positions, OrderTable orders, LoadShedder shedder) {
        this.shedder = shedder;
        this.orders = orders;
        orderPrefetcher = new OrderPrefetcher(orders);
        accountPrefetcher = new AccountPrefetcher(accounts, contracts, positions);
    }

    @Override
    public void setInput(InputCursor input) {
        super.setInput(input);
        requestOffset = batchEndOffset;
    }

    /** Each request of a batch counts as an input. */
    @Override
    protected void fillWindow(InputCursor input) {
        DirectBuffer buffer = input.getBuffer();
        int inputCount = 0;
        while (inputCount < WINDOW_LENGTH) {
            if (requestOffset < batchEndOffset) {
                addRequest(buffer, requestOffset);
                requestOffset += Messages.getFixedLength(buffer, requestOffset);
                inputCount++;
            } else if (!input.moveToNext()) {
                return;
            } else if (!input.isCommand()) {
                addMessage(buffer, input.getOffset());
                inputCount++;
            } else if (Messages.getTemplateId(buffer, input.getOffset()) == RequestBatchDecoder.TEMPLATE_ID) {
                requestOffset = input.getOffset() + Messages.getFixedLength(buffer, input.getOffset());
                batchEndOffset = input.getEndOffset();
            }
        }
    }

    private void addMessage(DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case OrderRemovedDecoder.TEMPLATE_ID ->
                addReport(wrapDecoder(removed, buffer, offset).orderKey(), /* isFill= */ false);
            case OrderFilledDecoder.TEMPLATE_ID ->
                addReport(wrapDecoder(filled, buffer, offset).orderKey(), /* isFill= */ true);
            case OrderAmendedDecoder.TEMPLATE_ID ->
                addReport(wrapDecoder(amended, buffer, offset).orderKey(), /* isFill= */ false);
            default -> {}
        }
    }

    @Override
    protected void loadWindow() {
        loadedValues += orders.loadOrders(reportedSlots, reportCount);
        for (int index = 0; index < reportCount; index++) {
            Order order = orders.getBySlot(reportedSlots[index]);
            orderPrefetcher.addLiveOrder(order.account, order.orderId);
            accountPrefetcher.addOrder(order.account, order.contract, order.isLongSide());
            if (!order.isOpening || isFillByReport[index]) {
                accountPrefetcher.addPosition(order.account, order.contract, order.isLongSide());
            }
        }
        loadedValues += orderPrefetcher.loadWindow() + accountPrefetcher.loadWindow();
        reportCount = 0;
    }

    private void addRequest(DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case NewOrderDecoder.TEMPLATE_ID -> addNewOrder(wrapDecoder(newOrder, buffer, offset));
            case CancelOrderDecoder.TEMPLATE_ID ->
                addLiveOrder(wrapDecoder(cancel, buffer, offset).account(), cancel.orderId());
            case ReplaceOrderDecoder.TEMPLATE_ID ->
                addLiveOrder(wrapDecoder(replace, buffer, offset).account(), replace.orderId());
            default -> {}
        }
    }

    private void addNewOrder(NewOrderDecoder order) {
        int account = order.account();
        if (shedder.isSheddingAll()) {
            accountPrefetcher.addAccount(account);
            return;
        }
        int contract = order.contract();
        boolean isBuy = order.sideRaw() == Side.BUY.value();
        orderPrefetcher.addNewOrder(account, order.orderId());
        accountPrefetcher.addOrder(account, contract, isBuy);
        if (order.effectRaw() != Effect.OPEN.value()) {
            accountPrefetcher.addPosition(account, contract, !isBuy);
        }
    }

    private void addLiveOrder(int account, long orderId) {
        orderPrefetcher.addLiveOrder(account, orderId);
        accountPrefetcher.addAccount(account);
    }

    private void addReport(long orderKey, boolean isFill) {
        reportedSlots[reportCount] = OrderTable.toSlot(orderKey);
        isFillByReport[reportCount++] = isFill;
    }
}
