package io.tidemark.workload.replay.driver;

import io.tidemark.client.core.CoreListener;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.FramedConnection;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.EventBatchEncoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LogonAcceptedEncoder;
import io.tidemark.protocol.wire.LogonDecoder;
import io.tidemark.protocol.wire.NodeStatusEncoder;
import io.tidemark.protocol.wire.OpenSessionDecoder;
import io.tidemark.protocol.wire.OrderWindowEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.SessionOpenedEncoder;
import io.tidemark.protocol.wire.TransferDecoder;
import io.tidemark.protocol.wire.TransferResultEncoder;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.util.function.Consumer;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A loopback endpoint that speaks the client protocol and answers every request at once, with no log and no risk
 * check. The load generator runs against it to compile its own code before a measurement.
 */
public final class EchoNode implements Closeable {
    private static final FramedConnection.Limits LIMITS =
            new FramedConnection.Limits(SessionProtocol.MAX_REQUEST_FRAME_LENGTH, Integer.MAX_VALUE);
    private static final int EVENT_LENGTH = Messages.HEADER_LENGTH + AccountEventEncoder.BLOCK_LENGTH;
    /** The responses cycle through these, whatever the request, so that every branch of the receiver is compiled. */
    private static final EventType[] EVENT_TYPES = {
        EventType.ACCEPTED, EventType.REJECTED, EventType.CANCELLED, EventType.FILLED
    };
    /** One answer in this many is followed by an event that answers no request. */
    private static final int MAX_WINDOW_BITS = 16;

    private static final int UNSOLICITED_EVENT_PERIOD = 7;

    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[1 << 20]);
    private final RequestBatchDecoder requestBatch = new RequestBatchDecoder();
    private final EventBatchEncoder eventBatch = new EventBatchEncoder();
    private final AccountEventEncoder event = new AccountEventEncoder();
    private final Selector selector = Selector.open();
    private final ServerSocketChannel listener = ServerSocketChannel.open();
    private final long clusterId;
    private long batchCount;
    private volatile boolean isClosed;

    public EchoNode(long clusterId) throws IOException {
        this.clusterId = clusterId;
        listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 4_096);
        listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
        new Thread(this::runEventLoop, "tidemark-echo").start();
    }

    public Endpoint getEndpoint() {
        return new Endpoint(
                listener.socket().getInetAddress().getHostAddress(),
                listener.socket().getLocalPort());
    }

    @Override
    public void close() {
        isClosed = true;
        selector.wakeup();
    }

    private void runEventLoop() {
        try (selector) {
            while (!isClosed) {
                selector.select(this::serveKey);
            }
            selector.keys().forEach(key -> CloseHelper.quietClose(key.channel()));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void serveKey(SelectionKey key) {
        try {
            if (key.attachment() instanceof FramedConnection connection) {
                connection.poll((buffer, offset, length) -> respondToFrame(connection, buffer, offset, length));
                connection.flush();
            } else {
                FramedConnection accepted = FramedConnection.accept(listener.accept(), null, selector, LIMITS);
                accepted.attach(accepted);
            }
        } catch (IOException disconnected) {
            CloseHelper.quietClose(key.channel());
        }
    }

    private boolean respondToFrame(FramedConnection client, UnsafeBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case RequestBatchDecoder.TEMPLATE_ID -> respondToBatch(client, buffer, offset, length);
            case LogonDecoder.TEMPLATE_ID -> {
                sendMessage(client, new LogonAcceptedEncoder(), accepted -> accepted.clusterId(clusterId));
                sendStatus(client);
            }
            case OpenSessionDecoder.TEMPLATE_ID -> {
                long clientId = Messages.wrapDecoder(new OpenSessionDecoder(), buffer, offset)
                        .clientId();
                sendMessage(client, new SessionOpenedEncoder(), opened -> opened.nextRequestId(clientId));
            }
            case TransferDecoder.TEMPLATE_ID -> {
                TransferDecoder transfer = Messages.wrapDecoder(new TransferDecoder(), buffer, offset);
                sendMessage(
                        client,
                        new TransferResultEncoder(),
                        result -> result.transferId(transfer.transferId())
                                .amount(transfer.amount())
                                .member(transfer.member())
                                .transferType(transfer.transferType()));
            }
            default -> sendStatus(client);
        }
        return true;
    }

    private void respondToBatch(FramedConnection client, UnsafeBuffer buffer, int offset, int length) {
        long requestId = Messages.wrapDecoder(requestBatch, buffer, offset).firstRequestId();
        Messages.wrapEncoder(eventBatch, frame, 0).nextPosition(batchCount++);
        int frameLength = Messages.getFixedLength(frame, 0);
        int position = offset + Messages.getFixedLength(buffer, offset);
        for (; position < offset + length; position += Messages.getFixedLength(buffer, position), requestId++) {
            EventType type = EVENT_TYPES[(int) (requestId % EVENT_TYPES.length)];
            frameLength = appendEvent(frameLength, requestId, type);
            if (requestId % UNSOLICITED_EVENT_PERIOD == 0) {
                frameLength = appendEvent(frameLength, CoreListener.NO_REQUEST, type);
            }
        }
        client.send(frame, 0, frameLength);
        // Some windows are small, so that the client's backlog is compiled too.
        long endRequestId = requestId + (1L << (batchCount % MAX_WINDOW_BITS));
        sendMessage(
                client,
                new OrderWindowEncoder(),
                window -> window.endRequestId(endRequestId).closedGroupsCount(0));
    }

    private int appendEvent(int offset, long requestId, EventType type) {
        Reason reason = type == EventType.REJECTED ? Reason.OVERLOADED : Reason.NONE;
        Messages.wrapEncoder(event, frame, offset)
                .requestId(requestId)
                .eventType(type)
                .reason(reason)
                .price(Prices.ONE);
        return offset + EVENT_LENGTH;
    }

    private static void sendStatus(FramedConnection client) {
        sendMessage(client, new NodeStatusEncoder(), status -> status.isLeader(Flag.TRUE));
    }

    private static <E extends MessageEncoderFlyweight> void sendMessage(
            FramedConnection client, E encoder, Consumer<E> writeFields) {
        byte[] message = Messages.encode(encoder, writeFields);
        client.send(new UnsafeBuffer(message), 0, message.length);
    }
}
