package io.tidemark.replication.io;

import org.agrona.DirectBuffer;

/**
 * Authenticated message connections between nodes. Within one connection messages arrive whole and in order. When a
 * connection breaks, any suffix of them is lost. Only the node's event-loop thread may call.
 */
public interface Network {
    int MAX_MESSAGE_LENGTH = 1 << 20;

    /**
     * Copies a message into the send buffer of the connection to {@code node}. Never calls the listener.
     *
     * @return false, with nothing sent, if the buffer is full or there is no connection. In the second case the network
     *     starts to connect, at a limited rate, and reports the outcome to the listener
     */
    boolean send(int node, DirectBuffer buffer, int offset, int length);

    /** Writes the buffered messages without blocking. The event loop also does so before it waits. */
    void flush();

    /** Receives network events on the event-loop thread. */
    interface Listener {
        /** The buffer is valid only during the call. */
        void onMessage(int node, DirectBuffer buffer, int offset, int length);

        void onConnected(int node);

        /** The connection to {@code node} was closed, reset or refused, as happens at once when its process dies. */
        void onDisconnected(int node);
    }
}
