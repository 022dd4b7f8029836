package io.tidemark.ledger.state;

import org.agrona.DirectBuffer;

/** Receives a shard's output for clients and operators. It is called on every replica. */
@FunctionalInterface
public interface LedgerListener {
    /** Delivers a whole {@code TransferResult}, again on each retry. The buffer is valid only during the call. */
    void onTransferResult(DirectBuffer buffer, int offset, int length);

    /**
     * Reports that the shard has fenced {@code epoch} of {@code gateway} in the entry of {@code wallTimeUs}.
     *
     * @param isTimeout false if another shard has started the fence
     */
    default void onFence(int gateway, int epoch, boolean isTimeout, long wallTimeUs) {}
}
