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
import io.tidemark.replication.StateMachine;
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
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Follows how the positions that each gateway has acknowledged differ from the shard's. A fill reaches the two on different channels,
 * and a gateway funds closes on the assumption that the requirement of <em>its</em> positions is collected. So the pool withholds what
 * that requirement exceeds the shard's by. The same holds for a spread or a lower margin that the gateway has not applied yet.
 */
final class GatewayPositions {
    private static final int SCRATCH_ACCOUNT = 0;

    /** A fill is overdue after one to three intervals, which is within the 250 ms that a mark needs to reach a gateway. */
    private static final long OVERDUE_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(75);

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

    private final GatewayTerms gatewayTerms;

    private final BitSet allEngines = new BitSet();

    /** The accounts for which an amount may be withheld: unsettled ones with both sides, those whose gateway has older terms, and those that have requested a reserve. */
    private final BitSet hedgedAccounts = new BitSet();

    private final CloseSuspensions suspensions;
    private long overdueCheckTimeNs;

    GatewayPositions(Shard shard, Members members, FundsMonitor monitor) {
        this.shard = shard;
        this.members = members;
        this.monitor = monitor;
        firstUnreclaimedEpochs = new int[shard.layout.gatewayCount()];
        unreachableEngines = new BitSet[firstUnreclaimedEpochs.length];
        Arrays.setAll(unreachableEngines, gateway -> new BitSet());
        gatewayTerms = new GatewayTerms(
                firstUnreclaimedEpochs.length,
                shard.getReferenceData().getSpreads().size());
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
            difference.reportingEngines.set(getEngine(report.contract()));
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
        difference.isIncomplete = ack.complete() != Flag.TRUE;
        if (ack.epoch() > difference.ackEpoch) {
            difference.ackEpoch = ack.epoch();
            difference.requestedCents = 0;
        }
        difference.requestedCents += ack.requestedReserve();
        difference.awaitedEngines.clear(getEngine(ack.contract()));
        lotDifferences.addChange(ack.account(), ack.contract(), ack.longSide() == Flag.TRUE, ack.lots());
    }

    void onEngineStatus(int gateway, EngineStatusDecoder status) {
        unreachableEngines[gateway].set(status.engine(), status.reachable() != Flag.TRUE);
        markHedgedAccounts(gateway);
    }

    void onSpreadCount(int sourceGroup, int spreadCount) {
        updateTerms(sourceGroup, gateway -> gatewayTerms.raiseSpreadCount(gateway, spreadCount));
    }

    void onMarginTermsAck(int sourceGroup, long changeNumber) {
        updateTerms(sourceGroup, gateway -> gatewayTerms.acknowledgeChange(gateway, changeNumber, shard.getNowNs()));
    }

    /** Returns whether {@code gateway} is about to get margin terms that this shard has. */
    boolean hasOlderTerms(int gateway) {
        return gatewayTerms.isBehind(gateway, shard.getNowNs());
    }

    /** Returns whether {@code holder} is a gateway that has margin terms which this shard is about to get. */
    boolean hasNewerTerms(int holder) {
        return holder < firstUnreclaimedEpochs.length && gatewayTerms.isAhead(holder, shard.getNowNs());
    }

    /** Takes effect with each member's next revaluation. */
    void onMarginTermsChange(long changeNumber, ReferenceData previousData) {
        monitor.onMarginTermsChange(previousData);
        gatewayTerms.addReductions(changeNumber, previousData, shard.getReferenceData(), shard.getNowNs());
        hedgedAccounts.stream().forEach(account -> {
            FillDifference difference = Objects.requireNonNull(differencesByAccount.get(account));
            // The fills of an account with only one side are not acknowledged, so nothing would clear its flag.
            difference.spansRates |= difference.requestedCents > 0
                    || members.getAccountPositions().holdsBothSides(account);
        });
    }

