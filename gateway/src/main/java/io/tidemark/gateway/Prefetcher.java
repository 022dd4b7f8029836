package io.tidemark.gateway;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import org.agrona.DirectBuffer;

/**
 * Loads what the next requests of a batch will need into the processor's cache. A request waits for its cache misses
 * one after the other, whereas these short loops, whose iterations are independent, keep many in flight. It changes no
 * state. {@code journal/gateway-speed.md} has the gain.
 */
final class Prefetcher {
    private static final int WINDOW_LENGTH = 64;

    private final AccountTable accounts;
    private final OrderTable orders;
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replace = new ReplaceOrderDecoder();

    // By request of the current window.
    private final int[] accountIndexes = new int[WINDOW_LENGTH];
    private final int[] buckets = new int[WINDOW_LENGTH];
    private int requestCount;

    // By cancel or replace.
    private final int[] liveOrderBuckets = new int[WINDOW_LENGTH];
    private int liveOrderCount;

    /** Java has no prefetch instruction, and the compiler would remove a load whose value is not stored. */
    @SuppressWarnings("UnusedVariable")
    private long loadedValues;

    Prefetcher(AccountTable accounts, OrderTable orders) {
        this.accounts = accounts;
        this.orders = orders;
    }

    /** Prefetches for the requests from {@code startOffset} on, and returns the offset of the first one left out. */
    int prefetchRequests(DirectBuffer buffer, int startOffset, int endOffset) {
        requestCount = 0;
        liveOrderCount = 0;
        int offset = startOffset;
        for (; requestCount < WINDOW_LENGTH && offset < endOffset; offset += Messages.getFixedLength(buffer, offset)) {
            addRequest(buffer, offset);
        }
        loadedValues += orders.loadBuckets(buckets, requestCount) + orders.loadOrders(liveOrderBuckets, liveOrderCount);
        for (int index = 0; index < requestCount; index++) {
            AccountState account = accounts.findAccount(accountIndexes[index]);
            loadedValues += account == null ? 0 : account.lastOrderId + account.member.frozen;
        }
        return offset;
    }

    private void addRequest(DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case NewOrderDecoder.TEMPLATE_ID ->
                addOrderId(Messages.wrapDecoder(newOrder, buffer, offset).account(), newOrder.orderId());
            case CancelOrderDecoder.TEMPLATE_ID ->
                liveOrderBuckets[liveOrderCount++] =
                        addOrderId(Messages.wrapDecoder(cancel, buffer, offset).account(), cancel.orderId());
            case ReplaceOrderDecoder.TEMPLATE_ID ->
                liveOrderBuckets[liveOrderCount++] =
                        addOrderId(Messages.wrapDecoder(replace, buffer, offset).account(), replace.orderId());
            default -> {}
        }
    }

    /** Returns the bucket. */
    private int addOrderId(int account, long orderId) {
        accountIndexes[requestCount] = account;
        buckets[requestCount] = orders.toBucket(account, orderId);
        return buckets[requestCount++];
    }
}
