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
import io.tidemark.protocol.wire.MarkSyncDecoder;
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
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/**
 * Computes the marks of this engine's contracts and sends them to every gateway, and decides when the {@link MarkFeed} is
 * sent. A gateway that is not responsive is skipped, which bounds its channel, and receives all marks when it returns.
 */
final class MarkPublisher {
    /** Leaves time for two commits within the 250 ms in which a mark must reach the gateways. */
    private static final long PUBLICATION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Ends within the 50 ms in which a shard confirms a shortfall, and limits the rate of requested publications. */
    private static final long REQUESTED_PUBLICATION_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(40);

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
    private final MarkSync sync;
    private final IntConsumer probeResponder = this::respondToProbe;
    private final OpenInterestRecount recount;
    private final MarkEncoder encoder = new MarkEncoder();
    private final MarkAnchorDecoder anchorDecoder = new MarkAnchorDecoder();
    private final MarkProbeDecoder probeDecoder = new MarkProbeDecoder();

    /** Of this engine's contracts, including the trades that affect no mark. */
    private long[] openInterests;

    /** As last published. */
    private long[] marks;

    /** By product, the lots after which the trades are sent at once, as samples for another engine's contract that may soon take the lead. */
    private long[] missingSampleLots;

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
    private boolean hasRemoteEvent;
    private final BitSet remoteContracts = new BitSet();

