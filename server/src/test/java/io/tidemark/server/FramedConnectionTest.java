package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.FramedConnection;
import io.tidemark.protocol.net.Tls;
import io.tidemark.server.config.Certificates;
import io.tidemark.server.config.ClusterFiles;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs both ends on one selector, and polls only a selected key, so that a missing interest makes a test fail. */
class FramedConnectionTest {
    private static final FramedConnection.Limits LIMITS = new FramedConnection.Limits(1 << 20, 64 << 10);

    @TempDir
    static Path tlsDirectory;

    private final Selector selector = Selector.open();
    private final List<byte[]> receivedFrames = new ArrayList<>();
    private FramedConnection sender;
    private FramedConnection receiver;
    private boolean isReceiving = true;

    FramedConnectionTest() throws IOException {}

    @BeforeAll
    static void generateCertificates() throws IOException {
        Certificates.generate(tlsDirectory, List.of("127.0.0.1", "other.example"));
        Certificates.generate(tlsDirectory.resolve("other-cluster"), List.of("127.0.0.1"));
    }

    @AfterEach
    void closeSockets() {
        CloseHelper.closeAll(sender, receiver, selector);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void framesArriveWholeAndInOrderThroughBackPressure(boolean usesTls) throws IOException {
        connect(usesTls ? "127.0.0.1.p12" : null);
        var random = new SplittableRandom(3);
        List<byte[]> sentFrames = new ArrayList<>();
        int stallCount = 0;
        while (sentFrames.size() < 400) {
            byte[] frame = new byte[random.nextInt(1 << random.nextInt(21))];
            random.nextBytes(frame);
            isReceiving = sentFrames.size() < 50;
            while (!sender.send(new UnsafeBuffer(frame), 0, frame.length)) {
                sender.flush();
                if (!sender.canSend() && !pollSelected(20) && !isReceiving) {
                    stallCount++;
                    resumeReceiver();
                }
            }
            sentFrames.add(frame);
        }
        resumeReceiver();
        pollUntil(() -> receivedFrames.size() == sentFrames.size());

        assertThat(stallCount).as("times that the receiver stalled the sender").isPositive();
        assertThat(receivedFrames.stream().map(ByteBuffer::wrap).toList())
                .isEqualTo(sentFrames.stream().map(ByteBuffer::wrap).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastFrameIsDeliveredBeforeTheEndOfTheStream(boolean usesTls) throws IOException {
        connect(usesTls ? "127.0.0.1.p12" : null);
        sendZeros(1);
        pollUntil(() -> !receivedFrames.isEmpty());
        pollSelected(20);
        sendZeros(30_000);
        sender.flush();
        sender.close();

        assertThatThrownBy(() -> pollUntil(() -> false)).isInstanceOf(EOFException.class);
        assertThat(receivedFrames).extracting(frame -> frame.length).containsExactly(1, 30_000);
    }

    /** The padding moves the point within a record at which the socket becomes full. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8_000, 16_000, 24_000})
    void keyUpdateDoesNotStopTheInputWhileTheOutputIsBlocked(int paddingLength) throws Exception {
        Path authority = ClusterFiles.getAuthorityFile(tlsDirectory);
        try (var listener =
                        ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                var peer = (SSLSocket) Tls.createClientContext(authority)
                        .getSocketFactory()
                        .createSocket(
                                InetAddress.getLoopbackAddress(),
                                listener.socket().getLocalPort())) {
            sender = FramedConnection.accept(
                    listener.accept(),
                    Tls.createServerContext(authority, tlsDirectory.resolve("127.0.0.1.p12")),
                    selector,
                    LIMITS);
            sender.attach(sender);
            var emptyFrame = new byte[Integer.BYTES];
            var firstWrite = new FutureTask<>(() -> {
                peer.getOutputStream().write(emptyFrame);
                return true;
            });
            new Thread(firstWrite).start();
            pollUntil(() -> receivedFrames.size() == 1);
            firstWrite.get();
            sendZeros(paddingLength);
            sender.flush();
            do {
                while (sender.canSend()) {
                    sendZeros(1 << 20);
                    sender.flush();
                }
            } while (pollSelected(200));
            // A socket still takes bytes when it is too full to be selected.
            for (int round = 0; round < 5; round++) {
                sender.poll(this::onFrame);
                while (sender.canSend()) {
                    sendZeros(1 << 20);
                    sender.flush();
                }
                pollSelected(50);
            }

            for (int updateCount = 1; updateCount <= 3; updateCount++) {
                // In TLS 1.3 this sends a key update, and requests one.
                peer.startHandshake();
                peer.getOutputStream().write(emptyFrame);
                int expectedCount = 1 + updateCount;
                pollUntil(() -> receivedFrames.size() == expectedCount);
            }
            sender.close();
        }
    }

    @Test
    void frameAboveTheLimitIsRefused() throws IOException {
        connect(null);
        sendZeros(LIMITS.maxFrameLength() + 1);

        assertThatThrownBy(() -> pollUntil(() -> false))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("1048577 exceeds the limit");
    }

    @ParameterizedTest
    @ValueSource(strings = {"other.example.p12", "other-cluster/127.0.0.1.p12"})
    void certificateOfAnotherHostOrAuthorityIsRefused(String keyStoreName) throws IOException {
        connect(keyStoreName);
        sendZeros(1);

        assertThatThrownBy(() -> pollUntil(() -> !receivedFrames.isEmpty())).isInstanceOf(SSLHandshakeException.class);
    }

    private void connect(String keyStoreName) throws IOException {
        Path authority = ClusterFiles.getAuthorityFile(tlsDirectory);
        SSLContext clientContext = keyStoreName == null ? null : Tls.createClientContext(authority);
        SSLContext serverContext =
                keyStoreName == null ? null : Tls.createServerContext(authority, tlsDirectory.resolve(keyStoreName));
        try (var listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            var address = new Endpoint("127.0.0.1", listener.socket().getLocalPort()).resolveAddress();
            sender = FramedConnection.connect(address, clientContext, selector, LIMITS);
            receiver = FramedConnection.accept(listener.accept(), serverContext, selector, LIMITS);
        }
        sender.attach(sender);
        receiver.attach(receiver);
    }

    private void sendZeros(int length) {
        assertThat(sender.send(new UnsafeBuffer(new byte[length]), 0, length)).isTrue();
    }

    private void resumeReceiver() throws IOException {
        isReceiving = true;
        receiver.poll(this::onFrame);
    }

    private void pollUntil(BooleanSupplier condition) throws IOException {
        while (!condition.getAsBoolean()) {
            sender.flush();
            long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(20);
            while (!pollSelected(100)) {
                assertThat(System.nanoTime() - deadlineNs)
                        .as("no key was selected")
                        .isNegative();
            }
        }
    }

    private boolean pollSelected(int timeoutMs) throws IOException {
        List<FramedConnection> selected = new ArrayList<>();
        selector.select(key -> selected.add((FramedConnection) key.attachment()), timeoutMs);
        for (FramedConnection connection : selected) {
            connection.poll(this::onFrame);
        }
        return !selected.isEmpty();
    }

    private boolean onFrame(UnsafeBuffer buffer, int offset, int length) {
        return isReceiving && receivedFrames.add(Arrays.copyOfRange(buffer.byteArray(), offset, offset + length));
    }
}
