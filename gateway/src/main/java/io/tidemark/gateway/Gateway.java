package io.tidemark.gateway;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.fix.FixAcceptor;
import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.gateway.cancel.CancelOnDisconnect;
import io.tidemark.gateway.cancel.CancelScan;
import io.tidemark.gateway.cancel.Cancellations;
import io.tidemark.gateway.cancel.EarlyRemovals;
import io.tidemark.gateway.cancel.MassCancelConfirmations;
import io.tidemark.gateway.cancel.MassCancels;
import io.tidemark.gateway.cancel.OversizedOrders;
import io.tidemark.gateway.cancel.Shortfalls;
import io.tidemark.gateway.check.Admission;
import io.tidemark.gateway.check.LoadShedder;
import io.tidemark.gateway.check.OrderFunding;
import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.close.CloseCancels;
import io.tidemark.gateway.close.CloseReserves;
import io.tidemark.gateway.close.ExemptCloses;
import io.tidemark.gateway.close.LossHolds;
import io.tidemark.gateway.close.ReserveChanges;
import io.tidemark.gateway.close.ReserveClaims;
import io.tidemark.gateway.close.ReserveNeeds;
import io.tidemark.gateway.close.ReserveReviews;
import io.tidemark.gateway.close.SpreadExits;
import io.tidemark.gateway.close.UnfundedClosePermits;
import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.credit.EngineExposures;
import io.tidemark.gateway.credit.FundingProofs;
import io.tidemark.gateway.credit.HeldLeases;
import io.tidemark.gateway.credit.MarkProbes;
import io.tidemark.gateway.credit.MissPredictor;
import io.tidemark.gateway.credit.RequestForwarder;
import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.lifecycle.EventWriter;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.lifecycle.PositionExpiries;
import io.tidemark.gateway.order.ConfirmedPositions;
import io.tidemark.gateway.order.RelayedCancels;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.gateway.prefetch.Prefetcher;
import io.tidemark.gateway.prefetch.StateLoader;
import io.tidemark.gateway.query.GatewayReader;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayCounters;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.margin.MarginRanges;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.RequestDeduplicator;
import io.tidemark.protocol.RetiredMessages;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.protocol.wire.AdmissionVerdictDecoder;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.CancelNoticeAckEncoder;
import io.tidemark.protocol.wire.CancelNoticeDecoder;
import io.tidemark.protocol.wire.ChangeEndDecoder;
import io.tidemark.protocol.wire.ClientConnectedDecoder;
import io.tidemark.protocol.wire.ClientDisconnectedDecoder;
import io.tidemark.protocol.wire.CloseDayDecoder;
import io.tidemark.protocol.wire.CloseExemptionDecoder;
import io.tidemark.protocol.wire.CloseSuspensionDecoder;
import io.tidemark.protocol.wire.CorrectionEndDecoder;
import io.tidemark.protocol.wire.CorrectionNoticeDecoder;
import io.tidemark.protocol.wire.DayClosedEncoder;
import io.tidemark.protocol.wire.DenialDecoder;
import io.tidemark.protocol.wire.DeskOrderDecoder;
import io.tidemark.protocol.wire.EpochFencedDecoder;
import io.tidemark.protocol.wire.ExposureQueryDecoder;
import io.tidemark.protocol.wire.FixDisconnectDecoder;
import io.tidemark.protocol.wire.FixInputDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.FundingStatusDecoder;
import io.tidemark.protocol.wire.KillSwitchDecoder;
import io.tidemark.protocol.wire.LeaseGrantDecoder;
import io.tidemark.protocol.wire.LeaseSuspensionDecoder;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import io.tidemark.protocol.wire.MarginCallStatusDecoder;
import io.tidemark.protocol.wire.MarginTermsAckDecoder;
import io.tidemark.protocol.wire.MarginTermsAckEncoder;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.OperatorMarkDecoder;
import io.tidemark.protocol.wire.OrderAdmittedDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderCapacityDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.PeerProbeDecoder;
import io.tidemark.protocol.wire.PollAgesDecoder;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReduceFrozenAfterFillsDecoder;
import io.tidemark.protocol.wire.ReduceFrozenDecoder;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import io.tidemark.protocol.wire.RelayedCancelDecoder;
import io.tidemark.protocol.wire.RemovalAckDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.ReserveGrantDecoder;
import io.tidemark.protocol.wire.ReserveReleaseRequestDecoder;
import io.tidemark.protocol.wire.RetractOrdersDecoder;
import io.tidemark.protocol.wire.StepAckDecoder;
import io.tidemark.protocol.wire.StepPermitResponseDecoder;
import io.tidemark.protocol.wire.StepPermitReturnDecoder;
import io.tidemark.protocol.wire.StepProbeDecoder;
import io.tidemark.protocol.wire.TokenStatusDecoder;
import io.tidemark.protocol.wire.UserRemovalDecoder;
import io.tidemark.protocol.wire.UserUpdateDecoder;
import io.tidemark.protocol.wire.UsersImportedDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.OrderSelection;
import io.tidemark.replication.CommandForwarder;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.InputCursor;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one gateway: the home of its accounts' orders, positions and event sequences. It checks each
 * order against slices that it alone owns, so an order that they cover is accepted in the entry that carries it. One that lacks
 * lots of a position limit is decided by its engine.
 *
 * <p>A request passes {@link RequestDispatcher}, {@link ParkedRequests}, {@link Admission} and {@link CreditCheck}. From
 * then on, an order belongs to {@link OrderLifecycle}. Nothing is allocated unless a request has to wait.
 */
