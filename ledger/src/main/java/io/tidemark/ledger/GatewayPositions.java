package io.tidemark.ledger;

import io.tidemark.escrow.Pool;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.margin.LotChanges;
import io.tidemark.margin.PositionStore;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FillAckDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.ReserveGrantEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Follows how the positions that each gateway has acknowledged differ from the shard's. A fill reaches the two on different channels,
 * and a gateway funds closes on the assumption that the requirement of <em>its</em> positions is collected. So the pool withholds what
 * that requirement exceeds the shard's by.
 */
final class GatewayPositions {
    private static final int SCRATCH_ACCOUNT = 0;

    /** Of one account. */
    private static final class Difference {
        final int account;

        /** What the reported fills have collected from their freezes, less what the acknowledged ones have. */
        long frozenCents;

        // The latest epochs of the orders of the reported and the acknowledged fills.
        int reportEpoch;
        int ackEpoch;

        /** Whether the gateway's positions are unknown until its next complete acknowledgement. */
        boolean isIncomplete;

        /** The close reserve that {@link #ackEpoch} has requested, and that is not granted yet. */
        long requestedCents;

        long withheldCents;
        boolean isDirty;

        Difference(int account) {
            this.account = account;
        }
    }

    private final Shard shard;
    private final Members members;
    private final FundsMonitor monitor;
    private final ReserveGrantEncoder grantEncoder = new ReserveGrantEncoder();
    private final Int2ObjectHashMap<Difference> differencesByAccount = new Int2ObjectHashMap<>();

    /** Empty between entries. */
    private final Queue<Difference> dirtyDifferences = new ArrayDeque<>();

    /** The gateway's lots less the shard's. */
    private final LotChanges lotDifferences = new LotChanges();

    private final PositionStore scratchPositions = new PositionStore();
    private final LotChanges.ChangeVisitor scratchUpdater = this::addScratchLots;

    /** By gateway, as of the latest {@link #releaseReclaimedEpochs}. */
    private final int[] firstUnreclaimedEpochs;

    GatewayPositions(Shard shard, Members members, FundsMonitor monitor) {
        this.shard = shard;
        this.members = members;
        this.monitor = monitor;
        firstUnreclaimedEpochs = new int[shard.layout.gatewayCount()];
    }

    /** {@code report} is of an account whose member this shard owns. */
    void onReport(FillReportDecoder report) {
        Difference difference = markDirty(report.account());
        // A gateway acknowledges no fill that an engine of release 0.3.0 or earlier has reported.
        if (report.actingVersion() >= 4) {
            // The reserves of an earlier epoch are reclaimed, so positions that lack its last fills are no lower bound.
            difference.isIncomplete |= report.epoch() > Math.max(difference.reportEpoch, difference.ackEpoch)
                    && !lotDifferences.isEmpty(report.account());
            difference.frozenCents += report.frozenAmount();
            difference.reportEpoch = Math.max(difference.reportEpoch, report.epoch());
            lotDifferences.addChange(
                    report.account(),
                    report.contract(),
                    Members.isLongSide(report),
                    -Members.getPositionChange(report));
        }
    }

    void onAck(FillAckDecoder ack) {
        Difference difference = markDirty(ack.account());
        difference.frozenCents -= ack.frozenAmount();
        difference.isIncomplete = ack.complete() != Flag.TRUE;
        if (ack.epoch() > difference.ackEpoch) {
            difference.ackEpoch = ack.epoch();
            difference.requestedCents = 0;
        }
        difference.requestedCents += ack.requestedReserve();
        lotDifferences.addChange(ack.account(), ack.contract(), ack.longSide() == Flag.TRUE, ack.lots());
    }

