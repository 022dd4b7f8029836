package io.tidemark.ledger;

import io.tidemark.escrow.Pool;
import io.tidemark.margin.Anchor;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.admin.FeedPosition;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FeedProgressDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkAnchorDecoder;
import io.tidemark.protocol.wire.MarkDecoder;
import io.tidemark.protocol.wire.MarkRangeDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Applies the fills and marks that the engines report, and counts them per engine. */
final class EngineFeeds {
    private final Shard shard;
    private final Marks marks;
    private final FeedMonitor feedMonitor;
    private final Members members;
    private final Corrector corrector;
    private final PositionLimits limits;
    private final Confirmations confirmations;
    private final FeedOrder feedOrder;
    private final long[] fillCounts;
    private final long[] markCounts;

    /** The products with trades that their marks do not reflect yet. */
    private final BitSet tradedProducts = new BitSet();

    EngineFeeds(
            Shard shard,
            Marks marks,
            FeedMonitor feedMonitor,
            Members members,
            Corrector corrector,
            PositionLimits limits,
            Confirmations confirmations) {
        this.shard = shard;
        this.marks = marks;
        this.feedMonitor = feedMonitor;
        this.members = members;
        this.corrector = corrector;
        this.limits = limits;
        this.confirmations = confirmations;
        feedOrder = new FeedOrder(shard, marks, feedMonitor, corrector);
        fillCounts = new long[shard.layout.engineCount()];
        markCounts = new long[shard.layout.engineCount()];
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
            long freeze = fill.frozenAmount() + Math.max(0, fill.uncollectedFreeze());
            // The gateway returns the uncollected freeze of a fill that release 0.4.0 or earlier has reported.
            shard.lender.settleFill(
                    pool, gateway, fill.epoch(), fill.actingVersion() >= 5 ? freeze : fill.frozenAmount());
            if (fill.actingVersion() >= 4) {
                shard.lender.addFilledFreeze(pool, gateway, fill.epoch(), engine, freeze);
            }
            shard.lender.settleFill(pool, engineGroup, 0, fill.topUpAmount());
            corrector.applyFill(member, fill);
            FeedOrder.Range range = feedOrder.findLargeRange(engine, fill.contract());
            if (range != null) {
                member.unconfirmedGains.addOvertakenFill(member, fill, range, marks);
            }
            confirmations.onFill(member, fill);
        }
    }

    /** Applies a {@code Mark}, which only an engine of release 0.1.0 sent to shards. */
    void onMark(MarkDecoder mark) {
        corrector.onAnchor(mark.contract(), new Anchor(/* closedDay= */ 0, 0, 0, mark.price(), 0), mark.wallTimeUs());
    }

    /** A revision of a known mark confirms no gains again. */
    void onAnchor(int sourceGroup, MarkAnchorDecoder message) {
        int contract = message.contract();
        Anchor anchor = Anchor.fromMessage(message);
        if (!anchor.isSameMark(marks.getEvents().getAnchor(contract))) {
            int engine = shard.layout.getIndexInRole(sourceGroup);
            if (!anchor.isNewerThan(marks.getEvents().getAnchor(contract))) {
                return;
            }
            if (feedMonitor.isStale(engine)) {
                // Later fills of other engines may have arrived already.
                marks.addMissedRange(contract, anchor.price(), anchor.price(), /* isSkipped= */ true);
            }
            feedOrder.applyAnchor(engine, contract, anchor, message.wallTimeUs());
        } else if (marks.getEvents().setAnchor(contract, anchor)) {
            tradedProducts.set(marks.getProduct(contract));
        }
    }

    void onRange(MarkRangeDecoder range) {
        marks.addMissedRange(range.contract(), range.lowest(), range.highest(), /* isSkipped= */ true);
        marks.widenRangeSinceAnchor(
                range.contract(), range.anchorStamp(), range.lowestSinceAnchor(), range.highestSinceAnchor());
        corrector.requestPass();
    }

    void onTrade(DirectBuffer buffer, int offset) {
        long stamp = marks.decodeTradeStamp(buffer, offset);
        if (stamp > 0) {
            feedOrder.onTrade(stamp);
        }
        tradedProducts.set(marks.addTrade(buffer, offset));
    }

    /** Ends one publication of an engine, so all contracts of a product move in one step. */
    void onProgress(int engineGroup, FeedProgressDecoder progress) {
        int engine = shard.layout.getIndexInRole(engineGroup);
        feedOrder.applyTrades(engine, tradedProducts);
        tradedProducts.clear();
        markCounts[engine] = progress.markCount();
        feedMonitor.onProgress(engine, progress.probeResponse() == Flag.TRUE);
        if (progress.probeResponse() == Flag.TRUE) {
            feedOrder.onProbeResponse(engine);
            if (feedMonitor.getStaleCount() == 0) {
                marks.missed.advanceEpoch(feedMonitor.computeConfirmedTimeNs());
            }
        }
    }

    List<FeedPosition> listPositions() {
        return IntStream.range(0, fillCounts.length)
                .mapToObj(engine -> new FeedPosition(fillCounts[engine], markCounts[engine]))
                .toList();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, fillCounts);
        Snapshots.writeLongs(output, markCounts);
        Snapshots.writeBits(output, tradedProducts);
        feedMonitor.writeSnapshot(output);
        feedOrder.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, fillCounts);
        Snapshots.readLongs(input, markCounts);
        Snapshots.readBits(input, tradedProducts);
        feedMonitor.readSnapshot(input);
        feedOrder.readSnapshot(input);
    }
}
