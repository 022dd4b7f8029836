package io.tidemark.gateway;

import io.tidemark.gateway.cancel.AccountLimitCancels;
import io.tidemark.gateway.cancel.CancelOnDisconnect;
import io.tidemark.gateway.cancel.CancelScan;
import io.tidemark.gateway.cancel.Cancellations;
import io.tidemark.gateway.cancel.MassCancelConfirmations;
import io.tidemark.gateway.cancel.MassCancels;
import io.tidemark.gateway.cancel.OversizedOrders;
import io.tidemark.gateway.cancel.Shortfalls;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.protocol.wire.Reason;

/** The components that cancel orders. */
final class CancelComponents {
    final OversizedOrders oversizedOrders;
    final AccountLimitCancels limitCancels;
    final Shortfalls shortfalls;
    final MassCancelConfirmations confirmations;
    final CancelScan scan;
    final Cancellations cancellations;
    final MassCancels massCancels;
    final CancelOnDisconnect cancelOnDisconnect;

    CancelComponents(CoreComponents core, CloseComponents closes, PathComponents path, GatewayListener listener) {
        oversizedOrders = new OversizedOrders(
                core.contracts, core.orders, core.engines, core.relayedCancels, core.batches, core.writer);
        limitCancels = new AccountLimitCancels(
                core.accounts,
                core.contracts,
                core.orders,
                core.usage,
                core.closeRises,
                closes.reserves.getExits(),
                core.engines,
                core.relayedCancels,
                core.batches,
                core.writer);
        shortfalls = new Shortfalls(
                core.accounts,
                core.contracts,
                core.orders,
                path.lifecycle,
                closes.reserves,
                closes.claims,
                core.batches);
        confirmations = new MassCancelConfirmations(core.layout, core.writer, (clientId, requestId) -> {
            if (clientId < 0) {
                path.fixAcceptor.onMassCancelConfirmed(clientId, requestId);
            } else {
                core.deduplicator.recordResult(clientId, requestId, Reason.NONE);
                listener.onRequestResult(clientId, requestId, Reason.NONE);
            }
        });
        scan = new CancelScan(
                core.settings,
                core.contracts,
                core.orders,
                path.lifecycle,
                core.engines,
                confirmations,
                shortfalls,
                closes.cancels,
                closes.exemptCloses,
                core.batches);
        cancellations = new Cancellations(
                scan, core.orders, core.pendingRequests, path.parkedRequests, path.lifecycle, path.events);
        massCancels = new MassCancels(
                core.clock,
                core.settings,
                core.accounts,
                core.contracts,
                core.orders,
                path.lifecycle,
                path.parkedRequests,
                core.engines,
                scan,
                confirmations,
                core.batches);
        cancelOnDisconnect = new CancelOnDisconnect(core.enabledClients, core.orders, cancellations);
    }
}
