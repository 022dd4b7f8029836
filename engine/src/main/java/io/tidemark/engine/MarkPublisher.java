package io.tidemark.engine;

import io.tidemark.margin.Anchor;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.MarkCalculator;
import io.tidemark.margin.MarkEvents;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.ReferenceUpdate;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CommandMarkDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MarkAnchorDecoder;
import io.tidemark.protocol.wire.MarkEncoder;
import io.tidemark.protocol.wire.MarkProbeDecoder;
import io.tidemark.protocol.wire.MarkProbeEncoder;
import io.tidemark.protocol.wire.PositionTotalDecoder;
import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Computes the marks of this engine's contracts and sends them to every gateway, and decides when the {@link MarkFeed} is
 * sent. A gateway that is not responsive is skipped, which bounds its channel, and receives all marks when it returns.
 */
final class MarkPublisher {
    /** Leaves time for two commits within the 250 ms in which a mark must reach the gateways. */
    private static final long PUBLICATION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /**
     * Until a trade is in the feed, its fills are a loss to one side. It is therefore sent at once if it is this fraction
     * of the lot margin away from the published mark, or large enough to set another mark by itself.
     */
    private static final int LARGE_MOVE_DIVISOR = 8;

    private final GroupLayout layout;
    private final Supplier<ReferenceData> referenceData;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final MarkCalculator calculator;
    private final MarkEvents events;
    private final MarkFeed feed;
    private final OpenInterestRecount recount;
    private final MarkEncoder encoder = new MarkEncoder();
    private final MarkAnchorDecoder anchorDecoder = new MarkAnchorDecoder();
    private final MarkProbeDecoder probeDecoder = new MarkProbeDecoder();

    /** Of this engine's contracts, including the trades that affect no mark. */
    private long[] openInterests;

    /** As last published. */
    private long[] marks;

    private final BitSet changedProducts = new BitSet();
    private final BitSet skippedGateways = new BitSet();
    private long nextPublicationNs;

    /** Restored by the {@link DayCloser}. */
    private int closedDay;

    /** Set only between the restore of an upgrade and the entry that follows it at once, so it is not in snapshots. */
    private boolean isRecountDue;

    // Of the current entry.
    private long wallTimeUs;
    private boolean hasOperatorMark;
    private boolean hasLargeMove;

    MarkPublisher(
            int engine,
            GroupLayout layout,
            Exchange exchange,
            Supplier<ReferenceData> referenceData,
            Outbox outbox,
            MessageWriter writer) {
        this.layout = layout;
        this.referenceData = referenceData;
        this.outbox = outbox;
        this.writer = writer;
        calculator = new MarkCalculator(exchange);
        events = calculator.getEvents();
        openInterests = exchange.computeOpenInterests();
        feed = new MarkFeed(engine, layout, referenceData.get(), events, outbox, writer);
        recount = new OpenInterestRecount(layout, writer);
        marks = new long[referenceData.get().getContractCount()];
        Arrays.setAll(marks, contract -> events.getAnchor(contract).price());
    }

    void beginEntry(long entryWallTimeUs) {
        wallTimeUs = entryWallTimeUs;
        feed.beginEntry(entryWallTimeUs);
        if (isRecountDue) {
            isRecountDue = false;
            recount.sendQueries(openInterests);
        }
    }

    /** Orders all further trades and anchors behind every engine's trades of {@code tradingDay}. */
    void setClosedDay(int tradingDay) {
        closedDay = tradingDay;
    }

    /** {@code lotMargin} is the margin of one lot at the price of {@code maker}. */
    void recordTrade(BookOrder maker, BookOrder taker, int quantity, long lotMargin) {
        int contract = maker.getContract();
        long price = maker.getPrice();
        openInterests[contract] =
                MarkCalculator.addOpenInterest(openInterests[contract], quantity, maker.isOpening(), taker.isOpening());
        ReferenceData data = referenceData.get();
        if (!MarkCalculator.areIndependent(data, maker.getAccount(), taker.getAccount())) {
            return;
        }
        calculator.recordTrade(
                contract, closedDay, feed.registerEvent(contract), price, quantity, openInterests[contract]);
        changedProducts.set(events.getProduct(contract));
        long move = data.computeLotValue(contract, price) - data.computeLotValue(contract, marks[contract]);
        hasLargeMove |= MarginMath.roundDownToCents(Math.abs(move)) > lotMargin / LARGE_MOVE_DIVISOR
                || (move != 0 && quantity >= events.getMinVolume(contract));
    }

