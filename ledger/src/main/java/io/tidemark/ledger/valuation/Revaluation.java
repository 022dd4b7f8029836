package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Valuation;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.MutableLong;

/**
 * Moves one member to a newer {@link Valuation}, possibly over several log entries. The new margin is summed on the
 * side and published together with the new profit, so the member's figures never mix two sets of marks.
 */
final class Revaluation {
    final LedgerMember member;
    final Valuation target;
    private final Members members;

    /** Of the first {@link #summedAccountCount} accounts, at {@link #target}. */
    private final WideSum margin = new WideSum();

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
                margin.copyFrom(member.margin);
                summedAccountCount = member.accounts.size();
                return cost;
            }
        }
        PositionStore positions = members.getAccountPositions();
        do {
            int account = member.accounts.getInt(summedAccountCount++);
            members.getHedgeCredits().addMargin(target, account, /* sign= */ 1, margin);
            cost += 1 + positions.getEntryCount(account);
            accountCounter.increment();
        } while (cost < maxCost && !isSummed());
        return cost;
    }

    boolean isSummed() {
        return summedAccountCount == member.accounts.size();
    }

    /** Applies a fill of the member, also to the partial sum if that already includes the account. */
    void applyFill(FillReportDecoder fill) {
        members.applyFill(member, fill);
        if (isSummed(fill.account())) {
            margin.addProduct(Members.getPositionChange(fill), target.getLotMargin(fill.contract()));
        }
    }

    void addConfirmedCredit(int account, int sign) {
        if (isSummed(account)) {
            margin.addProduct(-sign, members.getHedgeCredits().computeConfirmedCredit(target, account));
        }
    }

    private boolean isSummed(int account) {
        return account < member.accounts.getInt(summedAccountCount);
    }

    void publishFigures() {
        members.addGain(member, member.valuation, target, member.profit);
        member.margin.copyFrom(margin);
        member.valuation = target;
    }

    void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        output.writeInt(member.index);
        target.writeSnapshot(output, writtenVersions);
        margin.writeSnapshot(output);
        output.writeInt(summedAccountCount);
    }

    static Revaluation readSnapshot(
            DataInput input, Members members, ReferenceData referenceData, Map<Long, Valuation> readVersions)
            throws IOException {
        LedgerMember member = members.getMember(input.readInt());
        Revaluation revaluation =
                new Revaluation(members, member, Valuation.readSnapshot(input, referenceData, readVersions));
        revaluation.margin.readSnapshot(input);
        revaluation.summedAccountCount = input.readInt();
        return revaluation;
    }
}
