package io.tidemark.ledger;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.PositionTotalEncoder;
import io.tidemark.protocol.wire.Side;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The members that a shard owns, and their positions. */
final class Members {
    private static final long NO_VERSION = -1;

    private final Shard shard;
    private final Marks marks;
    private final List<LedgerMember> members = new ArrayList<>();
    private final Int2ObjectHashMap<LedgerMember> membersByIndex = new Int2ObjectHashMap<>();
    private PositionStore accountPositions;

    /** The sums over each member's accounts, stored under the member's index. */
    private PositionStore memberPositions = new PositionStore();

    /** By account, a cache of its last computed requirement and of the version of the valuation that it used. */
    private final LongArrayList requirements = new LongArrayList();

    private final LongArrayList requirementVersions = new LongArrayList();

    /** The accounts with fills that their member's requirement does not reflect yet. Empty between entries. */
    private final IntArrayList filledAccounts = new IntArrayList();

    private final BitSet isFilled = new BitSet();

    private int knownMemberCount;
    private int knownAccountCount;

    Members(Shard shard, Marks marks, Exchange exchange) {
        this.shard = shard;
        this.marks = marks;
        accountPositions = exchange.createPositionStore(
                account -> shard.isOwnerOf(exchange.referenceData().getAccountMember(account)));
        adoptReferenceData();
        for (LedgerMember member : members) {
            member.accounts.forEachInt(account -> addCarriedPositions(member, account));
        }
    }

    /** Adds the members and accounts that are new in the reference data. */
    void adoptReferenceData() {
        ReferenceData referenceData = shard.getReferenceData();
        for (; knownMemberCount < referenceData.getMemberCount(); knownMemberCount++) {
            if (shard.isOwnerOf(knownMemberCount)) {
                long equity = referenceData.getMember(knownMemberCount).equityCents();
                LedgerMember member = new LedgerMember(knownMemberCount, equity, marks.getValuation());
                members.add(member);
                membersByIndex.put(member.index, member);
            }
        }
        for (; knownAccountCount < referenceData.getAccountCount(); knownAccountCount++) {
            requirements.addLong(0);
            requirementVersions.addLong(NO_VERSION);
            LedgerMember member = findMember(referenceData.getAccountMember(knownAccountCount));
            if (member != null) {
                member.accounts.addInt(knownAccountCount);
            }
        }
    }

    /** Responds to a {@code PositionQuery}. */
    void sendPositionTotals(int engineGroup) {
        long[] longLots = new long[shard.getReferenceData().getContractCount()];
        long[] shortLots = longLots.clone();
        for (LedgerMember member : members) {
            for (int entry = 0; entry < memberPositions.getEntryCount(member.index); entry++) {
                int contract = memberPositions.getEntryContract(member.index, entry);
                longLots[contract] += memberPositions.getEntryLongLots(member.index, entry);
                shortLots[contract] += memberPositions.getEntryShortLots(member.index, entry);
            }
        }
        for (int contract = 0; contract < longLots.length; contract++) {
            int engine = shard.getReferenceData().getContract(contract).engine();
            if (shard.layout.getEngineGroup(engine) == engineGroup && longLots[contract] + shortLots[contract] > 0) {
                sendPositionTotal(engineGroup, contract, longLots[contract], shortLots[contract]);
            }
        }
        sendPositionTotal(engineGroup, /* contract= */ -1, 0, 0);
    }

    private void sendPositionTotal(int engineGroup, int contract, long longLots, long shortLots) {
        shard.writer.send(
                engineGroup,
                shard.writer
                        .begin(new PositionTotalEncoder())
                        .longLots(longLots)
                        .shortLots(shortLots)
                        .contract(contract));
    }

    /** Returns null for an unknown member and for one of another shard. */
    @Nullable
    LedgerMember findMember(int index) {
        return membersByIndex.get(index);
    }

    LedgerMember getMember(int index) {
        return Objects.requireNonNull(findMember(index));
    }

    /** Returns the members in index order. */
    List<LedgerMember> listMembers() {
        return Collections.unmodifiableList(members);
    }

    PositionStore getAccountPositions() {
        return accountPositions;
    }

    PositionStore getMemberPositions() {
        return memberPositions;
    }

    /** Updates the positions and the member's profit. Its requirement follows in {@link #recomputeFilledAccounts}. */
    void applyFill(LedgerMember member, FillReportDecoder fill) {
        int account = fill.account();
        int contract = fill.contract();
        boolean isLong = isLongSide(fill);
        long lots = getPositionChange(fill);
        if (!isFilled.get(account)) {
            isFilled.set(account);
            filledAccounts.addInt(account);
            if (requirementVersions.getLong(account) != member.valuation.version) {
                cacheRequirement(member, account);
            }
        }
        long lotValue = shard.getReferenceData().computeLotValue(contract, fill.price());
        accountPositions.addLots(account, contract, isLong, lots);
        memberPositions.addLots(member.index, contract, isLong, lots);
        long gainPerLongLot = member.valuation.getLotValue(contract) - lotValue;
        member.profit.addProduct(isLong ? lots : -lots, gainPerLongLot);
        member.unconfirmedFills.addFill(contract, isLong ? lots : -lots, lotValue, marks);
        if (Long.signum(gainPerLongLot) == -Long.signum(isLong ? lots : -lots)) {
            member.lastLosingFillTimeNs = shard.getNowNs();
        }
        member.fillCount++;
    }

