package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.HedgeCredits;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Valuation;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.MutableLong;

/**
 * Moves one member to a newer {@link Valuation}, possibly over several log entries. The accounts' hedge credits are summed on the
 * side. The gross margin and the profit are linear, so they follow from the member's totals. All are published together, so the member's figures never mix two sets of marks.
 */
final class Revaluation {
    final LedgerMember member;
    final Valuation target;
    private final Members members;

    /** The negated hedge credit of the first {@link #summedAccountCount} accounts, at {@link #target}. */
    private final WideSum marginOffset = new WideSum();

    private int summedAccountCount;

    Revaluation(Members members, LedgerMember member, Valuation target) {
        this.members = members;
        this.member = member;
        this.target = target;
    }

    /** Sums accounts until all are done or their cost reaches {@code maxCost}. Returns the cost, in positions. */
    long sumAccounts(long maxCost, MutableLong accountCounter) {
        long cost = 1;
        if (summedAccountCount == 0) {
            cost += members.getMemberPositions().getEntryCount(member.index);
            if (!members.isMarginAffected(member, target)) {
                marginOffset.copyFrom(member.margin);
                addGrossMargin(member.valuation, /* sign= */ -1, marginOffset);
                summedAccountCount = member.accounts.size();
                return cost;
            }
        }
        HedgeCredits credits = members.getHedgeCredits();
        do {
            int account = member.accounts.getInt(summedAccountCount++);
            marginOffset.addProduct(-1, credits.computeConfirmedCredit(target, account));
            cost += 1 + credits.getPositionCount(account);
            accountCounter.increment();
        } while (cost < maxCost && !isSummed());
        return cost;
    }

    boolean isSummed() {
        return summedAccountCount == member.accounts.size();
    }

    void addConfirmedCredit(int account, int sign) {
        if (isSummed(account)) {
            marginOffset.addProduct(-sign, members.getHedgeCredits().computeConfirmedCredit(target, account));
        }
    }

    private boolean isSummed(int account) {
        return account < member.accounts.getInt(summedAccountCount);
    }

    private void addGrossMargin(Valuation valuation, int sign, WideSum sum) {
        valuation.addGrossMargin(members.getMemberPositions(), member.index, sign, sum);
    }

    void publishFigures() {
        members.addGain(member, member.valuation, target, member.profit);
        member.margin.copyFrom(marginOffset);
        addGrossMargin(target, /* sign= */ 1, member.margin);
        member.valuation = target;
    }

    void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        output.writeInt(member.index);
        target.writeSnapshot(output, writtenVersions);
        marginOffset.writeSnapshot(output);
        output.writeInt(summedAccountCount);
    }

    static Revaluation readSnapshot(
            DataInput input, Members members, ReferenceData referenceData, Map<Long, Valuation> readVersions)
            throws IOException {
        LedgerMember member = members.getMember(input.readInt());
        Revaluation revaluation =
                new Revaluation(members, member, Valuation.readSnapshot(input, referenceData, readVersions));
        revaluation.marginOffset.readSnapshot(input);
        revaluation.summedAccountCount = input.readInt();
        return revaluation;
    }
}
