package io.tidemark.gateway.state;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.OrderProtections;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The accounts whose home is this gateway, and their members. One that leaves keeps its entry, as an {@linkplain AccountState#isAbsent absent} one. */
public final class AccountStates {
    private final int gateway;
    private final GroupLayout layout;
    private final ExchangeSettings settings;
    private final Holder holder;
    private final LimitSlices limits;
    private final List<AccountState> accounts = new ArrayList<>();
    private final Map<Integer, GatewayMember> members = new TreeMap<>();
    private final Map<Integer, Integer> limitRowsByGroup = new HashMap<>();

    /** By exchange-wide index, with null for the accounts of other gateways. */
    private AccountState[] accountsByIndex = {};

    private long skippedSequenceCount;

    public AccountStates(int gateway, GroupLayout layout, ExchangeSettings settings, Holder holder) {
        this.gateway = gateway;
        this.layout = layout;
        this.settings = settings;
        this.holder = holder;
        limits = new LimitSlices(holder, settings, settings.getReferenceData().getProductCount());
        applySettings();
    }

    /** Returns the account, or null if {@code account} is not the index of one of this gateway's. */
    public @Nullable AccountState findAccount(int account) {
        return isInRange(account) ? accountsByIndex[account] : null;
    }

    /** Returns whether {@code account} is the index of an account of any gateway. */
    public boolean isInRange(int account) {
        return account >= 0 && account < accountsByIndex.length;
    }

    /** For prefetching: reads the reference to {@code account}, which is in range, and returns a meaningless value. */
    public int loadReference(int account) {
        return accountsByIndex[account] == null ? 1 : 0;
    }

    public AccountState getAccount(int account) {
        return accountsByIndex[account];
    }

    /** Returns the accounts in index order. */
    public List<AccountState> getAccounts() {
        return accounts;
    }

    /** Returns the member, or null if it has no account on this gateway. */
    public @Nullable GatewayMember findMember(int member) {
        return members.get(member);
    }

    /** Returns the members in index order. */
    public Collection<GatewayMember> getMembers() {
        return members.values();
    }

    public int getGateway() {
        return gateway;
    }

    /** Returns how many sequence numbers all recoveries have skipped. A new account starts behind them. */
    public long getSkippedSequenceCount() {
        return skippedSequenceCount;
    }

    public void skipSequences(long count) {
        skippedSequenceCount += count;
        accounts.forEach(account -> account.lastSequence += count);
    }

    public LimitSlices getLimitSlices() {
        return limits;
    }

    /** Returns the number of funds and position limits that the accounts can use. */
    public long countResources() {
        return members.size()
                + 2L * settings.getReferenceData().getProductCount() * (members.size() + limitRowsByGroup.size());
    }

    /** Adds the accounts that are new in the settings, and copies their groups and the state of the kill switches. */
    public void applySettings() {
        ReferenceData referenceData = settings.getReferenceData();
        limits.setProductCount(referenceData.getProductCount());
        int knownCount = accountsByIndex.length;
        if (knownCount < referenceData.getAccountCount()) {
            accountsByIndex = Arrays.copyOf(accountsByIndex, referenceData.getAccountCount());
        }
        for (int account = knownCount; account < accountsByIndex.length; account++) {
            if (referenceData.getAccountGateway(account) == gateway) {
                addAccount(account);
            }
        }
        applyRateLimits();
        for (AccountState account : accounts) {
            boolean hasKillSwitch = settings.isBlocked(account.index);
            account.isOnlyRegrouping = !hasKillSwitch && referenceData.isRegrouping(account.index);
            account.isBlocked = hasKillSwitch || account.isOnlyRegrouping || account.isReleased;
            account.isAbsent = referenceData.getAccountGateway(account.index) != gateway;
            if (account.group != referenceData.getAccountGroup(account.index)) {
                setGroup(account, referenceData.getAccountGroup(account.index));
            }
        }
    }

    /** Copies the members' rate limits from the settings. */
    public void applyRateLimits() {
        members.values().forEach(this::applyRateLimit);
    }

    /** Blocks {@code index}, which is in range, and adds it if it is of another gateway. */
    public AccountState releaseAccount(int index) {
        AccountState account = accountsByIndex[index] == null ? addAccount(index) : accountsByIndex[index];
        account.isReleased = true;
        account.isBlocked = true;
        return account;
    }

    /** Copies the account's limits from the settings. */
    public void applyLimits(AccountState account) {
        account.limits = settings.getAccountLimits().getLevels(account.index).computeEffectiveLimits();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        var releasedAccounts = new BitSet();
        accounts.forEach(account -> releasedAccounts.set(account.index, account.isReleased));
        Snapshots.writeBits(output, releasedAccounts);
        output.writeLong(skippedSequenceCount);
        for (AccountState account : accounts) {
            output.writeLong(account.lastSequence);
            output.writeLong(account.lastOrderId);
        }
        for (GatewayMember member : members.values()) {
            output.writeLong(member.frozen);
            output.writeLong(member.checkCount);
            output.writeLong(member.missCount);
            output.writeLong(member.massCancelChargeEndNs);
        }
    }

    /** The settings must be restored first. */
    public void writePreviousDayOrderIds(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                getAccounts().stream()
                        .filter(account -> account.previousDayOrderId > 0)
                        .toList(),
                account -> {
                    output.writeInt(account.index);
                    output.writeLong(account.previousDayOrderId);
                });
    }

    public void readPreviousDayOrderIds(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> getAccount(input.readInt()).previousDayOrderId = input.readLong());
    }

    public void readSnapshot(DataInput input) throws IOException {
        applySettings();
        var releasedAccounts = new BitSet();
        Snapshots.readBits(input, releasedAccounts);
        skippedSequenceCount = input.readLong();
        releasedAccounts.stream().forEach(this::releaseAccount);
        for (int index = 0; index < accountsByIndex.length; index++) {
            if (accountsByIndex[index] == null && settings.getReferenceData().getAccountGateway(index) == gateway) {
                addAccount(index);
            }
        }
        applySettings();
        for (AccountState account : accounts) {
            account.lastSequence = input.readLong();
            account.lastOrderId = input.readLong();
            applyLimits(account);
        }
        for (GatewayMember member : members.values()) {
            member.frozen = input.readLong();
            member.checkCount = input.readLong();
            member.missCount = input.readLong();
            member.massCancelChargeEndNs = input.readLong();
        }
    }

    /** The account has no order that holds lots of the current epoch. */
    private void setGroup(AccountState account, int group) {
        account.group = group;
        account.groupShard = layout.getOwnerShard(group);
        account.groupLimitRow =
                group == ReferenceData.NO_GROUP ? 0 : limitRowsByGroup.computeIfAbsent(group, owner -> limits.addRow());
    }

    private AccountState addAccount(int index) {
        ReferenceData referenceData = settings.getReferenceData();
        GatewayMember member = members.computeIfAbsent(
                referenceData.getAccountMember(index),
                owner -> new GatewayMember(
                        owner, layout.getOwnerShard(owner), limits.addRow(), layout.engineCount(), holder));
        applyRateLimit(member);
        AccountState account = new AccountState(index, member);
        account.lastSequence = skippedSequenceCount;
        setGroup(account, referenceData.getAccountGroup(index));
        account.isAbsent = referenceData.getAccountGateway(index) != gateway;
        accountsByIndex[index] = account;
        applyLimits(account);
        insertAccount(accounts, account);
        insertAccount(member.accounts, account);
        return account;
    }

    private static void insertAccount(List<AccountState> sortedAccounts, AccountState account) {
        sortedAccounts.add(
                -1 - Collections.binarySearch(sortedAccounts, account, Comparator.comparingInt(other -> other.index)),
                account);
    }

    private void applyRateLimit(GatewayMember member) {
        long rate = settings.getProtections().getLimit(OrderProtections.Kind.RATE_LIMIT, member.index);
        member.requestIntervalNs = (int) (TimeUnit.SECONDS.toNanos(1) / rate);
    }
}
