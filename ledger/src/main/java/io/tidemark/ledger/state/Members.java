package io.tidemark.ledger.state;

import io.tidemark.marks.ContractPrices;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.PositionTotalEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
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
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The members that a shard owns, and their positions. */
public final class Members {
    private final Shard shard;
    private final Marks marks;
    private final List<LedgerMember> members = new ArrayList<>();
    private final Int2ObjectHashMap<LedgerMember> membersByIndex = new Int2ObjectHashMap<>();
    private PositionStore accountPositions;

    /** The sums over each member's accounts, stored under the member's index. */
    private PositionStore memberPositions = new PositionStore();

    private final HedgeCredits hedgeCredits;

    /** The members whose pools do not reflect their latest fills and confirmations yet. Empty between entries. */
    private final BitSet changedMembers = new BitSet();

    private int knownMemberCount;
    private int knownAccountCount;

    public Members(Shard shard, Marks marks, Exchange exchange) {
        this.shard = shard;
        this.marks = marks;
        accountPositions = exchange.createPositionStore(
                account -> shard.isOwnerOf(exchange.referenceData().getAccountMember(account)));
        hedgeCredits = new HedgeCredits(accountPositions);
        adoptReferenceData();
        for (LedgerMember member : members) {
            member.accounts.forEachInt(account -> addCarriedPositions(member, account));
        }
    }