public final class Gateway implements StateMachine, CommandForwarder {
    // A slice takes 150 bytes. A gateway at full size uses a third of the base count in 25 s of peak traffic.
    private static final int BASE_RESERVED_SLICE_COUNT = 1 << 15;
    private static final int RESERVED_SLICES_PER_ACCOUNT = 3;

    private final GroupLayout layout;
    private final MessageWriter writer;
    private final ExchangeSettings settings;
    private final Holder holder;
    private final HeldLeases leases;
    private final EngineExposures exposures;
    private final MarkProbes markProbes;
    private final AccountStates accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final CreditCheck credit;
    private final SampledMargins margins;
    private final FundingProofs proofs;
    private final ReserveNeeds reserveNeeds;
    private final CloseReserves reserves;
    private final ReserveClaims reserveClaims;
    private final ReserveChanges reserveChanges;
    private final LossHolds lossHolds;
    private final OrderFunding funding;
    private final CloseCancels closeCancels;
    private final ExemptCloses exemptCloses;
    private final ReserveReviews reserveReviews;

    private final UnfundedClosePermits stepPermits;
    private final OrderLifecycle lifecycle;
    private final ParkedRequests parkedRequests;
    private final Cancellations cancellations;
    private final MassCancels massCancels;
    private final MassCancelConfirmations massCancelConfirmations;
    private final BatchScheduler pacer;
    private final Shortfalls shortfalls;
    private final CancelScan cancelScan;
    private final CancelOnDisconnect cancelOnDisconnect;
    private final RequestForwarder forwarder;
    private final EarlyRemovals earlyRemovals;
    private final RelayedCancels relayedCancels;
    private final OversizedOrders oversizedOrders;
    private final PositionExpiries expiredPositions;
    private final Prefetcher prefetcher;
    private final LoadShedder shedder;
    private final RequestDispatcher dispatcher;
    private final DeskOrderDispatcher deskDispatcher;
    private final FixAcceptor fixAcceptor;
    private final FixDispatcher fixDispatcher;
    private final GatewayReader reader;
    private final UnconfirmedRequests pendingRequests = new UnconfirmedRequests();
    private final GatewayCounters counters = new GatewayCounters();
    private final RequestDeduplicator deduplicator = new RequestDeduplicator(this::getEventPosition);

    private final OrderFilledDecoder filled = new OrderFilledDecoder();
    private final OrderAdmittedDecoder admitted = new OrderAdmittedDecoder();
    private final LotsReservedDecoder reserved = new LotsReservedDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();
    private final OrderAmendedDecoder amended = new OrderAmendedDecoder();
    private final AllocationDecoder allocation = new AllocationDecoder();

    private final AdmissionVerdictDecoder verdict = new AdmissionVerdictDecoder();

    private long nowNs;
    private long wallTimeUs;

