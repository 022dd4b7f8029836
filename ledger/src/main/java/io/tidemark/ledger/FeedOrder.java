package io.tidemark.ledger;

import io.tidemark.margin.Anchor;
import io.tidemark.margin.Contract;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the marks whose order against another engine's fills and anchors is unknown, because each feed has its own delay. Only the response
 * to a probe proves that an engine's further events follow what the shard had seen, so a large change probes the product's other engines.
 */
final class FeedOrder {
    record Range(long lowest, long highest, boolean isLarge) {}

    private static final class Feed {
        // By contract, the marks that other engines have caused since each of this engine's probes.
        Int2ObjectHashMap<Range> sinceAnsweredProbe = new Int2ObjectHashMap<>();
        Int2ObjectHashMap<Range> sinceOutstandingProbe = new Int2ObjectHashMap<>();
    }

    private static final long NO_STAMP = Long.MAX_VALUE;

    private final Shard shard;
    private final Marks marks;
    private final FeedMonitor feedMonitor;
    private final Corrector corrector;
    private final Feed[] feedsByEngine;
    private final BitSet otherEngines = new BitSet();

    /** Of the first {@link #indexedContractCount} contracts. A cache, so it is not in snapshots. */
    private final Int2ObjectHashMap<BitSet> enginesByProduct = new Int2ObjectHashMap<>();

    private int indexedContractCount;

    /** The most that a stamp has been ahead of this shard's clock. */
    private long maxClockLeadUs;

    /** Of the trades that the marks do not reflect yet. */
    private long oldestStamp = NO_STAMP;

    FeedOrder(Shard shard, Marks marks, FeedMonitor feedMonitor, Corrector corrector) {
        this.shard = shard;
        this.marks = marks;
        this.feedMonitor = feedMonitor;
        this.corrector = corrector;
        feedsByEngine = new Feed[shard.layout.engineCount()];
        Arrays.setAll(feedsByEngine, engine -> new Feed());
    }

    void onTrade(long stamp) {
        oldestStamp = Math.min(oldestStamp, stamp);
        observeStamp(stamp);
    }

    /** Ends a publication of {@code sourceEngine}, and recomputes the marks of {@code products}. */
    void applyTrades(int sourceEngine, BitSet products) {
        long earliestNs = computeEarliestNs(sourceEngine, oldestStamp);
        oldestStamp = NO_STAMP;
        products.stream()
                .forEach(product -> applyChange(
                        sourceEngine,
                        earliestNs,
                        product,
                        marks.getContracts(product),
                        () -> corrector.onTrades(product)));
    }

    /** Applies an anchor from {@code sourceEngine} that is newer than the contract's. */
    void applyAnchor(int sourceEngine, int contract, Anchor anchor, long wallTimeUs) {
        Range range = findLargeRange(sourceEngine, contract);
        if (range != null) {
            marks.addMissedRange(contract, range.lowest(), range.highest(), /* isSkipped= */ true);
        }
        observeStamp(anchor.stamp());
        applyChange(
                sourceEngine,
                computeEarliestNs(sourceEngine, anchor.stamp()),
                marks.getProduct(contract),
                new int[] {contract},
                () -> corrector.onAnchor(contract, anchor, wallTimeUs));
        if (range != null) {
            marks.widenRangeSinceAnchor(contract, anchor.stamp(), range.lowest(), range.highest());
        }
    }

    /** Returns the marks of {@code contract} that may have overtaken the next event from {@code engine}, or null unless they span a large move. */
    @Nullable
    Range findLargeRange(int engine, int contract) {
        Range range = feedsByEngine[engine].sinceAnsweredProbe.get(contract);
        return range != null && range.isLarge() ? range : null;
    }