    /** Must follow the update of the requirements, and precede any grant or withdrawal. */
    void updatePools() {
        while (!dirtyDifferences.isEmpty()) {
            Difference difference = dirtyDifferences.remove();
            difference.isDirty = false;
            LedgerMember member = members.getMember(shard.getReferenceData().getAccountMember(difference.account));
            Pool pool = shard.getFundsPool(member);
            int firstEpoch = firstUnreclaimedEpochs[getGateway(difference)];
            difference.requestedCents = difference.ackEpoch < firstEpoch ? 0 : difference.requestedCents;
            boolean isSettled = Math.max(difference.reportEpoch, difference.ackEpoch) < firstEpoch
                    || (difference.frozenCents == 0
                            && !difference.isIncomplete
                            && lotDifferences.isEmpty(difference.account));
            long excessCents = isSettled ? 0 : computeExcessRequirement(member, difference);
            long freeCents = pool.getFree() - pool.getWithheld() + difference.withheldCents - Math.max(0, excessCents);
            // While the positions differ, the requirement and the reserve may count the same lots. That must cause no
            // shortfall.
            if (difference.requestedCents > 0 && (isSettled || freeCents >= difference.requestedCents)) {
                grantReserve(member, pool, difference);
            }
            long withheldCents = Math.max(0, excessCents + difference.requestedCents);
            shard.lender.addWithheld(pool, withheldCents - difference.withheldCents);
            difference.withheldCents = withheldCents;
        }
    }

    /**
     * Withholds nothing more for the epochs that the lender has reclaimed in this entry. None of their orders can trade, and their
     * gateway takes no close of a hedge until it has their last fills.
     */
    void releaseReclaimedEpochs() {
        if (updateEpochs()) {
            for (Difference difference : listDifferences()) {
                if (difference.withheldCents > 0 || difference.requestedCents > 0) {
                    markDirty(difference.account);
                }
            }
            updatePools();
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        lotDifferences.writeTo(output);
        Snapshots.writeEach(output, listDifferences(), difference -> {
            output.writeInt(difference.account);
            output.writeInt(difference.reportEpoch);
            output.writeInt(difference.ackEpoch);
            output.writeBoolean(difference.isIncomplete);
            Snapshots.writeLongs(output, difference.frozenCents, difference.requestedCents, difference.withheldCents);
        });
    }

    /** The lender must be restored first. */
    void readSnapshot(DataInput input) throws IOException {
        updateEpochs();
        if (Snapshots.getVersion(input) >= 4) {
            lotDifferences.readFrom(input);
            Snapshots.readEach(input, () -> {
                var difference = new Difference(input.readInt());
                difference.reportEpoch = input.readInt();
                difference.ackEpoch = input.readInt();
                difference.isIncomplete = input.readBoolean();
                difference.frozenCents = input.readLong();
                difference.requestedCents = input.readLong();
                difference.withheldCents = input.readLong();
                differencesByAccount.put(difference.account, difference);
            });
        }
    }

    /**
     * Returns what the gateway counts as collected or frozen for the account's fills, less what the shard counts. The gross margin
     * limits that, because no close raises the requirement beyond it.
     */
    private long computeExcessRequirement(LedgerMember member, Difference difference) {
        int account = difference.account;
        PositionStore positions = members.getAccountPositions();
        if (!positions.holdsBothSides(account)) {
            return 0;
        }
        long shardCents = members.getAccountRequirement(member, account);
        long cents = member.valuation.computeGrossMargin(positions, account) - shardCents;
        if (!difference.isIncomplete) {
            scratchPositions.copyAccount(positions, account, SCRATCH_ACCOUNT);
            lotDifferences.visitChanges(account, scratchUpdater);
            long gatewayCents = member.valuation.computeRequirement(scratchPositions, SCRATCH_ACCOUNT);
            cents = Math.min(cents, limitCents(gatewayCents - shardCents) + difference.frozenCents);
        }
        return limitCents(cents);
    }

    /** An expiry may have removed the lots that a difference is about. */
    private void addScratchLots(int account, int contract, boolean isLong, long lots) {
        long heldLots = scratchPositions.getLots(SCRATCH_ACCOUNT, contract, isLong);
        scratchPositions.addLots(SCRATCH_ACCOUNT, contract, isLong, Math.max(lots, -heldLots));
    }

    /** A fenced epoch gets nothing, so its request stays withheld until the reclaim. */
    private void grantReserve(LedgerMember member, Pool pool, Difference difference) {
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

    private Difference markDirty(int account) {
        Difference difference = differencesByAccount.computeIfAbsent(account, (int key) -> new Difference(key));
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

    private int getGateway(Difference difference) {
        return shard.getReferenceData().getAccountGateway(difference.account);
    }

    private List<Difference> listDifferences() {
        return differencesByAccount.values().stream()
                .sorted(Comparator.comparingInt(difference -> difference.account))
                .toList();
    }

    private static long limitCents(long cents) {
        return Math.max(-Money.MAX_CENTS, Math.min(cents, Money.MAX_CENTS));
    }
}
