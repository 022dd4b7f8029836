package io.tidemark.simulation;

import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.Reason;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Hashes everything that a state machine emits, and forwards its output for clients to an optional listener. */
final class OutputDigest implements OutputListener, MessageSink {
    private static final long MULTIPLIER = 0x100000001B3L;

    private final @Nullable OutputListener listener;
    private long hash;

    OutputDigest(@Nullable OutputListener listener) {
        this.listener = listener;
    }

    static long computeHash(long seed, DirectBuffer buffer, int offset, int length) {
        long result = seed;
        for (int index = offset; index < offset + length; index++) {
            result = result * MULTIPLIER + buffer.getByte(index);
        }
        return result;
    }

    /** Returns the hash of the output since the previous call. */
    long takeHash() {
        long result = hash;
        hash = 0;
        return result;
    }

    @Override
    public void send(int group, DirectBuffer buffer, int offset, int length) {
        hash = computeHash(hash + group, buffer, offset, length);
    }

    @Override
    public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        hash = computeHash(hash + position, buffer, offset, length);
        if (listener != null) {
            listener.onAccountEvent(position, member, buffer, offset, length);
        }
    }

    @Override
    public void onMoveNotice(long position, int member, DirectBuffer buffer, int offset, int length) {
        hash = computeHash(hash + position, buffer, offset, length);
    }

    @Override
    public void onRequestResult(long clientId, long requestId, Reason reason) {
        hash = (hash + requestId) * MULTIPLIER + reason.value();
        if (listener != null) {
            listener.onRequestResult(clientId, requestId, reason);
        }
    }

    @Override
    public void onTransferResult(DirectBuffer buffer, int offset, int length) {
        hash = computeHash(hash, buffer, offset, length);
        if (listener != null) {
            listener.onTransferResult(buffer, offset, length);
        }
    }
}
