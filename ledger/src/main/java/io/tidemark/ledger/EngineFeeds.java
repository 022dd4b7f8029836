package io.tidemark.ledger;

import io.tidemark.escrow.Pool;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.admin.FeedPosition;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Applies the fills and marks that the engines report, and counts them per engine. */
final class EngineFeeds {
    private final Shard shard;
    private final Members members;
    private final Corrector corrector;
    private final FundsMonitor monitor;
    private final PositionLimits limits;
    private final long[] fillCounts;
    private final long[] markCounts;
    private final BitSet filledMembers = new BitSet();

    EngineFeeds(Shard shard, Members members, Corrector corrector, FundsMonitor monitor, PositionLimits limits) {
        this.shard = shard;
        this.members = members;
        this.corrector = corrector;
        this.monitor = monitor;
        this.limits = limits;
        fillCounts = new long[shard.layout.engineCount()];
        markCounts = new long[shard.layout.engineCount()];
    }

    void onFill(int engineGroup, FillReportDecoder fill) {
        fillCounts[shard.layout.getIndexInRole(engineGroup)]++;
        shard.getCounter(LedgerCounter.FILL_REPORTS_TOTAL).increment();
        // The engine's Mark follows up to 100 ms later. Until then the fill would look like a loss to one side.
        corrector.onTradePrice(fill.contract(), fill.price());
        limits.applyFill(fill);
        ReferenceData referenceData = shard.getReferenceData();
        MemberState member = members.findMember(referenceData.getAccountMember(fill.account()));
        if (member != null) {
            Pool pool = shard.getFundsPool(member);
            shard.lender.settleFill(
                    pool, referenceData.getAccountGateway(fill.account()), fill.epoch(), fill.frozenAmount());
            shard.lender.settleFill(pool, engineGroup, 0, fill.topUpAmount());
            corrector.applyFill(member, fill);
            filledMembers.set(member.index);
        }
    }

    /** Updates the figures and pools of the members with new fills. Must precede any use of those. */
    void publishFills() {
        members.recomputeFilledAccounts();
        for (int index = filledMembers.nextSetBit(0); index >= 0; index = filledMembers.nextSetBit(index + 1)) {
            monitor.onFiguresChanged(members.getMember(index));
        }
        filledMembers.clear();
    }

    void onMark(int engineGroup, MarkDecoder mark) {
        markCounts[shard.layout.getIndexInRole(engineGroup)]++;
        if (mark.fromOperator() == Flag.TRUE) {
            corrector.onOperatorMark(mark.contract(), mark.price(), mark.wallTimeUs());
        } else {
            corrector.onTradePrice(mark.contract(), mark.price());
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
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, fillCounts);
        Snapshots.readLongs(input, markCounts);
    }
}
