package io.tidemark.gateway;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.gateway.credit.ClientSet;
import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.credit.EngineExposures;
import io.tidemark.gateway.credit.FundingProofs;
import io.tidemark.gateway.credit.HeldLeases;
import io.tidemark.gateway.credit.MarkProbes;
import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.order.AccountUsage;
import io.tidemark.gateway.order.CloseRises;
import io.tidemark.gateway.order.RelayedCancels;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayCounters;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.gateway.warning.AccountUses;
import io.tidemark.gateway.warning.GatewayWarnings;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.request.RequestDeduplicator;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.channel.Outbox;

/** The gateway's tables, its credit and its channels, on which all other components build. */
final class CoreComponents {
    // A slice takes 150 bytes. A gateway at full size uses a third of the base count in 25 s of peak traffic.
    private static final int BASE_PREALLOCATED_SLICE_COUNT = 1 << 15;
    private static final int PREALLOCATED_SLICES_PER_ACCOUNT = 3;

    final GroupLayout layout;
    final LogClock clock;
    final MessageWriter writer;
    final ExchangeSettings settings;
    final Holder holder;
    final HeldLeases leases;
    final AccountStates accounts;
    final Contracts contracts;
    final EngineExposures exposures;
    final Positions positions;
    final AccountUsage usage;
    final CloseRises closeRises;
    final OrderTable orders;
    final UnconfirmedRequests pendingRequests;
    final GatewayCounters counters;
    final RequestDeduplicator deduplicator;
    final ClientSet enabledClients;
    final MarkProbes markProbes;
    final EngineChannels engines;
    final BatchScheduler batches;
    final RelayedCancels relayedCancels;
    final SampledMargins margins;
    final FundingProofs proofs;
    final CreditCheck credit;
    final GatewayWarnings warnings;

    CoreComponents(
            int index,
            GroupLayout layout,
            Exchange exchange,
            OpeningAllocation opening,
            AllocationPolicy policy,
            Outbox outbox) {
        this.layout = layout;
        clock = new LogClock();
        writer = new MessageWriter(outbox);
        settings = new ExchangeSettings(exchange.referenceData());
        holder = new Holder(index, layout, opening, policy, outbox, /* listener= */ null);
        leases = new HeldLeases(layout, outbox, writer);
        accounts = new AccountStates(index, layout, settings, holder);
        int expectedSliceCount = Math.max(
                BASE_PREALLOCATED_SLICE_COUNT,
                PREALLOCATED_SLICES_PER_ACCOUNT * accounts.getAccounts().size());
        holder.preallocateSlices((int) Math.min(accounts.countResources(), expectedSliceCount));
        contracts = new Contracts(settings, layout);
        exposures = new EngineExposures(layout, accounts, contracts, writer);
        positions = new Positions(exchange, accounts);
        usage = new AccountUsage(contracts, positions);
        closeRises = new CloseRises(contracts, positions);
        orders = new OrderTable(accounts);
        pendingRequests = new UnconfirmedRequests();
        counters = new GatewayCounters();
        deduplicator = new RequestDeduplicator(() -> counters.eventCount);
        enabledClients = new ClientSet();
        markProbes = new MarkProbes(layout, contracts, outbox, writer);
        engines = new EngineChannels(layout, contracts, outbox, markProbes, enabledClients);
        batches = new BatchScheduler(policy.stepSize(), layout.getGroupCount(), writer, outbox::isResponsive);
        relayedCancels = new RelayedCancels(index, layout, accounts, contracts, orders, batches, outbox);
        margins = new SampledMargins(clock, contracts, markProbes, exchange.referenceData());
        proofs = new FundingProofs(leases, margins, positions);
        credit = new CreditCheck(holder, contracts, accounts.getLimitSlices(), leases, markProbes, proofs, counters);
        warnings = new GatewayWarnings(
                index,
                layout,
                settings,
                clock,
                accounts,
                new AccountUses(contracts, positions, usage),
                counters,
                outbox,
                writer);
    }
}