    /** Adopts the settlement prices of the reference data. Follows the last trade of the day. */
    void beginDay() {
        calculator.beginDay(referenceData.get());
    }

    void recordOperatorMark(int contract, long price) {
        long stamp = feed.registerEvent(contract);
        setAnchor(contract, price, stamp, stamp);
    }

    /** Has no effect if the anchor of a later command has already arrived from another engine. */
    void onCommandMark(CommandMarkDecoder mark) {
        events.observeStamp(mark.contract(), mark.commandStamp());
        int product = events.getProduct(mark.contract());
        long stamp = feed.registerEvent(mark.contract());
        // All parts of a product's mark precede the same trades, also one that has waited for its contract's listing.
        for (int related : events.getContracts(product)) {
            Anchor anchor = events.getAnchor(related);
            if (anchor.commandStamp() == mark.commandStamp() && anchor.stamp() > anchor.commandStamp()) {
                stamp = anchor.stamp();
                feed.resendFrom(product, stamp);
                break;
            }
        }
        setAnchor(mark.contract(), mark.price(), stamp, mark.commandStamp());
    }

    private void setAnchor(int contract, long price, long stamp, long commandStamp) {
        if (referenceData.get().isExpired(contract)) {
            // It must not stay the lead of its product.
            openInterests[contract] = 0;
        }
        long openInterest = feed.isOwnContract(contract) ? openInterests[contract] : events.getOpenInterest(contract);
        events.setAnchor(contract, new Anchor(closedDay, stamp, commandStamp, price, openInterest));
        changedProducts.set(events.getProduct(contract));
        hasOperatorMark = true;
    }

    /** Applies a {@code MarkTrade} or a {@code LeadTrade} of another engine. */
    void onRemoteTrade(DirectBuffer buffer, int offset) {
        changedProducts.set(calculator.addTrade(buffer, offset));
    }

    /** Applies a {@code MarkAnchor} of another engine, so that this engine's later trades are ordered behind it. */
    void onRemoteAnchor(DirectBuffer buffer, int offset) {
        MarkAnchorDecoder anchor = Messages.wrapDecoder(anchorDecoder, buffer, offset);
        if (events.setAnchor(anchor.contract(), Anchor.fromMessage(anchor))) {
            changedProducts.set(events.getProduct(anchor.contract()));
            hasOperatorMark |= feed.isOwnContract(anchor.contract());
        }
    }

    void onUpgrade() {
        isRecountDue = true;
    }

    void onPositionTotal(PositionTotalDecoder total) {
        long[] corrections = recount.onTotal(total);
        for (int contract = 0; contract < corrections.length; contract++) {
            if (feed.isOwnContract(contract) && !referenceData.get().isExpired(contract)) {
                openInterests[contract] += corrections[contract];
                publishOpenInterest(contract);
            }
        }
    }

    long getOpenInterest(int contract) {
        return openInterests[contract];
    }

    /** A trade without lots carries the open interest to the other groups, and has no share in any mark. */
    private void publishOpenInterest(int contract) {
        if (openInterests[contract] != events.getOpenInterest(contract)) {
            calculator.recordTrade(
                    contract,
                    closedDay,
                    feed.registerEvent(contract),
                    calculator.computeMark(contract),
                    /* quantity= */ 0,
                    openInterests[contract]);
            changedProducts.set(events.getProduct(contract));
            hasLargeMove = true;
        }
    }

    /** Another engine's trades under new limits can arrive before those limits, so the marks are recomputed. */
    void onReferenceChange(List<ReferenceUpdate> updates) {
        if (updates.stream().anyMatch(ReferenceUpdate::isListing)) {
            addContracts();
        }
        for (ReferenceUpdate update : updates) {
            if (update instanceof ReferenceUpdate.SetPriceLimits limits) {
                int contract = referenceData.get().requireContract(limits.contract());
                calculator.onPriceLimits(contract, limits.lowerLimit(), limits.upperLimit());
                changedProducts.set(events.getProduct(contract));
            }
        }
    }

    void onProbe(int shardGroup) {
        feed.updateGroup(shardGroup, /* isProbeResponse= */ true);
    }

