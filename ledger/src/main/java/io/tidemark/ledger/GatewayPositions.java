package io.tidemark.ledger;

import io.tidemark.escrow.Pool;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.margin.LotChanges;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.EngineStatusDecoder;
import io.tidemark.protocol.wire.FillAckDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.ReserveGrantEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Follows how the positions that each gateway has acknowledged differ from the shard's. A fill reaches the two on different channels,
 * and a gateway funds closes on the assumption that the requirement of <em>its</em> positions is collected. So the pool withholds what
 * that requirement exceeds the shard's by. The same holds for a spread that the gateway has not applied yet.
 */
final class GatewayPositions {
    private static final int SCRATCH_ACCOUNT = 0;

    private final Shard shard;
    private final Members members;
    private final FundsMonitor monitor;
    private final ReserveGrantEncoder grantEncoder = new ReserveGrantEncoder();
    private final Int2ObjectHashMap<FillDifference> differencesByAccount = new Int2ObjectHashMap<>();

    /** Empty between entries. */
    private final Queue<FillDifference> dirtyDifferences = new ArrayDeque<>();

    /** The gateway's lots less the shard's. */
    private final LotChanges lotDifferences = new LotChanges();

    private final PositionStore scratchPositions = new PositionStore();
    private final LotChanges.ChangeVisitor scratchUpdater = this::addScratchLots;

    /** By gateway, as of the latest {@link #releaseReclaimedEpochs}. */
    private final int[] firstUnreclaimedEpochs;

    /** By gateway. */
    private final BitSet[] unreachableEngines;

    /** By gateway, the number of spreads by which it funds closes. */
    private final int[] spreadCounts;

    private final BitSet allEngines = new BitSet();

    /** The accounts for which an amount may be withheld: unsettled ones with both sides, those with a new spread, and those that have requested a reserve. */
    private final BitSet hedgedAccounts = new BitSet();

    private final CloseSuspensions suspensions;

    GatewayPositions(Shard shard, Members members, FundsMonitor monitor) {
        this.shard = shard;
        this.members = members;
        this.monitor = monitor;
        firstUnreclaimedEpochs = new int[shard.layout.gatewayCount()];
        unreachableEngines = new BitSet[firstUnreclaimedEpochs.length];
        Arrays.setAll(unreachableEngines, gateway -> new BitSet());
        spreadCounts = new int[firstUnreclaimedEpochs.length];
        Arrays.fill(spreadCounts, shard.getReferenceData().getSpreads().size());
        allEngines.set(0, shard.layout.engineCount());
        suspensions = new CloseSuspensions(shard, members);
    }

    /** {@code report} is of an account whose member this shard owns. */
    void onReport(FillReportDecoder report) {
        FillDifference difference = markDirty(report.account());
        // A gateway acknowledges no fill that an engine of release 0.3.0 or earlier has reported.
        if (report.actingVersion() >= 4) {
            // The reserves of an earlier epoch are reclaimed, so positions that lack its last fills are no lower bound.
            difference.isIncomplete |=
                    report.epoch() > difference.getLatestEpoch() && !lotDifferences.isEmpty(report.account());
            difference.spansEpochs |= report.epoch() > difference.getLatestEpoch() && !areFillsEqual(difference);
            difference.reportingEngines.set(
                    shard.getReferenceData().getContract(report.contract()).engine());
            difference.securedLossCents += report.securedLoss();
            difference.frozenCents += report.frozenAmount() + report.topUpAmount();
            difference.reportEpoch = Math.max(difference.reportEpoch, report.epoch());
            lotDifferences.addChange(
                    report.account(),
                    report.contract(),
                    Members.isLongSide(report),
                    -Members.getPositionChange(report));
        }
    }

    void onAck(FillAckDecoder ack) {
        FillDifference difference = markDirty(ack.account());
        difference.spansEpochs |= ack.epoch() > difference.getLatestEpoch() && !areFillsEqual(difference);
        difference.frozenCents -= ack.frozenAmount();
        difference.securedLossCents -= ack.securedLoss();
        difference.isIncomplete = ack.complete() != Flag.TRUE;
        if (ack.epoch() > difference.ackEpoch) {
            difference.ackEpoch = ack.epoch();
            difference.requestedCents = 0;
        }
        difference.requestedCents += ack.requestedReserve();
        lotDifferences.addChange(ack.account(), ack.contract(), ack.longSide() == Flag.TRUE, ack.lots());
    }

