package io.tidemark.gateway;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.channel.MessageFrames;
import org.agrona.DirectBuffer;

/**
 * Loads what the next requests or engine reports will need into the processor's cache. Each of them would wait for its
 * cache misses one after the other, whereas these short loops, whose iterations are independent, keep many in flight.
 * It changes no state. {@code journal/gateway-speed.md} has the gain.
 */
final class Prefetcher {
    private static final int WINDOW_LENGTH = 64;
    private static final int NO_SLICE = Integer.MAX_VALUE;

    private final AccountTable accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replace = new ReplaceOrderDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();
    private final OrderFilledDecoder filled = new OrderFilledDecoder();
    private final OrderAmendedDecoder amended = new OrderAmendedDecoder();

    // By order of the current window.
    private final long[] orderKeys = new long[WINDOW_LENGTH];
    private final int[] accountIndexes = new int[WINDOW_LENGTH];
    private final int[] sliceIndexes = new int[WINDOW_LENGTH];
    private final int[] buckets = new int[WINDOW_LENGTH];
    private int orderCount;

    private final int[] liveOrderBuckets = new int[WINDOW_LENGTH];
    private int liveOrderCount;

    private final long[] positionKeys = new long[WINDOW_LENGTH];
    private int positionCount;

    /** Java has no prefetch instruction, and the compiler would remove a load whose value is not stored. */
    @SuppressWarnings("UnusedVariable")
    private long loadedValues;

    Prefetcher(AccountTable accounts, Contracts contracts, Positions positions, OrderTable orders) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
    }

    /** Prefetches for the requests from {@code startOffset} on, and returns the offset of the first one left out. */
    int prefetchRequests(DirectBuffer buffer, int startOffset, int endOffset) {
        int offset = startOffset;
        for (; orderCount < WINDOW_LENGTH && offset < endOffset; offset += Messages.getFixedLength(buffer, offset)) {
            switch (Messages.getTemplateId(buffer, offset)) {
                case NewOrderDecoder.TEMPLATE_ID -> addNewOrder(wrapDecoder(newOrder, buffer, offset));
                case CancelOrderDecoder.TEMPLATE_ID ->
                    addLiveOrder(wrapDecoder(cancel, buffer, offset).account(), cancel.orderId(), NO_SLICE);
                case ReplaceOrderDecoder.TEMPLATE_ID ->
                    addLiveOrder(wrapDecoder(replace, buffer, offset).account(), replace.orderId(), NO_SLICE);
                default -> {}
            }
        }
        loadWindow();
        return offset;
    }

    /** Like {@link #prefetchRequests}, for the frames of a channel. */
    int prefetchReports(DirectBuffer frames, int startOffset, int endOffset) {
        int keyCount = 0;
        int frameOffset = startOffset;
        while (keyCount < WINDOW_LENGTH && frameOffset < endOffset) {
            int offset = frameOffset + MessageFrames.HEADER_LENGTH;
            switch (Messages.getTemplateId(frames, offset)) {
                case OrderRemovedDecoder.TEMPLATE_ID ->
                    orderKeys[keyCount++] = wrapDecoder(removed, frames, offset).orderKey();
                case OrderFilledDecoder.TEMPLATE_ID ->
                    orderKeys[keyCount++] = wrapDecoder(filled, frames, offset).orderKey();
                case OrderAmendedDecoder.TEMPLATE_ID ->
                    orderKeys[keyCount++] = wrapDecoder(amended, frames, offset).orderKey();
                default -> {}
            }
            frameOffset = offset + MessageFrames.getMessageLength(frames, frameOffset);
        }
        loadedValues += orders.loadOrders(orderKeys, keyCount);
        for (int index = 0; index < keyCount; index++) {
            Order order = orders.peekByKey(orderKeys[index]);
            addLiveOrder(order.account, order.orderId, getSliceIndex(order.contract, order.isLongSide()));
            addPosition(Positions.toKey(order.account, order.contract, order.isLongSide()), !order.isOpening);
        }
        loadWindow();
        return frameOffset;
    }

    private void addNewOrder(NewOrderDecoder order) {
        int account = order.account();
        int contract = order.contract();
        boolean isBuy = order.sideRaw() == Side.BUY.value();
        addOrder(account, order.orderId(), contracts.isKnown(contract) ? getSliceIndex(contract, isBuy) : NO_SLICE);
        addPosition(Positions.toKey(account, contract, !isBuy), order.effectRaw() != Effect.OPEN.value());
    }

    private void addLiveOrder(int account, long orderId, int sliceIndex) {
        addOrder(account, orderId, sliceIndex);
        liveOrderBuckets[liveOrderCount++] = buckets[orderCount - 1];
    }

    private void addOrder(int account, long orderId, int sliceIndex) {
        accountIndexes[orderCount] = account;
        sliceIndexes[orderCount] = sliceIndex;
        buckets[orderCount++] = orders.toBucket(account, orderId);
    }

    private void addPosition(long key, boolean isNeeded) {
        positionKeys[positionCount] = key;
        positionCount += isNeeded ? 1 : 0;
    }

    private int getSliceIndex(int contract, boolean isLong) {
        return LimitSlices.toIndex(contracts.getContract(contract).product(), isLong);
    }

    private void loadWindow() {
        loadedValues += orders.loadBuckets(buckets, orderCount)
                + orders.loadFreeOrders(orderCount - liveOrderCount)
                + orders.loadFirstOrders(liveOrderBuckets, liveOrderCount)
                + positions.loadLots(positionKeys, positionCount)
                + loadAccountsAndSlices();
        orderCount = 0;
        liveOrderCount = 0;
        positionCount = 0;
    }

    private long loadAccountsAndSlices() {
        long sum = 0;
        for (int index = 0; index < orderCount; index++) {
            AccountState account = accounts.findAccount(accountIndexes[index]);
            if (account != null) {
                sum += account.lastOrderId + account.member.limits.loadSlice(sliceIndexes[index]);
                sum += account.groupLimits == null ? 0 : account.groupLimits.loadSlice(sliceIndexes[index]);
            }
        }
        return sum;
    }
}