    /** Follows new marks or margin rates in the figures of {@code member}. */
    void onRevalued(LedgerMember member) {
        boolean hasNewTerms = gatewayTerms.hasDifferentTerms(member.valuation);
        for (int index = 0; index < member.accounts.size() && (hasNewTerms || !hedgedAccounts.isEmpty()); index++) {
            int account = member.accounts.getInt(index);
            if (hedgedAccounts.get(account) || (hasNewTerms && computeTermsCredit(member, account) > 0)) {
                markDirty(account);
            }
        }
        updatePools();
    }

    /**
     * Returns what the member's figures and its loans both count: the close reserves of the fills that a gateway lacks.
     * Takes time linear in the member's accounts.
     */
    long computeOverlap(LedgerMember member) {
        long cents = 0;
        for (int account : member.accounts) {
            FillDifference difference = differencesByAccount.get(account);
            // The loan of an earlier epoch may be reclaimed.
            if (difference == null || isSettled(difference) || difference.spansEpochs) {
                continue;
            }
            long excessCents = computeGatewayExcess(member, difference);
            // The acknowledged positions of an account with only one side are out of date, and it has no reserve.
            boolean hasReserve = !difference.isIncomplete && scratchPositions.holdsBothSides(SCRATCH_ACCOUNT);
            long reserveCents = hasReserve ? Math.max(0, -excessCents) : 0;
            cents = limitCents(cents + reserveCents);
        }
        return cents;
    }

    /** Must follow the entry's recalls. */
    void reviewSuspensions() {
        if (shard.getNowNs() >= getNextDeadlineNs()) {
            overdueCheckTimeNs = shard.getNowNs() + OVERDUE_CHECK_INTERVAL_NS;
            hedgedAccounts.stream().forEach(this::checkOverdueFills);
        }
        suspensions.reviewAccounts();
    }

