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
    private static final long NO_KEY = 0;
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

    // The current window. Each list of buckets becomes a list of slots when it is loaded.
    private final int[] reportedSlots = new int[WINDOW_LENGTH];
    private final int[] freeSlots = new int[WINDOW_LENGTH];
    private final int[] newOrderBuckets = new int[WINDOW_LENGTH];
    private int newOrderCount;
    private final int[] liveOrderBuckets = new int[WINDOW_LENGTH];
    private int liveOrderCount;
    private final int[] accountIndexes = new int[WINDOW_LENGTH];
    private final int[] sliceIndexes = new int[WINDOW_LENGTH];
    private int orderCount;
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
        int reportCount = 0;
        int frameOffset = startOffset;
        while (reportCount < WINDOW_LENGTH && frameOffset < endOffset) {
            int offset = frameOffset + MessageFrames.HEADER_LENGTH;
            long key = readOrderKey(frames, offset);
            if (key != NO_KEY) {
                reportedSlots[reportCount++] = OrderTable.toSlot(key);
            }
            frameOffset = offset + MessageFrames.getMessageLength(frames, frameOffset);
        }
        loadedValues += orders.loadOrders(reportedSlots, reportCount);
        for (int index = 0; index < reportCount; index++) {
            Order order = orders.getBySlot(reportedSlots[index]);
            addLiveOrder(order.account, order.orderId, getSliceIndex(order.contract, order.isLongSide()));
            addPosition(Positions.toKey(order.account, order.contract, order.isLongSide()), !order.isOpening);
        }
        loadWindow();
        return frameOffset;
    }

    private long readOrderKey(DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case OrderRemovedDecoder.TEMPLATE_ID ->
                wrapDecoder(removed, buffer, offset).orderKey();
            case OrderFilledDecoder.TEMPLATE_ID ->
                wrapDecoder(filled, buffer, offset).orderKey();
            case OrderAmendedDecoder.TEMPLATE_ID ->
                wrapDecoder(amended, buffer, offset).orderKey();
            default -> NO_KEY;
        };
    }

    private void addNewOrder(NewOrderDecoder order) {
        int account = order.account();
        int contract = order.contract();
        boolean isBuy = order.sideRaw() == Side.BUY.value();
        newOrderBuckets[newOrderCount++] = orders.toBucket(account, order.orderId());
        addOrder(account, contracts.isKnown(contract) ? getSliceIndex(contract, isBuy) : NO_SLICE);
        addPosition(Positions.toKey(account, contract, !isBuy), order.effectRaw() != Effect.OPEN.value());
    }

    private void addLiveOrder(int account, long orderId, int sliceIndex) {
        liveOrderBuckets[liveOrderCount++] = orders.toBucket(account, orderId);
        addOrder(account, sliceIndex);
    }

    private void addOrder(int account, int sliceIndex) {
        accountIndexes[orderCount] = account;
        sliceIndexes[orderCount++] = sliceIndex;
    }

    private void addPosition(long key, boolean isNeeded) {
        positionKeys[positionCount] = key;
        positionCount += isNeeded ? 1 : 0;
    }

    private int getSliceIndex(int contract, boolean isLong) {
        return LimitSlices.toIndex(contracts.getContract(contract).product(), isLong);
    }

    private void loadWindow() {
        orders.loadBuckets(newOrderBuckets, newOrderCount);
        orders.loadBuckets(liveOrderBuckets, liveOrderCount);
        loadedValues += orders.loadOrders(liveOrderBuckets, liveOrderCount)
                + orders.loadOrders(freeSlots, orders.peekFreeSlots(freeSlots, newOrderCount))
                + positions.loadLots(positionKeys, positionCount)
                + loadAccountsAndSlices();
        orderCount = 0;
        newOrderCount = 0;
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
