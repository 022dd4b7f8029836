package io.tidemark.ledger;

import org.agrona.DirectBuffer;

/** Receives a shard's output for clients. It is called on every replica. */
@FunctionalInterface
public interface LedgerListener {
    /** Delivers a whole {@code TransferResult}, again on each retry. The buffer is valid only during the call. */
    void onTransferResult(DirectBuffer buffer, int offset, int length);
}
