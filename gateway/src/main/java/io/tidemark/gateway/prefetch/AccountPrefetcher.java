package io.tidemark.gateway.prefetch;

import static io.tidemark.gateway.prefetch.Prefetcher.WINDOW_LENGTH;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.LimitSlices;
import io.tidemark.gateway.state.PositionTable;
import io.tidemark.gateway.state.Positions;

/** The part of {@link Prefetcher} that loads accounts, contracts, slices and positions. Any index may be invalid. */
final class AccountPrefetcher {
    private final AccountStates accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final LimitSlices limits;

    private final int[] accountIndexes = new int[WINDOW_LENGTH];
    private int accountCount;

    // The orders that take or release credit.
    private final int[] orderAccounts = new int[WINDOW_LENGTH];
    private final int[] orderContracts = new int[WINDOW_LENGTH];
    private final boolean[] isLongByOrder = new boolean[WINDOW_LENGTH];
    private int orderCount;

    // Their position limits: that of the member, and that of the group if there is one.
    private final int[] limitIndexes = new int[2 * WINDOW_LENGTH];

    private final long[] positionKeys = new long[WINDOW_LENGTH];
    private final int[] positionAccounts = new int[WINDOW_LENGTH];
    private int positionCount;

    AccountPrefetcher(AccountStates accounts, Contracts contracts, Positions positions) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        limits = accounts.getLimitSlices();
    }

    void addAccount(int account) {
        if (accounts.isInRange(account)) {
            accountIndexes[accountCount++] = account;
        }
    }

    void addOrder(int account, int contract, boolean isLong) {
        addAccount(account);
        if (contracts.isKnown(contract)) {
            orderAccounts[orderCount] = account;
            orderContracts[orderCount] = contract;
            isLongByOrder[orderCount++] = isLong;
        }
    }

    void addPosition(int account, int contract, boolean isLong) {
        positionAccounts[positionCount] = account;
        positionKeys[positionCount++] = PositionTable.toKey(account, contract, isLong);
    }

    /** Empties the window, and returns a meaningless sum. */
    long loadWindow() {
        long sum = accounts.loadAccounts(accountIndexes, accountCount)
                + contracts.loadContracts(orderContracts, orderCount)
                + positions.loadLots(positionKeys, positionCount)
                + positions.loadPortfolios(positionAccounts, positionCount)
                + positions.loadOpeningLots(orderAccounts, orderCount)
                + loadSlices();
        accountCount = 0;
        orderCount = 0;
        positionCount = 0;
        return sum;
    }

    private long loadSlices() {
        long sum = 0;
        int limitCount = 0;
        for (int index = 0; index < orderCount; index++) {
            AccountState account = accounts.findAccount(orderAccounts[index]);
            if (account == null) {
                continue;
            }
            sum += account.member.loadFunds();
            int product = contracts.getProduct(orderContracts[index]);
            limitIndexes[limitCount++] = limits.toIndex(account.member.limitRow, product, isLongByOrder[index]);
            if (account.hasGroup()) {
                limitIndexes[limitCount++] = limits.toIndex(account.groupLimitRow, product, isLongByOrder[index]);
            }
        }
        return sum + limits.loadSlices(limitIndexes, limitCount);
    }
}
