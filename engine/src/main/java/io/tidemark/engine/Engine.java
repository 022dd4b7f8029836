package io.tidemark.engine;

import io.tidemark.engine.book.BookDepths;
import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderPool;
import io.tidemark.engine.book.BookOrderPrefetcher;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.engine.book.Books;
import io.tidemark.engine.book.DeskOrders;
import io.tidemark.engine.book.SelectedOrders;
import io.tidemark.engine.book.WorkingLotsChanges;
import io.tidemark.engine.cancel.BulkCancels;
import io.tidemark.engine.cancel.DirectCancels;
import io.tidemark.engine.cancel.EarlyCancels;
import io.tidemark.engine.cancel.LimitCancels;
import io.tidemark.engine.correction.Corrections;
import io.tidemark.engine.feed.EngineListener;
import io.tidemark.engine.feed.EngineMarks;
import io.tidemark.engine.feed.MarkRequests;
import io.tidemark.engine.feed.Reporter;
import io.tidemark.engine.limits.DeferredOrders;
import io.tidemark.engine.limits.EngineLots;
import io.tidemark.engine.limits.LotReservations;
import io.tidemark.engine.matching.HeldOrders;
import io.tidemark.engine.matching.LimitCheck;
import io.tidemark.engine.matching.Matcher;
import io.tidemark.engine.matching.WaitingOrders;
import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.DemandReporter;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.escrow.policy.Uptime;
import io.tidemark.marks.MarkTable;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.FeedPosition;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.HeldFunds;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.SelfMatchKeys;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.lots.LotReservation;
import io.tidemark.protocol.lots.OrderLots;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.BeginRecoveryDecoder;
import io.tidemark.protocol.wire.CancelAllDecoder;
import io.tidemark.protocol.wire.CancelNoticeAckDecoder;
import io.tidemark.protocol.wire.ChangeEndDecoder;
import io.tidemark.protocol.wire.CloseDayDecoder;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.protocol.wire.DenialDecoder;
import io.tidemark.protocol.wire.DeskOrderRefusalDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EnableCancelOnDisconnectDecoder;
import io.tidemark.protocol.wire.FenceDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.ForwardedCancelDecoder;
import io.tidemark.protocol.wire.GatewayLostDecoder;
import io.tidemark.protocol.wire.KillSwitchDecoder;
import io.tidemark.protocol.wire.LoggedFeedMarksDecoder;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.OrderCapacityDecoder;
import io.tidemark.protocol.wire.PeerProbeDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.PositionCorrectionDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import io.tidemark.protocol.wire.RegroupingProbeDecoder;
import io.tidemark.protocol.wire.RelayedCancelDecoder;
import io.tidemark.protocol.wire.RelayedCancelEncoder;
import io.tidemark.protocol.wire.ReleaseAccountDecoder;
import io.tidemark.protocol.wire.RemovalAckEncoder;
import io.tidemark.protocol.wire.RemovalProbeDecoder;
import io.tidemark.protocol.wire.RemoveOrderDecoder;
import io.tidemark.protocol.wire.RemoveOrdersDecoder;
import io.tidemark.protocol.wire.ReservationReleaseDecoder;
import io.tidemark.protocol.wire.ReservationRequestDecoder;
import io.tidemark.protocol.wire.RetractOrdersDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.StepAckDecoder;
import io.tidemark.protocol.wire.StepProbeDecoder;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TokenStatusDecoder;
import io.tidemark.protocol.wire.UnpricedContractsDecoder;
import io.tidemark.protocol.wire.UserRemovalDecoder;
import io.tidemark.protocol.wire.UserUpdateDecoder;
import io.tidemark.protocol.wire.UsersImportedDecoder;
import io.tidemark.protocol.wire.WorkingLotsCapDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.OrderSelection;
import io.tidemark.reference.settings.RegroupingProbes;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.channel.PeerWatcher;
import io.tidemark.replication.entry.InputCursor;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The state machine of one matching engine: the authority on the fills of its contracts, and on the marks of the products that it owns. */
public final class Engine implements StateMachine, PeerWatcher, GroupView.EngineView {
    // Growth pauses trading, so the engines together start with room for this many orders of each account.
    private static final int INITIAL_ORDERS_PER_ACCOUNT = 4;
    private static final int MAX_INITIAL_ORDER_COUNT = 1 << 19;

