package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.DirectoryEncoder;
import io.tidemark.protocol.wire.DirectoryRequestDecoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventBatchEncoder;
import io.tidemark.protocol.wire.HeartbeatDecoder;
import io.tidemark.protocol.wire.LogonAcceptedEncoder;
import io.tidemark.protocol.wire.LogonDecoder;
import io.tidemark.protocol.wire.NodeStatusEncoder;
import io.tidemark.protocol.wire.ProtocolErrorEncoder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A replica on a loopback port that handles the logon, heartbeats and the directory. A test receives every other frame
 * and scripts the responses.
 */
final class ScriptedNode implements AutoCloseable {
    static final long CLUSTER_ID = 77;
    static final String TOKEN = "secret-token";

    private record Frame(Socket source, UnsafeBuffer buffer) {}

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Socket> clients = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
    private final CountDownLatch firstLogon = new CountDownLatch(1);
    private final Consumer<DirectoryEncoder> writeDirectory;
    private Socket lastSource;
    private long leaderTerm;
    private boolean refusesConnections;

    ScriptedNode(Consumer<DirectoryEncoder> writeDirectory) throws IOException {
        this.writeDirectory = writeDirectory;
        threads.execute(this::serveNextClient);
    }

    Endpoint getEndpoint() {
        return new Endpoint(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
    }

    void awaitLogon() throws InterruptedException {
        firstLogon.await();
    }

    synchronized void becomeLeader(long term) {
        leaderTerm = term;
        clients.forEach(this::sendStatus);
    }

    <D extends MessageDecoderFlyweight> D expectMessage(D decoder) throws InterruptedException {
        Frame frame = frames.take();
        lastSource = frame.source();
        assertThat(Messages.getTemplateId(frame.buffer(), 0)).isEqualTo(decoder.sbeTemplateId());
        return Messages.wrapDecoder(decoder, frame.buffer(), 0);
    }

    /** Returns the next frame with {@code templateId}, and discards those before it. */
    UnsafeBuffer skipToFrame(int templateId) throws InterruptedException {
        Frame frame = frames.take();
        lastSource = frame.source();
        return Messages.getTemplateId(frame.buffer(), 0) == templateId ? frame.buffer() : skipToFrame(templateId);
    }

    /** Sends to the client whose frame was last expected. */
    <E extends MessageEncoderFlyweight> void sendMessage(E encoder, Consumer<E> writeFields) {
        sendFrame(lastSource, Messages.encode(encoder, writeFields));
    }

    void sendEvent(long nextPosition, Consumer<AccountEventEncoder> writeFields) {
        sendFrame(
                lastSource,
                Messages.encode(new EventBatchEncoder(), batch -> batch.nextPosition(nextPosition)),
                Messages.encode(new AccountEventEncoder(), writeFields));
    }

    void sendMessageBatch(long nextPosition, byte[]... messages) {
        byte[] header = Messages.encode(new EventBatchEncoder(), batch -> batch.nextPosition(nextPosition));
        sendFrame(
                lastSource,
                Stream.concat(Stream.of(header), Stream.of(messages)).toArray(byte[][]::new));
    }

    /** Sends one batch with an event of account 0 for each of {@code sequences}. */
    void sendEventBatch(long nextPosition, long... sequences) {
        List<byte[]> messages = new ArrayList<>();
        messages.add(Messages.encode(new EventBatchEncoder(), batch -> batch.nextPosition(nextPosition)));
        for (long sequence : sequences) {
            messages.add(Messages.encode(new AccountEventEncoder(), event -> event.sequence(sequence)));
        }
        sendFrame(lastSource, messages.toArray(byte[][]::new));
    }

    synchronized void refuseConnections() {
        refusesConnections = true;
    }

    @Override
    public void close() {
        CloseHelper.close(listener);
        CloseHelper.closeAll(clients);
        threads.shutdown();
    }

    private void serveNextClient() {
        try (Socket client = listener.accept()) {
            threads.execute(this::serveNextClient);
            var input = new DataInputStream(client.getInputStream());
            while (!listener.isClosed()) {
                handleFrame(client, new UnsafeBuffer(input.readNBytes(Integer.reverseBytes(input.readInt()))));
            }
        } catch (IOException | RejectedExecutionException ignored) {
            // The client or the test has closed the socket.
        }
    }

    private synchronized void handleFrame(Socket client, UnsafeBuffer buffer) {
        switch (Messages.getTemplateId(buffer, 0)) {
            case LogonDecoder.TEMPLATE_ID -> handleLogon(client, Messages.wrapDecoder(new LogonDecoder(), buffer, 0));
            case HeartbeatDecoder.TEMPLATE_ID -> sendStatus(client);
            case DirectoryRequestDecoder.TEMPLATE_ID ->
                sendFrame(client, Messages.encode(new DirectoryEncoder(), writeDirectory));
            default -> frames.add(new Frame(client, buffer));
        }
    }

    private void handleLogon(Socket client, LogonDecoder logon) {
        if (refusesConnections) {
            CloseHelper.close(client);
        } else if (logon.tokens().next().token().equals(TOKEN)) {
            clients.add(client);
            firstLogon.countDown();
            sendFrame(client, Messages.encode(new LogonAcceptedEncoder(), accepted -> accepted.clusterId(CLUSTER_ID)));
            sendStatus(client);
        } else {
            sendFrame(
                    client,
                    Messages.encode(
                            new ProtocolErrorEncoder(),
                            error -> error.errorCode(ErrorCode.AUTHENTICATION_FAILED)
                                    .text("invalid token")
                                    .alternateSeeds("")));
        }
    }

    private void sendStatus(Socket client) {
        sendFrame(
                client,
                Messages.encode(
                        new NodeStatusEncoder(),
                        status -> status.term(leaderTerm).isLeader(Messages.toFlag(leaderTerm > 0))));
    }

    private synchronized void sendFrame(Socket client, byte[]... messages) {
        int length = Stream.of(messages).mapToInt(message -> message.length).sum();
        byte[] frame = new byte[Integer.BYTES + length];
        Stream.of(messages).forEach(ByteBuffer.wrap(frame).putInt(Integer.reverseBytes(length))::put);
        try {
            client.getOutputStream().write(frame);
        } catch (IOException closed) {
            clients.remove(client);
        }
    }
}
