package io.tidemark.gateway;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The lots that this gateway's accounts hold, and the part of them that no closing order has reserved. */
final class Positions {
    private final AccountTable accounts;
    private PositionTable table;

    Positions(Exchange exchange, AccountTable accounts) {
        this.accounts = accounts;
        table = createTable(accounts, exchange.createPositionStore(account -> accounts.findAccount(account) != null));
    }

    PositionStore copyHeldLots() {
        PositionStore store = new PositionStore();
        accounts.getAccounts().forEach(account -> copyHeldLots(account, store));
        return store;
    }

    void copyHeldLots(AccountState account, PositionStore target) {
        table.copyHeldLots(account, target);
    }

    long getUnreservedLots(int account, int contract, boolean isLong) {
        return table.getUnreservedLots(PositionTable.toKey(account, contract, isLong));
    }

    /** For {@link Prefetcher}: reads the rows of the keys, and returns a meaningless sum. */
    long loadLots(long[] keys, int count) {
        return table.loadRows(keys, count);
    }

    void reserveLots(Order closingOrder, int lots) {
        table.addLots(toKey(closingOrder), 0, -lots);
    }

    void releaseLots(Order closingOrder, int lots) {
        table.addLots(toKey(closingOrder), 0, lots);
    }

    void applyFill(Order order, int lots) {
        if (order.isOpening) {
            table.addPosition(toKey(order), lots);
        } else {
            table.addLots(toKey(order), -lots, 0);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        table.writeSnapshot(output);
    }

    /** The accounts and the orders must be restored first, because the reservations follow from them. */
    void readSnapshot(DataInput input, OrderTable orders) throws IOException {
        table = PositionTable.readSnapshot(input, accounts);
        for (Order order : orders.listOrders()) {
            if (!order.isOpening) {
                reserveLots(order, order.heldLots);
            }
        }
    }

    private static PositionTable createTable(AccountTable accounts, PositionStore held) {
        int entryCount = accounts.getAccounts().stream()
                .mapToInt(account -> held.getEntryCount(account.index))
                .sum();
        PositionTable table = new PositionTable(accounts, entryCount);
        for (AccountState account : accounts.getAccounts()) {
            int index = account.index;
            for (int entry = 0; entry < held.getEntryCount(index); entry++) {
                int contract = held.getEntryContract(index, entry);
                table.addPosition(
                        PositionTable.toKey(index, contract, /* isLong= */ true), held.getEntryLongLots(index, entry));
                table.addPosition(
                        PositionTable.toKey(index, contract, /* isLong= */ false),
                        held.getEntryShortLots(index, entry));
            }
        }
        return table;
    }

    private static long toKey(Order order) {
        return PositionTable.toKey(order.account, order.contract, order.isLongSide());
    }
}
