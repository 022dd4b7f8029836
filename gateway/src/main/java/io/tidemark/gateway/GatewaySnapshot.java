package io.tidemark.gateway;

import io.tidemark.gateway.move.MovingAccounts;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The sections of a gateway's snapshot, in their stored order. */
final class GatewaySnapshot {
    private final CoreComponents core;
    private final CloseComponents closes;
    private final PathComponents path;
    private final CancelComponents cancels;
    private final MovingAccounts moves;

    GatewaySnapshot(
            CoreComponents core,
            CloseComponents closes,
            PathComponents path,
            CancelComponents cancels,
            MovingAccounts moves) {
        this.core = core;
        this.closes = closes;
        this.path = path;
        this.cancels = cancels;
        this.moves = moves;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeByte(Snapshots.STATE_VERSION);
        core.settings.writeSnapshot(output);
        core.holder.writeSnapshot(output);
        core.deduplicator.writeSnapshot(output);
        path.retractedOrders.writeSnapshot(output);
        core.counters.writeSnapshot(output);
        core.leases.writeSnapshot(output);
        core.markProbes.writeSnapshot(output);
        core.credit.writeSnapshot(output);
        core.contracts.writeSnapshot(output);
        core.accounts.writeSnapshot(output);
        core.orders.writeSnapshot(output);
        core.exposures.writeSnapshot(output);
        core.positions.writeSnapshot(output);
        core.pendingRequests.writeSnapshot(output, core.orders);
        path.parkedRequests.writeSnapshot(output);
        core.margins.writeSnapshot(output);
        closes.reserves.writeSnapshot(output);
        closes.cancels.writeSnapshot(output);
        closes.reviews.writeSnapshot(output);
        closes.changes.writeSnapshot(output);
        core.proofs.writeSnapshot(output);
        cancels.cancelOnDisconnect.writeSnapshot(output);
        path.fixAcceptor.writeSnapshot(output);
        cancels.scan.writeSnapshot(output);
        cancels.confirmations.writeSnapshot(output);
        path.earlyRemovals.writeSnapshot(output);
        path.expiredPositions.writeSnapshot(output);
        path.shedder.writeSnapshot(output);
        core.relayedCancels.writeSnapshot(output);
        cancels.oversizedOrders.writeSnapshot(output);
        path.rateLimits.writeSnapshot(output);
        cancels.limitCancels.writeSnapshot(output);
        core.accounts.writePreviousDayOrderIds(output);
        core.warnings.writeSnapshot(output);
        moves.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "gateway snapshot", Snapshots.STATE_VERSION);
        core.settings.readSnapshot(input);
        core.holder.readSnapshot(input);
        core.deduplicator.readSnapshot(input);
        path.retractedOrders.readSnapshot(input);
        core.counters.readSnapshot(input);
        core.leases.readSnapshot(input);
        core.markProbes.readSnapshot(input);
        core.credit.readSnapshot(input);
        core.contracts.readSnapshot(input);
        core.accounts.readSnapshot(input);
        core.orders.readSnapshot(input);
        core.exposures.readSnapshot(input, core.orders);
        core.positions.readSnapshot(input, core.orders);
        core.pendingRequests.readSnapshot(input, core.orders);
        path.parkedRequests.readSnapshot(input, core.accounts);
        core.margins.readSnapshot(input, core.settings.getReferenceData());
        closes.reserves.readSnapshot(input);
        closes.exemptCloses.restoreCounts(core.orders);
        closes.cancels.readSnapshot(input, core.accounts);
        closes.reviews.readSnapshot(input);
        closes.changes.readSnapshot(input);
        core.proofs.readSnapshot(input);
        cancels.cancelOnDisconnect.readSnapshot(input);
        path.fixAcceptor.readSnapshot(input);
        cancels.scan.readSnapshot(input);
        cancels.confirmations.readSnapshot(input);
        path.earlyRemovals.readSnapshot(input);
        path.expiredPositions.readSnapshot(input);
        path.shedder.readSnapshot(input);
        core.relayedCancels.readSnapshot(input);
        cancels.oversizedOrders.readSnapshot(input);
        path.rateLimits.readSnapshot(input);
        cancels.limitCancels.readSnapshot(input);
        core.accounts.readPreviousDayOrderIds(input);
        core.warnings.readSnapshot(input);
        moves.readSnapshot(input);
    }
}