    private final GroupLayout layout;
    private final ExchangeSettings settings;
    private final MessageWriter writer;
    private final Holder holder;
    private final EarlyCancels earlyCancels;
    private final BookOrderTable orders;
    private final BookOrderPrefetcher prefetcher;
    private final Reporter reporter;
    private final EngineMarks marks;
    private final EngineLots lots;
    private final LotReservations reservations;
    private final Matcher matcher;
    private final LimitCheck limitCheck;
    private final BatchScheduler pacer;
    private final SelectedOrders selected;
    private final BulkCancels cancels;
    private final LimitCancels limitCancels;
    private final DayCloser dayCloser;
    private final LastOrderIds lastOrderIds;
    private final int engineGroup;
    private final DirectCancels directCancels;
    private final DeskOrders deskOrders;
    private final Corrections corrections;
    private final MarkRequests requests;
    private final WorkingLotsChanges workingLots;
    private final int[] firstUnfencedEpoch;
    private final Uptime uptime = new Uptime();

    private final PlaceOrderDecoder placeDecoder = new PlaceOrderDecoder();
    private final RemoveOrderDecoder removeDecoder = new RemoveOrderDecoder();
    private final ForwardedCancelDecoder cancelDecoder = new ForwardedCancelDecoder();
    private final AmendOrderDecoder amendDecoder = new AmendOrderDecoder();
    private final FenceDecoder fenceDecoder = new FenceDecoder();
    private long nowNs;

    public Engine(
            int index,
            GroupLayout layout,
            Exchange exchange,
            OpeningAllocation opening,
            AllocationPolicy policy,
            Outbox outbox,
            EngineListener listener) {
        this.layout = layout;
        settings = new ExchangeSettings(exchange.referenceData());
        writer = new MessageWriter(outbox);
        holder = new Holder(layout.getEngineGroup(index), layout, opening, policy, outbox, this::onClaimResolved);
        int initialCapacity = Math.min(
                INITIAL_ORDERS_PER_ACCOUNT * exchange.referenceData().getAccountCount() / layout.engineCount(),
                MAX_INITIAL_ORDER_COUNT);
        var pool = new BookOrderPool(initialCapacity);
        orders = new BookOrderTable(pool, layout.gatewayCount(), initialCapacity);
        workingLots = new WorkingLotsChanges(layout, settings, outbox, writer);
        var books = new Books(pool, exchange.referenceData().getContractCount(), workingLots);
        prefetcher = new BookOrderPrefetcher(pool, orders, books, settings);
        reporter = new Reporter(layout, outbox);
        deskOrders = new DeskOrders(pool);
        var deferredOrders = new DeferredOrders(settings, pool);
        lots = new EngineLots(
                settings, pool, deferredOrders, holder, new DemandReporter(layout, opening, holder, outbox));
        firstUnfencedEpoch = new int[layout.gatewayCount()];
        earlyCancels = new EarlyCancels(layout.gatewayCount());
        reservations = new LotReservations(settings, lots, firstUnfencedEpoch, outbox);
        pacer = new BatchScheduler(
                policy.stepSize(),
                layout.getGroupCount(),
                writer,
                group -> outbox.isResponsive(group) && !isLost(group));
        selected = new SelectedOrders(settings, firstUnfencedEpoch);
        var suspendedContracts = new BitSet();
        var depths = new BookDepths(pool, books, selected);
        marks = new EngineMarks(index, layout, exchange, orders, depths, suspendedContracts, outbox, writer);
        this.requests = new MarkRequests(index, layout, this::getReferenceData, marks, writer, listener);
        matcher = new Matcher(
                index,
                exchange.referenceData(),
                orders,
                books,
                new WaitingOrders(pool),
                new HeldOrders(pool),
                deferredOrders,
                deskOrders,
                selected,
                pacer,
                holder,
                lots,
                reporter,
                marks.reporter,
                suspendedContracts);
        holder.setDeadlineExtender(claimId -> claimId < 0 ? 0 : matcher.extendDeadline(Math.toIntExact(claimId)));
        limitCheck = new LimitCheck(lots, deferredOrders, holder, matcher, reporter);
        corrections = new Corrections(
                layout, settings, deskOrders, matcher, limitCheck, reporter, suspendedContracts, outbox);
        cancels = new BulkCancels(selected, pool, orders, matcher, pacer, this::sendCompletion);
        limitCancels = new LimitCancels(settings, pool, orders, deskOrders, selected, matcher, pacer, writer);
        engineGroup = layout.getEngineGroup(index);
        lastOrderIds = new LastOrderIds(exchange.referenceData().getAccountCount());
        dayCloser = new DayCloser(
                index, layout.gatewayCount(), settings, cancels, marks, reporter, suspendedContracts, outbox);
        directCancels = new DirectCancels(layout.gatewayCount(), settings, cancels, writer);
    }

