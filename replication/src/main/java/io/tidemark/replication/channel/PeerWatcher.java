package io.tidemark.replication.channel;

import org.jspecify.annotations.Nullable;

/** A {@code StateMachine} that acts on the loss of another group. */
@FunctionalInterface
public interface PeerWatcher {

    /**
     * Called on the leader, repeatedly, while no replica of {@code group} responds that has had a leader recently. An election,
     * a lost minority and a broken link are no such loss. Must change no state.
     *
     * @return the command that tells the state machine, or null if the loss does not concern it
     */
    byte @Nullable [] encodeLossCommand(int group);
}
