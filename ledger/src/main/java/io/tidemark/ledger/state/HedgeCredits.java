package io.tidemark.ledger.state;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.collections.ArrayListUtil;
import org.jspecify.annotations.Nullable;

/**
 * The positions that the gateways have confirmed, and the figures that follow from them. An account's <em>margin</em> is the gross
 * margin of its reported positions less the hedge credit of its confirmed ones, so a fill changes it in constant time. The requirement
 * of the reported positions is computed on demand, from the accounts in which the two differ.
 */
public final class HedgeCredits {
    private final Supplier<PositionStore> reportedPositions;

    /** An account with lots on only one side has none here. */
    private PositionStore confirmedPositions = new PositionStore();

    private @Nullable AccountCredit[] creditsByAccount = new AccountCredit[0];

    HedgeCredits(Supplier<PositionStore> reportedPositions) {
        this.reportedPositions = reportedPositions;
    }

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

    /** Must follow every change of the account's reported or confirmed positions. */
    public void onPositionsChanged(LedgerMember member, int account) {
        AccountCredit credit = getOrAddCredit(account);
        credit.creditChangeVersion = AccountCredit.NO_VERSION;
        if (!credit.isListedAsUnconfirmed) {
            credit.isListedAsUnconfirmed = true;
            member.unconfirmedAccounts.add(credit);
        }
    }

    /** Makes the confirmed positions of {@code account} those that its gateway has after all reported fills. */
    public void copyReportedPositions(int account) {
        if (reportedPositions.get().holdsBothSides(account)) {
            confirmedPositions.copyAccount(reportedPositions.get(), account, account);
        } else {
            confirmedPositions.clearLots(account);
        }
    }

    public boolean isConfirmed(int account) {
        return confirmedPositions.getEntryCount(account) == 0
                ? !reportedPositions.get().holdsBothSides(account)
                : confirmedPositions.hasEqualLots(reportedPositions.get(), account) && !hasExpiredLots(account);
    }

    public long computeConfirmedCredit(Valuation valuation, int account) {
        return confirmedPositions.getEntryCount(account) == 0 || hasExpiredLots(account)
                ? 0
                : valuation.computeHedgeCredit(confirmedPositions, account);
    }

    /** Like {@link #computeConfirmedCredit} at the member's valuation, from a cache. */
    public long getConfirmedCredit(LedgerMember member, AccountCredit credit) {
        if (credit.confirmedCreditVersion != member.valuation.version) {
            credit.confirmedCreditVersion = member.valuation.version;
            credit.confirmedCredit = computeConfirmedCredit(member.valuation, credit.account);
        }
        return credit.confirmedCredit;
    }

    /** Adds {@code sign} times the account's margin at {@code valuation} to {@code sum}. */
    public void addMargin(Valuation valuation, int account, int sign, WideSum sum) {
        PositionStore positions = reportedPositions.get();
        for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
            long lots = positions.getEntryLongLots(account, entry) + positions.getEntryShortLots(account, entry);
            sum.addProduct(sign * lots, valuation.getLotMargin(positions.getEntryContract(account, entry)));
        }
        sum.addProduct(-sign, computeConfirmedCredit(valuation, account));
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
                cents = WideSum.clampResult(cents + Math.max(0, creditChange + credit.getRetainedMargin()));
            }
        }
        return cents;
    }

    /** Returns the part of the account's close reserve that its unconfirmed fills have used, or that they will free. */
    public long computeUsedReserve(LedgerMember member, AccountCredit credit) {
        return Math.max(-WideSum.clampResult(computeCreditChange(member, credit)), credit.getRetainedMargin());
    }

    /** Returns the accounts whose confirmed positions differ from the reported ones, in no particular order. */
    public List<AccountCredit> listUnconfirmedAccounts(LedgerMember member) {
        for (int index = member.unconfirmedAccounts.size() - 1; index >= 0; index--) {
            AccountCredit credit = member.unconfirmedAccounts.get(index);
            if (credit.creditChangeVersion == AccountCredit.NO_VERSION && isConfirmed(credit.account)) {
                credit.isListedAsUnconfirmed = false;
                ArrayListUtil.fastUnorderedRemove(member.unconfirmedAccounts, index);
            }
        }
        return member.unconfirmedAccounts;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        confirmedPositions.writeTo(output);
        List<AccountCredit> credits = Arrays.stream(creditsByAccount)
                .filter(Objects::nonNull)
                .filter(credit -> !credit.hasInitialState())
                .toList();
        Snapshots.writeEach(output, credits, credit -> {
            output.writeInt(credit.account);
            credit.writeSnapshot(output);
        });
    }

    /** The reported positions must be restored first. */
    public void readSnapshot(DataInput input, List<LedgerMember> members) throws IOException {
        confirmedPositions = PositionStore.readFrom(input);
        Snapshots.readEach(input, () -> getOrAddCredit(input.readInt()).readSnapshot(input));
        for (LedgerMember member : members) {
            member.accounts.forEachInt(account -> {
                if (!isConfirmed(account)) {
                    onPositionsChanged(member, account);
                }
            });
        }
    }

    private boolean hasExpiredLots(int account) {
        AccountCredit credit = findCredit(account);
        return credit != null && credit.hasExpiredLots;
    }

    /** Returns the hedge credit of the reported positions less that of the confirmed ones. */
    private long computeCreditChange(LedgerMember member, AccountCredit credit) {
        if (credit.creditChangeVersion != member.valuation.version) {
            credit.creditChangeVersion = member.valuation.version;
            credit.creditChange = member.valuation.computeHedgeCredit(reportedPositions.get(), credit.account)
                    - getConfirmedCredit(member, credit);
        }
        return credit.creditChange;
    }
}
