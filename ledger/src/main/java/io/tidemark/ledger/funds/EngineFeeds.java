package io.tidemark.ledger.funds;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.ledger.limits.PositionLimits;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.valuation.FeedMonitor;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.marks.EventCounts;
import io.tidemark.protocol.admin.FeedPosition;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.PriceProgressDecoder;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Applies the fills and price sets that the engines report, and counts them per engine. */
public final class EngineFeeds {
    private final Shard shard;
    private final Marks marks;
    private final FeedMonitor feedMonitor;
    private final Members members;
    private final RevaluationScheduler corrector;
    private final PositionLimits limits;
    private final Confirmations confirmations;
    private final long[] fillCounts;
    private final EventCounts eventCounts;

    public EngineFeeds(
            Shard shard,
            Marks marks,
            FeedMonitor feedMonitor,
            Members members,
            RevaluationScheduler corrector,
            PositionLimits limits,
            Confirmations confirmations) {
        this.shard = shard;
        this.marks = marks;
        this.feedMonitor = feedMonitor;
        this.members = members;
        this.corrector = corrector;
        this.limits = limits;
        this.confirmations = confirmations;
        fillCounts = new long[shard.layout.engineCount()];
        eventCounts = new EventCounts(shard.layout.engineCount());
    }

    public void onFill(int engineGroup, FillReportDecoder fill) {
        int engine = shard.layout.getIndexInRole(engineGroup);
        fillCounts[engine]++;
        shard.getCounter(LedgerCounter.FILL_REPORTS_TOTAL).increment();
        limits.applyFill(engineGroup, fill);
        ReferenceData referenceData = shard.getReferenceData();
        LedgerMember member = members.findMember(referenceData.getAccountMember(fill.account()));
        if (member != null) {
            Pool pool = shard.getFundsPool(member);
            int gateway = referenceData.getAccountGateway(fill.account());
            long freeze = fill.frozenAmount() + Math.max(0, fill.uncollectedFreeze());
            // The gateway returns the uncollected freeze of a fill that release 0.4.0 or earlier has reported.
            shard.lender.settleFill(
                    pool, gateway, fill.epoch(), fill.actingVersion() >= 5 ? freeze : fill.frozenAmount());
            if (fill.actingVersion() >= 4) {
                shard.lender.addFilledFreeze(pool, gateway, fill.epoch(), engine, freeze);
            }
            shard.lender.settleFill(pool, engineGroup, 0, fill.topUpAmount());
            members.applyFill(member, fill);
            confirmations.onFill(member, fill);
        }
    }

    /** All marks of a price set change in one step, so a hedge shows no loss in between. */
    public void onPriceSet(DirectBuffer buffer, int offset) {
        PriceSetDecoder priceSet = marks.priceSets.onPriceSet(buffer, offset, corrector::onPrice);
        if (priceSet.complete() == Flag.TRUE && priceSet.fromOperator() == Flag.TRUE) {
            corrector.onOperatorPrices(priceSet.wallTimeUs());
        }
    }

    public void onProgress(int ownerGroup, PriceProgressDecoder progress) {
        eventCounts.onProgress(shard.layout.getIndexInRole(ownerGroup), progress);
    }

    public List<FeedPosition> listPositions() {
        return IntStream.range(0, fillCounts.length)
                .mapToObj(engine -> new FeedPosition(
                        fillCounts[engine], eventCounts.computeEventCount(engine, shard.getReferenceData())))
                .toList();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, fillCounts);
        eventCounts.writeSnapshot(output);
        feedMonitor.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, fillCounts);
        eventCounts.readSnapshot(input);
        feedMonitor.readSnapshot(input);
    }
}
