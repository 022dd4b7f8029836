package io.tidemark.ledger;

import io.tidemark.escrow.Pool;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.prices.EventCounts;
import io.tidemark.protocol.admin.FeedPosition;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.PriceProgressDecoder;
import io.tidemark.protocol.wire.PriceSetDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Applies the fills and price sets that the engines report, and counts them per engine. */
final class EngineFeeds {
    private final Shard shard;
    private final Marks marks;
    private final FeedMonitor feedMonitor;
    private final Members members;
    private final Corrector corrector;
    private final FundsMonitor monitor;
    private final PositionLimits limits;
    private final GatewayPositions gatewayPositions;
    private final ReturnedLosses returnedLosses;
    private final long[] fillCounts;
    private final EventCounts eventCounts;
    private final BitSet filledMembers = new BitSet();

    EngineFeeds(
            Shard shard,
            Marks marks,
            FeedMonitor feedMonitor,
            Members members,
            Corrector corrector,
            FundsMonitor monitor,
            PositionLimits limits) {
        this.shard = shard;
        this.marks = marks;
        this.feedMonitor = feedMonitor;
        this.members = members;
        this.corrector = corrector;
        this.monitor = monitor;
        this.limits = limits;
        gatewayPositions = new GatewayPositions(shard, members, monitor);
        returnedLosses = new ReturnedLosses(shard, members);
        fillCounts = new long[shard.layout.engineCount()];
        eventCounts = new EventCounts(shard.layout.engineCount());
    }

    void onFill(int engineGroup, FillReportDecoder fill) {
        int engine = shard.layout.getIndexInRole(engineGroup);
        fillCounts[engine]++;
        shard.getCounter(LedgerCounter.FILL_REPORTS_TOTAL).increment();
        limits.applyFill(engineGroup, fill);
        ReferenceData referenceData = shard.getReferenceData();
        LedgerMember member = members.findMember(referenceData.getAccountMember(fill.account()));
        if (member != null) {
            Pool pool = shard.getFundsPool(member);
            int gateway = referenceData.getAccountGateway(fill.account());
            shard.lender.settleFill(pool, gateway, fill.epoch(), fill.frozenAmount());
            if (fill.actingVersion() >= 4) {
                shard.lender.addFilledFreeze(
                        pool,
                        gateway,
                        fill.epoch(),
                        shard.layout.getIndexInRole(engineGroup),
                        fill.frozenAmount(),
                        fill.uncollectedFreeze());
            }
            shard.lender.settleFill(pool, engineGroup, 0, fill.topUpAmount());
            corrector.applyFill(member, fill);
            gatewayPositions.onReport(fill);
            returnedLosses.onReport(fill);
            filledMembers.set(member.index);
        }
    }

    ReturnedLosses getReturnedLosses() {
        return returnedLosses;
    }

    GatewayPositions getGatewayPositions() {
        return gatewayPositions;
    }

    /** Updates the figures and pools of the members with new fills. Must precede any use of those. */
    void publishFills() {
        members.recomputeFilledAccounts();
        for (int index = filledMembers.nextSetBit(0); index >= 0; index = filledMembers.nextSetBit(index + 1)) {
            monitor.onFiguresChanged(members.getMember(index));
        }
        filledMembers.clear();
        gatewayPositions.updatePools();
    }

    /** All marks of a price set change in one step, so a hedge shows no loss in between. */
    void onPriceSet(DirectBuffer buffer, int offset) {
        PriceSetDecoder priceSet = marks.priceSets.onPriceSet(buffer, offset, corrector::onPrice);
        if (priceSet.complete() == Flag.TRUE && priceSet.fromOperator() == Flag.TRUE) {
            corrector.onOperatorPrices(priceSet.wallTimeUs());
        }
    }

    void onProgress(int ownerGroup, PriceProgressDecoder progress) {
        eventCounts.onProgress(shard.layout.getIndexInRole(ownerGroup), progress);
    }

    List<FeedPosition> listPositions() {
        return IntStream.range(0, fillCounts.length)
                .mapToObj(engine -> new FeedPosition(
                        fillCounts[engine], eventCounts.computeEventCount(engine, shard.getReferenceData())))
                .toList();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, fillCounts);
        eventCounts.writeSnapshot(output);
        feedMonitor.writeSnapshot(output);
        gatewayPositions.writeSnapshot(output);
        returnedLosses.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, fillCounts);
        eventCounts.readSnapshot(input);
        feedMonitor.readSnapshot(input);
        gatewayPositions.readSnapshot(input);
        returnedLosses.readSnapshot(input);
    }
}
