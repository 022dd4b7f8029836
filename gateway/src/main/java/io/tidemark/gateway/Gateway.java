package io.tidemark.gateway;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.check.NewOrderCheck;
import io.tidemark.gateway.check.OrderFunding;
import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.check.ReplaceCheck;
import io.tidemark.gateway.credit.MissPredictor;
import io.tidemark.gateway.credit.RequestForwarder;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.move.MoveNotices;
import io.tidemark.gateway.move.MovingAccounts;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.prefetch.Prefetcher;
import io.tidemark.gateway.prefetch.StateLoader;
import io.tidemark.gateway.query.AccountUsageReader;
import io.tidemark.gateway.query.GatewayReader;
import io.tidemark.gateway.query.OrderPreviews;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.warning.GatewayWarnings;
import io.tidemark.margin.MarginRanges;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.DenialDecoder;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import io.tidemark.protocol.wire.OrderAdmittedDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.limits.AccountLimitStore;
import io.tidemark.reference.limits.OrderProtections;
import io.tidemark.replication.CommandForwarder;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.InputCursor;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one gateway: the home of its accounts' orders, positions and event sequences. It checks each
 * order against slices that it alone owns, so an order that they cover is accepted in the entry that carries it. One that lacks
 * lots of a position limit is decided by its engine.
 *
 * <p>{@link RequestDispatcher} decodes a request. {@link NewOrderCheck} or {@link ReplaceCheck} validates it and computes its {@link
 * Requirement}, which {@link OrderFunding} acquires. {@link OrderLifecycle} applies it, and emits its events. A request that has to wait
 * leaves that path for {@link ParkedRequests}, and only such a request allocates.
 */
public final class Gateway implements StateMachine, CommandForwarder {
    private final CoreComponents core;
    private final CloseComponents closes;
    private final PathComponents path;
    private final CancelComponents cancels;
    private final Prefetcher prefetcher;
    private final RequestDispatcher dispatcher;
    private final FixDispatcher fixDispatcher;
    private final SessionCommands sessionCommands;
    private final ClaimPoller claimPoller;
    private final ControlMessages controlMessages;
    private final RequestForwarder forwarder;
    private final MovingAccounts moves;
    private final GatewayReader reader;
    private final GatewaySnapshot snapshot;

    private final OrderFilledDecoder filled = new OrderFilledDecoder();
    private final OrderAdmittedDecoder admitted = new OrderAdmittedDecoder();
    private final LotsReservedDecoder reserved = new LotsReservedDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();
    private final OrderAmendedDecoder amended = new OrderAmendedDecoder();
    private final AllocationDecoder allocation = new AllocationDecoder();

    public Gateway(
            int index,
            GroupLayout layout,
            Exchange exchange,
            OpeningAllocation opening,
            AllocationPolicy policy,
            Outbox outbox,
            GatewayListener listener) {
        core = new CoreComponents(index, layout, exchange, opening, policy, outbox);
        closes = new CloseComponents(core, outbox);
        path = new PathComponents(index, core, closes, listener);
        cancels = new CancelComponents(core, closes, path, listener);
        var loader = new StateLoader(
                core.accounts, core.contracts, core.positions, closes.confirmed, core.margins, core.orders);
        prefetcher = new Prefetcher(loader, path.shedder);
        dispatcher = new RequestDispatcher(core, path, cancels, prefetcher, listener);
        fixDispatcher =
                new FixDispatcher(path.fixAcceptor, dispatcher, cancels.massCancels, cancels.cancelOnDisconnect);

        claimPoller = new ClaimPoller(core.holder, core.accounts, path.parkedRequests, closes.claims);
        var deskDispatcher = new DeskOrderDispatcher(
                core.settings, core.accounts, core.contracts, core.engines, path.parkedRequests);
        moves = new MovingAccounts(
                index,
                layout,
                core.settings,
                core.accounts,
                core.positions,
                path.expiredPositions,
                closes.changes,
                cancels.massCancels,
                path.fixAcceptor,
                new MoveNotices(core.counters, listener),
                core.writer);
        sessionCommands = new SessionCommands(core, path, cancels, fixDispatcher, moves);
        var operatorChanges = new OperatorChanges(core, closes, path, cancels, moves);
        controlMessages =
                new ControlMessages(core, closes, path, cancels, claimPoller, deskDispatcher, operatorChanges);
        var missPredictor =
                new MissPredictor(core.accounts, core.contracts, core.positions, core.credit, core.leases, core.holder);
        forwarder =
                new RequestForwarder(index, core.deduplicator, core.contracts, core.orders, core.holder, missPredictor);
        var usageReader = new AccountUsageReader(core.settings, core.accounts, core.warnings.uses, core.warnings.board);
        reader = new GatewayReader(
                core.settings,
                core.accounts,
                core.contracts,
                core.positions,
                core.orders,
                core.holder,
                core.credit,
                path.parkedRequests,
                core.counters,
                usageReader,
                new OrderPreviews(
                        core.accounts,
                        core.contracts,
                        core.positions,
                        core.margins,
                        path.protections,
                        path.limits,
                        usageReader));
        snapshot = new GatewaySnapshot(core, closes, path, cancels, moves);
    }

