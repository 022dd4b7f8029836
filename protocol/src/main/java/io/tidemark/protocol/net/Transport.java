package io.tidemark.protocol.net;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The byte stream of a non-blocking socket, plain or TLS. Whenever its key is selected the owner calls {@link #read},
 * which also advances a TLS handshake, then {@link #write} if it has output, and then {@link #setInterest}.
 */
public sealed class Transport implements AutoCloseable permits TlsTransport {
    final SelectionKey key;
    final SocketChannel channel;

    Transport(SelectionKey key) {
        this.key = key;
        this.channel = (SocketChannel) key.channel();
    }

    /** Starts to connect. With {@code tlsContext}, the server's certificate must name the host of {@code address}. */
    static Transport connect(InetSocketAddress address, @Nullable SSLContext tlsContext, Selector selector)
            throws IOException {
        SSLEngine engine = null;
        if (tlsContext != null) {
            engine = tlsContext.createSSLEngine(address.getHostString(), address.getPort());
            engine.setUseClientMode(true);
            engine.setEnabledProtocols(new String[] {Tls.PROTOCOL});
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            engine.setSSLParameters(parameters);
        }
        return open(SocketChannel.open(), address, engine, selector);
    }

    /** Takes over a channel that a listener has accepted. With {@code tlsContext}, the client must use one of {@code tlsProtocols}. */
    public static Transport accept(
            SocketChannel channel, @Nullable SSLContext tlsContext, List<String> tlsProtocols, Selector selector)
            throws IOException {
        SSLEngine engine = null;
        if (tlsContext != null) {
            engine = tlsContext.createSSLEngine();
            engine.setUseClientMode(false);
            engine.setEnabledProtocols(tlsProtocols.toArray(String[]::new));
        }
        return open(channel, null, engine, selector);
    }

    private static Transport open(
            SocketChannel channel, @Nullable InetSocketAddress address, @Nullable SSLEngine engine, Selector selector)
            throws IOException {
        try {
            channel.configureBlocking(false);
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            // Otherwise a node could not listen on a port that the kernel has assigned to this connection.
            channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
            boolean isConnected = address == null || channel.connect(address);
            SelectionKey key = channel.register(selector, isConnected ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT);
            return engine == null ? new Transport(key) : new TlsTransport(key, engine);
        } catch (IOException | RuntimeException e) {
            CloseHelper.quietClose(channel);
            throw e;
        }
    }

    /** Sets the attachment of the selection key. */
    public void attach(Object attachment) {
        key.attach(attachment);
    }

    /** Reads from the socket at most once, and throws {@link EOFException} at the end of the stream. */
    public void read(ByteBuffer destination) throws IOException {
        if (channel.read(destination) < 0) {
            throw createEndOfStream();
        }
    }

    /** Writes as much of {@code source} as the socket takes. */
    public void write(ByteBuffer source) throws IOException {
        if (source.hasRemaining()) {
            channel.write(source);
        }
    }

    /** Returns the free space that {@link #read} needs in its destination. */
    public int getMinReadSpace() {
        return 1_024;
    }

    /** Returns whether {@link #read} has more to deliver although the selector may not report the socket. */
    public boolean hasBufferedInput() {
        return false;
    }

    /** Has the key selected for input if {@code isReading}, and when a write can continue if {@code hasOutput}. */
    public void setInterest(boolean isReading, boolean hasOutput) {
        key.interestOps((isReading ? SelectionKey.OP_READ : 0) | (hasOutput ? SelectionKey.OP_WRITE : 0));
    }

    /** Returns the remote address, for log messages. */
    public String describeRemoteAddress() {
        return String.valueOf(channel.socket().getRemoteSocketAddress());
    }

    /** With TLS, sends the alert of a failure or {@code close_notify}, as far as the socket takes it. Only {@link #close} may follow. */
    public void sendClosingAlert() {}

    @Override
    public void close() {
        CloseHelper.quietClose(channel);
    }

    static EOFException createEndOfStream() {
        return new EOFException("the remote end closed the connection");
    }
}
