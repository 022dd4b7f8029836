package io.tidemark.client.core;

import io.tidemark.client.decode.WireEnums;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.FrameHandler;
import io.tidemark.protocol.net.FramedConnection;
import io.tidemark.protocol.wire.HeartbeatEncoder;
import io.tidemark.protocol.wire.LogonAcceptedDecoder;
import io.tidemark.protocol.wire.LogonEncoder;
import io.tidemark.protocol.wire.MessageHeaderEncoder;
import io.tidemark.protocol.wire.NodeStatusDecoder;
import io.tidemark.protocol.wire.ProtocolErrorDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One authenticated connection to one replica. It sends heartbeats, and closes itself on any error. */
final class NodeConnection implements FrameHandler {
    /** Receives the frames that follow the logon. */
    interface Listener {
        /** Throws to refuse the node. */
        default void onLogon(long clusterId) throws IOException {}

        /** The socket has input or room, or has failed. */
        default void onSelected() {}

        void onStatus(NodeStatusDecoder status);

        void onMessage(UnsafeBuffer buffer, int offset, int length) throws IOException;
    }

    private static final FramedConnection.Limits LIMITS =
            new FramedConnection.Limits(SessionProtocol.MAX_RESPONSE_FRAME_LENGTH, 256 << 10);
    private static final long HEARTBEAT_INTERVAL_NS =
            TimeUnit.MILLISECONDS.toNanos(SessionProtocol.CLIENT_HEARTBEAT_INTERVAL_MS) / 2;
    /** Only cleans up half-open connections: a failover is announced by the new leader. */
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private static final byte[] HEARTBEAT =
            markAsFirstVersion(Messages.encode(new HeartbeatEncoder(), heartbeat -> {}));

    private final NodeStatusDecoder status = new NodeStatusDecoder();
    private final UnsafeBuffer messageView = new UnsafeBuffer();
    private final Endpoint endpoint;
    private final Listener listener;
    private @Nullable FramedConnection connection;
    private @Nullable IOException failure;
    private long nextHeartbeatNs;
    private long silenceNs;

    NodeConnection(Endpoint endpoint, Listener listener) {
        this.endpoint = endpoint;
        this.listener = listener;
    }

    /** Serves the ready connections of {@code selector}, waiting up to {@code timeoutMs}, and returns their number. */
    static int pollAll(Selector selector, long timeoutMs) throws IOException {
        Consumer<SelectionKey> action = key -> ((NodeConnection) key.attachment()).receiveFrames();
        return timeoutMs > 0 ? selector.select(action, timeoutMs) : selector.selectNow(action);
    }

    /** Starts to connect and log on. May be called again once the connection has closed. */
    void open(ClientConfig config, Selector selector, long nowNs) {
        nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
        silenceNs = 0;
        try {
            connection = FramedConnection.connect(endpoint.resolveAddress(), config.tlsContext(), selector, LIMITS);
            connection.attach(this);
        } catch (IOException error) {
            closeWithError(error);
            return;
        }
        sendNow(markAsFirstVersion(Messages.encode(new LogonEncoder(), logon -> {
            var tokens = logon.protocolVersion(SessionProtocol.VERSION)
                    .tokensCount(config.tokens().size());
            config.tokens().forEach(token -> tokens.next().token(token));
        })));
    }

    boolean isOpen() {
        return connection != null;
    }

    /** Returns why the connection last closed, or null if it has logged on since. */
    @Nullable
    IOException getFailure() {
        return failure;
    }

    String describeState() {
        return endpoint + ": "
                + (failure == null ? "no answer" : Objects.toString(failure.getMessage(), failure.toString()));
    }

    boolean canSend() {
        return connection != null && connection.canSend();
    }

    /** Buffers one frame. Returns false if the connection is closed or its buffer is full. */
    boolean send(DirectBuffer buffer, int length) {
        return connection != null && connection.send(buffer, 0, length);
    }

    /** Like {@link #send}, followed by a flush. */
    boolean sendNow(byte[] message) {
        messageView.wrap(message);
        boolean isSent = send(messageView, message.length);
        flush();
        return isSent;
    }

    void flush() {
        try {
            if (connection != null) {
                connection.flush();
            }
        } catch (IOException error) {
            closeWithError(error);
        }
    }

    /** The node answers with its status. */
    void sendHeartbeat() {
        sendNow(HEARTBEAT);
    }

    /** Silence is counted in heartbeats sent, so that a pause of this process is not attributed to the node. */
    void runTimers(long nowNs) {
        if (nowNs - nextHeartbeatNs < 0) {
            return;
        }
        nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
        silenceNs += HEARTBEAT_INTERVAL_NS;
        if (silenceNs > SILENCE_TIMEOUT_NS) {
            closeWithError(new IOException("no answer to heartbeats"));
        } else {
            sendHeartbeat();
        }
    }

    void close() {
        CloseHelper.close(connection);
        connection = null;
    }

    @Override
    public boolean onFrame(UnsafeBuffer buffer, int offset, int length) {
        try {
            dispatchFrame(buffer, offset, length);
        } catch (IOException error) {
            closeWithError(error);
        }
        return true;
    }

    /** A node of release 0.1.0 refuses any other schema version, and its status must be readable before an upgrade. */
    private static byte[] markAsFirstVersion(byte[] message) {
        new MessageHeaderEncoder().wrap(new UnsafeBuffer(message), 0).version(1);
        return message;
    }

    private void dispatchFrame(UnsafeBuffer buffer, int offset, int length) throws IOException {
        if (length < Messages.HEADER_LENGTH || length < Messages.getFixedLength(buffer, offset)) {
            throw new ProtocolException("a frame of " + length + " bytes is shorter than its message");
        }
        switch (Messages.getTemplateId(buffer, offset)) {
            case LogonAcceptedDecoder.TEMPLATE_ID -> {
                listener.onLogon(Messages.wrapDecoder(new LogonAcceptedDecoder(), buffer, offset)
                        .clusterId());
                failure = null;
            }
            case NodeStatusDecoder.TEMPLATE_ID -> listener.onStatus(Messages.wrapDecoder(status, buffer, offset));
            case ProtocolErrorDecoder.TEMPLATE_ID -> {
                var error = Messages.wrapDecoder(new ProtocolErrorDecoder(), buffer, offset);
                throw new SessionRefusedException(
                        WireEnums.ERROR_CODES.decodeValue(error.errorCodeRaw()), error.text(), error.alternateSeeds());
            }
            default -> listener.onMessage(buffer, offset, length);
        }
    }

    private void receiveFrames() {
        listener.onSelected();
        silenceNs = 0;
        try {
            if (connection != null) {
                connection.poll(this);
            }
        } catch (IOException error) {
            closeWithError(error);
        }
    }

    private void closeWithError(IOException error) {
        failure = error;
        close();
    }
}