    /** Returns the engine's slices, for reads only. */
    public Holder getHolder() {
        return holder;
    }

    public ReferenceData getReferenceData() {
        return settings.getReferenceData();
    }

    /** Returns the marks of the products that this engine owns, for reads only. */
    public MarkTable getMarkTable() {
        return marks.table;
    }

    public long getTradeCount() {
        return matcher.getTradeCount();
    }

    /** Returns the number of credit requests and reports of demand that were sent to the ledger. */
    public long getLedgerRequestCount() {
        return holder.getRequestCount() + lots.getReportCount();
    }

    /** Returns what the opening orders hold of the limits. */
    public List<OrderLots> listOrderLots() {
        return orders.selectOrders(order -> true).stream().map(lots::copyLots).toList();
    }

    /** Returns the {@linkplain DeskOrderIds#getKind(long) kind} of a live order. */
    public Reason getOrderKind(int gateway, long orderKey) {
        return deskOrders.getKind(Objects.requireNonNull(orders.findOrder(gateway, orderKey)));
    }

    public boolean hasOrder(int gateway, long orderKey) {
        return orders.findOrder(gateway, orderKey) != null;
    }

    public List<LotReservation> listReservations() {
        return reservations.listReservations();
    }

    public int getLiveOrderCount() {
        return orders.getOrderCount();
    }

    public int getLiveOrderCount(int gateway) {
        return orders.getOrderCount(gateway);
    }

    /** Returns how often the engine has cancelled the orders with cancel on disconnect of {@code gateway}. */
    public long getLossCount(int gateway) {
        return directCancels.getLossCount(gateway);
    }

    public int getFirstUnfencedEpoch(int gateway) {
        return firstUnfencedEpoch[gateway];
    }

    public long getNextRequestId(long clientId) {
        return requests.getNextRequestId(clientId);
    }

    /** Returns the recent result of an applied mark, or null. */
    public @Nullable Reason findResult(long clientId, long requestId) {
        return requests.findResult(clientId, requestId);
    }

    public long getClientEvictionCount() {
        return requests.getClientEvictionCount();
    }

    @Override
    public void beginEntry(long logTimeNs, long wallTimeUs) {
        nowNs = logTimeNs;
        uptime.beginEntry(logTimeNs, wallTimeUs);
        holder.beginEntry(logTimeNs);
        pacer.beginEntry(logTimeNs);
        lots.beginEntry(logTimeNs);
        corrections.beginEntry(logTimeNs);
        reporter.beginEntry(wallTimeUs);
        marks.beginEntry(logTimeNs, wallTimeUs);
    }

    @Override
    public void limitOmittedTime(long maxOmittedNs) {
        marks.limitOmittedTime(maxOmittedNs);
    }

    @Override
    public void onUpgrade(int sourceVersion) {
        marks.onUpgrade(sourceVersion);
    }

