package io.tidemark.ledger;

import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.FillReportDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.MutableLong;

/**
 * Moves one member to a newer {@link Valuation}, possibly over several log entries. The new requirement is summed on the
 * side and published together with the new profit, so the member's figures never mix two sets of marks.
 */
final class Revaluation {
    final LedgerMember member;
    final Valuation target;
    private final Members members;

    /** Of the first {@link #summedAccountCount} accounts, at {@link #target}. */
    private final WideSum requirement = new WideSum();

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
            if (!members.isRequirementAffected(member, target)) {
                requirement.copyFrom(member.requirement);
                summedAccountCount = member.accounts.size();
                return cost;
            }
        }
        PositionStore positions = members.getAccountPositions();
        do {
            int account = member.accounts.getInt(summedAccountCount++);
            requirement.addProduct(1, target.computeRequirement(positions, account));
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
        PositionStore positions = members.getAccountPositions();
        boolean isIncluded = fill.account() < member.accounts.getInt(summedAccountCount);
        if (isIncluded) {
            requirement.addProduct(-1, target.computeRequirement(positions, fill.account()));
        }
        members.applyFill(member, fill);
        if (isIncluded) {
            requirement.addProduct(1, target.computeRequirement(positions, fill.account()));
        }
    }

    void publishFigures() {
        members.addGain(member, member.valuation, target, member.profit);
        member.requirement.copyFrom(requirement);
        member.valuation = target;
    }

    void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        output.writeInt(member.index);
        target.writeSnapshot(output, writtenVersions);
        requirement.writeSnapshot(output);
        output.writeInt(summedAccountCount);
    }

    static Revaluation readSnapshot(
            DataInput input, Members members, ReferenceData referenceData, Map<Long, Valuation> readVersions)
            throws IOException {
        LedgerMember member = members.getMember(input.readInt());
        Revaluation revaluation =
                new Revaluation(members, member, Valuation.readSnapshot(input, referenceData, readVersions));
        revaluation.requirement.readSnapshot(input);
        revaluation.summedAccountCount = input.readInt();
        return revaluation;
    }
}
