package io.tidemark.ledger.state;

import io.tidemark.ledger.hedge.CreditCache;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The positions that the gateways have confirmed, and the figures that follow from them. An account's <em>margin</em> is the gross
 * margin of its reported positions less the hedge credit of its confirmed ones, so a fill changes it in constant time. The requirement
 * of the reported positions is computed on demand, from the accounts in which the two differ.
 */
public final class HedgeCredits {
    private PositionStore reportedPositions;
    private CreditCache reportedCredits;

    /** By account, a copy of the entry counts of {@link #reportedPositions}, so that a pass reads none of its rows. */
    private final IntArrayList positionCounts = new IntArrayList();

    /** An account with lots on only one side has none here. */
    private PositionStore confirmedPositions = new PositionStore();

    private CreditCache confirmedCredits = new CreditCache(confirmedPositions);
    private final BitSet accountsWithExpiredLots = new BitSet();
    private @Nullable AccountCredit[] creditsByAccount = new AccountCredit[0];

    HedgeCredits(PositionStore reportedPositions) {
        setReportedPositions(reportedPositions);
    }

    void setReportedPositions(PositionStore positions) {
        reportedPositions = positions;
        reportedCredits = new CreditCache(positions);
    }

    /** For reads only. */
    public PositionStore getConfirmedPositions() {
        return confirmedPositions;
    }

    public @Nullable AccountCredit findCredit(int account) {
        return account < creditsByAccount.length ? creditsByAccount[account] : null;
    }

    public AccountCredit getOrAddCredit(int account) {
        AccountCredit credit = findCredit(account);
        if (credit == null) {
            if (account >= creditsByAccount.length) {
                creditsByAccount = Arrays.copyOf(creditsByAccount, account + 1 + creditsByAccount.length / 2);
            }
            credit = new AccountCredit(account);
            creditsByAccount[account] = credit;
        }
        return credit;
    }

    /** Must follow every change of the account's reported lots in {@code contract}. */
    public void onReportedLotsChanged(LedgerMember member, int account, int contract) {
        reportedCredits.onPositionChanged(account, contract);
        updatePositionCount(account);
        onPositionsChanged(member, getOrAddCredit(account));
    }

    /** Must follow every change of the account's confirmed positions. */
    public void onPositionsChanged(LedgerMember member, AccountCredit credit) {
        credit.creditChangeVersion = AccountCredit.NO_VERSION;
        // A small account is compared now, so that a member's list does not grow with its activity between two passes.
        boolean isSmall = getPositionCount(credit.account) <= CreditCache.MAX_SMALL_POSITION_COUNT;
        setListed(member, credit, !isSmall || !isConfirmed(credit.account));
    }

    /** Returns the number of contracts in which the account has reported lots. */
    public int getPositionCount(int account) {
        return account < positionCounts.size() ? positionCounts.getInt(account) : 0;
    }

    /** Adopts the carried positions of {@code account} as confirmed. */
    void addCarriedAccount(int account) {
        updatePositionCount(account);
        copyReportedPositions(account);
    }

    public void setConfirmedLots(int account, int contract, long longLots, long shortLots) {
        confirmedPositions.setLots(account, contract, longLots, shortLots);
        confirmedCredits.onPositionChanged(account, contract);
    }

    public void clearConfirmedLots(int account) {
        confirmedPositions.clearLots(account);
        confirmedCredits.onPositionsReplaced(account);
    }

    /** Makes the confirmed positions of {@code account} those that its gateway has after all reported fills. */
    public void copyReportedPositions(int account) {
        clearConfirmedLots(account);
        if (reportedPositions.holdsBothSides(account)) {
            confirmedPositions.copyAccount(reportedPositions, account, account);
        }
    }

    public boolean isConfirmed(int account) {
        return confirmedPositions.getEntryCount(account) == 0
                ? !reportedPositions.holdsBothSides(account)
                : confirmedPositions.hasEqualLots(reportedPositions, account) && !hasExpiredLots(account);
    }

    /** Returns whether the confirmed lots include an expired contract. They then earn no credit. */
    public boolean hasExpiredLots(int account) {
        return accountsWithExpiredLots.get(account);
    }

    public void setExpiredLots(int account, boolean hasExpiredLots) {
        accountsWithExpiredLots.set(account, hasExpiredLots);
    }

    /** {@code valuation} must be that of the account's member, or the one to which that member is being revalued. */
    public long computeConfirmedCredit(Valuation valuation, int account) {
        return hasExpiredLots(account) ? 0 : confirmedCredits.computeCredit(account, valuation.getLotMargins());
    }

    /** Adds {@code sign} times the account's margin at any {@code valuation} to {@code sum}. */
    public void addMargin(Valuation valuation, int account, int sign, WideSum sum) {
        valuation.addGrossMargin(reportedPositions, account, sign, sum);
        sum.addProduct(
                -sign, hasExpiredLots(account) ? 0 : confirmedCredits.peekCredit(account, valuation.getLotMargins()));
    }

