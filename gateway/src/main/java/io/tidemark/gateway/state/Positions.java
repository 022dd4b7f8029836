package io.tidemark.gateway.state;

import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The lots that this gateway's accounts hold, and the part of them that no closing order has reserved. */
public final class Positions {
    /** An account allocates only when it holds or closes this many more contracts than ever before. */
    private static final int SPARE_ENTRY_COUNT = 4;

    private final AccountStates accounts;
    private final PositionStore closingLots = new PositionStore();
    private final PositionStore openingLots = new PositionStore();
    private PositionTable table;

    /** The held lots again, with each account's in one array: {@code CloseReserves} confirms all of them at once. */
    private PositionStore heldLots;

    public Positions(Exchange exchange, AccountStates accounts) {
        this.accounts = accounts;
        heldLots = exchange.createPositionStore(account -> accounts.findAccount(account) != null);
        table = createTable(accounts, heldLots);
        initializeAccounts();
    }

    public PositionStore copyHeldLots() {
        PositionStore store = new PositionStore();
        accounts.getAccounts().forEach(account -> copyHeldLots(account, store));
        return store;
    }

    public void copyHeldLots(AccountState account, PositionStore target) {
        table.copyHeldLots(account, target);
    }

    public PositionStore getHeldLots() {
        return heldLots;
    }

    /** Returns the lots that live closes have reserved. */
    public PositionStore getClosingLots() {
        return closingLots;
    }

    /** Returns the open lots of the opening orders. */
    public PositionStore getOpeningLots() {
        return openingLots;
    }

    /** Changes {@link Order#reservedOpeningLots}. */
    public void addOpeningLots(Order order, int lots) {
        order.reservedOpeningLots += lots;
        countOpeningLots(order, lots);
    }

    /** Returns whether the account can hold both sides after any fills of its orders. */
    public boolean canHoldBothSides(AccountState account) {
        boolean hasLongLots = account.longLots > 0;
        boolean hasShortLots = account.shortLots > 0;
        for (int entry = 0; entry < openingLots.getEntryCount(account.index); entry++) {
            hasLongLots |= openingLots.getEntryLongLots(account.index, entry) > 0;
            hasShortLots |= openingLots.getEntryShortLots(account.index, entry) > 0;
        }
        return hasLongLots && hasShortLots;
    }

    public long getUnreservedLots(int account, int contract, boolean isLong) {
        return table.getUnreservedLots(PositionTable.toKey(account, contract, isLong));
    }

    /** For {@code Prefetcher}: reads the rows of the keys, and returns a meaningless sum. */
    public long loadLots(long[] keys, int count) {
        return table.loadRows(keys, count);
    }

    /** For {@code Prefetcher}: reads the held and the closing lots of the accounts, and returns a meaningless sum. */
    public long loadPortfolios(int[] accountIndexes, int count) {
        return heldLots.loadRows(accountIndexes, count) + closingLots.loadRows(accountIndexes, count);
    }

    /** Like {@link #loadPortfolios}, for the lots of the opening orders. */
    public long loadOpeningLots(int[] accountIndexes, int count) {
        return openingLots.loadRows(accountIndexes, count);
    }

    public void reserveLots(Order closingOrder, int lots) {
        table.addLots(toKey(closingOrder), 0, -lots);
        addClosingLots(closingOrder, lots);
    }

    public void releaseLots(Order closingOrder, int lots) {
        table.addLots(toKey(closingOrder), 0, lots);
        addClosingLots(closingOrder, -lots);
    }

    public void applyFill(Order order, int lots) {
        if (order.isOpening) {
            table.addPosition(toKey(order), lots);
        } else {
            table.addLots(toKey(order), -lots, 0);
            addClosingLots(order, -lots);
        }
        int change = order.isOpening ? lots : -lots;
        heldLots.addLots(order.account, order.contract, order.isLongSide(), change);
        AccountState account = accounts.getAccount(order.account);
        account.longLots += order.isLongSide() ? change : 0;
        account.shortLots += order.isLongSide() ? 0 : change;
    }

    /** Removes held lots that no order has reserved. */
    public void removeLots(AccountState account, int contract, boolean isLong, long lots) {
        table.addLots(PositionTable.toKey(account.index, contract, isLong), -lots, -lots);
        heldLots.addLots(account.index, contract, isLong, -lots);
        account.longLots -= isLong ? lots : 0;
        account.shortLots -= isLong ? 0 : lots;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        table.writeSnapshot(output);
    }

    /** The accounts and the orders must be restored first, because the reservations follow from them. */
    public void readSnapshot(DataInput input, OrderTable orders) throws IOException {
        table = PositionTable.readSnapshot(input, accounts);
        heldLots = copyHeldLots();
        initializeAccounts();
        for (Order order : orders.listOrders()) {
            if (!order.isOpening) {
                reserveLots(order, order.heldLots);
            }
            countOpeningLots(order, order.reservedOpeningLots);
        }
    }

    private void countOpeningLots(Order order, int lots) {
        openingLots.addLots(order.account, order.contract, /* longSide= */ order.isBuy, lots);
        accounts.getAccount(order.account).closingLots += lots;
    }

    private void addClosingLots(Order closingOrder, int lots) {
        closingLots.addLots(closingOrder.account, closingOrder.contract, closingOrder.isLongSide(), lots);
        accounts.getAccount(closingOrder.account).closingLots += lots;
    }

    private void initializeAccounts() {
        for (AccountState account : accounts.getAccounts()) {
            heldLots.reserveCapacity(account.index, heldLots.getEntryCount(account.index) + SPARE_ENTRY_COUNT);
            closingLots.reserveCapacity(account.index, SPARE_ENTRY_COUNT);
            openingLots.reserveCapacity(account.index, SPARE_ENTRY_COUNT);
            account.longLots = 0;
            account.shortLots = 0;
            for (int entry = 0; entry < heldLots.getEntryCount(account.index); entry++) {
                account.longLots += heldLots.getEntryLongLots(account.index, entry);
                account.shortLots += heldLots.getEntryShortLots(account.index, entry);
            }
        }
    }

    private static PositionTable createTable(AccountStates accounts, PositionStore held) {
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