    public GatewayReader getView() {
        return reader;
    }

    /** For reads only. */
    public GatewayWarnings getWarnings() {
        return core.warnings;
    }

    /** Returns the gateway's slices, for reads only. */
    public Holder getHolder() {
        return core.holder;
    }

    public ReferenceData getReferenceData() {
        return core.settings.getReferenceData();
    }

    /** Returns the frozen cents of the current epoch that the member's accounts hold for their closes, and no single order does. */
    public long getCloseReserves(int member) {
        GatewayMember state = core.accounts.findMember(member);
        return state == null
                ? 0
                : state.accounts.stream()
                        .mapToLong(account -> account.reserve.frozenCents)
                        .sum();
    }

    /** Returns the part of the close reserves of the member's accounts that its shard withholds, in cents. */
    public long getWithheldCredit(int member) {
        GatewayMember state = core.accounts.findMember(member);
        return state == null ? 0 : state.withheldCredit;
    }

    /** Returns the close reserve of {@code account} with its withheld credit, in cents. */
    public long getCloseReserve(int account) {
        return core.accounts.getAccount(account).reserve.getTotalCents();
    }

    public boolean hasUnconfirmedFills(int account) {
        return core.accounts.getAccount(account).reserve.hasUnconfirmedLots;
    }

    /** Returns the lot margins by which close reserves are computed, for reads only. */
    public MarginRanges getReserveMargins() {
        return core.margins.getRanges();
    }

    /** Returns how often this replica has passed over a portfolio for a close reserve. */
    public long getReserveEvaluationCount() {
        return closes.needs.getEvaluationCount();
    }

    public boolean isExemptFromCloseFunding(int member) {
        GatewayMember state = core.accounts.findMember(member);
        return state != null && closes.reserves.getExits().isExempt(state);
    }

    /** Returns the limits of this gateway's accounts, for reads only. */
    public AccountLimitStore getAccountLimits() {
        return core.settings.getAccountLimits();
    }

    /** Returns the protections, for reads only. */
    public OrderProtections getProtections() {
        return core.settings.getProtections();
    }

    public int getEpoch() {
        return core.holder.getEpoch();
    }

    /** Returns whether the gateway held the lease of every shard in the latest entry. */
    public boolean isReady() {
        return core.leases.areAllHeld();
    }

    /** Returns whether the gateway has rejected the excess of {@code member} within the last 10 s of log time. */
    public boolean hasShedRecently(int member) {
        return path.shedder.hasShedRecently(member);
    }

    /** Returns the wall time of the latest entry. */
    public long getWallTimeUs() {
        return core.clock.getWallTimeUs();
    }

    /** Returns the position of the next account event. */
    public long getEventPosition() {
        return core.counters.eventCount;
    }

    /** Returns the id of the client's first request that is not applied yet. */
    public long getNextRequestId(long clientId) {
        return core.deduplicator.getNextRequestId(clientId);
    }

    /** Returns whether {@code account} is here, has been, or is about to be. */
    public boolean knowsAccount(int account) {
        return core.accounts.findAccount(account) != null;
    }

    public boolean hasFixSessions() {
        return path.fixAcceptor.hasSessions();
    }

    /** Returns 0 unless a client of {@code member} was evicted at or after {@code eventPosition}. */
    public long getClientEvictionCount(int member, long eventPosition) {
        return core.deduplicator.hasEvictedSince(member, eventPosition) ? core.deduplicator.getEvictionCount() : 0;
    }

    /** Returns whether {@code clientId} is unused or belongs to {@code userId}. */
    public boolean canUseClientId(long clientId, int userId) {
        return core.deduplicator.canUseClientId(clientId, userId);
    }

    /** Returns the recent result of an applied request that has no account event, or null. */
    public @Nullable Reason findResult(long clientId, long requestId) {
        return core.deduplicator.findResult(clientId, requestId);
    }

    @Override
    public void beginEntry(long logTimeNs, long wallTimeUs) {
        core.clock.beginEntry(logTimeNs, wallTimeUs);
        core.holder.beginEntry(logTimeNs);
        core.leases.beginEntry(logTimeNs, wallTimeUs);
        core.markProbes.beginEntry(logTimeNs);
        path.parkedRequests.beginEntry();
        core.batches.beginEntry(logTimeNs);
        path.fixAcceptor.beginEntry(logTimeNs, wallTimeUs);
        closes.changes.adoptUpgradedReserves();
    }

    @Override
    public void limitOmittedTime(long maxOmittedNs) {
        core.leases.limitOmittedTime(maxOmittedNs);
        core.markProbes.limitOmittedTime(maxOmittedNs);
        path.fixAcceptor.limitOmittedTime(maxOmittedNs);
    }

