package io.tidemark.gateway.prefetch;

import static io.tidemark.replication.entry.WindowPrefetcher.WINDOW_LENGTH;

import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.order.ConfirmedPositions;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.LimitSlices;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.OrderedLots;
import io.tidemark.gateway.state.Positions;
import io.tidemark.margin.LinearBounds;
import io.tidemark.reference.exchange.PositionStore;
import java.util.Arrays;

/**
 * Loads the state of a window of inputs into the processor's cache. Each input would wait for its cache misses one after the other.
 * Here one short loop follows one more reference for all of them, and no unpredictable branch depends on a value that is still being
 * loaded, so the misses overlap. Each {@code load} method returns a meaningless sum, which keeps the compiler from removing it.
 */
public final class StateLoader {
    private static final int FILTER_LENGTH = 64;

    private final AccountStates accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final OrderedLots orderedLots;
    private final ConfirmedPositions confirmed;
    private final SampledMargins margins;
    private final OrderTable orders;
    private final LimitSlices limits;

    // The buckets of the cancels' and the replaces' order ids.
    private final int[] cancelBuckets = new int[WINDOW_LENGTH];
    private int cancelCount;
    private final int[] replaceBuckets = new int[WINDOW_LENGTH];
    private int replaceCount;

    /** The slots of the live orders whose credit may change. */
    private final int[] slots = new int[WINDOW_LENGTH];

    private int slotCount;

    // Those orders, behind the new ones. A side is twice the contract, plus 1 if the order is on the long side.
    private final int[] orderAccounts = new int[WINDOW_LENGTH];
    private final int[] orderSides = new int[WINDOW_LENGTH];
    private final int[] newOrderBuckets = new int[WINDOW_LENGTH];
    private int orderCount;

    /** The orders' accounts, without most repetitions. */
    private final int[] distinctAccounts = new int[WINDOW_LENGTH];

    private int accountCount;

    /** A direct-mapped set of {@link #distinctAccounts}. */
    private final int[] accountFilter = new int[FILTER_LENGTH];

    private final int[] limitIndexes = new int[2 * WINDOW_LENGTH];