    /** Follows {@link FeedMonitor#onProgress}. */
    void onProbeResponse(int engine) {
        Feed feed = feedsByEngine[engine];
        feed.sinceAnsweredProbe = feed.sinceOutstandingProbe;
        feed.sinceOutstandingProbe = new Int2ObjectHashMap<>();
        if (feed.sinceAnsweredProbe.values().stream().anyMatch(Range::isLarge)) {
            feedMonitor.sendProbe(engine);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        for (Feed feed : feedsByEngine) {
            writeRanges(output, feed.sinceAnsweredProbe);
            writeRanges(output, feed.sinceOutstandingProbe);
        }
        Snapshots.writeLongs(output, maxClockLeadUs, oldestStamp);
    }

    void readSnapshot(DataInput input) throws IOException {
        for (Feed feed : feedsByEngine) {
            feed.sinceAnsweredProbe = readRanges(input);
            feed.sinceOutstandingProbe = readRanges(input);
        }
        maxClockLeadUs = input.readLong();
        oldestStamp = input.readLong();
    }

    private void observeStamp(long stamp) {
        maxClockLeadUs = Math.max(maxClockLeadUs, stamp - shard.getWallTimeUs());
    }

    /** Returns the earliest log time at which an event that arrives now with {@code stamp} can have happened. */
    private long computeEarliestNs(int engine, long stamp) {
        long confirmedNs = feedMonitor.getConfirmedTimeNs(engine);
        if (stamp == NO_STAMP) {
            return confirmedNs;
        }
        long ageUs = shard.getWallTimeUs() + maxClockLeadUs - stamp;
        return Math.max(confirmedNs, shard.getNowNs() - TimeUnit.MICROSECONDS.toNanos(ageUs));
    }

    /** {@code change} affects only the marks of {@code contracts}. */
    private void applyChange(int sourceEngine, long earliestNs, int product, int[] contracts, Runnable change) {
        otherEngines.clear();
        otherEngines.or(getEngines(product));
        otherEngines.clear(sourceEngine);
        if (otherEngines.isEmpty()) {
            change.run();
            return;
        }
        long previousVersion = marks.getVersion();
        long[] previousPrices =
                Arrays.stream(contracts).mapToLong(marks::getPrice).toArray();
        change.run();
        if (marks.hasLargeChange(product, previousVersion)) {
            marks.missed.addDelayedChange(product, sourceEngine, marks.getVersion(), earliestNs);
        }
        for (int index = 0; index < contracts.length; index++) {
            if (marks.getPrice(contracts[index]) != previousPrices[index]) {
                addMove(contracts[index], previousPrices[index]);
            }
        }
    }

    private void addMove(int contract, long previousPrice) {
        for (int engine = otherEngines.nextSetBit(0); engine >= 0; engine = otherEngines.nextSetBit(engine + 1)) {
            Feed feed = feedsByEngine[engine];
            if (feedMonitor.hasOutstandingProbe(engine)) {
                widenRange(feed.sinceOutstandingProbe, contract, previousPrice);
            }
            if (widenRange(feed.sinceAnsweredProbe, contract, previousPrice).isLarge()) {
                feedMonitor.sendProbe(engine);
            }
        }
    }

    private Range widenRange(Int2ObjectHashMap<Range> ranges, int contract, long previousPrice) {
        long lowest = Math.min(previousPrice, marks.getPrice(contract));
        long highest = Math.max(previousPrice, marks.getPrice(contract));
        Range known = ranges.get(contract);
        if (known != null) {
            lowest = Math.min(lowest, known.lowest());
            highest = Math.max(highest, known.highest());
        }
        long move = marks.computeLotValue(contract, highest) - marks.computeLotValue(contract, lowest);
        var range = new Range(lowest, highest, corrector.isLargeMove(contract, move));
        ranges.put(contract, range);
        return range;
    }

    private BitSet getEngines(int product) {
        for (; indexedContractCount < shard.getReferenceData().getContractCount(); indexedContractCount++) {
            Contract contract = shard.getReferenceData().getContract(indexedContractCount);
            enginesByProduct
                    .computeIfAbsent(contract.product(), key -> new BitSet())
                    .set(contract.engine());
        }
        return enginesByProduct.computeIfAbsent(product, key -> new BitSet());
    }

    private static void writeRanges(DataOutput output, Int2ObjectHashMap<Range> ranges) throws IOException {
        Snapshots.writeEach(output, new TreeMap<>(ranges).entrySet(), entry -> {
            output.writeInt(entry.getKey());
            Snapshots.writeLongs(
                    output, entry.getValue().lowest(), entry.getValue().highest());
            output.writeBoolean(entry.getValue().isLarge());
        });
    }

    private static Int2ObjectHashMap<Range> readRanges(DataInput input) throws IOException {
        var ranges = new Int2ObjectHashMap<Range>();
        Snapshots.readEach(
                input,
                () -> ranges.put(input.readInt(), new Range(input.readLong(), input.readLong(), input.readBoolean())));
        return ranges;
    }
}