    void onEngineStatus(int gateway, EngineStatusDecoder status) {
        unreachableEngines[gateway].set(status.engine(), status.reachable() != Flag.TRUE);
        markHedgedAccounts(gateway);
    }

    /** {@code sourceGroup} is a gateway, or a shard that speaks for all gateways. */
    void onSpreadCount(int sourceGroup, int spreadCount) {
        for (int gateway = 0; gateway < spreadCounts.length; gateway++) {
            boolean isSelected = gateway == sourceGroup || shard.layout.getRole(sourceGroup) == Role.LEDGER;
            if (isSelected && spreadCount > spreadCounts[gateway]) {
                spreadCounts[gateway] = spreadCount;
                markHedgedAccounts(gateway);
            }
        }
    }

    /** Takes effect with each member's next revaluation. */
    void onMarginRateChange() {
        hedgedAccounts.stream()
                .forEach(account -> Objects.requireNonNull(differencesByAccount.get(account)).spansRates = true);
    }

    /** Follows new marks or margin rates in the figures of {@code member}. */
    void onRevalued(LedgerMember member) {
        boolean hasNewSpread = Arrays.stream(spreadCounts).anyMatch(count -> count < member.valuation.spreadCount);
        for (int index = 0; index < member.accounts.size() && (hasNewSpread || !hedgedAccounts.isEmpty()); index++) {
            int account = member.accounts.getInt(index);
            if (hedgedAccounts.get(account)
                    || (hasNewSpread && members.getAccountPositions().holdsBothSides(account))) {
                markDirty(account);
            }
        }
        updatePools();
    }

    /**
     * Returns what the member's figures and its loans both count: the close reserves and the secured losses of the fills that a
     * gateway lacks. Takes time linear in the member's accounts.
     */
    long computeOverlap(LedgerMember member) {
        long cents = 0;
        for (int account : member.accounts) {
            FillDifference difference = differencesByAccount.get(account);
            // The loan of an earlier epoch may be reclaimed.
            if (difference == null || isSettled(difference) || difference.spansEpochs) {
                continue;
            }
            long excessCents = computeGatewayExcess(member, difference, allEngines);
            // The acknowledged positions of an account with only one side are out of date, and it has no reserve.
            boolean hasReserve = !difference.isIncomplete && scratchPositions.holdsBothSides(SCRATCH_ACCOUNT);
            long reserveCents = hasReserve ? Math.max(0, -excessCents) : 0;
            cents = limitCents(cents + reserveCents + Math.max(0, difference.securedLossCents));
        }
        return cents;
    }

    /** Must follow the entry's recalls. */
    void reviewSuspensions() {
        suspensions.reviewAccounts();
    }

    /** Must follow the update of the requirements, and precede any grant or withdrawal. */
    void updatePools() {
        while (!dirtyDifferences.isEmpty()) {
            FillDifference difference = dirtyDifferences.remove();
            difference.isDirty = false;
            LedgerMember member = members.getMember(shard.getReferenceData().getAccountMember(difference.account));
            Pool pool = shard.getFundsPool(member);
            int firstEpoch = firstUnreclaimedEpochs[getGateway(difference)];
            difference.requestedCents = difference.ackEpoch < firstEpoch ? 0 : difference.requestedCents;
            if (areFillsEqual(difference)) {
                difference.spansEpochs = false;
                difference.spansRates = false;
                difference.reportingEngines.clear();
            }
            boolean isSettled = isSettled(difference);
            boolean holdsBothSides = members.getAccountPositions().holdsBothSides(difference.account);
            boolean isHedged = holdsBothSides && !isSettled;
            long spreadCents = holdsBothSides ? computeSpreadCredit(member, difference.account) : 0;
            hedgedAccounts.set(difference.account, isHedged || spreadCents > 0 || difference.requestedCents > 0);
            long excessCents = isHedged ? computeExcessRequirement(member, difference) : 0;
            long freeCents = pool.getFree() - pool.getWithheld() + difference.withheldCents - Math.max(0, excessCents);
            // While the positions differ, the requirement and the reserve may count the same lots. That must cause no
            // shortfall.
            if (difference.requestedCents > 0 && (isSettled || freeCents >= difference.requestedCents)) {
                grantReserve(member, pool, difference);
            }
            setWithheld(pool, difference, Math.max(spreadCents, excessCents + difference.requestedCents), spreadCents);
        }
    }

