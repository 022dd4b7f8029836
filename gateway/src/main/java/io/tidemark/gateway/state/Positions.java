package io.tidemark.gateway.state;

import static io.tidemark.gateway.state.OrderedLots.NO_ROW;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The lots that this gateway's accounts hold, and those that their live orders open or close. */
public final class Positions {
    /** An account allocates only when it holds this many more contracts than ever before. */
    private static final int SPARE_ENTRY_COUNT = 4;

    private static final int EXPECTED_ORDERED_ROWS_PER_ACCOUNT = 3;

    private final AccountStates accounts;
    private final OrderedLots orderedLots;
    private PositionStore heldLots;

    public Positions(Exchange exchange, AccountStates accounts) {
        this.accounts = accounts;
        orderedLots = new OrderedLots(
                EXPECTED_ORDERED_ROWS_PER_ACCOUNT * accounts.getAccounts().size());
        heldLots = exchange.createPositionStore(account -> accounts.findAccount(account) != null);
        initializeAccounts();
    }

    /** For reads only. The cost of an account is 0. */
    public PositionStore getHeldLots() {
        return heldLots;
    }

    public PositionStore copyHeldLots() {
        var copy = new PositionStore();
        accounts.getAccounts().forEach(account -> copy.copyAccount(heldLots, account.index, account.index));
        return copy;
    }

    public OrderedLots getOrderedLots() {
        return orderedLots;
    }

    /** Returns the lots of the side {@code isLong} that live closes have reserved. */
    public long getClosingLots(int account, int contract, boolean isLong) {
        return orderedLots.getLots(orderedLots.findRow(account, contract), /* isOpening= */ false, isLong);
    }

    /** Returns the held lots of the side {@code isLong} that no close has reserved. */
    public long getUnreservedLots(int account, int contract, boolean isLong) {
        long lots = heldLots.getLots(account, contract, isLong);
        return lots == 0 ? 0 : lots - getClosingLots(account, contract, isLong);
    }

    /** Returns whether the account can hold both sides after any fills of its orders. */
    public boolean canHoldBothSides(AccountState account) {
        boolean hasLongLots = account.longLots > 0;
        boolean hasShortLots = account.shortLots > 0;
        for (int row = account.firstOrderedRow; row != NO_ROW; row = orderedLots.getNextRow(row)) {
            hasLongLots |= orderedLots.getLots(row, /* isOpening= */ true, /* isLong= */ true) > 0;
            hasShortLots |= orderedLots.getLots(row, /* isOpening= */ true, /* isLong= */ false) > 0;
        }
        return hasLongLots && hasShortLots;
    }

    /** Must precede the first change of the order's lots. */
    public void addOrder(Order order, AccountState account) {
        order.orderedRow = orderedLots.acquireRow(account, order.contract);
    }

    /** Follows the release of the order's last lots. */
    public void removeOrder(Order order, AccountState account) {
        orderedLots.releaseRow(account, order.orderedRow);
    }

    /** Adds {@code lots}, which may be negative, to {@link Order#openingLots}. */
    public void addOpeningLots(Order order, AccountState account, int lots) {
        order.openingLots += lots;
        orderedLots.addLots(account, order.orderedRow, /* isOpening= */ true, /* isLong= */ order.isBuy, lots);
    }

    /** Reserves {@code lots} of the position for {@code close}, or releases them if they are negative. */
    public void addClosingLots(Order close, AccountState account, int lots) {
        orderedLots.addLots(account, close.orderedRow, /* isOpening= */ false, /* isLong= */ !close.isBuy, lots);
        if (lots > 0) {
            checkReservation(account, close.orderedRow, close.contract, /* isLong= */ !close.isBuy);
        }
    }

    public void applyFill(Order order, AccountState account, int lots) {
        if (!order.isOpening) {
            addClosingLots(order, account, -lots);
        }
        addHeldLots(account, order.contract, order.isLongSide(), order.isOpening ? lots : -lots);
    }