    public Gateway(
            int index,
            GroupLayout layout,
            Exchange exchange,
            OpeningAllocation opening,
            AllocationPolicy policy,
            Outbox outbox,
            GatewayListener listener) {
        this.layout = layout;
        writer = new MessageWriter(outbox);
        settings = new ExchangeSettings(exchange.referenceData());
        holder = new Holder(index, layout, opening, policy, outbox, this::onClaimResolved);
        leases = new HeldLeases(layout, outbox, writer);
        accounts = new AccountStates(index, layout, settings, holder);
        int expectedSliceCount = Math.max(
                BASE_RESERVED_SLICE_COUNT,
                RESERVED_SLICES_PER_ACCOUNT * accounts.getAccounts().size());
        holder.reserveSlices((int) Math.min(accounts.countResources(), expectedSliceCount));
        contracts = new Contracts(settings, layout);
        exposures = new EngineExposures(layout, accounts, contracts, writer);
        positions = new Positions(exchange, accounts);
        orders = new OrderTable(accounts);
        stepPermits = new UnfundedClosePermits(layout, writer);
        markProbes = new MarkProbes(layout, contracts, outbox, writer);
        var engines = new EngineChannels(layout, contracts, outbox, markProbes, this::cancelsOnDisconnect);
        pacer = new BatchScheduler(policy.stepSize(), layout.getGroupCount(), writer, outbox::isResponsive);
        relayedCancels = new RelayedCancels(index, layout, accounts, contracts, orders, pacer, outbox);
        oversizedOrders = new OversizedOrders(contracts, orders, engines, relayedCancels, pacer, writer);
        margins = new SampledMargins(contracts, engines, exchange.referenceData());
        proofs = new FundingProofs(leases, margins, positions);
        var confirmed = new ConfirmedPositions(layout, accounts, positions, exchange.referenceData(), outbox);
        reserveNeeds = new ReserveNeeds(holder, contracts, margins, confirmed, positions, orders);
        closeCancels =
                new CloseCancels(contracts, orders, holder, reserveNeeds, proofs, pacer, engines, relayedCancels);
        var exits = new SpreadExits(settings, contracts, positions, stepPermits);
        reserves = new CloseReserves(accounts, holder, margins, confirmed, reserveNeeds, exits);
        reserveClaims = new ReserveClaims(layout, holder, reserves, closeCancels, writer);
        lossHolds = new LossHolds(accounts, contracts, orders, reserves);
        reserveChanges = new ReserveChanges(
                accounts, positions, orders, holder, margins, confirmed, reserves, reserveClaims, lossHolds);
        exemptCloses = new ExemptCloses(accounts, contracts, reserves);
        reserveReviews = new ReserveReviews(
                accounts, margins, reserves, reserveClaims, closeCancels, exemptCloses, lossHolds, writer);
        credit = new CreditCheck(holder, accounts.getLimitSlices(), leases, proofs, counters);
        funding = new OrderFunding(contracts, proofs, credit, reserves);
        fixAcceptor = new FixAcceptor(index, new FixLookup(), listener::getFixConnection);
        var events = new EventWriter(contracts, counters, listener, fixAcceptor);

        lifecycle = new OrderLifecycle(
                accounts,
                contracts,
                positions,
                orders,
                pendingRequests,
                holder,
                reserves,
                exemptCloses,
                engines,
                events);
        var admission = new Admission(
                contracts, positions, orders, pendingRequests, credit, funding, engines, lifecycle, events);
        parkedRequests = new ParkedRequests(admission, credit, orders);
        // The closes of an unfunded reserve can trade, so its claim gets no more time.
        holder.setDeadlineExtender(claimId -> claimId < ReserveClaims.FIRST_CLAIM_ID
                ? parkedRequests.extendDeadline(accounts.getAccount(Math.toIntExact(claimId)))
                : 0);
        shortfalls = new Shortfalls(accounts, contracts, orders, lifecycle, reserves, reserveClaims, pacer);
        massCancelConfirmations = new MassCancelConfirmations(layout, writer, (clientId, requestId) -> {
            if (clientId < 0) {
                fixAcceptor.onMassCancelConfirmed(clientId, requestId);
            } else {
                deduplicator.recordResult(clientId, requestId, Reason.NONE);
                listener.onRequestResult(clientId, requestId, Reason.NONE);
            }
        });
        cancelScan = new CancelScan(
                settings,
                contracts,
                orders,
                lifecycle,
                engines,
                massCancelConfirmations,
                shortfalls,
                closeCancels,
                exemptCloses,
                pacer);
        cancellations = new Cancellations(cancelScan, orders, pendingRequests, parkedRequests, lifecycle, events);
        massCancels = new MassCancels(
                settings,
                accounts,
                contracts,
                orders,
                lifecycle,
                parkedRequests,
                engines,
                cancelScan,
                massCancelConfirmations,
                pacer);
        cancelOnDisconnect = new CancelOnDisconnect(orders, cancellations);
        var missPredictor = new MissPredictor(accounts, contracts, positions, credit, leases, holder);
        forwarder = new RequestForwarder(index, deduplicator, contracts, orders, holder, missPredictor);
        earlyRemovals = new EarlyRemovals(orders, lifecycle);
        expiredPositions = new PositionExpiries(settings, accounts, positions, orders, reserves, events);
        shedder = new LoadShedder(index, layout, contracts, admission);
        prefetcher =
                new Prefetcher(new StateLoader(accounts, contracts, positions, confirmed, margins, orders), shedder);
        dispatcher = new RequestDispatcher(
                deduplicator, prefetcher, accounts, shedder, parkedRequests, cancellations, massCancels, listener);
        deskDispatcher = new DeskOrderDispatcher(accounts, contracts, engines, parkedRequests);
        fixDispatcher = new FixDispatcher(fixAcceptor, dispatcher, massCancels, cancelOnDisconnect);
        reader = new GatewayReader(
                settings, accounts, contracts, positions, orders, holder, credit, parkedRequests, counters);
    }

    public GatewayReader getView() {
        return reader;
    }

    /** Returns the gateway's slices, for reads only. */
    public Holder getHolder() {
        return holder;
    }

    public ReferenceData getReferenceData() {
        return settings.getReferenceData();
    }

    /** Returns the frozen cents of the current epoch that the member's accounts hold for their closes, and no single order does. */
    public long getCloseReserves(int member) {
        GatewayMember state = accounts.findMember(member);
        return state == null
                ? 0
                : state.accounts.stream()
                        .mapToLong(account -> account.closeReserve)
                        .sum();
    }

    /** Returns the part of the close reserves of the member's accounts that its shard withholds, in cents. */
    public long getWithheldCredit(int member) {
        GatewayMember state = accounts.findMember(member);
        return state == null ? 0 : state.withheldCredit;
    }

    /** Returns the close reserve of {@code account} with its withheld credit, in cents. */
    public long getCloseReserve(int account) {
        return accounts.getAccount(account).getReserve();
    }

    public boolean hasUnconfirmedFills(int account) {
        return accounts.getAccount(account).hasUnconfirmedLots;
    }