    @Override
    public void onLeaderChange() {
        uptime.onLeaderChange();
        marks.onLeaderChange();
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        prefetcher.beforeInput();
        switch (Messages.getTemplateId(buffer, offset)) {
            case ForwardedCancelDecoder.TEMPLATE_ID ->
                onForwardedCancel(Messages.wrapDecoder(cancelDecoder, buffer, offset));
            case ReservationRequestDecoder.TEMPLATE_ID -> reservations.onRequest(buffer, offset);
            case LoggedFeedMarksDecoder.TEMPLATE_ID -> marks.feeds.onBatch(buffer, offset);
            case CancelAllDecoder.TEMPLATE_ID ->
                directCancels.onCancelAll(Messages.wrapDecoder(new CancelAllDecoder(), buffer, offset));
            case RetractOrdersDecoder.TEMPLATE_ID ->
                directCancels.onRetractOrders(Messages.wrapDecoder(new RetractOrdersDecoder(), buffer, offset));
            case OrderCapacityDecoder.TEMPLATE_ID ->
                orders.setCapacity(Messages.wrapDecoder(new OrderCapacityDecoder(), buffer, offset)
                        .maxOrderCount());
            case BeginRecoveryDecoder.TEMPLATE_ID ->
                matcher.beginRecovery(Messages.wrapDecoder(new BeginRecoveryDecoder(), buffer, offset)
                        .skippedNumberCount());
            case GatewayLostDecoder.TEMPLATE_ID ->
                directCancels.onGatewayLost(Messages.wrapDecoder(new GatewayLostDecoder(), buffer, offset));
            default -> requests.onCommand(buffer, offset, length);
        }
    }

    @Override
    public byte @Nullable [] encodeLossCommand(int group) {
        return directCancels.encodeLossCommand(group);
    }

    @Override
    public List<byte[]> encodeCancelAll(CancelRequest.CancelAll request) {
        return directCancels.encodeCancelAll(request);
    }

    @Override
    public List<byte[]> encodeFeedMarks(FeedMarks batch) {
        return marks.feeds.encodeBatch(batch);
    }

    @Override
    public FeedMarks.Receipt describeFeedMarks(FeedMarks batch) {
        return marks.feeds.describeBatch(batch);
    }

    @Override
    public List<Integer> listAwaitedGateways(String member, @Nullable String account) {
        return directCancels.listAwaitedGateways(member, account);
    }