    /** Removes held lots that no close has reserved. */
    public void removeLots(AccountState account, int contract, boolean isLong, long lots) {
        addHeldLots(account, contract, isLong, -lots);
        checkReservation(account, orderedLots.findRow(account.index, contract), contract, isLong);
    }

    /** Replaces the held lots of an account without orders by those that it has in {@code source}. */
    public void replaceLots(AccountState account, PositionStore source) {
        heldLots.copyAccount(source, account.index, account.index);
        account.valuedVersion = 0;
        initializeAccount(account);
    }

    /** Writes each side with lots, ordered by account, contract and side. */
    public void writeSnapshot(DataOutput output) throws IOException {
        int sideCount = 0;
        for (AccountState account : accounts.getAccounts()) {
            for (int entry = 0; entry < heldLots.getEntryCount(account.index); entry++) {
                sideCount += Long.signum(heldLots.getEntryLongLots(account.index, entry))
                        + Long.signum(heldLots.getEntryShortLots(account.index, entry));
            }
        }
        output.writeInt(sideCount);
        for (AccountState account : accounts.getAccounts()) {
            for (int entry = 0; entry < heldLots.getEntryCount(account.index); entry++) {
                int contract = heldLots.getEntryContract(account.index, entry);
                writeSide(output, account, contract << 1, heldLots.getEntryShortLots(account.index, entry));
                writeSide(output, account, contract << 1 | 1, heldLots.getEntryLongLots(account.index, entry));
            }
        }
    }

    /** The accounts and the orders must be restored first, because the ordered lots follow from them. */
    public void readSnapshot(DataInput input, OrderTable orders) throws IOException {
        heldLots = new PositionStore();
        Snapshots.readEach(input, () -> {
            int account = input.readInt() - 1;
            int contractAndSide = input.readInt();
            heldLots.addLots(account, contractAndSide >>> 1, (contractAndSide & 1) != 0, input.readLong());
        });
        initializeAccounts();
        for (Order order : orders.listOrders()) {
            AccountState account = accounts.getAccount(order.account);
            addOrder(order, account);
            account.frozen += order.frozen;
            addClosingLots(order, account, order.isOpening ? 0 : order.heldLots);
            orderedLots.addLots(account, order.orderedRow, /* isOpening= */ true, order.isBuy, order.openingLots);
        }
    }

    private void addHeldLots(AccountState account, int contract, boolean isLong, long lots) {
        heldLots.addLots(account.index, contract, isLong, lots);
        account.longLots += isLong ? lots : 0;
        account.shortLots += isLong ? 0 : lots;
        account.changedLots += Math.abs(lots);
    }

    private void checkReservation(AccountState account, int row, int contract, boolean isLong) {
        Invariant.check(
                orderedLots.getLots(row, /* isOpening= */ false, isLong)
                        <= heldLots.getLots(account.index, contract, isLong),
                "the closes of an account in a contract reserve at most its held lots",
                account.index,
                contract);
    }

    private void initializeAccounts() {
        accounts.getAccounts().forEach(this::initializeAccount);
    }

    private void initializeAccount(AccountState account) {
        heldLots.reserveCapacity(account.index, heldLots.getEntryCount(account.index) + SPARE_ENTRY_COUNT);
        heldLots.setCost(account.index, 0);
        account.longLots = 0;
        account.shortLots = 0;
        for (int entry = 0; entry < heldLots.getEntryCount(account.index); entry++) {
            account.longLots += heldLots.getEntryLongLots(account.index, entry);
            account.shortLots += heldLots.getEntryShortLots(account.index, entry);
        }
    }

    private static void writeSide(DataOutput output, AccountState account, int contractAndSide, long lots)
            throws IOException {
        if (lots > 0) {
            output.writeInt(account.index + 1);
            output.writeInt(contractAndSide);
            output.writeLong(lots);
        }
    }
}