    /** Returns the lot margins by which close reserves are computed, for reads only. */
    public MarginRanges getReserveMargins() {
        return margins.getRanges();
    }

    /** Returns how often this replica has passed over a portfolio for a close reserve. */
    public long getReserveEvaluationCount() {
        return reserveNeeds.getEvaluationCount();
    }

    public boolean isExemptFromCloseFunding(int member) {
        GatewayMember state = accounts.findMember(member);
        return state != null && reserves.getExits().isExempt(state);
    }

    public int getEpoch() {
        return holder.getEpoch();
    }

    /** Returns whether the gateway held the lease of every shard in the latest entry. */
    public boolean isReady() {
        return leases.areAllHeld();
    }

    /** Returns whether the gateway has rejected the excess of {@code member} within the last 10 s of log time. */
    public boolean hasShedRecently(int member) {
        return shedder.hasShedRecently(member);
    }

    /** Returns the wall time of the latest entry. */
    public long getWallTimeUs() {
        return wallTimeUs;
    }

    /** Returns the position of the next account event. */
    public long getEventPosition() {
        return counters.eventCount;
    }

    /** Returns the id of the client's first request that is not applied yet. */
    public long getNextRequestId(long clientId) {
        return deduplicator.getNextRequestId(clientId);
    }

    public boolean hasFixSessions() {
        return fixAcceptor.hasSessions();
    }

    /** Returns 0 unless a client of {@code member} was evicted at or after {@code eventPosition}. */
    public long getClientEvictionCount(int member, long eventPosition) {
        return deduplicator.hasEvictedSince(member, eventPosition) ? deduplicator.getEvictionCount() : 0;
    }

    /** Returns whether {@code clientId} is unused or belongs to {@code userId}. */
    public boolean canUseClientId(long clientId, int userId) {
        return deduplicator.canUseClientId(clientId, userId);
    }

    /** Returns the recent result of an applied request that has no account event, or null. */
    public @Nullable Reason findResult(long clientId, long requestId) {
        return deduplicator.findResult(clientId, requestId);
    }

    @Override
    public void beginEntry(long logTimeNs, long wallTimeUs) {
        this.nowNs = logTimeNs;
        this.wallTimeUs = wallTimeUs;
        holder.beginEntry(logTimeNs);
        leases.beginEntry(logTimeNs, wallTimeUs);
        markProbes.beginEntry(logTimeNs);
        parkedRequests.beginEntry(logTimeNs);
        massCancels.beginEntry(logTimeNs);
        margins.beginEntry(logTimeNs);
        reserves.beginEntry(logTimeNs);
        reserveClaims.beginEntry(logTimeNs);
        funding.beginEntry(logTimeNs);
        reserveReviews.beginEntry(logTimeNs);
        pacer.beginEntry(logTimeNs);
        shedder.beginEntry(logTimeNs);
        fixAcceptor.beginEntry(logTimeNs, wallTimeUs);
        reserveChanges.adoptUpgradedReserves();
    }

    @Override
    public void limitOmittedTime(long maxOmittedNs) {
        leases.limitOmittedTime(maxOmittedNs);
        markProbes.probes.limitOmittedTime(maxOmittedNs);
        fixAcceptor.limitOmittedTime(maxOmittedNs);
    }