    void onMarkProbe(int gateway, DirectBuffer buffer, int offset) {
        if (Messages.wrapDecoder(probeDecoder, buffer, offset).needsResponse() == Flag.TRUE) {
            sendAllMarks(gateway);
            writer.send(gateway, writer.begin(new MarkProbeEncoder()).needsResponse(Flag.FALSE));
        }
    }

    /** Sends every shard what it lacks at once, also one that is not responsive. */
    void sendAllToShards() {
        layout.listGroups(Role.LEDGER).forEach(group -> feed.updateGroup(group, /* isProbeResponse= */ false));
    }

    /** Returns the {@code markCount} of the {@code FeedProgress} with which a shard knows the current marks. */
    long getMarkCount() {
        return feed.getMarkCount();
    }

    void endEntry(long nowNs) {
        boolean isDue = !changedProducts.isEmpty() && (hasOperatorMark || nowNs >= nextPublicationNs);
        if (isDue || hasLargeMove) {
            feed.sendUnsentEvents();
        }
        feed.resumeSkippedGroups();
        feed.requestRelays(nowNs);
        if (isDue) {
            publishChanges();
            nextPublicationNs = nowNs + PUBLICATION_INTERVAL_NS;
        }
        resumeSkippedGateways();
        hasOperatorMark = false;
        hasLargeMove = false;
    }

    long getNextDeadlineNs() {
        return Math.min(
                feed.getNextRelayNs(), changedProducts.isEmpty() ? StateMachine.NO_DEADLINE : nextPublicationNs);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextPublicationNs);
        Snapshots.writeLongs(output, marks);
        Snapshots.writeBits(output, changedProducts);
        Snapshots.writeBits(output, skippedGateways);
        calculator.writeSnapshot(output);
        feed.writeSnapshot(output);
        Snapshots.writeLongs(output, openInterests);
        recount.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        addContracts();
        nextPublicationNs = input.readLong();
        Snapshots.readLongs(input, marks);
        Snapshots.readBits(input, changedProducts);
        Snapshots.readBits(input, skippedGateways);
        calculator.readSnapshot(input, referenceData.get());
        feed.readSnapshot(input);
        Snapshots.readLongs(input, openInterests);
        recount.readSnapshot(input);
    }

    private void addContracts() {
        int knownCount = marks.length;
        calculator.addContracts(referenceData.get(), closedDay);
        feed.addContracts(referenceData.get());
        openInterests = Arrays.copyOf(openInterests, referenceData.get().getContractCount());
        marks = Arrays.copyOf(marks, openInterests.length);
        for (int contract = knownCount; contract < marks.length; contract++) {
            marks[contract] = events.getAnchor(contract).price();
            changedProducts.set(events.getProduct(contract));
        }
    }

    private void publishChanges() {
        for (int product = changedProducts.nextSetBit(0);
                product >= 0;
                product = changedProducts.nextSetBit(product + 1)) {
            for (int contract : events.getContracts(product)) {
                if (feed.isOwnContract(contract)) {
                    publishMark(contract, calculator.computeMark(contract));
                }
            }
        }
        changedProducts.clear();
    }

    private void publishMark(int contract, long price) {
        if (marks[contract] == price) {
            return;
        }
        marks[contract] = price;
        for (int gateway = 0; gateway < layout.gatewayCount(); gateway++) {
            if (outbox.isResponsive(gateway)) {
                sendMark(gateway, contract);
            } else {
                skippedGateways.set(gateway);
            }
        }
    }

    private void resumeSkippedGateways() {
        for (int gateway = skippedGateways.nextSetBit(0);
                gateway >= 0;
                gateway = skippedGateways.nextSetBit(gateway + 1)) {
            if (outbox.isResponsive(gateway)) {
                sendAllMarks(gateway);
            }
        }
    }

    private void sendAllMarks(int gateway) {
        skippedGateways.clear(gateway);
        for (int contract = 0; contract < marks.length; contract++) {
            if (feed.isOwnContract(contract)) {
                sendMark(gateway, contract);
            }
        }
    }

    private void sendMark(int gateway, int contract) {
        writer.begin(encoder)
                .price(marks[contract])
                .contract(contract)
                .fromOperator(Messages.toFlag(hasOperatorMark))
                .wallTimeUs(wallTimeUs);
        writer.send(gateway, encoder);
    }
}
