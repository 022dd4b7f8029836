package io.tidemark.simulation;

import io.tidemark.engine.feed.EngineListener;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.protocol.wire.Reason;

/** Receives the output for clients of a state machine of any role. */
interface OutputListener extends GatewayListener, EngineListener, LedgerListener {
    @Override
    void onRequestResult(long clientId, long requestId, Reason reason);
}
