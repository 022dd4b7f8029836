package io.tidemark.gateway;

import io.tidemark.gateway.close.CloseCancels;
import io.tidemark.gateway.close.CloseReserves;
import io.tidemark.gateway.close.ExemptCloses;
import io.tidemark.gateway.close.LossHolds;
import io.tidemark.gateway.close.ReserveChanges;
import io.tidemark.gateway.close.ReserveClaims;
import io.tidemark.gateway.close.ReserveNeeds;
import io.tidemark.gateway.close.ReserveReviews;
import io.tidemark.gateway.close.SpreadExits;
import io.tidemark.gateway.close.StartupPeriod;
import io.tidemark.gateway.close.UnfundedClosePermits;
import io.tidemark.gateway.order.ConfirmedPositions;
import io.tidemark.replication.channel.Outbox;

/** The components that keep the accounts' close reserves. */
final class CloseComponents {
    final UnfundedClosePermits permits;
    final ConfirmedPositions confirmed;
    final ReserveNeeds needs;
    final CloseCancels cancels;
    final CloseReserves reserves;
    final ReserveClaims claims;
    final LossHolds lossHolds;
    final ReserveChanges changes;
    final ExemptCloses exemptCloses;
    final ReserveReviews reviews;

    CloseComponents(CoreComponents core, Outbox outbox) {
        permits = new UnfundedClosePermits(core.layout, core.writer);
        confirmed = new ConfirmedPositions(
                core.layout, core.accounts, core.positions, core.settings.getReferenceData(), outbox);
        needs = new ReserveNeeds(core.holder, core.contracts, core.margins, confirmed, core.positions, core.orders);
        cancels = new CloseCancels(
                core.contracts,
                core.orders,
                core.holder,
                needs,
                core.proofs,
                core.batches,
                core.engines,
                core.relayedCancels);
        var exits = new SpreadExits(core.settings, core.contracts, core.positions, permits);
        reserves = new CloseReserves(
                core.clock, core.accounts, core.contracts, core.holder, core.margins, confirmed, needs, exits);
        claims = new ReserveClaims(core.clock, core.layout, core.holder, reserves, cancels, core.writer);
        lossHolds = new LossHolds(core.accounts, core.contracts, core.orders, reserves);
        changes = new ReserveChanges(
                core.accounts,
                core.positions,
                core.orders,
                core.holder,
                core.margins,
                confirmed,
                reserves,
                claims,
                lossHolds);
        exemptCloses = new ExemptCloses(core.accounts, core.contracts, reserves);
        reviews = new ReserveReviews(
                core.clock,
                core.accounts,
                core.margins,
                reserves,
                claims,
                cancels,
                new StartupPeriod(core.leases, core.margins, core.positions),
                exemptCloses,
                lossHolds,
                core.writer);
    }
}
