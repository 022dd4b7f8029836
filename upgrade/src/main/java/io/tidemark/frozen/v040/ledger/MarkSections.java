package io.tidemark.frozen.v040.ledger;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.margin.Contract;
import io.tidemark.frozen.v040.margin.ReferenceData;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Converts the sections that held a shard's own marks. Those serve as price sets until the owners' first ones, and every feed is stale until
 * then. A member's unconfirmed profit stays withheld until the settlement.
 */
final class MarkSections {
    private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long NO_PROBE = Long.MIN_VALUE;

    private MarkSections() {}

    static void writeMarks(Ledger ledger, DataOutput output) throws IOException {
        Marks marks = getField(ledger, "marks", Marks.class);
        Shard shard = getField(ledger, "shard", Shard.class);
        ReferenceData data = shard.getReferenceData();
        Settlement settlement = getField(ledger, "settlement", Settlement.class);
        // The anchors with the settlement prices may be in transit, and are now ignored.
        boolean awaitsClose = ledger.isClosingDay()
                && getField(settlement, "closedEngineCount", Integer.class) < shard.layout.engineCount();
        long[] prices = awaitsClose ? Marks.listSettlementPrices(data) : getField(marks, "prices", long[].class);
        long[] lowerLimits = new long[prices.length];
        long[] upperLimits = new long[prices.length];
        for (int index = 0; index < prices.length; index++) {
            Contract contract = data.getContract(index);
            lowerLimits[index] = Math.min(prices[index], Math.min(contract.lowerLimit(), marks.getLowerBound(index)));
            upperLimits[index] = Math.max(prices[index], Math.max(contract.upperLimit(), marks.getUpperBound(index)));
        }
        output.writeLong(marks.getVersion() + (awaitsClose ? 1 : 0));
        long[] confirmationCounts = new long[prices.length];
        for (long[] values : List.of(prices, confirmationCounts, lowerLimits, upperLimits)) {
            Snapshots.writeLongs(output, values);
        }

        output.writeInt(prices.length);
        for (int index = 0; index < prices.length; index++) {
            Snapshots.writeLongs(
                    output, prices[index], prices[index], prices[index], lowerLimits[index], upperLimits[index]);
            output.writeBoolean(/* isLead */ false);
            output.writeBoolean(/* isIdleLead */ false);
        }
        BitSet receivedContracts = new BitSet();
        receivedContracts.set(0, prices.length);
        Snapshots.writeBits(output, receivedContracts);
        Snapshots.writeBits(output, /* pendingContracts */ new BitSet());
        for (int product = 0; product < data.getProductCount(); product++) {
            output.writeInt(/* lead */ ReferenceData.NOT_FOUND);
        }
    }

    static void writeMembers(Members members, DataOutput output, Set<Long> writtenVersions) throws IOException {
        members.getAccountPositions().writeTo(output);
        members.getMemberPositions().writeTo(output);
        for (LedgerMember member : members.listMembers()) {
            member.valuation.writeSnapshot(output, writtenVersions);
            Snapshots.writeLongs(output, member.settlementGains, member.exposedCredit);
            member.profit.writeSnapshot(output);
            member.requirement.writeSnapshot(output);
            Snapshots.writeLongs(output, member.openingCash, member.deposits, member.withdrawals, member.fillCount);
            Snapshots.writeLongs(output, member.withdrawalHold, member.denialVersion, /* lastLosingFillTimeNs */ 0);
            output.writeLong(members.computeUnconfirmedProfit(member));
            output.writeInt(/* contracts with unconfirmed fills */ 0);
        }
    }

    static void writeCorrector(Corrector corrector, DataOutput output, Set<Long> writtenVersions) throws IOException {
        // A partial sum of that release includes the gross margin, so its member starts again.
        Set<Object> queue = new LinkedHashSet<>();
        Revaluation revaluation = getField(corrector, "revaluation", Revaluation.class);
        if (revaluation != null) {
            queue.add(revaluation.member);
        }
        Collection<?> queuedMembers = getField(corrector, "queue", Collection.class);
        queue.addAll(queuedMembers);
        Snapshots.writeEach(output, queue, member -> output.writeInt(((LedgerMember) member).index));
        output.writeBoolean(/* hasRevaluation */ false);
        copyLongs(corrector, output, "urgentSliceCost", "lastEntryNs");
        copyBooleans(corrector, output, "isUrgent", "hasOperatorChange", "hasLargeMove");
        getField(corrector, "passValuation", Valuation.class).writeSnapshot(output, writtenVersions);
        copyLongs(corrector, output, "passStartNs", "passCost");
        copyBooleans(corrector, output, "isPassRunning");
        copyLongs(corrector, output, "noticeVersion", "noticeWallTimeUs", "noticeArrivalNs", "termsVersion");
    }

    static void writeFeeds(Ledger ledger, DataOutput output) throws IOException {
        EngineFeeds feeds = getField(ledger, "feeds", EngineFeeds.class);
        Shard shard = getField(ledger, "shard", Shard.class);
        int engineCount = shard.layout.engineCount();
        Snapshots.writeLongs(output, getField(feeds, "fillCounts", long[].class));
        Snapshots.writeLongs(output, /* eventCounts */ new long[engineCount * engineCount]);

        output.writeLong(/* nextProbeNs */ shard.getNowNs());
        output.writeBoolean(/* hasHadLeader */ true);
        writeRepeated(output, engineCount, NO_PROBE);
        // The times of the answered probes, and those of the polls.
        writeRepeated(output, engineCount + engineCount * engineCount, shard.getNowNs() - MAX_AGE_NS);
        output.writeInt(/* feedTimesNs */ 0);
        Snapshots.writeBits(
                output, getField(ledger, "feedMonitor", FeedMonitor.class).getStaleEngines());
        Snapshots.writeBits(output, /* staleContracts */ new BitSet());
        Snapshots.writeLongs(output, /* nextReviewNs */ 0, /* nextExposureNs */ 0);
    }

    private static void writeRepeated(DataOutput output, int count, long value) throws IOException {
        long[] values = new long[count];
        Arrays.fill(values, value);
        Snapshots.writeLongs(output, values);
    }

    private static void copyLongs(Object owner, DataOutput output, String... fieldNames) throws IOException {
        for (String name : fieldNames) {
            output.writeLong(getField(owner, name, Long.class));
        }
    }

    private static void copyBooleans(Object owner, DataOutput output, String... fieldNames) throws IOException {
        for (String name : fieldNames) {
            output.writeBoolean(getField(owner, name, Boolean.class));
        }
    }
}