    /** Adds the members and accounts that are new in the reference data. */
    public void adoptReferenceData() {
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
            LedgerMember member = findMember(referenceData.getAccountMember(knownAccountCount));
            if (member != null) {
                member.accounts.addInt(knownAccountCount);
            }
        }
    }

    /** Responds to a {@code PositionQuery}. */
    public void sendPositionTotals(int engineGroup) {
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
    public @Nullable LedgerMember findMember(int index) {
        return membersByIndex.get(index);
    }

    public LedgerMember getMember(int index) {
        return Objects.requireNonNull(findMember(index));
    }

    public LedgerMember getAccountMember(int account) {
        return getMember(shard.getReferenceData().getAccountMember(account));
    }

    /** Returns the members in index order. */
    public List<LedgerMember> listMembers() {
        return Collections.unmodifiableList(members);
    }

    public PositionStore getAccountPositions() {
        return accountPositions;
    }

    public PositionStore getMemberPositions() {
        return memberPositions;
    }

    public HedgeCredits getHedgeCredits() {
        return hedgeCredits;
    }

    /** Updates the positions, and the member's profit and margin. */
    public void applyFill(LedgerMember member, FillReportDecoder fill) {
        int account = fill.account();
        int contract = fill.contract();
        boolean isLong = isLongSide(fill);
        long lots = getPositionChange(fill);
        member.margin.addProduct(lots, member.valuation.getLotMargin(contract));
        markChanged(member);
        long lotValue = shard.getReferenceData().computeLotValue(contract, fill.price());
        accountPositions.addLots(account, contract, isLong, lots);
        hedgeCredits.onReportedLotsChanged(member, account, contract);
        memberPositions.addLots(member.index, contract, isLong, lots);
        long gainPerLongLot = member.valuation.getLotValue(contract) - lotValue;
        member.profit.addProduct(isLong ? lots : -lots, gainPerLongLot);
        member.unconfirmedFills.addFill(contract, isLong ? lots : -lots, lotValue, marks);
        if (Long.signum(gainPerLongLot) == -Long.signum(isLong ? lots : -lots)) {
            member.lastLosingFillTimeNs = shard.getNowNs();
        }
        member.fillCount++;
    }

    /** Takes time linear in the member's accounts with unconfirmed fills. */
    public long computeRequirement(LedgerMember member) {
        return hedgeCredits.computeRequirement(member);
    }

    public long computeMarginCall(LedgerMember member) {
        return Math.max(0, computeRequirement(member) - member.getMarkedEquity());
    }

    public void markChanged(LedgerMember member) {
        changedMembers.set(member.index);
    }

    /** Passes each member with new fills or confirmations to {@code listener}, once. */
    public void drainChangedMembers(Consumer<LedgerMember> listener) {
        for (int index = changedMembers.nextSetBit(0); index >= 0; index = changedMembers.nextSetBit(index + 1)) {
            listener.accept(getMember(index));
        }
        changedMembers.clear();
    }

    /** Adds to {@code sum} what the member's positions gain when the marks move from {@code from} to {@code to}. */
    public void addGain(LedgerMember member, Valuation from, Valuation to, WideSum sum) {
        addGain(member, contract -> to.getLotValue(contract) - from.getLotValue(contract), sum);
    }

    /** Adds to {@code sum} the member's net lots in each contract that it holds, times that contract's gain per long lot. */
    public void addGain(LedgerMember member, IntToLongFunction gainPerLot, WideSum sum) {
        for (int entry = 0; entry < memberPositions.getEntryCount(member.index); entry++) {
            long netLots = memberPositions.getEntryLongLots(member.index, entry)
                    - memberPositions.getEntryShortLots(member.index, entry);
            sum.addProduct(netLots, gainPerLot.applyAsLong(memberPositions.getEntryContract(member.index, entry)));
        }
    }

    /** Returns the part of the member's profit that does not count toward a withdrawal, in cents. */
    public long computeUnconfirmedProfit(LedgerMember member) {
        return member.unconfirmedFills.computeUnconfirmedProfit(
                member.index, member.profit, member.valuation, memberPositions, marks, shard.getReferenceData());
    }

    /** Returns how far the member's requirement can rise at the adverse ends of its contracts' ranges, in cents. */
    public long computeUnconfirmedMargin(LedgerMember member) {
        var margins = new AdverseMargins(shard.getReferenceData(), member, memberPositions);
        for (int entry = 0; entry < memberPositions.getEntryCount(member.index); entry++) {
            ContractPrices prices = marks.priceSets.getPrices(memberPositions.getEntryContract(member.index, entry));
            long offsetLots = Math.min(
                    memberPositions.getEntryLongLots(member.index, entry),
                    memberPositions.getEntryShortLots(member.index, entry));
            margins.addPosition(entry, offsetLots, prices.low, prices.high);
        }
        return margins.getRise();
    }

    /** Returns false if the member's margin is the same at {@code target}. Confirmed lots may be in contracts that it no longer holds. */
    public boolean isMarginAffected(LedgerMember member, Valuation target) {
        if (target.spreadCount != member.valuation.spreadCount
                || !hedgeCredits.listUnconfirmedAccounts(member).isEmpty()) {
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
    public static boolean isLongSide(FillReportDecoder fill) {
        return (fill.side() == Side.BUY) == (fill.effect() == Effect.OPEN);
    }

    /** Returns the fill's lots, negated for a close. */
    public static long getPositionChange(FillReportDecoder fill) {
        return fill.effect() == Effect.OPEN ? fill.quantity() : -fill.quantity();
    }

    public void writeSnapshot(DataOutput output, Set<Long> writtenVersions) throws IOException {
        Invariant.check(changedMembers.isEmpty(), "an entry publishes its changes of margin");
        accountPositions.writeTo(output);
        memberPositions.writeTo(output);
        for (LedgerMember member : members) {
            member.writeSnapshot(output, writtenVersions);
        }
    }

    public void readSnapshot(DataInput input, Map<Long, Valuation> readVersions) throws IOException {
        adoptReferenceData();
        accountPositions = PositionStore.readFrom(input);
        hedgeCredits.setReportedPositions(accountPositions);
        memberPositions = PositionStore.readFrom(input);
        for (LedgerMember member : members) {
            member.readSnapshot(input, shard.getReferenceData(), readVersions);
        }
    }

    private void addCarriedPositions(LedgerMember member, int account) {
        hedgeCredits.addCarriedAccount(account);
        member.valuation.addGrossMargin(accountPositions, account, /* sign= */ 1, member.margin);
        member.margin.addProduct(-1, hedgeCredits.computeConfirmedCredit(member.valuation, account));
        for (int entry = 0; entry < accountPositions.getEntryCount(account); entry++) {
            int contract = accountPositions.getEntryContract(account, entry);
            memberPositions.addLots(
                    member.index, contract, /* longSide= */ true, accountPositions.getEntryLongLots(account, entry));
            memberPositions.addLots(
                    member.index, contract, /* longSide= */ false, accountPositions.getEntryShortLots(account, entry));
        }
    }
}