    @Override
    public void onLeaderChange() {
        leases.onLeaderChange();
        markProbes.probes.onLeaderChange();
        margins.onLeaderChange();
        shedder.onLeaderChange();
        forwarder.onLeaderChange();
        cancelOnDisconnect.onLeaderChange(nowNs);
        deduplicator.endSessions();
        fixAcceptor.onLeaderChange();
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case RequestBatchDecoder.TEMPLATE_ID -> dispatcher.dispatchBatch(buffer, offset, length);
            case OrderCapacityDecoder.TEMPLATE_ID -> {
                OrderCapacityDecoder capacity = wrapDecoder(new OrderCapacityDecoder(), buffer, offset);
                orders.setCapacity(capacity.maxOrderCount());
                fixAcceptor.setRetention(capacity.fixIdPercent(), capacity.fixFillPercent());
            }
            case AdmissionVerdictDecoder.TEMPLATE_ID -> shedder.onVerdict(wrapDecoder(verdict, buffer, offset));
            case FixInputDecoder.TEMPLATE_ID -> {
                fixAcceptor.onInput(buffer, offset);
                fixDispatcher.dispatchActions();
            }
            case FixDisconnectDecoder.TEMPLATE_ID -> {
                fixAcceptor.onDisconnect(
                        wrapDecoder(new FixDisconnectDecoder(), buffer, offset).connectionId());
                fixDispatcher.dispatchActions();
            }
            case ClientConnectedDecoder.TEMPLATE_ID ->
                onClientConnected(wrapDecoder(new ClientConnectedDecoder(), buffer, offset));
            case ClientDisconnectedDecoder.TEMPLATE_ID ->
                onClientDisconnected(wrapDecoder(new ClientDisconnectedDecoder(), buffer, offset));
            default -> throw Invariant.createViolation("a gateway cannot handle command template " + templateId);
        }
    }

    @Override
    public void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        prefetcher.beforeInput();
        switch (Messages.getTemplateId(buffer, offset)) {
            case OrderRemovedDecoder.TEMPLATE_ID ->
                earlyRemovals.onRemoved(wrapDecoder(removed, buffer, offset), nowNs);
            case OrderAmendedDecoder.TEMPLATE_ID -> lifecycle.onAmended(wrapDecoder(amended, buffer, offset));
            case OrderAdmittedDecoder.TEMPLATE_ID -> lifecycle.onAdmitted(wrapDecoder(admitted, buffer, offset));
            case LotsReservedDecoder.TEMPLATE_ID -> lifecycle.onLotsReserved(wrapDecoder(reserved, buffer, offset));
            case OrderFilledDecoder.TEMPLATE_ID -> lifecycle.onFilled(wrapDecoder(filled, buffer, offset));
            case PriceSetDecoder.TEMPLATE_ID -> {
                contracts.onPriceSet(buffer, offset);
                reserveReviews.onMarksChanged();
            }

            case AllocationDecoder.TEMPLATE_ID -> {
                holder.onMessage(buffer, offset);
                reserveChanges.onAllocation(wrapDecoder(allocation, buffer, offset));
            }
            case DenialDecoder.TEMPLATE_ID -> holder.onMessage(buffer, offset);
            default -> onControlMessage(sourceGroup, buffer, offset);
        }
    }

    @Override
    public void forwardCommand(DirectBuffer buffer, int offset, int length, MessageSink peers) {
        forwarder.forwardRequests(buffer, offset, length, peers);
    }

    @Override
    public void previewInput(InputCursor input) {
        prefetcher.setInput(input);
    }

    @Override
    public void endEntry() {
        leases.sendRenewals(holder.getEpoch());
        markProbes.sendProbes();
        earlyRemovals.endEntry(nowNs);
        expiredPositions.endEntry();
        fixAcceptor.endEntry();
        fixDispatcher.dispatchActions();
        cancelOnDisconnect.endEntry(nowNs);
        oversizedOrders.endEntry(nowNs);
        relayedCancels.endEntry(nowNs);
        cancelScan.endEntry();
        massCancelConfirmations.sendProbes();
        reserves.resizeScheduledReserves();
        reserveReviews.runPassStep();
        if (lifecycle.pollDecidedConversion()) {
            parkedRequests.retryLeaseWaits();
        }
        parkedRequests.endEntry();
        reserves.getExits().returnUnusedPermits();
        holder.endEntry();
        reserveReviews.sendDueAcks();
    }

    @Override
    public long getNextDeadlineNs() {
        long creditDeadlineNs = Math.min(holder.getNextDeadlineNs(), parkedRequests.getNextDeadlineNs());
        long sessionDeadlineNs = Math.min(cancelOnDisconnect.getNextDeadlineNs(), fixAcceptor.getNextDeadlineNs());
        long controlDeadlineNs = Math.min(
                Math.min(leases.getNextDeadlineNs(), markProbes.probes.getNextDeadlineNs()),
                earlyRemovals.getNextDeadlineNs());
        controlDeadlineNs = Math.min(
                controlDeadlineNs, Math.min(relayedCancels.getNextDeadlineNs(), oversizedOrders.getNextDeadlineNs()));
        long reserveDeadlineNs = Math.min(reserves.getNextDeadlineNs(), reserveReviews.getNextDeadlineNs());
        long scanDeadlineNs = Math.min(cancelScan.getNextDeadlineNs(), reserveDeadlineNs);
        return Math.min(Math.min(controlDeadlineNs, scanDeadlineNs), Math.min(creditDeadlineNs, sessionDeadlineNs));
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeByte(Snapshots.STATE_VERSION);
        settings.writeSnapshot(output);
        holder.writeSnapshot(output);
        deduplicator.writeSnapshot(output);
        dispatcher.getRetractedOrders().writeSnapshot(output);
        counters.writeSnapshot(output);
        leases.writeSnapshot(output);
        markProbes.writeSnapshot(output);
        credit.writeSnapshot(output);
        contracts.writeSnapshot(output);
        accounts.writeSnapshot(output);
        orders.writeSnapshot(output);
        exposures.writeSnapshot(output);
        positions.writeSnapshot(output);
        pendingRequests.writeSnapshot(output, orders);
        parkedRequests.writeSnapshot(output);
        margins.writeSnapshot(output);
        reserves.writeSnapshot(output);
        closeCancels.writeSnapshot(output);
        reserveReviews.writeSnapshot(output);
        reserveChanges.writeSnapshot(output);
        proofs.writeSnapshot(output);
        cancelOnDisconnect.writeSnapshot(output);
        fixAcceptor.writeSnapshot(output);
        cancelScan.writeSnapshot(output);
        massCancelConfirmations.writeSnapshot(output);
        earlyRemovals.writeSnapshot(output);
        expiredPositions.writeSnapshot(output);
        shedder.writeSnapshot(output);
        relayedCancels.writeSnapshot(output);
        oversizedOrders.writeSnapshot(output);
        accounts.writePreviousDayOrderIds(output);
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "gateway snapshot", Snapshots.STATE_VERSION);
        settings.readSnapshot(input);
        holder.readSnapshot(input);
        deduplicator.readSnapshot(input);
        dispatcher.getRetractedOrders().readSnapshot(input);
        counters.readSnapshot(input);
        leases.readSnapshot(input);
        markProbes.readSnapshot(input);
        credit.readSnapshot(input);
        contracts.readSnapshot(input);
        accounts.readSnapshot(input);
        orders.readSnapshot(input);
        exposures.readSnapshot(input, orders);
        positions.readSnapshot(input, orders);
        pendingRequests.readSnapshot(input, orders);
        parkedRequests.readSnapshot(input, accounts);
        margins.readSnapshot(input, getReferenceData());
        reserves.readSnapshot(input);
        exemptCloses.restoreCounts(orders);
        closeCancels.readSnapshot(input, accounts);
        reserveReviews.readSnapshot(input);
        reserveChanges.readSnapshot(input);
        proofs.readSnapshot(input);
        cancelOnDisconnect.readSnapshot(input);
        fixAcceptor.readSnapshot(input);
        cancelScan.readSnapshot(input);
        massCancelConfirmations.readSnapshot(input);
        earlyRemovals.readSnapshot(input);
        expiredPositions.readSnapshot(input);
        shedder.readSnapshot(input);
        relayedCancels.readSnapshot(input);
        oversizedOrders.readSnapshot(input);
        accounts.readPreviousDayOrderIds(input);
    }

    private boolean cancelsOnDisconnect(long clientId) {
        return cancelOnDisconnect.isEnabled(clientId);
    }

    /** The engine cancels the orders that precede the acknowledgement, which leaves those that still wait here. */
    private void onCancelNotice(int engineGroup, CancelNoticeDecoder notice) {
        int member = notice.member();
        int selectedAccount = notice.account();
        parkedRequests.rejectMatchingRequests(
                (account, request) -> !request.isReplace
                        && account.member.index == member
                        && (selectedAccount == CancelNoticeDecoder.accountNullValue()
                                || account.index == selectedAccount),
                Reason.CANCEL_REQUESTED);
        writer.send(
                engineGroup,
                writer.begin(new CancelNoticeAckEncoder()).member(member).account(selectedAccount));
    }

    private void onClientConnected(ClientConnectedDecoder command) {
        if (deduplicator.claimClientId(command.clientId(), command.member())) {
            cancelOnDisconnect.onConnected(
                    command.clientId(),
                    /* mayHaveOrders= */ getNextRequestId(command.clientId()) != command.clientId());
        }
    }

    private void onClientDisconnected(ClientDisconnectedDecoder command) {
        if (canUseClientId(command.clientId(), command.member())) {
            cancelOnDisconnect.onDisconnected(command.clientId());
            deduplicator.setHasSession(command.clientId(), command.hasSession() == Flag.TRUE);
        }
    }

    private void onClaimResolved(long claimId, ClaimResult result) {
        if (claimId < ReserveClaims.FIRST_CLAIM_ID) {
            parkedRequests.onClaimResolved(accounts.getAccount(Math.toIntExact(claimId)), result);
        } else {
            AccountState account = accounts.getAccount(Math.toIntExact(claimId - ReserveClaims.FIRST_CLAIM_ID));
            reserveClaims.onClaimResolved(account, result);
        }
    }

    private void onControlMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case LeaseGrantDecoder.TEMPLATE_ID -> {
                LeaseGrantDecoder grant = wrapDecoder(new LeaseGrantDecoder(), buffer, offset);
                leases.onGrant(layout.getIndexInRole(sourceGroup), grant.requestTimeNs());
                holder.recordLedgerRoundTrip(grant.requestTimeNs());
                parkedRequests.retryLeaseWaits();
            }
            case LeaseSuspensionDecoder.TEMPLATE_ID -> {
                leases.onSuspension(
                        layout.getIndexInRole(sourceGroup), wrapDecoder(new LeaseSuspensionDecoder(), buffer, offset));
                parkedRequests.retryLeaseWaits();
            }
            case RetractOrdersDecoder.TEMPLATE_ID -> {
                RetractOrdersDecoder retraction = wrapDecoder(new RetractOrdersDecoder(), buffer, offset);
                dispatcher
                        .getRetractedOrders()
                        .addRetraction(
                                retraction.member(),
                                retraction.clientId(),
                                retraction.account(),
                                retraction.endRequestId());
            }
            case DeskOrderDecoder.TEMPLATE_ID ->
                deskDispatcher.dispatchOrder(sourceGroup, wrapDecoder(new DeskOrderDecoder(), buffer, offset));
            case CorrectionEndDecoder.TEMPLATE_ID ->
                ExchangeSettings.acknowledgeChange(
                        layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD),
                        wrapDecoder(new CorrectionEndDecoder(), buffer, offset).changeNumber(),
                        writer);
            case CancelNoticeDecoder.TEMPLATE_ID ->
                onCancelNotice(sourceGroup, wrapDecoder(new CancelNoticeDecoder(), buffer, offset));
            case StepPermitResponseDecoder.TEMPLATE_ID -> {
                stepPermits.onResponse(wrapDecoder(new StepPermitResponseDecoder(), buffer, offset));
                parkedRequests.retryLeaseWaits();
            }
            case StepPermitReturnDecoder.TEMPLATE_ID ->
                stepPermits.onReturned(wrapDecoder(new StepPermitReturnDecoder(), buffer, offset)
                        .member());
            case MarginTermsAckDecoder.TEMPLATE_ID -> {
                long changeNumber =
                        wrapDecoder(new MarginTermsAckDecoder(), buffer, offset).changeNumber();
                writer.send(
                        sourceGroup, writer.begin(new MarginTermsAckEncoder()).changeNumber(changeNumber));
            }
            case StepProbeDecoder.TEMPLATE_ID -> BatchScheduler.respondToProbe(sourceGroup, writer);
            case RemovalAckDecoder.TEMPLATE_ID -> massCancelConfirmations.onAcknowledgement(sourceGroup);
            case ExposureQueryDecoder.TEMPLATE_ID ->
                exposures.onQuery(sourceGroup, wrapDecoder(new ExposureQueryDecoder(), buffer, offset));
            case PollAgesDecoder.TEMPLATE_ID -> {
                markProbes.onResponse(sourceGroup, buffer, offset);
                margins.onProbeResponse();
                parkedRequests.retryLeaseWaits();
            }
            case StepAckDecoder.TEMPLATE_ID -> pacer.onAcknowledgement(sourceGroup);
            case PeerProbeDecoder.TEMPLATE_ID -> leases.onPeerProbe(sourceGroup, buffer, offset);
            case EpochFencedDecoder.TEMPLATE_ID -> onEpochFenced(wrapDecoder(new EpochFencedDecoder(), buffer, offset));
            case MarginCallStatusDecoder.TEMPLATE_ID -> {
                MarginCallStatusDecoder status = wrapDecoder(new MarginCallStatusDecoder(), buffer, offset);
                credit.setMarginCall(status.member(), status.inMarginCall() == Flag.TRUE);
            }
            case FundingStatusDecoder.TEMPLATE_ID -> {
                proofs.onStatus(wrapDecoder(new FundingStatusDecoder(), buffer, offset));
                reserveReviews.onFundingStatus();
            }
            case RelayedCancelDecoder.TEMPLATE_ID -> {
                RelayedCancelDecoder cancel = wrapDecoder(new RelayedCancelDecoder(), buffer, offset);
                // Release 0.4.0 numbered its own.
                if (cancel.changeNumber() == 0) {
                    relayedCancels.onConfirmed(cancel);
                }
            }
            case CloseSuspensionDecoder.TEMPLATE_ID -> {
                // Only release 0.4.0 sends it. The shard now collects the margin on which such closes rely.
            }
            case ReserveGrantDecoder.TEMPLATE_ID ->
                reserveChanges.onGrant(wrapDecoder(new ReserveGrantDecoder(), buffer, offset));
            case ReduceFrozenDecoder.TEMPLATE_ID -> {
                ReduceFrozenDecoder target = wrapDecoder(new ReduceFrozenDecoder(), buffer, offset);
                shortfalls.reduceFrozen(target.member(), target.maxFrozen(), holder.getEpoch());
            }
            case ReduceFrozenAfterFillsDecoder.TEMPLATE_ID ->
                shortfalls.reduceFrozen(
                        wrapDecoder(new ReduceFrozenAfterFillsDecoder(), buffer, offset), holder.getEpoch());
            case ReserveReleaseRequestDecoder.TEMPLATE_ID ->
                shortfalls.releaseOutdatedReserves(wrapDecoder(new ReserveReleaseRequestDecoder(), buffer, offset)
                        .member());
            case CorrectionNoticeDecoder.TEMPLATE_ID -> {
                CorrectionNoticeDecoder notice = wrapDecoder(new CorrectionNoticeDecoder(), buffer, offset);
                counters.correctionDelayUs = wallTimeUs - notice.markWallTimeUs();
            }
            default -> onOperatorChange(sourceGroup, buffer, offset);
        }
    }

    /** The engines cancel the orders of the fenced epoch, and the holder drops what those release. */
    private void onEpochFenced(EpochFencedDecoder fence) {
        if (fence.epoch() >= holder.getEpoch()) {
            leases.startEpoch();
            shortfalls.startEpoch();
            reserveChanges.advanceEpoch(fence.epoch() + 1);
        }
    }

    private void onOperatorChange(int sourceGroup, DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case ReferenceChangeDecoder.TEMPLATE_ID -> applyReferenceChange(buffer, offset);
            case KillSwitchDecoder.TEMPLATE_ID -> {
                OrderSelection selection = settings.applyKillSwitch(buffer, offset);
                accounts.applySettings();
                if (selection != null) {
                    massCancels.cancelBlockedOrders(selection);
                }
            }
            case MemberTokenDecoder.TEMPLATE_ID,
                    TokenStatusDecoder.TEMPLATE_ID,
                    UserUpdateDecoder.TEMPLATE_ID,
                    UserRemovalDecoder.TEMPLATE_ID,
                    UsersImportedDecoder.TEMPLATE_ID -> onUserChanged(settings.applyUserMessage(buffer, offset));
            case CloseExemptionDecoder.TEMPLATE_ID -> {
                CloseExemptionDecoder exemption = wrapDecoder(new CloseExemptionDecoder(), buffer, offset);
                reserves.getExits().setExempt(exemption.member(), exemption.exempt() == Flag.TRUE);
                GatewayMember member = accounts.findMember(exemption.member());
                if (member != null && exemption.exempt() != Flag.TRUE) {
                    reserveReviews.reviewMember(member);
                    if (exemptCloses.awaitsReview(member)) {
                        cancelScan.addPass();
                    }
                }
            }
            case OperatorMarkDecoder.TEMPLATE_ID, PriceBoundDecoder.TEMPLATE_ID -> {
                margins.onOperatorMark(buffer, offset);
                reviewStaleReserves();
            }
            case CloseDayDecoder.TEMPLATE_ID -> closeDay(wrapDecoder(new CloseDayDecoder(), buffer, offset));
            case ChangeEndDecoder.TEMPLATE_ID -> {
                long changeNumber =
                        wrapDecoder(new ChangeEndDecoder(), buffer, offset).changeNumber();
                if (!oversizedOrders.tryDeferAck(sourceGroup, changeNumber)) {
                    reserveReviews.onChangeEnd(sourceGroup, changeNumber);
                }
            }
            default ->
                Invariant.check(
                        RetiredMessages.isRetired(templateId), "a gateway knows the message template", templateId);
        }
    }

    private void applyReferenceChange(DirectBuffer buffer, int offset) {
        ReferenceData previous = getReferenceData();
        margins.sampleMarks();
        List<ReferenceUpdate> updates = settings.applyReferenceChange(buffer, offset);
        contracts.applySettings();
        oversizedOrders.onUpdates(updates, getReferenceData());
        accounts.applySettings();
        reserveChanges.applyTerms(getReferenceData());
        if (getReferenceData().getHedgeVersion() > previous.getHedgeVersion()) {
            ExchangeSettings.announceSpreadCount(getReferenceData(), layout, writer);
        }
        // Precedes the claims of the review, which may need the margin that the shards withhold until then.
        if (updates.stream().anyMatch(ReferenceUpdate::setsMarginTerms)) {
            margins.onMarginTermsChange();
            lossHolds.onMarginTermsChange(previous);
            ExchangeSettings.acknowledgeMarginTerms(
                    ExchangeSettings.decodeChangeNumber(buffer, offset), layout, writer);
        }
        if (updates.stream().anyMatch(Gateway::changesMargin)) {
            reserveReviews.reviewAccounts(accounts.getAccounts());
        } else if (updates.stream().anyMatch(ReferenceUpdate.SetPriceLimits.class::isInstance)) {
            reviewStaleReserves();
        }
    }

    /** Follows wider price bounds, which a reserve covers for each stale mark. */
    private void reviewStaleReserves() {
        if (margins.getStaleCount() > 0) {
            reserveReviews.reviewAccounts(accounts.getAccounts());
        }
    }

    private static boolean changesMargin(ReferenceUpdate update) {
        return update instanceof ReferenceUpdate.AddSpread
                || update instanceof ReferenceUpdate.HedgeUpdate
                || update.setsMarginTerms();
    }

    /** No request that {@code previous} sent with its former token or rights may pass later, since the change may be reported as complete. */
    private void onUserChanged(@Nullable User previous) {
        if (previous != null && Permission.TRADE.isGrantedTo(previous)) {
            leases.restartConfirmation();
            parkedRequests.rejectMatchingRequests(
                    (account, request) ->
                            account.member.index == previous.getMemberIndex() && previous.hasAccount(account.index),
                    Reason.CREDIT_UNAVAILABLE);
        }
    }

    /** Each engine expires the orders that precede {@code DayClosed} in its channel. */
    private void closeDay(CloseDayDecoder message) {
        // A gateway without its leases may get the message late, behind requests of the next day.
        Reason reason = leases.areAllHeld() ? Reason.EXPIRED : Reason.CREDIT_UNAVAILABLE;
        parkedRequests.rejectMatchingRequests((account, request) -> true, reason);
        fixAcceptor.onDayClosed();
        margins.onDayClosed();
        earlyRemovals.onDayClosed();
        accounts.getAccounts().forEach(AccountState::allowOrderIdRestart);
        expiredPositions.removePositions();
        reserves.getExits().onDayClosed(accounts, credit::isInMarginCall);
        DayClosedEncoder dayClosed = writer.begin(new DayClosedEncoder()).tradingDay(message.tradingDay());
        for (int engine = 0; engine < layout.engineCount(); engine++) {
            writer.send(layout.getEngineGroup(engine), dayClosed);
        }
    }

    private final class FixLookup implements GatewayLookup {
        @Override
        public ReferenceData getReferenceData() {
            return settings.getReferenceData();
        }

        @Override
        public UserStore getUsers() {
            return settings.getUsers();
        }

        @Override
        public @Nullable OrderState findOrder(int account, long orderId) {
            return orders.findOrder(account, orderId);
        }
    }
}