    /**
     * Withholds nothing more for the epochs that the lender has reclaimed in this entry. None of their orders can trade, and their
     * gateway takes no close of a hedge until it has their last fills.
     */
    void releaseReclaimedEpochs() {
        if (updateEpochs()) {
            for (FillDifference difference : listDifferences()) {
                if (difference.withheldCents > 0 || difference.requestedCents > 0) {
                    markDirty(difference.account);
                }
            }
            updatePools();
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        lotDifferences.writeTo(output);
        Snapshots.writeEach(output, listDifferences(), difference -> difference.writeSnapshot(output));
        Snapshots.writeBits(output, hedgedAccounts);
        for (BitSet engines : unreachableEngines) {
            Snapshots.writeBits(output, engines);
        }
        suspensions.writeSnapshot(output);
        for (int count : spreadCounts) {
            output.writeInt(count);
        }
    }

    /** The lender must be restored first. */
    void readSnapshot(DataInput input) throws IOException {
        updateEpochs();
        if (Snapshots.getVersion(input) >= 4) {
            lotDifferences.readFrom(input);
            Snapshots.readEach(input, () -> {
                FillDifference difference = FillDifference.readSnapshot(input);
                differencesByAccount.put(difference.account, difference);
            });
            Snapshots.readBits(input, hedgedAccounts);
            for (BitSet engines : unreachableEngines) {
                Snapshots.readBits(input, engines);
            }
            suspensions.readSnapshot(input);
        }
        for (int gateway = 0; gateway < spreadCounts.length; gateway++) {
            spreadCounts[gateway] = Snapshots.getVersion(input) >= 4
                    ? input.readInt()
                    : shard.getReferenceData().getSpreads().size();
        }
    }

    private boolean areFillsEqual(FillDifference difference) {
        return difference.frozenCents == 0
                && difference.securedLossCents == 0
                && !difference.isIncomplete
                && lotDifferences.isEmpty(difference.account);
    }

    private boolean isSettled(FillDifference difference) {
        return difference.getLatestEpoch() < firstUnreclaimedEpochs[getGateway(difference)]
                || areFillsEqual(difference);
    }

    /** @param spreadCents the part of {@code cents} that counts as frozen even if the gateway reaches all engines */
    private void setWithheld(Pool pool, FillDifference difference, long cents, long spreadCents) {
        boolean lacksEngine = difference.reportingEngines.intersects(getSuspectEngines(difference));
        long blockedCents = lacksEngine ? cents : spreadCents;
        shard.lender.addWithheld(pool, cents - difference.withheldCents);
        shard.lender.addBlocked(pool, blockedCents - difference.blockedCents);
        difference.withheldCents = cents;
        difference.blockedCents = blockedCents;
        suspensions.setBlocked(difference.account, lacksEngine && cents > spreadCents);
    }

    /** Returns the engines whose fills the gateway may not get soon. A new margin rate binds before it notices a partition. */
    private BitSet getSuspectEngines(FillDifference difference) {
        return difference.spansRates ? allEngines : unreachableEngines[getGateway(difference)];
    }

    /** Returns the member's valuation without the spreads that the gateway of {@code account} lacks. */
    private Valuation getGatewayValuation(LedgerMember member, int account) {
        ReferenceData referenceData = shard.getReferenceData();
        return member.valuation.limitSpreads(referenceData, spreadCounts[referenceData.getAccountGateway(account)]);
    }

    /** Returns the credit of the spreads that the gateway of {@code account} lacks. */
    private long computeSpreadCredit(LedgerMember member, int account) {
        Valuation valuation = getGatewayValuation(member, account);
        return valuation == member.valuation
                ? 0
                : limitCents(Math.max(
                        0,
                        valuation.computeRequirement(members.getAccountPositions(), account)
                                - members.getAccountRequirement(member, account)));
    }

    /**
     * Returns what the gateway counts as collected or frozen for the account's fills, less what the shard counts. The gross margin
     * limits that, because no close raises the requirement beyond it.
     */
    private long computeExcessRequirement(LedgerMember member, FillDifference difference) {
        int account = difference.account;
        long shardCents = members.getAccountRequirement(member, account);
        long cents = member.valuation.computeGrossMargin(members.getAccountPositions(), account) - shardCents;
        if (!difference.isIncomplete) {
            cents = Math.min(cents, computeGatewayExcess(member, difference, getSuspectEngines(difference)));
        }
        return limitCents(cents);
    }

    /**
     * Like {@link #computeExcessRequirement}, without its limit, and leaves the gateway's positions in {@link #scratchPositions}. The
     * lots that the gateway lacks from {@code repricedEngines} count at their current margin if that exceeds their freeze.
     */
    private long computeGatewayExcess(LedgerMember member, FillDifference difference, BitSet repricedEngines) {
        int account = difference.account;
        PositionStore positions = members.getAccountPositions();
        scratchPositions.copyAccount(positions, account, SCRATCH_ACCOUNT);
        lotDifferences.visitChanges(account, scratchUpdater);
        long marginCents = repricedEngines.isEmpty() ? 0 : sumMissingMargin(member, account, repricedEngines);
        return limitCents(getGatewayValuation(member, account).computeRequirement(scratchPositions, SCRATCH_ACCOUNT)
                        - members.getAccountRequirement(member, account))
                + (marginCents > 0 ? Math.max(marginCents, difference.frozenCents) : difference.frozenCents);
    }

    private long sumMissingMargin(LedgerMember member, int account, BitSet engines) {
        var sum = new WideSum();
        lotDifferences.visitChanges(account, (unused, contract, isLong, lots) -> {
            if (lots < 0
                    && engines.get(
                            shard.getReferenceData().getContract(contract).engine())) {
                sum.addProduct(-lots, member.valuation.getLotMargin(contract));
            }
        });
        return limitCents(sum.divideRoundingDown(1));
    }

    /** An expiry may have removed the lots that a difference is about. */
    private void addScratchLots(int account, int contract, boolean isLong, long lots) {
        long heldLots = scratchPositions.getLots(SCRATCH_ACCOUNT, contract, isLong);
        scratchPositions.addLots(SCRATCH_ACCOUNT, contract, isLong, Math.max(lots, -heldLots));
    }

    /** A fenced epoch gets nothing, so its request stays withheld until the reclaim. */
    private void grantReserve(LedgerMember member, Pool pool, FillDifference difference) {
        int gateway = getGateway(difference);
        if (difference.ackEpoch >= shard.lender.getFirstUnfencedEpoch(gateway)) {
            long cents = shard.lender.lendReserve(pool, gateway, difference.ackEpoch, difference.requestedCents);
            shard.writer
                    .begin(grantEncoder)
                    .resource(ResourceIds.getFunds(member.index))
                    .requestedAmount(difference.requestedCents)
                    .amount(cents)
                    .account(difference.account)
                    .epoch(difference.ackEpoch);
            shard.writer.send(gateway, grantEncoder);
            difference.requestedCents = 0;
            // A reserve that the marks have raised can cause a shortfall.
            monitor.onFiguresChanged(member);
        }
    }

    private void markHedgedAccounts(int gateway) {
        hedgedAccounts.stream()
                .filter(account -> shard.getReferenceData().getAccountGateway(account) == gateway)
                .forEach(this::markDirty);
    }

    private FillDifference markDirty(int account) {
        FillDifference difference = differencesByAccount.computeIfAbsent(account, (int key) -> new FillDifference(key));
        if (!difference.isDirty) {
            difference.isDirty = true;
            dirtyDifferences.add(difference);
        }
        return difference;
    }

    /** Returns whether any gateway's epoch has changed. */
    private boolean updateEpochs() {
        boolean hasChanged = false;
        for (int gateway = 0; gateway < firstUnreclaimedEpochs.length; gateway++) {
            int epoch = shard.lender.getFirstUnreclaimedEpoch(gateway);
            hasChanged |= epoch != firstUnreclaimedEpochs[gateway];
            firstUnreclaimedEpochs[gateway] = epoch;
        }
        return hasChanged;
    }

    private int getGateway(FillDifference difference) {
        return shard.getReferenceData().getAccountGateway(difference.account);
    }

    private List<FillDifference> listDifferences() {
        return differencesByAccount.values().stream()
                .sorted(Comparator.comparingInt(difference -> difference.account))
                .toList();
    }

    private static long limitCents(long cents) {
        return Math.max(-Money.MAX_CENTS, Math.min(cents, Money.MAX_CENTS));
    }
}