    public StateLoader(
            AccountStates accounts,
            Contracts contracts,
            Positions positions,
            ConfirmedPositions confirmed,
            SampledMargins margins,
            OrderTable orders) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        orderedLots = positions.getOrderedLots();
        this.confirmed = confirmed;
        this.margins = margins;
        this.orders = orders;
        limits = accounts.getLimitSlices();
    }

    void addNewOrder(int account, long orderId, int contract, boolean isBuy) {
        if (accounts.isInRange(account) && contracts.isKnown(contract)) {
            newOrderBuckets[orderCount] = orders.toBucket(account, orderId);
            addOrder(account, contract, isBuy);
        }
    }

    void addCancel(int account, long orderId) {
        cancelBuckets[cancelCount++] = orders.toBucket(account, orderId);
    }

    void addReplace(int account, long orderId) {
        replaceBuckets[replaceCount++] = orders.toBucket(account, orderId);
    }

    void addReport(long orderKey) {
        slots[slotCount++] = OrderTable.toSlot(orderKey);
    }

    /** Empties the window. */
    long loadWindow() {
        int newOrderCount = orderCount;
        long sum = loadBuckets() + loadOrders();
        sum += loadAccounts() + loadPositions(newOrderCount) + orders.loadFreeOrders(newOrderCount);
        sum += loadMembers() + loadLimits() + loadFunds();
        Arrays.fill(accountFilter, 0);
        cancelCount = 0;
        replaceCount = 0;
        slotCount = 0;
        orderCount = 0;
        accountCount = 0;
        return sum;
    }

    private void addOrder(int account, int contract, boolean isLong) {
        orderAccounts[orderCount] = account;
        orderSides[orderCount++] = contract << 1 | (isLong ? 1 : 0);
        distinctAccounts[accountCount] = account;
        accountCount += Integer.signum(accountFilter[account % FILTER_LENGTH] ^ account);
        accountFilter[account % FILTER_LENGTH] = account;
    }

    /** Replaces each cancel's bucket by its first slot. */
    private long loadBuckets() {
        for (int index = 0; index < cancelCount; index++) {
            cancelBuckets[index] = orders.getFirstSlot(cancelBuckets[index]);
        }
        for (int index = 0; index < replaceCount; index++) {
            slots[slotCount++] = orders.getFirstSlot(replaceBuckets[index]);
        }
        long sum = 0;
        PositionStore heldLots = positions.getHeldLots();
        for (int index = 0; index < orderCount; index++) {
            sum += orders.getFirstSlot(newOrderBuckets[index])
                    + heldLots.loadReference(orderAccounts[index])
                    + orderedLots.getFirstCandidate(orderAccounts[index], orderSides[index] >> 1);
        }
        return sum;
    }

    private long loadOrders() {
        long sum = orders.loadOrders(cancelBuckets, cancelCount) + orders.loadOrders(slots, slotCount);
        for (int index = 0; index < slotCount; index++) {
            Order order = orders.getBySlot(slots[index]);
            addOrder(order.account, order.contract, order.isLongSide());
            sum += orderedLots.loadRow(order.orderedRow) + order.loadFirstPending();
        }
        return sum;
    }

    private long loadAccounts() {
        long sum = 0;
        PositionStore confirmedLots = confirmed.getLots();
        for (int index = 0; index < accountCount; index++) {
            sum += accounts.loadReference(distinctAccounts[index])
                    + confirmedLots.loadReference(distinctAccounts[index]);
        }
        for (int index = 0; index < accountCount; index++) {
            AccountState account = accounts.findAccount(distinctAccounts[index]);
            sum += (account == null ? 0 : account.loadFields()) + confirmedLots.getEntryCount(distinctAccounts[index]);
        }
        return sum;
    }

    private long loadPositions(int newOrderCount) {
        long sum = 0;
        PositionStore heldLots = positions.getHeldLots();
        for (int index = 0; index < newOrderCount; index++) {
            int contract = orderSides[index] >> 1;
            sum += heldLots.loadEntry(orderAccounts[index], contract)
                    + orderedLots.loadRow(orderedLots.getFirstCandidate(orderAccounts[index], contract));
        }
        return sum;
    }

    private long loadMembers() {
        long sum = 0;
        PositionStore confirmedLots = confirmed.getLots();
        for (int index = 0; index < accountCount; index++) {
            AccountState account = accounts.findAccount(distinctAccounts[index]);
            sum += (account == null ? 0 : account.member.loadFields() + account.reserve.loadFields())
                    + confirmedLots.loadFirstEntries(distinctAccounts[index]);
        }
        return sum;
    }

    private long loadLimits() {
        long sum = 0;
        int limitCount = 0;
        LinearBounds bounds = margins.getLinearBounds();
        for (int index = 0; index < orderCount; index++) {
            AccountState account = accounts.findAccount(orderAccounts[index]);
            if (account != null) {
                int contract = orderSides[index] >> 1;
                int product = contracts.getProduct(contract);
                boolean isLong = (orderSides[index] & 1) != 0;
                limitIndexes[limitCount++] = limits.toIndex(account.memberLimitRow, product, isLong);
                limitIndexes[limitCount] = limits.toIndex(account.groupLimitRow, product, isLong);
                limitCount += account.hasGroup() ? 1 : 0;
                sum += contracts.getMark(contract) + bounds.loadBounds(contract);
            }
        }
        return sum + limits.loadSlices(limitIndexes, limitCount);
    }

    private long loadFunds() {
        long sum = 0;
        for (int index = 0; index < accountCount; index++) {
            AccountState account = accounts.findAccount(distinctAccounts[index]);
            sum += account == null ? 0 : account.member.loadFunds();
            sum += account == null || account.limits == null ? 0 : account.limits.loadFields();
        }
        return sum;
    }
}
