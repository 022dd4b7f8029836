package io.tidemark.engine;

import io.tidemark.margin.Anchor;
import io.tidemark.margin.MarkEvents;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.FeedProgressEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkAnchorEncoder;
import io.tidemark.protocol.wire.MarkSyncEncoder;
import io.tidemark.protocol.wire.RelayRequestEncoder;
import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends this engine's anchors and trades to the other groups that compute marks: every shard, and the other engines of
 * each product. A group that is not responsive is skipped, which bounds its channel, and receives everything that still
 * affects a mark when it returns. An engine may only be cut off from this one, so the shards relay to it meanwhile.
 */
final class MarkFeed {
    private static final long RELAY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    final SkippedRanges skippedRanges = new SkippedRanges();

    private final int engine;
    private final GroupLayout layout;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final MarkEvents events;
    private final MarkAnchorEncoder anchorEncoder = new MarkAnchorEncoder();
    private final FeedProgressEncoder progressEncoder = new FeedProgressEncoder();
    private final RelayRequestEncoder relayEncoder = new RelayRequestEncoder();
    private final BitSet ownContracts = new BitSet();
    private final IntPredicate ownContractFilter = ownContracts::get;

    private int[] subscribers = {};

    /** Includes products without a contract of this engine: a product's mark can overtake the listing of the first one. */
    private final BitSet[] productsByGroup;

    /** By product, the stamp of this engine's oldest unsent event. Valid for {@link #unsentProducts}. */
    private long[] firstUnsentStamps = {};

    private final BitSet unsentProducts = new BitSet();
    private final BitSet skippedGroups = new BitSet();
    private long markCount;
    private long wallTimeUs;
    private long nextRelayNs = StateMachine.NO_DEADLINE;

    MarkFeed(
            int engine,
            GroupLayout layout,
            ReferenceData referenceData,
            MarkEvents events,
            Outbox outbox,
            MessageWriter writer) {
        this.layout = layout;
        this.outbox = outbox;
        this.writer = writer;
        this.events = events;
        this.engine = engine;
        productsByGroup =
                Stream.generate(BitSet::new).limit(layout.getGroupCount()).toArray(BitSet[]::new);
        selectSubscribers(referenceData);
    }

    /** An engine that joins a product needs all that affects its marks. */
    void addContracts(ReferenceData referenceData) {
        int[] productCounts =
                Stream.of(productsByGroup).mapToInt(BitSet::cardinality).toArray();
        selectSubscribers(referenceData);
        IntStream.of(subscribers)
                .filter(group -> layout.getRole(group) == Role.ENGINE
                        && productsByGroup[group].cardinality() > productCounts[group])
                .forEach(skippedGroups::set);
    }

    private void selectSubscribers(ReferenceData referenceData) {
        firstUnsentStamps = Arrays.copyOf(firstUnsentStamps, referenceData.getProductCount());
        for (int contract = 0; contract < referenceData.getContractCount(); contract++) {
            int owner = referenceData.getContract(contract).engine();
            productsByGroup[layout.getEngineGroup(owner)].set(events.getProduct(contract));
            ownContracts.set(contract, owner == engine);
        }
        int ownGroup = layout.getEngineGroup(engine);
        layout.listGroups(Role.LEDGER).forEach(group -> productsByGroup[group].set(0, referenceData.getProductCount()));
        subscribers = IntStream.range(0, layout.getGroupCount())
                .filter(group -> group != ownGroup && !productsByGroup[group].isEmpty())
                .toArray();
    }

    void beginEntry(long entryWallTimeUs) {
        wallTimeUs = entryWallTimeUs;
    }

    boolean isOwnContract(int contract) {
        return ownContracts.get(contract);
    }

    /** Returns the stamp of a new trade or anchor of this engine, which the caller adds to the events. */
    long registerEvent(int contract) {
        long stamp = events.getNextStamp(contract, wallTimeUs);
        int product = events.getProduct(contract);
        if (!unsentProducts.get(product)) {
            unsentProducts.set(product);
            firstUnsentStamps[product] = stamp;
        }
        markCount++;
        return stamp;
    }

    /** Extends the next publication of {@code product}, which has an unsent event, back to {@code stamp}. */
    void resendFrom(int product, long stamp) {
        firstUnsentStamps[product] = Math.min(firstUnsentStamps[product], stamp);
    }

    /** Makes the next publication to each group include all that affects a mark. */
    void resendAll() {
        IntStream.of(subscribers).forEach(skippedGroups::set);
    }

    /** Returns the number of this engine's trades and anchors, sent or not. */
    long getMarkCount() {
        return markCount;
    }

    boolean hasUnsentEvents() {
        return !unsentProducts.isEmpty();
    }