    /**
     * Brings the members' requirements up to date with their fills. A market maker's account takes microseconds to compute,
     * so this is done once for all fills of an entry (journal/scale-out.md).
     */
    void recomputeFilledAccounts() {
        for (int i = 0; i < filledAccounts.size(); i++) {
            int account = filledAccounts.getInt(i);
            LedgerMember member = getMember(shard.getReferenceData().getAccountMember(account));
            member.requirement.addProduct(-1, requirements.getLong(account));
            cacheRequirement(member, account);
            member.requirement.addProduct(1, requirements.getLong(account));
        }
        filledAccounts.clear();
        isFilled.clear();
    }

    /** Returns the requirement of one of the member's accounts. It must follow {@link #recomputeFilledAccounts}. */
    long getAccountRequirement(LedgerMember member, int account) {
        if (requirementVersions.getLong(account) != member.valuation.version) {
            cacheRequirement(member, account);
        }
        return requirements.getLong(account);
    }

    /** Adds to {@code sum} what the member's positions gain when the marks move from {@code from} to {@code to}. */
    void addGain(LedgerMember member, Valuation from, Valuation to, WideSum sum) {
        addGain(member, contract -> to.getLotValue(contract) - from.getLotValue(contract), sum);
    }

    /** Adds to {@code sum} the member's net lots in each contract that it holds, times that contract's gain per long lot. */
    void addGain(LedgerMember member, IntToLongFunction gainPerLot, WideSum sum) {
        for (int entry = 0; entry < memberPositions.getEntryCount(member.index); entry++) {
            long netLots = memberPositions.getEntryLongLots(member.index, entry)
                    - memberPositions.getEntryShortLots(member.index, entry);
            sum.addProduct(netLots, gainPerLot.applyAsLong(memberPositions.getEntryContract(member.index, entry)));
        }
    }

    /** Returns the part of the member's profit that does not count toward a withdrawal, in cents. */
    long computeUnconfirmedProfit(LedgerMember member) {
        return member.unconfirmedFills.computeUnconfirmedProfit(
                member, memberPositions, marks, shard.getReferenceData());
    }

    /** Returns whether {@code target} has a new spread, or changes the lot margin of a contract that the member holds. */
    boolean isRequirementAffected(LedgerMember member, Valuation target) {
        if (target.spreadCount != member.valuation.spreadCount) {
            return !member.accounts.isEmpty();
        }
        for (int entry = 0; entry < memberPositions.getEntryCount(member.index); entry++) {
            int contract = memberPositions.getEntryContract(member.index, entry);
            if (target.getLotMargin(contract) != member.valuation.getLotMargin(contract)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the fill changes the account's long lots rather than its short lots. */
    static boolean isLongSide(FillReportDecoder fill) {
        return (fill.side() == Side.BUY) == (fill.effect() == Effect.OPEN);
    }

    /** Returns the fill's lots, negated for a close. */
    static long getPositionChange(FillReportDecoder fill) {
        return fill.effect() == Effect.OPEN ? fill.quantity() : -fill.quantity();
    }

    void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        accountPositions.writeTo(output);
        memberPositions.writeTo(output);
        for (LedgerMember member : members) {
            member.writeSnapshot(output, writtenVersions);
        }
    }

    void readSnapshot(DataInput input, Map<Long, Valuation> readVersions) throws IOException {
        adoptReferenceData();
        accountPositions = PositionStore.readFrom(input);
        memberPositions = PositionStore.readFrom(input);
        for (LedgerMember member : members) {
            member.readSnapshot(input, shard.getReferenceData(), readVersions);
        }
    }

    private void cacheRequirement(LedgerMember member, int account) {
        requirements.setLong(account, member.valuation.computeRequirement(accountPositions, account));
        requirementVersions.setLong(account, member.valuation.version);
    }

    private void addCarriedPositions(LedgerMember member, int account) {
        member.requirement.addProduct(1, member.valuation.computeRequirement(accountPositions, account));
        for (int entry = 0; entry < accountPositions.getEntryCount(account); entry++) {
            int contract = accountPositions.getEntryContract(account, entry);
            memberPositions.addLots(
                    member.index, contract, /* longSide= */ true, accountPositions.getEntryLongLots(account, entry));
            memberPositions.addLots(
                    member.index, contract, /* longSide= */ false, accountPositions.getEntryShortLots(account, entry));
        }
    }
}
