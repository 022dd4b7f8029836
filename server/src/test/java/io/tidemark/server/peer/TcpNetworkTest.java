package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.FramedConnection;
import io.tidemark.replication.io.Network;
import io.tidemark.server.TestPorts;
import io.tidemark.server.loop.EventLoop;
import io.tidemark.server.loop.TcpListener;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connects nodes 0 and 1, which form a topology of their own, over loopback. */
@Timeout(30)
class TcpNetworkTest {
    private final List<Endpoint> addresses =
            Stream.generate(TestPorts::findFreeEndpoint).distinct().limit(2).toList();

    @RepeatedTest(5)
    void nodesThatConnectAtOnceAgreeOnOneConnection() throws Exception {
        try (TestNode first = new TestNode(0);
                TestNode second = new TestNode(1)) {
            first.start();
            second.start();
            exchangeMessages(first, second, "first");
            Thread.sleep(100);
            exchangeMessageOnce(first, second, "barrier");
            int eventCount = first.events.size() + second.events.size();

            exchangeMessageOnce(first, second, "last");
            assertThat(first.events.size() + second.events.size()).isEqualTo(eventCount + 2);
        }
    }

    @Test
    void stoppedPeerIsReportedAndReconnected() throws Exception {
        try (TestNode first = new TestNode(0)) {
            first.start();
            for (String message : List.of("before restart", "after restart")) {
                try (TestNode second = new TestNode(1)) {
                    second.start();
                    exchangeMessages(first, second, message);
                    first.events.clear();
                }
                first.awaitEvent("disconnected");
                assertThat(first.send("lost")).isFalse();
            }
        }
    }

    @Test
    void silentPeerIsDisconnectedButOneThatOnlyListensIsNot() throws Exception {
        try (TestNode first = new TestNode(0);
                TestNode second = new TestNode(1)) {
            first.start();
            second.start();
            exchangeMessages(first, second, "first");
            Thread.sleep(100);
            exchangeMessageOnce(first, second, "barrier");
            first.events.clear();
            assertThat(first.send("unanswered")).isTrue();
            Thread.sleep(3_200);
            assertThat(first.events).isEmpty();

            var resumed = new CompletableFuture<Boolean>();
            var paused = new CompletableFuture<Boolean>();
            second.loop.execute(() -> {
                paused.complete(true);
                resumed.join();
            });
            paused.join();
            first.send("unread");
            first.awaitEvent("disconnected");
            resumed.complete(true);
            exchangeMessages(first, second, "after pause");
        }
    }

    /** Sends until both have received, because a message is lost with a connection that is replaced. */
    private static void exchangeMessages(TestNode first, TestNode second, String message) throws InterruptedException {
        while (!first.events.contains(message) || !second.events.contains(message)) {
            first.send(message);
            second.send(message);
            Thread.sleep(10);
        }
    }

    /** Requires an open connection. It delivers in order, so no earlier message is in transit afterwards. */
    private static void exchangeMessageOnce(TestNode first, TestNode second, String message)
            throws InterruptedException {
        assertThat(first.send(message)).isTrue();
        assertThat(second.send(message)).isTrue();
        first.awaitEvent(message);
        second.awaitEvent(message);
    }

    private final class TestNode implements Network.Listener, AutoCloseable {
        final List<String> events = new CopyOnWriteArrayList<>();
        final EventLoop loop = new EventLoop();
        private final FutureTask<Boolean> loopRun = new FutureTask<>(() -> {
            loop.run();
            return true;
        });
        private final TcpNetwork network;
        private final int peer;

        TestNode(int node) throws IOException {
            peer = 1 - node;
            network = new TcpNetwork(
                    PeerHandshakeTest.createIdentity(node, 1, 1, "secret"),
                    () -> addresses,
                    other -> other == peer,
                    null,
                    loop);
            network.setListener(this);
            loop.addPoller(network);
            TcpListener.listen(
                    loop,
                    addresses.get(node),
                    channel -> network.adoptConnection(
                            FramedConnection.accept(channel, null, loop.getSelector(), PeerLink.HANDSHAKE_LIMITS)));
        }

        void start() {
            Thread thread = new Thread(loopRun);
            thread.setDaemon(true);
            thread.start();
        }

        boolean send(String message) {
            var buffer = new UnsafeBuffer(message.getBytes(StandardCharsets.US_ASCII));
            return CompletableFuture.supplyAsync(() -> network.send(peer, buffer, 0, buffer.capacity()), loop)
                    .join();
        }

        void awaitEvent(String event) throws InterruptedException {
            while (!events.contains(event)) {
                Thread.sleep(5);
            }
        }

        @Override
        public void onMessage(int node, DirectBuffer buffer, int offset, int length) {
            events.add(buffer.getStringWithoutLengthAscii(offset, length));
        }

        @Override
        public void onConnected(int node) {
            events.add("connected");
        }

        @Override
        public void onDisconnected(int node) {
            events.add("disconnected");
        }

        @Override
        public void close() throws Exception {
            loop.execute(loop::stop);
            loopRun.get(10, TimeUnit.SECONDS);
            loop.close();
        }
    }
}
