package io.tidemark.client;

import io.tidemark.client.core.Directory;
import io.tidemark.protocol.admin.LimitUse;

/**
 * Receives the events of a member's accounts, whichever session caused them: each once, and in sequence for each
 * account. It runs on the client's I/O thread, so it must not block. An exception closes the client.
 */
@FunctionalInterface
public interface EventListener {
    void onEvent(OrderEvent event);

    /**
     * Some undelivered events of {@code gateway} are no longer retained, or accounts have been moved from it while it was lost.
     * {@link #onSnapshot} follows for each affected account. Unless overridden, this closes the client, so that a gap cannot go unnoticed.
     */
    default void onGap(int gateway) {
        throw new IllegalStateException(
                "gateway " + gateway + " is lost, or no longer retains the missed events; override onGap");
    }

    default void onSnapshot(AccountSnapshot snapshot) {}

    /**
     * Reports the start and the end of a margin call, and each new level of the funds or a limit. The current warnings follow the
     * connection, and what has changed follows a failover. Changes in quick succession may be reported as one.
     */
    default void onWarning(LimitUse warning) {}

    /**
     * Reports the new state of a contract after its listing, its expiry, a halt or a change of its price limits. It arrives while the change is
     * rolled out, so a gateway may apply it a moment later. Changes in quick succession may be reported as one.
     */
    default void onContractChange(Directory.Contract contract) {}

    /**
     * Reports the first state of each gateway's session, and every change. A gateway is disconnected as soon as the
     * connection to its leader closes, or after a second of silence. The client reconnects by itself, and delivers the
     * events since the session's first opening. Resting orders can still trade in the meantime.
     */
    default void onConnectionChange(int gateway, boolean isConnected) {}
}