    long computeRequirement(LedgerMember member) {
        var requirement = new WideSum();
        requirement.copyFrom(member.margin);
        for (AccountCredit credit : listUnconfirmedAccounts(member)) {
            requirement.addProduct(-1, computeCreditChange(member, credit));
        }
        return requirement.divideRoundingDown(1);
    }

    /** Returns the most that the confirmations of the member's selected accounts can free at the shard. */
    public long computeUnconfirmedCredit(LedgerMember member, Predicate<AccountCredit> filter) {
        long cents = 0;
        for (AccountCredit credit : listUnconfirmedAccounts(member)) {
            if (filter.test(credit)) {
                long creditChange = WideSum.clampResult(computeCreditChange(member, credit));
                cents = WideSum.clampResult(
                        cents + Math.max(0, creditChange + credit.getRetainedMargin()) + credit.removedCreditHold);
            }
        }
        return cents;
    }

    /** Returns the part of the account's close reserve that its unconfirmed fills have used, or that they will free. */
    public long computeUsedReserve(LedgerMember member, AccountCredit credit) {
        return Math.max(-WideSum.clampResult(computeCreditChange(member, credit)), credit.getRetainedMargin());
    }

    /** Returns the credit that the account's unconfirmed fills have removed, less the margin that the shard has retained from them. */
    public long computeUnretainedCredit(LedgerMember member, AccountCredit credit) {
        return MarginMath.capCents(computeUsedReserve(member, credit) - credit.getRetainedMargin());
    }

    /** Returns the accounts whose confirmed positions differ from the reported ones, in no particular order. */
    public List<AccountCredit> listUnconfirmedAccounts(LedgerMember member) {
        for (int index = member.unconfirmedAccounts.size() - 1; index >= 0; index--) {
            AccountCredit credit = member.unconfirmedAccounts.get(index);
            if (credit.creditChangeVersion == AccountCredit.NO_VERSION && isConfirmed(credit.account)) {
                setListed(member, credit, false);
            }
        }
        return member.unconfirmedAccounts;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        confirmedPositions.writeTo(output);
        List<AccountCredit> credits = Arrays.stream(creditsByAccount)
                .filter(Objects::nonNull)
                .filter(credit -> !credit.hasInitialState() || hasExpiredLots(credit.account))
                .toList();
        Snapshots.writeEach(output, credits, credit -> {
            output.writeInt(credit.account);
            credit.writeSnapshot(output);
            output.writeBoolean(hasExpiredLots(credit.account));
        });
    }

    /** The reported positions must be restored first. */
    public void readSnapshot(DataInput input, List<LedgerMember> members) throws IOException {
        confirmedPositions = PositionStore.readFrom(input);
        confirmedCredits = new CreditCache(confirmedPositions);
        Snapshots.readEach(input, () -> {
            AccountCredit credit = getOrAddCredit(input.readInt());
            credit.readSnapshot(input);
            setExpiredLots(credit.account, input.readBoolean());
        });
        for (LedgerMember member : members) {
            member.accounts.forEachInt(account -> {
                updatePositionCount(account);
                if (!isConfirmed(account)) {
                    setListed(member, getOrAddCredit(account), true);
                }
                // Fills the cache, which the slices of the next pass have no time for.
                computeConfirmedCredit(member.valuation, account);
            });
        }
    }

    private void updatePositionCount(int account) {
        while (positionCounts.size() <= account) {
            positionCounts.addInt(0);
        }
        positionCounts.setInt(account, reportedPositions.getEntryCount(account));
    }

    private static void setListed(LedgerMember member, AccountCredit credit, boolean isListed) {
        List<AccountCredit> list = member.unconfirmedAccounts;
        if (isListed && credit.listIndex == AccountCredit.NOT_LISTED) {
            credit.listIndex = list.size();
            list.add(credit);
        } else if (!isListed && credit.listIndex != AccountCredit.NOT_LISTED) {
            AccountCredit last = list.get(list.size() - 1);
            list.set(credit.listIndex, last);
            list.remove(list.size() - 1);
            last.listIndex = credit.listIndex;
            credit.listIndex = AccountCredit.NOT_LISTED;
        }
    }

    /** Returns the hedge credit of the reported positions less that of the confirmed ones. */
    private long computeCreditChange(LedgerMember member, AccountCredit credit) {
        if (credit.creditChangeVersion != member.valuation.version) {
            credit.creditChangeVersion = member.valuation.version;
            credit.creditChange = reportedCredits.computeCredit(credit.account, member.valuation.getLotMargins())
                    - computeConfirmedCredit(member.valuation, credit.account);
        }
        return credit.creditChange;
    }
}
