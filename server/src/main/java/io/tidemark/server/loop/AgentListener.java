package io.tidemark.server.loop;

import io.tidemark.replication.io.Network;
import org.agrona.DirectBuffer;

/** Passes network events to a listener that belongs to an {@link Agent}. */
public record AgentListener(Agent agent, Network.Listener listener) implements Network.Listener {
    /** Unlike the rare events, it allocates no task. */
    @Override
    public void onMessage(int node, DirectBuffer buffer, int offset, int length) {
        if (agent.beginInput()) {
            try {
                listener.onMessage(node, buffer, offset, length);
            } catch (RuntimeException | AssertionError failure) {
                agent.fail(failure);
            }
        }
    }

    @Override
    public void onConnected(int node) {
        agent.runNetworkEvent(() -> listener.onConnected(node));
    }

    @Override
    public void onDisconnected(int node) {
        agent.runNetworkEvent(() -> listener.onDisconnected(node));
    }
}
