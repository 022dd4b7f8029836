package io.tidemark.simulation;

import io.tidemark.engine.EngineListener;
import io.tidemark.gateway.GatewayListener;
import io.tidemark.ledger.LedgerListener;
import io.tidemark.protocol.wire.Reason;

/** Receives the output for clients of a state machine of any role. */
interface OutputListener extends GatewayListener, EngineListener, LedgerListener {
    @Override
    void onRequestResult(long clientId, long requestId, Reason reason);
}