    @Override
    public void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        prefetcher.beforeInput();
        dispatchMessage(sourceGroup, buffer, offset);
    }

    private void dispatchMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PlaceOrderDecoder.TEMPLATE_ID ->
                onPlace(sourceGroup, Messages.wrapDecoder(placeDecoder, buffer, offset));
            case RemoveOrderDecoder.TEMPLATE_ID ->
                onRemove(
                        sourceGroup,
                        Messages.wrapDecoder(removeDecoder, buffer, offset).orderKey());
            case AmendOrderDecoder.TEMPLATE_ID ->
                onAmend(sourceGroup, Messages.wrapDecoder(amendDecoder, buffer, offset));
            case ReservationReleaseDecoder.TEMPLATE_ID -> reservations.onRelease(sourceGroup, buffer, offset);
            case RemoveOrdersDecoder.TEMPLATE_ID ->
                onRemoveOrders(sourceGroup, Messages.wrapDecoder(new RemoveOrdersDecoder(), buffer, offset));
            case RelayedCancelDecoder.TEMPLATE_ID ->
                onRelayedCancel(sourceGroup, Messages.wrapDecoder(new RelayedCancelDecoder(), buffer, offset));
            case WorkingLotsCapDecoder.TEMPLATE_ID ->
                limitCancels.onCap(sourceGroup, Messages.wrapDecoder(new WorkingLotsCapDecoder(), buffer, offset));
            case PositionCorrectionDecoder.TEMPLATE_ID -> corrections.onCorrection(buffer, offset);
            case DeskOrderRefusalDecoder.TEMPLATE_ID ->
                corrections.onRefusal(Messages.wrapDecoder(new DeskOrderRefusalDecoder(), buffer, offset));
            case RegroupingProbeDecoder.TEMPLATE_ID -> {
                RegroupingProbeDecoder probe = Messages.wrapDecoder(new RegroupingProbeDecoder(), buffer, offset);
                boolean isBusy =
                        listReservations().stream().anyMatch(reservation -> reservation.account() == probe.account());
                RegroupingProbes.forwardProbe(probe, isBusy, layout, writer);
            }
            case ReleaseAccountDecoder.TEMPLATE_ID ->
                lastOrderIds.respondToRelease(
                        sourceGroup,
                        engineGroup,
                        Messages.wrapDecoder(new ReleaseAccountDecoder(), buffer, offset),
                        writer);
            case RemovalProbeDecoder.TEMPLATE_ID -> writer.send(sourceGroup, writer.begin(new RemovalAckEncoder()));
            case EnableCancelOnDisconnectDecoder.TEMPLATE_ID ->
                enableCancelOnDisconnect(
                        sourceGroup,
                        Messages.wrapDecoder(new EnableCancelOnDisconnectDecoder(), buffer, offset)
                                .orderKey());
            case StepProbeDecoder.TEMPLATE_ID -> BatchScheduler.respondToProbe(sourceGroup, writer);
            case StepAckDecoder.TEMPLATE_ID -> pacer.onAcknowledgement(sourceGroup);
            case FenceDecoder.TEMPLATE_ID -> onFence(Messages.wrapDecoder(fenceDecoder, buffer, offset));
            case CancelNoticeAckDecoder.TEMPLATE_ID ->
                directCancels.onNoticeAcknowledged(
                        sourceGroup, Messages.wrapDecoder(new CancelNoticeAckDecoder(), buffer, offset));
            case UnpricedContractsDecoder.TEMPLATE_ID ->
                dayCloser.onUnpricedContracts(
                        sourceGroup, Messages.wrapDecoder(new UnpricedContractsDecoder(), buffer, offset));
            case AllocationDecoder.TEMPLATE_ID -> holder.onMessage(buffer, offset);
            case DenialDecoder.TEMPLATE_ID -> {
                reporter.onDenial(Messages.wrapDecoder(new DenialDecoder(), buffer, offset));
                holder.onMessage(buffer, offset);
            }
            case PeerProbeDecoder.TEMPLATE_ID -> uptime.respondToProbe(sourceGroup, buffer, offset, 0, writer);
            default -> {
                if (!marks.tryApplyMessage(sourceGroup, buffer, offset)) {
                    onChangeMessage(sourceGroup, buffer, offset);
                }
            }
        }
    }

    @Override
    public void previewInput(InputCursor input) {
        prefetcher.setInput(input);
    }

    @Override
    public void endEntry() {
        if (hasStepWork() && pacer.tryBeginBatch()) {
            runBatch();
        }
        do {
            holder.endEntry();
        } while (matcher.resumeDeferredOrders() || corrections.advanceCorrections());
        marks.endEntry();
        workingLots.endEntry(nowNs);
        matcher.endEntry();
    }

    @Override
    public long getNextDeadlineNs() {
        long stepNs = Math.min(hasStepWork() ? pacer.getNextBatchNs() : NO_DEADLINE, corrections.getNextDeadlineNs());
        stepNs = Math.min(stepNs, workingLots.getNextDeadlineNs());
        return Math.min(stepNs, Math.min(holder.getNextDeadlineNs(), marks.getNextDeadlineNs()));
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeByte(Snapshots.STATE_VERSION);
        for (int epoch : firstUnfencedEpoch) {
            output.writeInt(epoch);
        }
        uptime.writeSnapshot(output);
        settings.writeSnapshot(output);
        dayCloser.writeSnapshot(output);
        requests.writeSnapshot(output);
        holder.writeSnapshot(output);
        marks.writeSnapshot(output);
        reporter.writeSnapshot(output);
        pacer.writeSnapshot(output);
        selected.scan.writeSnapshot(output);
        orders.writeSnapshot(output);
        matcher.writeSnapshot(output);
        lots.writeSnapshot(output);
        directCancels.writeSnapshot(output);
        reservations.writeSnapshot(output);
        earlyCancels.writeSnapshot(output);
        lastOrderIds.writeSnapshot(output);
        limitCancels.writeSnapshot(output);
        corrections.writeSnapshot(output);
        workingLots.writeSnapshot(output);
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "engine snapshot", Snapshots.STATE_VERSION);
        for (int gateway = 0; gateway < firstUnfencedEpoch.length; gateway++) {
            firstUnfencedEpoch[gateway] = input.readInt();
        }
        uptime.readSnapshot(input);
        settings.readSnapshot(input);
        matcher.setReferenceData(settings.getReferenceData());
        dayCloser.readSnapshot(input);
        requests.readSnapshot(input);
        holder.readSnapshot(input);
        marks.readSnapshot(input, settings.getReferenceData());
        reporter.readSnapshot(input);
        pacer.readSnapshot(input);
        selected.scan.readSnapshot(input);
        orders.readSnapshot(input);
        matcher.readSnapshot(input);
        lots.readSnapshot(input, orders);
        directCancels.readSnapshot(input);
        reservations.readSnapshot(input);
        earlyCancels.readSnapshot(input);
        lastOrderIds.readSnapshot(input);
        limitCancels.readSnapshot(input);
        corrections.readSnapshot(input, orders);
        workingLots.readSnapshot(input);
    }

    @Override
    public Counters getCounters() {
        return new Counters(
                Map.of(
                        Counters.LEDGER_REQUESTS,
                        getLedgerRequestCount(),
                        "trades_total",
                        getTradeCount(),
                        "gateway_losses_total",
                        directCancels.sumLossCounts(),
                        "order_capacity",
                        (long) orders.getCapacity(),
                        "book_orders",
                        (long) getLiveOrderCount()),
                Map.of());
    }

    @Override
    public UserStore getUsers() {
        return settings.getUsers();
    }

    @Override
    public List<HeldFunds> listHeldFunds(@Nullable String member) {
        IntStream members = member == null
                ? IntStream.range(0, getReferenceData().getMemberCount())
                : IntStream.of(getReferenceData().requireMember(member));
        return members.mapToObj(
                        memberIndex -> new HeldFunds(memberIndex, holder.getIdle(ResourceIds.getFunds(memberIndex)), 0))
                .toList();
    }

    @Override
    public List<FeedPosition> listFeedPositions() {
        return IntStream.range(0, layout.shardCount())
                .mapToObj(shard -> new FeedPosition(reporter.getFillCount(shard), marks.reporter.getEventCount()))
                .toList();
    }

    /** Applies part of an operator's change that shard 0 rolls out. */
    private void onChangeMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case ReferenceChangeDecoder.TEMPLATE_ID -> {
                List<ReferenceUpdate> updates = settings.applyReferenceChange(buffer, offset);
                matcher.setReferenceData(settings.getReferenceData());
                if (updates.stream().anyMatch(ReferenceUpdate.SetMarginRate.class::isInstance)) {
                    cancels.anticipateTopUps();
                }
                marks.onReferenceChange(getReferenceData(), updates);
            }
            case KillSwitchDecoder.TEMPLATE_ID -> {
                OrderSelection selection = settings.applyKillSwitch(buffer, offset);
                if (selection != null) {
                    cancels.cancelBlockedOrders(selection);
                }
            }

            case MemberTokenDecoder.TEMPLATE_ID,
                    TokenStatusDecoder.TEMPLATE_ID,
                    UserUpdateDecoder.TEMPLATE_ID,
                    UserRemovalDecoder.TEMPLATE_ID,
                    UsersImportedDecoder.TEMPLATE_ID -> settings.applyUserMessage(buffer, offset);
            case CloseDayDecoder.TEMPLATE_ID -> {
                corrections.expireCorrections();
                lastOrderIds.onDayClosed();
                dayCloser.closeDay(Messages.wrapDecoder(new CloseDayDecoder(), buffer, offset)
                        .tradingDay());
            }
            case DayClosedDecoder.TEMPLATE_ID ->
                dayCloser.onGatewayClosed(
                        sourceGroup,
                        Messages.wrapDecoder(new DayClosedDecoder(), buffer, offset)
                                .tradingDay());
            case ChangeEndDecoder.TEMPLATE_ID -> {
                marks.publishChanges();
                cancels.acknowledgeChange(
                        sourceGroup,
                        Messages.wrapDecoder(new ChangeEndDecoder(), buffer, offset)
                                .changeNumber());
            }
            default -> throw Invariant.createViolation("an engine cannot handle template " + templateId);
        }
    }

    private void onPlace(int gateway, PlaceOrderDecoder message) {
        BookOrder order = orders.addOrder(gateway, message.orderKey());
        order.setPrice(message.price());
        order.setLotMargin(message.lotMargin());
        order.setDeadlineNs(nowNs + holder.getParkTimeoutNs());
        order.setClaimedTopUp(0);
        order.setEpoch(message.epoch());
        order.setAccount(message.account());
        order.setContract(message.contract());
        order.setSelfMatchKey(SelfMatchKeys.readKey(message));
        order.setQuantity(message.quantity());
        order.setFilledQuantity(0);
        boolean isFromFirstRelease = message.gatewayQuantity() == PlaceOrderDecoder.gatewayQuantityNullValue();
        order.setGatewayQuantity(isFromFirstRelease ? message.quantity() : message.gatewayQuantity());
        order.setBuy(message.sideRaw() == Side.BUY.value());
        order.setUndecided(order.getGatewayQuantity() < order.getQuantity()
                && !reservations.tryAssignLots(order, message.reservableRequestId()));
        order.setOpening(message.effectRaw() == Effect.OPEN.value());
        order.setImmediateOrCancel(message.timeInForceRaw() == TimeInForce.IOC.value());
        order.setCancelsOnDisconnect(message.cancelOnDisconnectRaw() == Flag.TRUE.value());
        Reason cancelReason = directCancels.checkOrder(order);
        Reason endReason = checkEpochAndDay(order);
        if (endReason == Reason.NONE) {
            lastOrderIds.recordOrder(order.getAccount(), message.orderId());
        }
        if (DeskOrderIds.isDeskOrder(message.reservableRequestId())) {
            boolean isCancelled = earlyCancels.takeCancel(gateway, order.getKey()) && endReason == Reason.NONE;
            corrections.onOrder(
                    message.reservableRequestId(),
                    order,
                    isCancelled ? Reason.CREDIT_UNAVAILABLE : endReason,
                    message.refusal());
        } else if (endReason != Reason.NONE) {
            matcher.endOrder(order, endReason);
        } else if (settings.isBlocked(order.getAccount())) {
            matcher.endOrder(order, Reason.KILL_SWITCH);
        } else if (cancelReason != Reason.NONE) {
            matcher.endOrder(order, cancelReason);
        } else if (earlyCancels.takeCancel(gateway, order.getKey())) {
            matcher.endOrder(order, Reason.NONE);
        } else {
            limitCheck.placeOrder(order, isFromFirstRelease ? Reason.NONE : message.refusal());
        }
    }

    private Reason checkEpochAndDay(BookOrder order) {
        if (order.getEpoch() < firstUnfencedEpoch[order.getGateway()]) {
            return Reason.GATEWAY_FENCED;
        }
        return dayCloser.isBehind(order.getGateway()) ? Reason.EXPIRED : Reason.NONE;
    }

    /** A member cannot cancel an order of the desk. */
    private void onForwardedCancel(ForwardedCancelDecoder cancel) {
        BookOrder order = orders.findOrder(cancel.gateway(), cancel.orderKey());
        if (order != null && !order.isDeskOrder()) {
            removeOrder(order);
        }
    }

    /** A bust needs no funds. */
    private void onRemove(int gateway, long orderKey) {
        BookOrder order = orders.findOrder(gateway, orderKey);
        if (order != null && deskOrders.getKind(order) != Reason.TRADE_BUSTED) {
            removeOrder(order);
        }
    }

    /** The correction of a desk order reports a lack of funds, for which its gateway has requested this. */
    private void removeOrder(BookOrder order) {
        if (!matcher.cancelIfSelected(order)) {
            matcher.cancelOrder(order, order.isDeskOrder() ? Reason.INSUFFICIENT_FUNDS : Reason.NONE);
        }
    }

    private void onRelayedCancel(int shardGroup, RelayedCancelDecoder cancel) {
        BookOrder order = orders.findOrder(cancel.gateway(), cancel.orderKey());
        if (order == null) {
            earlyCancels.addCancel(cancel.gateway(), cancel.orderKey());
        } else {
            removeOrder(order);
        }
        writer.send(
                shardGroup,
                writer.begin(new RelayedCancelEncoder())
                        .orderKey(cancel.orderKey())
                        .changeNumber(cancel.changeNumber())
                        .gateway(cancel.gateway())
                        .engine(cancel.engine()));
    }

    private void enableCancelOnDisconnect(int gateway, long orderKey) {
        BookOrder order = orders.findOrder(gateway, orderKey);
        if (order != null && !directCancels.tryEnableCancelOnDisconnect(order) && !matcher.cancelIfSelected(order)) {
            matcher.cancelOrder(order, Reason.DISCONNECTED);
        }
    }

    private void onRemoveOrders(int gateway, RemoveOrdersDecoder message) {
        cancels.cancelSelection(
                new OrderSelection(message.partyType(), message.party(), gateway, message.contract(), message.side()),
                message.reason());
    }

    private void onAmend(int gateway, AmendOrderDecoder message) {
        BookOrder order = orders.findOrder(gateway, message.orderKey());
        if (order != null && !matcher.cancelIfSelected(order)) {
            boolean isFromFirstRelease = message.gatewayQuantity() == AmendOrderDecoder.gatewayQuantityNullValue();
            Reason haltReason = matcher.getRefusal(order.getContract());
            limitCheck.submitVersion(
                    order,
                    orders.takeSequence(),
                    message.quantity(),
                    isFromFirstRelease ? message.quantity() : message.gatewayQuantity(),
                    message.price(),
                    message.lotMargin(),
                    order.isOpening() || message.effectRaw() == Effect.OPEN.value(),
                    /* isConditional= */ message.effectRaw() == Effect.AUTO.value(),
                    haltReason != Reason.NONE || isFromFirstRelease ? haltReason : message.refusal());
        }
    }

    /** A repeated fence needs no response, because the first one sends a barrier to every shard. */
    private void onFence(FenceDecoder fence) {
        int gateway = fence.gateway();
        int epoch = fence.epoch();
        if (epoch < firstUnfencedEpoch[gateway]) {
            return;
        }
        firstUnfencedEpoch[gateway] = epoch + 1;
        reporter.reportFence(gateway, epoch);
        reservations.releaseFencedEpochs(gateway);
        cancels.cancelFencedOrders(gateway, epoch);
    }

    /** A lost gateway counts as responsive for a while longer, but the cancels of its orders must not wait for it. */
    private boolean isLost(int group) {
        return directCancels.isLost(group);
    }

    private boolean hasStepWork() {
        return cancels.hasWork() || limitCancels.hasWork() || matcher.hasHeldOrders();
    }

    /** Cancels and sweeps have a budget each, so that neither starves the other. */
    private void runBatch() {
        cancels.runBatch();
        limitCancels.runBatch();
        if (matcher.hasHeldOrders()) {
            pacer.refillBudget();
            matcher.resumeHeldOrders();
            layout.listGroups(Role.LEDGER).forEach(pacer::addReceiver);
        }
        if (hasStepWork()) {
            pacer.endPartialBatch();
        }
    }

    private void sendCompletion(SelectedOrders.Completion completion) {
        switch (completion.kind()) {
            case BARRIER -> reporter.sendBarriers(completion.group(), (int) completion.number());
            case DAY_CLOSED -> dayCloser.completeClose((int) completion.number());
            case CHANGE_ACK -> ExchangeSettings.acknowledgeChange(completion.group(), completion.number(), writer);
        }
    }

    private void onClaimResolved(long claimId, ClaimResult result) {
        if (claimId < 0) {
            limitCheck.onClaimResolved(claimId, result);
        } else {
            matcher.onClaimResolved(Math.toIntExact(claimId), result);
        }
    }
}