    @Override
    public void onLeaderChange() {
        core.leases.onLeaderChange();
        core.markProbes.onLeaderChange();
        core.margins.onLeaderChange();
        path.shedder.onLeaderChange();
        forwarder.onLeaderChange();
        cancels.cancelOnDisconnect.onLeaderChange(core.clock.getNowNs());
        core.deduplicator.endSessions();
        path.fixAcceptor.onLeaderChange();
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == RequestBatchDecoder.TEMPLATE_ID) {
            dispatcher.dispatchBatch(buffer, offset, length);
        } else {
            sessionCommands.onCommand(buffer, offset);
        }
    }

    @Override
    public void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        prefetcher.beforeInput();
        switch (Messages.getTemplateId(buffer, offset)) {
            case OrderRemovedDecoder.TEMPLATE_ID ->
                path.earlyRemovals.onRemoved(wrapDecoder(removed, buffer, offset), core.clock.getNowNs());
            case OrderAmendedDecoder.TEMPLATE_ID -> path.lifecycle.onAmended(wrapDecoder(amended, buffer, offset));
            case OrderAdmittedDecoder.TEMPLATE_ID -> path.lifecycle.onAdmitted(wrapDecoder(admitted, buffer, offset));
            case LotsReservedDecoder.TEMPLATE_ID ->
                path.lifecycle.onLotsReserved(wrapDecoder(reserved, buffer, offset));
            case OrderFilledDecoder.TEMPLATE_ID -> path.lifecycle.onFilled(wrapDecoder(filled, buffer, offset));
            case PriceSetDecoder.TEMPLATE_ID -> {
                core.contracts.onPriceSet(buffer, offset);
                closes.reviews.onMarksChanged();
                core.warnings.requestReview();
            }

            case AllocationDecoder.TEMPLATE_ID -> {
                core.holder.onMessage(buffer, offset);
                claimPoller.pollResolvedClaims();
                closes.changes.onAllocation(wrapDecoder(allocation, buffer, offset));
            }
            case DenialDecoder.TEMPLATE_ID -> {
                DenialDecoder denial = wrapDecoder(new DenialDecoder(), buffer, offset);
                core.warnings.deniedUses.addUse(denial.resource(), denial.used());
                core.holder.onMessage(buffer, offset);
                claimPoller.pollResolvedClaims();
            }
            default -> controlMessages.onMessage(sourceGroup, buffer, offset);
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
        core.leases.sendRenewals(core.holder.getEpoch());
        core.markProbes.sendProbes();
        path.earlyRemovals.endEntry(core.clock.getNowNs());
        path.expiredPositions.endEntry();
        core.warnings.endEntry(core.holder.getEpoch());
        path.fixAcceptor.endEntry();
        fixDispatcher.dispatchActions();
        cancels.cancelOnDisconnect.endEntry(core.clock.getNowNs());
        cancels.oversizedOrders.endEntry(core.clock.getNowNs());
        cancels.limitCancels.endEntry();
        core.relayedCancels.endEntry(core.clock.getNowNs());
        moves.endEntry();
        cancels.scan.endEntry();
        cancels.confirmations.sendProbes();
        closes.reserves.resizeScheduledReserves();
        closes.reviews.runPassBatch();
        if (path.lifecycle.pollDecidedConversion()) {
            path.parkedRequests.retryLeaseWaits();
        }
        path.parkedRequests.endEntry();
        closes.reserves.getExits().returnUnusedPermits();
        claimPoller.endEntry();
        closes.reviews.sendDueAcks();
    }

    @Override
    public long getNextDeadlineNs() {
        long creditDeadlineNs = Math.min(core.holder.getNextDeadlineNs(), path.parkedRequests.getNextDeadlineNs());
        long sessionDeadlineNs =
                Math.min(cancels.cancelOnDisconnect.getNextDeadlineNs(), path.fixAcceptor.getNextDeadlineNs());
        long controlDeadlineNs = Math.min(
                Math.min(core.leases.getNextDeadlineNs(), core.markProbes.getNextDeadlineNs()),
                path.earlyRemovals.getNextDeadlineNs());
        controlDeadlineNs = Math.min(
                controlDeadlineNs,
                Math.min(core.relayedCancels.getNextDeadlineNs(), cancels.oversizedOrders.getNextDeadlineNs()));
        controlDeadlineNs = Math.min(controlDeadlineNs, cancels.limitCancels.getNextDeadlineNs());
        controlDeadlineNs = Math.min(controlDeadlineNs, core.warnings.getNextDeadlineNs());
        long reserveDeadlineNs = Math.min(closes.reserves.getNextDeadlineNs(), closes.reviews.getNextDeadlineNs());
        long scanDeadlineNs = Math.min(cancels.scan.getNextDeadlineNs(), reserveDeadlineNs);
        return Math.min(Math.min(controlDeadlineNs, scanDeadlineNs), Math.min(creditDeadlineNs, sessionDeadlineNs));
    }

    @Override
    public void writeSnapshot(DataOutput output) throws IOException {
        snapshot.writeSnapshot(output);
    }

    @Override
    public void readSnapshot(DataInput input) throws IOException {
        snapshot.readSnapshot(input);
    }
}