    long getNextDeadlineNs() {
        return hedgedAccounts.isEmpty() ? StateMachine.NO_DEADLINE : overdueCheckTimeNs;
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
                difference.awaitedEngines.clear();
            }
            boolean isSettled = isSettled(difference);
            boolean isHedged = !isSettled && members.getAccountPositions().holdsBothSides(difference.account);
            long termsCents = computeTermsCredit(member, difference.account);
            hedgedAccounts.set(difference.account, isHedged || termsCents > 0 || difference.requestedCents > 0);
            long excessCents = isHedged ? computeExcessRequirement(member, difference) : 0;
            long freeCents = pool.getFree() - pool.getWithheld() + difference.withheldCents - Math.max(0, excessCents);
            // While the positions differ, the requirement and the reserve may count the same lots. That must cause no
            // shortfall.
            if (difference.requestedCents > 0 && (isSettled || freeCents >= difference.requestedCents)) {
                grantReserve(member, pool, difference);
            }
            setWithheld(pool, difference, Math.max(termsCents, excessCents + difference.requestedCents), termsCents);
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
        output.writeLong(overdueCheckTimeNs);
        gatewayTerms.writeSnapshot(output);
    }

    /** The lender must be restored first. */
    void readSnapshot(DataInput input) throws IOException {
        updateEpochs();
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
        overdueCheckTimeNs = input.readLong();
        gatewayTerms.readSnapshot(input, shard.getReferenceData().getSpreads().size());
    }

    /**
     * @param sourceGroup a gateway, or a shard that speaks for all gateways
     * @param updater returns whether it has changed the terms of a gateway
     */
    private void updateTerms(int sourceGroup, IntPredicate updater) {
        for (int gateway = 0; gateway < firstUnreclaimedEpochs.length; gateway++) {
            boolean isSelected = gateway == sourceGroup || shard.layout.getRole(sourceGroup) == Role.LEDGER;
            if (isSelected && updater.test(gateway)) {
                markHedgedAccounts(gateway);
            }
        }
        updatePools();
    }

    private boolean areFillsEqual(FillDifference difference) {
        return difference.frozenCents == 0 && !difference.isIncomplete && lotDifferences.isEmpty(difference.account);
    }

    private boolean isSettled(FillDifference difference) {
        return difference.getLatestEpoch() < firstUnreclaimedEpochs[getGateway(difference)]
                || areFillsEqual(difference);
    }

    /** @param termsCents the part of {@code cents} that counts as frozen even if the gateway reaches all engines */
    private void setWithheld(Pool pool, FillDifference difference, long cents, long termsCents) {
        boolean lacksEngine = difference.reportingEngines.intersects(getSuspectEngines(difference));
        long blockedCents = lacksEngine ? cents : termsCents;
        shard.lender.addWithheld(pool, cents - difference.withheldCents);
        shard.lender.addBlocked(pool, blockedCents - difference.blockedCents);
        difference.withheldCents = cents;
        difference.blockedCents = blockedCents;
        suspensions.setBlocked(difference.account, lacksEngine && cents > termsCents);
        if (cents == 0) {
            suspensions.setOverdue(difference.account, /* isOverdue= */ false);
        }
    }

    /** The fills of a busy account are never equal, so this looks for an engine without any acknowledgement in a whole interval. */
    private void checkOverdueFills(int account) {
        FillDifference difference = Objects.requireNonNull(differencesByAccount.get(account));
        var engines = new BitSet();
        if (difference.withheldCents > 0 && !isSettled(difference)) {
            lotDifferences.visitChanges(account, (unused, contract, isLong, lots) -> engines.set(getEngine(contract)));
            engines.and(difference.reportingEngines);
        }
        suspensions.setOverdue(account, engines.intersects(difference.awaitedEngines));
        difference.awaitedEngines.clear();
        difference.awaitedEngines.or(engines);
    }

    /** Returns the engines whose fills the gateway may not get soon. A new margin rate binds before it notices a partition. */
    private BitSet getSuspectEngines(FillDifference difference) {
        return difference.spansRates ? allEngines : unreachableEngines[getGateway(difference)];
    }

    /** Returns the member's valuation by the terms of the gateway of {@code account}. */
    private Valuation getGatewayValuation(LedgerMember member, int account) {
        ReferenceData referenceData = shard.getReferenceData();
        return member.valuation.applyGatewayTerms(
                referenceData, gatewayTerms.getTerms(referenceData.getAccountGateway(account)));
    }

    /** Returns the margin that is freed by the spreads and the lower margins that the gateway of {@code account} lacks. */
    private long computeTermsCredit(LedgerMember member, int account) {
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
        long cents = getGatewayValuation(member, account).computeGrossMargin(members.getAccountPositions(), account)
                - shardCents;
        if (!difference.isIncomplete) {
            cents = Math.min(cents, computeGatewayExcess(member, difference));
        }
        return limitCents(cents);
    }

    /**
     * Like {@link #computeExcessRequirement}, without its limit, and leaves the gateway's positions in {@link #scratchPositions}. The
     * unacknowledged lots count at their current margin if that exceeds their freeze, which may be days old in an account with one side.
     */
    private long computeGatewayExcess(LedgerMember member, FillDifference difference) {
        int account = difference.account;
        PositionStore positions = members.getAccountPositions();
        scratchPositions.copyAccount(positions, account, SCRATCH_ACCOUNT);
        lotDifferences.visitChanges(account, scratchUpdater);
        Valuation valuation = getGatewayValuation(member, account);
        long marginCents = sumMissingMargin(valuation, account);
        return limitCents(valuation.computeRequirement(scratchPositions, SCRATCH_ACCOUNT)
                        - members.getAccountRequirement(member, account))
                + (marginCents > 0 ? Math.max(marginCents, difference.frozenCents) : difference.frozenCents);
    }

    private long sumMissingMargin(Valuation valuation, int account) {
        var sum = new WideSum();
        lotDifferences.visitChanges(account, (unused, contract, isLong, lots) -> {
            if (lots < 0) {
                sum.addProduct(-lots, valuation.getLotMargin(contract));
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

    private int getEngine(int contract) {
        return shard.getReferenceData().getContract(contract).engine();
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
