package io.tidemark.server.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.connection.HandshakeQueue.Handshake;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.loop.LoopContext;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.SocketHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Real sockets in simulated time. The smallest budget has memory for about 40 TLS handshakes. */
class HandshakeQueueTest implements LoopContext {
    private static final String CLIENT_HOST = "127.0.0.1";
    private static final String OTHER_HOST = "127.0.0.2";
    private static final long NEVER_MS = 1_000_000;

    private final InputBudget budget = new InputBudget(32 << 20, /* maxConnectionCount= */ 100_000);
    private final HandshakeQueue queue = new HandshakeQueue(this, budget, this::startHandshake);
    private final Selector selector = Selector.open();
    private final ServerSocketChannel server =
            ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    private final List<AutoCloseable> resources = new ArrayList<>(List.of(selector, server));
    private final List<SocketChannel> startedChannels = new ArrayList<>();
    private long handshakeMs = 200;
    private long nowMs;
    private int evictionCount;

    HandshakeQueueTest() throws IOException {}

    @AfterEach
    void closeSockets() {
        CloseHelper.closeAll(resources);
    }

    /** B523. */
    @Test
    void burstOfConnectionsEvictsNoHandshake() throws IOException {
        for (int index = 0; index < 200; index++) {
            openConnection(queue, CLIENT_HOST, /* sendsByte= */ true);
        }

        pollQueue(5_000);

        assertThat(startedChannels).hasSize(200);
        assertThat(evictionCount).isZero();
    }

    @Test
    void silentSocketsDelayNobodyAndCloseAfterTenSeconds() throws IOException {
        List<SocketChannel> silentChannels = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            silentChannels.add(openConnection(queue, CLIENT_HOST, /* sendsByte= */ false));
        }
        SocketChannel channel = openConnection(queue, CLIENT_HOST, /* sendsByte= */ true);

        pollQueue(1);
        assertThat(startedChannels).containsExactly(channel);
        pollQueue(9_998);
        assertThat(silentChannels).allMatch(SocketChannel::isOpen);
        pollQueue(2);

        assertThat(silentChannels).noneMatch(SocketChannel::isOpen);
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void stalledHandshakesDelayAnotherAddressByOnePermitAndAnotherListenerNotAtAll() throws IOException {
        handshakeMs = NEVER_MS;
        SocketChannel otherAddressChannel = null;
        for (int index = 0; index < 200; index++) {
            openConnection(queue, CLIENT_HOST, /* sendsByte= */ true);
            if (index == 100) {
                pollQueue(100);
                otherAddressChannel = openConnection(queue, OTHER_HOST, /* sendsByte= */ true);
            }
        }
        var otherQueue = new HandshakeQueue(this, budget, this::startHandshake);
        SocketChannel otherListenerChannel = openConnection(otherQueue, CLIENT_HOST, /* sendsByte= */ true);

        otherQueue.poll(nanoTime());
        assertThat(startedChannels).contains(otherListenerChannel).doesNotContain(otherAddressChannel);
        pollQueue(1_000);

        assertThat(startedChannels).contains(otherAddressChannel);
    }

    @Test
    void closeReturnsThePermitsAndTheMemoryOfWaitingSockets() throws IOException {
        handshakeMs = NEVER_MS;
        for (int index = 0; index < 50; index++) {
            openConnection(queue, CLIENT_HOST, /* sendsByte= */ true);
        }
        pollQueue(100);
        assertThat(budget.tryAcquireHandshakePermit(/* ignoresLimit= */ false)).isFalse();

        queue.close();

        assertThat(budget.tryAcquireHandshakePermit(/* ignoresLimit= */ false)).isTrue();
        assertThat(budget.getReservedBytes()).isEqualTo((long) startedChannels.size() * InputBudget.TLS_BYTES);
    }

    @Override
    public Selector getSelector() {
        return selector;
    }

    @Override
    public SocketHandler wrapHandler(SocketHandler handler) {
        return handler;
    }

    @Override
    public void addPoller(Poller poller) {
        throw new UnsupportedOperationException("the test polls the queue");
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public long nanoTime() {
        return MILLISECONDS.toNanos(nowMs);
    }

    /** Returns the accepted end, once {@code target} has seen its input. */
    private SocketChannel openConnection(HandshakeQueue target, String host, boolean sendsByte) throws IOException {
        SocketChannel client = SocketChannel.open().bind(new InetSocketAddress(host, 0));
        client.connect(server.getLocalAddress());
        SocketChannel channel = server.accept();
        resources.addAll(List.of(client, channel));
        target.onAccepted(channel);
        if (sendsByte) {
            client.write(ByteBuffer.allocate(1));
            selector.select(key -> ((SocketHandler) key.attachment()).onSelected());
        }
        return channel;
    }

    private Handshake startHandshake(SocketChannel channel) {
        startedChannels.add(channel);
        InputBudget.Reservation reservation =
                budget.createReservation(channel.socket().getInetAddress(), () -> evictionCount++);
        evictionCount += reservation.tryResize(InputBudget.TLS_BYTES) ? 0 : 1;
        long endMs = nowMs + handshakeMs;
        return new Handshake(channel, () -> {
            if (nowMs >= endMs) {
                reservation.close();
            }
            return nowMs < endMs;
        });
    }

    private void pollQueue(int durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            queue.poll(nanoTime());
        }
    }
}