    void sendUnsentEvents() {
        if (!hasUnsentEvents()) {
            return;
        }
        for (int group : subscribers) {
            if (!outbox.isResponsive(group)) {
                skipGroup(group);
            } else if (!skippedGroups.get(group)) {
                sendEvents(group, /* includesSent= */ false, /* isProbeResponse= */ false);
            }
        }
        unsentProducts.clear();
    }

    /** Starts the ranges of each unresponsive shard. It may lack this engine's fills, which preceded the marks that it sees meanwhile. */
    void skipUnresponsiveShards() {
        for (int group : subscribers) {
            if (layout.getRole(group) == Role.LEDGER && !outbox.isResponsive(group)) {
                skippedGroups.set(group);
                skippedRanges.startRanges(group);
            }
        }
    }

    void resumeSkippedGroups() {
        for (int group = skippedGroups.nextSetBit(0); group >= 0; group = skippedGroups.nextSetBit(group + 1)) {
            if (outbox.isResponsive(group)) {
                updateGroup(group, /* isProbeResponse= */ false);
            }
        }
    }

    /** Asks every shard, because some may be cut off from that engine too. */
    void requestRelays(long nowNs) {
        if (nextRelayNs != StateMachine.NO_DEADLINE && nowNs < nextRelayNs) {
            return;
        }
        nextRelayNs = StateMachine.NO_DEADLINE;
        for (int group : subscribers) {
            if (layout.getRole(group) == Role.ENGINE && !outbox.isResponsive(group)) {
                nextRelayNs = nowNs + RELAY_INTERVAL_NS;
                writer.begin(relayEncoder).engine(layout.getIndexInRole(group));
                layout.listGroups(Role.LEDGER)
                        .filter(outbox::isResponsive)
                        .forEach(shardGroup -> writer.send(shardGroup, relayEncoder));
            }
        }
    }

    /** Returns the groups of the other engines that share a product with this one. */
    IntStream listPeerGroups() {
        BitSet ownProducts = productsByGroup[layout.getEngineGroup(engine)];
        return IntStream.of(subscribers)
                .filter(group ->
                        layout.getRole(group) == Role.ENGINE && productsByGroup[group].intersects(ownProducts));
    }

    long getNextRelayNs() {
        return nextRelayNs;
    }

    /** Sends {@code group} all that it may lack, also if it is not responsive. */
    void updateGroup(int group, boolean isProbeResponse) {
        sendEvents(group, /* includesSent= */ skippedGroups.get(group), isProbeResponse);
        skippedGroups.clear(group);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(markCount);
        Snapshots.writeLongs(output, firstUnsentStamps);
        Snapshots.writeBits(output, unsentProducts);
        Snapshots.writeBits(output, skippedGroups);
        output.writeLong(nextRelayNs);
        skippedRanges.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        markCount = input.readLong();
        Snapshots.readLongs(input, firstUnsentStamps);
        Snapshots.readBits(input, unsentProducts);
        Snapshots.readBits(input, skippedGroups);
        nextRelayNs = input.readLong();
        skippedRanges.readSnapshot(input);
    }

    /** An engine may still hear this one, and would then notice no loss. So it gets one notice. */
    private void skipGroup(int group) {
        if (!skippedGroups.get(group) && layout.getRole(group) == Role.ENGINE) {
            writer.send(
                    group,
                    writer.begin(new MarkSyncEncoder())
                            .syncId(MarkSync.SKIP_NOTICE_ID)
                            .isResponse(Flag.FALSE));
        }
        skippedGroups.set(group);
    }

    private void sendEvents(int group, boolean includesSent, boolean isProbeResponse) {
        BitSet products = includesSent ? productsByGroup[group] : unsentProducts;
        for (int product = products.nextSetBit(0); product >= 0; product = products.nextSetBit(product + 1)) {
            if (productsByGroup[group].get(product)) {
                long firstStamp = includesSent ? 0 : firstUnsentStamps[product];
                events.sendTrades(product, ownContractFilter, firstStamp, writer, group);
                sendAnchors(group, events.getContracts(product), firstStamp);
            }
        }
        if (layout.getRole(group) == Role.LEDGER) {
            skippedRanges.sendRanges(group, writer);
            writer.begin(progressEncoder).markCount(markCount).probeResponse(Messages.toFlag(isProbeResponse));
            writer.send(group, progressEncoder);
        }
    }

    private void sendAnchors(int group, int[] contracts, long firstStamp) {
        for (int contract : contracts) {
            Anchor anchor = events.getAnchor(contract);
            // A product's mark also anchors the contracts of other engines.
            if (anchor.stamp() >= Math.max(firstStamp, isOwnContract(contract) ? 0 : 1)) {
                anchor.encodeMessage(writer.begin(anchorEncoder), contract, wallTimeUs);
                writer.send(group, anchorEncoder);
            }
        }
    }
}
