package io.tidemark.gateway.lifecycle;

import io.tidemark.fix.session.ConnectionListener;
import io.tidemark.protocol.wire.Reason;
import org.agrona.DirectBuffer;

/** Receives a gateway's output for clients. It is called on every replica, and must not change the gateway. */
@FunctionalInterface
public interface GatewayListener {
    /**
     * Receives an encoded {@code AccountEvent}, header included. The buffer is valid only during the call.
     *
     * @param position the number of events that this gateway produced before
     */
    void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length);

    /** Like {@link #onAccountEvent}, for a {@code MoveNotice}. It has the length of an event. */
    default void onMoveNotice(long position, int member, DirectBuffer buffer, int offset, int length) {}

    /** Receives the response to a {@code MassCancel}, or to a request for an account of another gateway. */
    default void onRequestResult(long clientId, long requestId, Reason reason) {}

    /** Returns the listener of a FIX connection that this node holds. */
    default ConnectionListener getFixConnection(long connectionId) {
        return ConnectionListener.ABSENT;
    }
}