    /** The products in which the lead's mark may have changed since an anchor of this engine's contracts was measured against it. */
    private final BitSet unrevisedProducts = new BitSet();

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
        sync = new MarkSync(layout, feed, outbox, writer);
        recount = new OpenInterestRecount(layout, writer);
        marks = new long[referenceData.get().getContractCount()];
        missingSampleLots = new long[referenceData.get().getProductCount()];
        Arrays.setAll(marks, contract -> events.getAnchor(contract).price());
    }

    void beginEntry(long entryWallTimeUs) {
        wallTimeUs = entryWallTimeUs;
        feed.beginEntry(entryWallTimeUs);
        if (isRecountDue) {
            isRecountDue = false;
            confirmTrades();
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
        reviseAnchors(Long.MAX_VALUE);
        calculator.recordTrade(
                contract, closedDay, feed.registerEvent(contract), price, quantity, openInterests[contract]);
        int product = events.getProduct(contract);
        changedProducts.set(product);
        if (missingSampleLots[product] > 0) {
            missingSampleLots[product] -= quantity;
            hasLargeMove |= missingSampleLots[product] <= 0;
        }
        long move = data.computeLotValue(contract, price) - data.computeLotValue(contract, marks[contract]);
        hasLargeMove |= MarginMath.roundDownToCents(Math.abs(move)) > lotMargin / LARGE_MOVE_DIVISOR
                || (move != 0 && quantity >= events.getMinVolume(contract));
    }

    /** Adopts the settlement prices of the reference data. Follows the last trade of the day. */
    void beginDay() {
        calculator.beginDay(referenceData.get());
    }

    void recordSettlementPrice(int contract, long price) {
        long stamp = feed.registerEvent(contract);
        events.setAnchor(contract, beginAnchor(contract, price, stamp, stamp));
    }

    void recordOperatorMark(int contract, long price) {
        long stamp = feed.registerEvent(contract);
        calculator.recordOperatorMark(contract, beginAnchor(contract, price, stamp, stamp));
    }

    /** Has no effect if the anchor of a later command has already arrived from another engine. */
    void onCommandMark(CommandMarkDecoder mark) {
        int contract = mark.contract();
        events.observeStamp(contract, mark.commandStamp());
        long stamp = feed.registerEvent(contract);
        long firstPartStamp = findFirstPartStamp(contract, mark.commandStamp());
        if (firstPartStamp > 0) {
            stamp = firstPartStamp;
            feed.resendFrom(events.getProduct(contract), stamp);
        }
        calculator.recordOperatorMark(contract, beginAnchor(contract, mark.price(), stamp, mark.commandStamp()));
    }

    /**
     * Returns the stamp at which the command took effect in the contract's product, or 0. All parts of a product's mark precede the same
     * trades, also one that has waited for its contract's listing, or that a listing has copied.
     */
    private long findFirstPartStamp(int contract, long commandStamp) {
        for (int related : events.getContracts(events.getProduct(contract))) {
            Anchor anchor = events.getAnchor(related);
            if (anchor.commandStamp() == commandStamp && anchor.stamp() > commandStamp) {
                return anchor.stamp();
            }
        }
        return 0;
    }

    /** Publishes the contract's open interest if it is this engine's, and returns an anchor that the caller sets. */
    private Anchor beginAnchor(int contract, long price, long stamp, long commandStamp) {
        if (feed.isOwnContract(contract)) {
            if (referenceData.get().isExpired(contract)) {
                // It must not stay the lead of its product.
                openInterests[contract] = 0;
            }
            publishOpenInterest(contract, price);
        }
        changedProducts.set(events.getProduct(contract));
        unrevisedProducts.set(events.getProduct(contract));
        hasOperatorMark = true;
        return new Anchor(closedDay, stamp, commandStamp, price, events.getOpenInterest(contract));
    }

    /** Applies a message of another engine's feed that is no anchor. */
    void onRemoteTrade(DirectBuffer buffer, int offset) {
        long stamp = calculator.decodeTradeStamp(buffer, offset);
        reviseAnchors(stamp);
        int tradedContract = calculator.addTrade(buffer, offset);
        remoteContracts.set(tradedContract);
        int product = events.getProduct(tradedContract);
        hasRemoteEvent = true;
        changedProducts.set(product);
        for (int contract : events.getContracts(product)) {
            if (stamp > 0 && stamp <= events.getAnchor(contract).stamp() && feed.isOwnContract(contract)) {
                unrevisedProducts.set(product);
            }
        }
    }

    /** Applies a {@code MarkAnchor} of another engine or of a listing, so that this engine's later trades are ordered behind it. */
    void onRemoteAnchor(DirectBuffer buffer, int offset) {
        int contract = Messages.wrapDecoder(anchorDecoder, buffer, offset).contract();
        Anchor anchor = Anchor.fromMessage(anchorDecoder);
        if (!events.setAnchor(contract, anchor)) {
            return;
        }
        int product = events.getProduct(contract);
        changedProducts.set(product);
        unrevisedProducts.set(product);
        hasRemoteEvent = true;
        hasOperatorMark |= feed.isOwnContract(contract);
        // A listing copies a pending mark with the stamp of its command.
        long firstPartStamp = anchor.revision() == 0 && anchor.stamp() == anchor.commandStamp()
                ? findFirstPartStamp(contract, anchor.commandStamp())
                : 0;
        if (firstPartStamp > 0) {
            events.setAnchor(contract, anchor.withStamp(firstPartStamp));
            republishAnchor(contract);
        }
    }

    /** Revises the anchors that precede {@code nextTradeStamp}. That must happen before the trade, which ends their revisions. */
    private void reviseAnchors(long nextTradeStamp) {
        for (int product = unrevisedProducts.nextSetBit(0);
                product >= 0;
                product = unrevisedProducts.nextSetBit(product + 1)) {
            boolean hasLaterAnchor = false;
            for (int contract : events.getContracts(product)) {
                if (!feed.isOwnContract(contract) || !calculator.isAnchorRevisable(contract)) {
                    continue;
                }
                if (events.getAnchor(contract).stamp() >= nextTradeStamp) {
                    hasLaterAnchor = true;
                } else if (calculator.reviseAnchor(contract)) {
                    republishAnchor(contract);
                }
            }
            unrevisedProducts.set(product, hasLaterAnchor);
        }
    }

    private void republishAnchor(int contract) {
        feed.registerEvent(contract);
        feed.resendFrom(events.getProduct(contract), events.getAnchor(contract).stamp());
        hasLargeMove = true;
    }

    void onUpgrade() {
        isRecountDue = true;
    }

    void onPositionTotal(PositionTotalDecoder total) {
        long[] corrections = recount.onTotal(total);
        for (int contract = 0; contract < corrections.length; contract++) {
            if (feed.isOwnContract(contract) && !referenceData.get().isExpired(contract)) {
                openInterests[contract] += corrections[contract];
                publishOpenInterest(contract, marks[contract]);
            }
        }
    }

    long getOpenInterest(int contract) {
        return openInterests[contract];
    }

    private void publishOpenInterest(int contract, long price) {
        if (openInterests[contract] != events.getOpenInterest(contract)) {
            events.recordOpenInterest(contract, feed.registerEvent(contract), openInterests[contract], price);
            changedProducts.set(events.getProduct(contract));
            hasLargeMove = true;
        }
    }

    /** Each group has converted the trades of the earlier release by the lead that it knew. This engine's versions replace theirs. */
    private void confirmTrades() {
        for (int contract = 0; contract < marks.length; contract++) {
            if (feed.isOwnContract(contract)) {
                events.confirmTrades(contract, feed.registerEvent(contract), marks[contract]);
                changedProducts.set(events.getProduct(contract));
            }
        }
        feed.resendAll();
    }

    /** Another engine's trades under new limits can arrive before those limits, so the marks are recomputed. */
    void onReferenceChange(List<ReferenceUpdate> updates, int limitVersion) {
        if (updates.stream().anyMatch(ReferenceUpdate::isListing)) {
            addContracts();
        }
        for (ReferenceUpdate update : updates) {
            if (update instanceof ReferenceUpdate.SetPriceLimits limits) {
                int contract = referenceData.get().requireContract(limits.contract());
                calculator.onPriceLimits(contract, limits.lowerLimit(), limits.upperLimit(), limitVersion);
                changedProducts.set(events.getProduct(contract));
            }
        }
    }

    void onProbe(int shardGroup) {
        feed.updateGroup(shardGroup, /* isProbeResponse= */ true);
    }

    void advancePublication(long nowNs) {
        nextPublicationNs = Math.min(nextPublicationNs, nowNs + REQUESTED_PUBLICATION_DELAY_NS);
    }

    void onMarkProbe(int gateway, DirectBuffer buffer, int offset) {
        if (Messages.wrapDecoder(probeDecoder, buffer, offset).needsResponse() == Flag.TRUE) {
            sync.onGatewayRequest(gateway);
        } else {
            sync.checkShards();
        }
    }

    /** Returns whether {@code group} is another engine of one of this engine's products. */
    boolean isPeerGroup(int group) {
        return feed.listPeerGroups().anyMatch(peer -> peer == group);
    }

    void onPeerLoss() {
        sync.onPeerLoss();
    }

    void onMarkSync(int sourceGroup, DirectBuffer buffer, int offset) {
        sync.onMessage(sourceGroup, Messages.wrapDecoder(new MarkSyncDecoder(), buffer, offset));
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
        reviseAnchors(Long.MAX_VALUE);
        requestSamples();
        boolean isDue = !changedProducts.isEmpty() && (hasOperatorMark || nowNs >= nextPublicationNs);
        if (isDue || hasLargeMove) {
            feed.sendUnsentEvents();
        }
        if (isDue || hasLargeMove || hasRemoteEvent) {
            recordSkippedMarks();
        }
        feed.resumeSkippedGroups();
        feed.requestRelays(nowNs);
        if (isDue) {
            publishChanges();
            nextPublicationNs = nowNs + PUBLICATION_INTERVAL_NS;
        }
        resumeSkippedGateways();
        sync.endEntry(nowNs, probeResponder);
        hasOperatorMark = false;
        hasLargeMove = false;
        hasRemoteEvent = false;
    }

    long getNextDeadlineNs() {
        return Math.min(
                Math.min(feed.getNextRelayNs(), sync.getNextDeadlineNs()),
                changedProducts.isEmpty() ? StateMachine.NO_DEADLINE : nextPublicationNs);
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
        sync.writeSnapshot(output);
        Snapshots.writeLongs(output, missingSampleLots);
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
        sync.readSnapshot(input);
        Snapshots.readLongs(input, missingSampleLots);
    }

    private void requestSamples() {
        for (int contract = remoteContracts.nextSetBit(0);
                contract >= 0;
                contract = remoteContracts.nextSetBit(contract + 1)) {
            int product = events.getProduct(contract);
            if (missingSampleLots[product] <= 0) {
                missingSampleLots[product] = calculator.computeMissingSampleLots(contract);
            }
        }
        remoteContracts.clear();
    }

    private void addContracts() {
        int knownCount = marks.length;
        calculator.addContracts(referenceData.get(), closedDay);
        feed.addContracts(referenceData.get());
        openInterests = Arrays.copyOf(openInterests, referenceData.get().getContractCount());
        marks = Arrays.copyOf(marks, openInterests.length);
        missingSampleLots = Arrays.copyOf(missingSampleLots, referenceData.get().getProductCount());
        for (int contract = knownCount; contract < marks.length; contract++) {
            marks[contract] = events.getAnchor(contract).price();
            changedProducts.set(events.getProduct(contract));
        }
    }

    /** A skipped shard also misses what this engine's trades do to the contracts of other engines. */
    private void recordSkippedMarks() {
        feed.skipUnresponsiveShards();
        if (feed.skippedRanges.isEmpty()) {
            return;
        }
        changedProducts.stream()
                .flatMap(product -> Arrays.stream(events.getContracts(product)))
                .forEach(contract -> feed.skippedRanges.addMark(
                        contract,
                        calculator.computeMark(contract),
                        events.getAnchor(contract).stamp()));
    }

    private void respondToProbe(int gateway) {
        if (!changedProducts.isEmpty()) {
            feed.sendUnsentEvents();
            recordSkippedMarks();
            publishChanges();
        }
        sendAllMarks(gateway);
        writer.send(gateway, writer.begin(new MarkProbeEncoder()).needsResponse(Flag.FALSE));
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
