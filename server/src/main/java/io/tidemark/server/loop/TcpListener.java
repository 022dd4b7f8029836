package io.tidemark.server.loop;

import io.tidemark.protocol.net.Endpoint;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;

/** A listening socket on the event loop. It accepts one connection an iteration, so a burst delays no order. */
public final class TcpListener implements SocketHandler, Poller {
    private static final int BACKLOG = 1_024;

    /** The pause after a failure such as running out of file descriptors, which would otherwise spin the loop. */
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Takes over an accepted channel, and closes it if it fails. */
    @FunctionalInterface
    public interface ChannelHandler {
        void onAccepted(SocketChannel channel) throws IOException;
    }

    private final SelectionKey key;
    private final ChannelHandler handler;
    private final LoopContext loop;
    private final ThrottledLog log;
    private long retryTimeNs = NO_DEADLINE;

    private TcpListener(SelectionKey key, ChannelHandler handler, LoopContext loop) {
        this.key = key;
        this.handler = handler;
        this.loop = loop;
        this.log = new ThrottledLog(TcpListener.class, loop);
    }

    /** Listens on {@code address} until the loop is closed. */
    public static void listen(LoopContext loop, Endpoint address, ChannelHandler handler) throws IOException {
        loop.addPoller(open(loop, address, handler));
    }

    /** Listens on {@code address} until {@link #close}. The caller polls the listener. */
    public static TcpListener open(LoopContext loop, Endpoint address, ChannelHandler handler) throws IOException {
        ServerSocketChannel channel = ServerSocketChannel.open();
        try {
            channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
            channel.bind(address.resolveAddress(), BACKLOG).configureBlocking(false);
        } catch (IOException e) {
            channel.close();
            throw createBindError(address, e);
        }
        var listener = new TcpListener(channel.register(loop.getSelector(), SelectionKey.OP_ACCEPT), handler, loop);
        listener.key.attach(loop.wrapHandler(listener));
        return listener;
    }

    public void close() {
        CloseHelper.quietClose(key.channel());
    }

    public static IOException createBindError(Endpoint address, IOException cause) {
        return new IOException("cannot listen on " + address + ": " + cause.getMessage(), cause);
    }

    @Override
    public void onSelected() {
        try {
            SocketChannel channel = ((ServerSocketChannel) key.channel()).accept();
            if (channel != null) {
                handler.onAccepted(channel);
            }
        } catch (IOException e) {
            log.logWarning("cannot accept a connection: {}", e.getMessage());
            key.interestOps(0);
            retryTimeNs = loop.nanoTime() + RETRY_DELAY_NS;
        }
    }

    @Override
    public long poll(long nowNs) {
        if (nowNs >= retryTimeNs) {
            retryTimeNs = NO_DEADLINE;
            key.interestOps(SelectionKey.OP_ACCEPT);
        }
        return retryTimeNs;
    }
}
