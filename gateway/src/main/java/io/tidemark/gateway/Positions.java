package io.tidemark.gateway;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.PositionStore;
import io.tidemark.protocol.base.Invariant;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.Long2LongCounterMap;

/** The lots that this gateway's accounts hold, and the part of them that no closing order has reserved. */
final class Positions {
    private static final float LOAD_FACTOR = 0.7f;

    private PositionStore held;

    /** By account, contract and side. A lookup is one cache miss, where a search of {@link #held} is about four. */
    private final Long2LongCounterMap unreservedLots = new Long2LongCounterMap(0, LOAD_FACTOR, /* initialValue= */ 0);

    Positions(Exchange exchange, AccountTable accounts) {
        held = exchange.createPositionStore(account -> accounts.findAccount(account) != null);
        unreserveAll(accounts);
    }

    PositionStore getHeld() {
        return held;
    }

    long getUnreservedLots(int account, int contract, boolean isLong) {
        return unreservedLots.get(toKey(account, contract, isLong));
    }

    /** For {@link Prefetcher}: looks the keys up, and returns a meaningless sum. */
    long loadLots(long[] keys, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += unreservedLots.get(keys[index]);
        }
        return sum;
    }

    void reserveLots(Order closingOrder, int lots) {
        addUnreservedLots(closingOrder, -lots);
    }

    void releaseLots(Order closingOrder, int lots) {
        addUnreservedLots(closingOrder, lots);
    }

    void applyFill(Order order, int lots) {
        held.addLots(order.account, order.contract, order.isLongSide(), order.isOpening ? lots : -lots);
        if (order.isOpening) {
            addUnreservedLots(order, lots);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        held.writeTo(output);
    }

    /** The accounts and the orders must be restored first, because the reservations follow from them. */
    void readSnapshot(DataInput input, AccountTable accounts, OrderTable orders) throws IOException {
        held = PositionStore.readFrom(input);
        unreserveAll(accounts);
        for (Order order : orders.listOrders()) {
            if (!order.isOpening) {
                reserveLots(order, order.heldLots);
            }
        }
    }

    static long toKey(int account, int contract, boolean isLong) {
        return (long) account << Integer.SIZE | (long) contract << 1 | (isLong ? 1 : 0);
    }

    private void unreserveAll(AccountTable accounts) {
        unreservedLots.clear();
        for (AccountState account : accounts.getAccounts()) {
            int index = account.index;
            for (int entry = 0; entry < held.getEntryCount(index); entry++) {
                int contract = held.getEntryContract(index, entry);
                unreservedLots.addAndGet(
                        toKey(index, contract, /* isLong= */ true), held.getEntryLongLots(index, entry));
                unreservedLots.addAndGet(
                        toKey(index, contract, /* isLong= */ false), held.getEntryShortLots(index, entry));
            }
        }
    }

    private void addUnreservedLots(Order order, int lots) {
        long total = unreservedLots.addAndGet(toKey(order.account, order.contract, order.isLongSide()), lots);
        Invariant.check(total >= 0, "closing orders reserve at most the position", order.account, order.contract);
    }
}
