package io.tidemark.protocol.net;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;

/** The byte stream of a non-blocking socket. This class passes bytes unchanged, and {@link TlsTransport} encrypts. */
sealed class Transport permits TlsTransport {
    final SelectionKey key;
    final SocketChannel channel;

    Transport(SelectionKey key) {
        this.key = key;
        this.channel = (SocketChannel) key.channel();
    }

    /** Reads with at most one system call, and throws {@link EOFException} at the end of the stream. */
    void read(ByteBuffer destination) throws IOException {
        if (channel.read(destination) < 0) {
            throw createEndOfStream();
        }
    }

    /** Writes as much of {@code source} as the socket takes. */
    void write(ByteBuffer source) throws IOException {
        if (source.hasRemaining()) {
            channel.write(source);
        }
    }

    /** Returns the free space that {@link #read} needs in its destination. */
    int getMinReadSpace() {
        return 1_024;
    }

    /** Returns whether {@link #read} has more to deliver although the selector may not report the socket. */
    boolean hasBufferedInput() {
        return false;
    }

    void setInterest(boolean isReading, boolean hasOutput) {
        key.interestOps((isReading ? SelectionKey.OP_READ : 0) | (hasOutput ? SelectionKey.OP_WRITE : 0));
    }

    static EOFException createEndOfStream() {
        return new EOFException("the remote end closed the connection");
    }
}
