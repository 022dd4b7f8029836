package io.tidemark.engine.feed;

import io.tidemark.protocol.wire.Reason;

/** Receives an engine's responses to its clients. It is called on every replica. */
@FunctionalInterface
public interface EngineListener {
    void onRequestResult(long clientId, long requestId, Reason reason);
}
