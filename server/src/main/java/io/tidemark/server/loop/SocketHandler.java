package io.tidemark.server.loop;

/** The attachment of every key of the event loop's selector. */
@FunctionalInterface
public interface SocketHandler {
    /** Serves the selected socket. It handles its own I/O errors, because any exception stops the node. */
    void onSelected();
}
