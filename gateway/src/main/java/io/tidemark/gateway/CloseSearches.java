package io.tidemark.gateway;

import io.tidemark.margin.CloseCalculator;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits how often the exact close reserve of a large portfolio is searched for: once in an interval, and at a limited rate while the
 * slice is short. In between, {@link CloseReserves} estimates the reserve. Nothing limits the searches of a member that is short of funds.
 */
final class CloseSearches {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    // Each account has 100 searches a second for a short slice, in bursts of 5.
    private static final long SEARCH_CHARGE_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_CHARGE_NS = 5 * SEARCH_CHARGE_NS;

    private final Positions positions;

    /** In the order of {@link AccountState#nextSearchNs}. */
    private final List<AccountState> scheduledAccounts;

    private long nowNs;

    /** Not replicated. */
    private long searchCount;

    CloseSearches(Positions positions, int accountCount) {
        this.positions = positions;
        scheduledAccounts = new ArrayList<>(accountCount);
    }

    void beginEntry(long nowNs) {
        this.nowNs = nowNs;
    }

    long getNowNs() {
        return nowNs;
    }

    /** Returns whether a search is allowed only for lack of funds. */
    boolean isDeferred(AccountState account) {
        return (account.isSearchScheduled || nowNs < account.nextSearchNs)
                && account.holdsBothSides()
                && isLarge(account);
    }

    /** Returns false if the account has exceeded its rate of searches that only save the wait for a refill. */
    boolean tryChargeSearch(AccountState account) {
        if (account.searchChargeEndNs >= nowNs + MAX_CHARGE_NS) {
            return false;
        }
        account.searchChargeEndNs = Math.max(account.searchChargeEndNs, nowNs) + SEARCH_CHARGE_NS;
        return true;
    }

    long getSearchCount() {
        return searchCount;
    }

    void recordSearch(AccountState account) {
        searchCount++;
        if (!account.isSearchScheduled && isLarge(account)) {
            account.nextSearchNs = nowNs + INTERVAL_NS;
        }
    }

    void scheduleSearch(AccountState account) {
        if (!account.isSearchScheduled) {
            account.nextSearchNs = nowNs + INTERVAL_NS;
            addScheduledAccount(account);
        }
    }

    List<AccountState> getScheduledAccounts() {
        return scheduledAccounts;
    }

    long getNextDeadlineNs() {
        return scheduledAccounts.isEmpty() ? Long.MAX_VALUE : scheduledAccounts.get(0).nextSearchNs;
    }

    @Nullable
    AccountState pollDueAccount() {
        if (getNextDeadlineNs() > nowNs) {
            return null;
        }
        AccountState account = scheduledAccounts.remove(0);
        account.isSearchScheduled = false;
        account.member.scheduledSearchCount--;
        return account;
    }

    void writeSnapshot(DataOutput output, AccountStates accounts) throws IOException {
        List<AccountState> searchedAccounts = accounts.getAccounts().stream()
                .filter(account -> account.nextSearchNs != 0)
                .toList();
        Snapshots.writeEach(output, searchedAccounts, account -> {
            output.writeInt(account.index);
            output.writeLong(account.nextSearchNs);
            output.writeLong(account.searchChargeEndNs);
        });
        Snapshots.writeEach(output, scheduledAccounts, account -> {
            output.writeInt(account.index);
            output.writeBoolean(account.isReserveEstimated);
            output.writeLong(account.unfundedSlack);
            output.writeLong(account.liveCloseBound);
            output.writeLong(account.filledCloseBound);
            output.writeLong(account.maxReserve);
            output.writeLong(account.countedEstimate);
        });
    }

    void readSnapshot(DataInput input, AccountStates accounts) throws IOException {
        Snapshots.readEach(input, () -> {
            AccountState account = accounts.getAccount(input.readInt());
            account.nextSearchNs = input.readLong();
            account.searchChargeEndNs = input.readLong();
        });
        Snapshots.readEach(input, () -> {
            AccountState account = accounts.getAccount(input.readInt());
            account.isReserveEstimated = input.readBoolean();
            account.unfundedSlack = input.readLong();
            account.liveCloseBound = input.readLong();
            account.filledCloseBound = input.readLong();
            account.maxReserve = input.readLong();
            account.countedEstimate = input.readLong();
            addScheduledAccount(account);
        });
    }

    private void addScheduledAccount(AccountState account) {
        account.isSearchScheduled = true;
        account.member.scheduledSearchCount++;
        scheduledAccounts.add(account);
    }

    private boolean isLarge(AccountState account) {
        return CloseCalculator.isLargePortfolio(positions.getHeldLots(), account.index);
    }
}
