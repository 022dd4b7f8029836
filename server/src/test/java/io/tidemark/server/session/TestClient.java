package io.tidemark.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.OpenSessionEncoder;
import io.tidemark.protocol.wire.ProtocolErrorDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.protocol.wire.SessionOpenedDecoder;
import io.tidemark.protocol.wire.UserNameDecoder;
import io.tidemark.server.connection.ClientConnection;
import io.tidemark.server.connection.ClientRegistry;
import io.tidemark.server.loop.Poller;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Stands in for a client and its socket. It records the events that it receives, and queues all other frames. */
public final class TestClient implements FrameSink {
    public record Event(int account, long sequence, long orderId, EventType type, Reason reason) {}

    public final long clientId;
    final ClientConnection connection;
    public final List<Event> events = new ArrayList<>();
    public final Queue<UnsafeBuffer> receivedFrames = new ArrayDeque<>();

    /** For each event, the latest name of its user that preceded it, or else the user's number. */
    final List<String> eventUsers = new ArrayList<>();

    final List<Long> eventTimesUs = new ArrayList<>();
    long nextPosition;
    int eventCountAtResult;
    boolean isReading = true;

    private final SimulatedServers servers;
    private final Queue<UnsafeBuffer> unreadRequests = new ArrayDeque<>();
    private final Map<Short, String> namesByNumber = new HashMap<>();
    private long sentRequestCount;
    private long lastOrderId;
    private long deadlineNs;
    private boolean wasReading;

    TestClient(SimulatedServers servers, ClientRegistry registry, long clientId) {
        this.servers = servers;
        this.clientId = clientId;
        connection = registry.openConnection(this, () -> deadlineNs = Long.MIN_VALUE, "test");
    }

    void send(byte[] frame) {
        unreadRequests.add(new UnsafeBuffer(frame.clone()));
    }

    public void sendRequests(byte[]... requests) {
        send(TestFrames.encodeBatch(clientId, clientId + sentRequestCount, requests));
        sentRequestCount += requests.length;
    }

    public void sendOrders(int account, int orderCount) {
        sendRequests(Stream.generate(() -> TestFrames.encodeOrder(account, ++lastOrderId))
                .limit(orderCount)
                .toArray(byte[][]::new));
    }

    public void skipOrderIds(long count) {
        lastOrderId += count;
    }

    public TestClient openSession(Consumer<OpenSessionEncoder> overrides) {
        send(TestFrames.encodeOpenSession(clientId, overrides));
        nextPosition = awaitFrame(new SessionOpenedDecoder()).nextPosition();
        return this;
    }

    /** Discards the frames before the next one of the decoder's type. */
    public <D extends MessageDecoderFlyweight> D awaitFrame(D decoder) {
        servers.runUntil(() -> {
            while (!receivedFrames.isEmpty()
                    && Messages.getTemplateId(receivedFrames.element(), 0) != decoder.sbeTemplateId()) {
                UnsafeBuffer frame = receivedFrames.remove();
                if (Messages.getTemplateId(frame, 0) == ProtocolErrorDecoder.TEMPLATE_ID) {
                    throw new AssertionError(Messages.wrapDecoder(new ProtocolErrorDecoder(), frame, 0)
                            .text());
                }
            }
            return !receivedFrames.isEmpty();
        });
        return Messages.wrapDecoder(decoder, receivedFrames.remove(), 0);
    }

    public List<Event> awaitEvents(int totalCount) {
        servers.runUntil(() -> events.size() >= totalCount);
        return events;
    }

    public void assertClosedWith(ErrorCode expectedCode, String expectedText) {
        ProtocolErrorDecoder error = awaitFrame(new ProtocolErrorDecoder());
        assertThat(error.text()).contains(expectedText);
        assertThat(error.errorCode()).isEqualTo(expectedCode);
        assertThat(connection.isClosing()).isTrue();
    }

    public boolean hasUnreadRequests() {
        return !unreadRequests.isEmpty();
    }

    /** Like a node, it polls the connection only at its request or deadline, or when the socket has room again. */
    void poll(long nowNs) {
        if (nowNs >= deadlineNs || isReading != wasReading) {
            wasReading = isReading;
            deadlineNs = Poller.NO_DEADLINE;
            long nextDeadlineNs = connection.poll(nowNs);
            deadlineNs = Math.min(deadlineNs, nextDeadlineNs);
        }
        while (hasUnreadRequests()
                && connection.onFrame(
                        unreadRequests.element(), 0, unreadRequests.element().capacity())) {
            unreadRequests.remove();
        }
    }

    @Override
    public boolean canSend() {
        return isReading;
    }

    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
        assertThat(isReading)
                .as("the node sends only when the connection has room")
                .isTrue();
        UnsafeBuffer frame = new UnsafeBuffer(new byte[length]);
        frame.putBytes(0, buffer, offset, length);
        if (Messages.getTemplateId(frame, 0) == RequestResultDecoder.TEMPLATE_ID) {
            eventCountAtResult = events.size();
        }
        if (Messages.getTemplateId(frame, 0) == UserNameDecoder.TEMPLATE_ID) {
            UserNameDecoder user = Messages.wrapDecoder(new UserNameDecoder(), frame, 0);
            namesByNumber.put(user.userNumber(), user.name());
            return true;
        }
        if (Messages.getTemplateId(frame, 0) != EventBatchDecoder.TEMPLATE_ID) {
            return receivedFrames.add(frame);
        }
        nextPosition = Messages.wrapDecoder(new EventBatchDecoder(), frame, 0).nextPosition();
        for (int next = Messages.getFixedLength(frame, 0);
                next < length;
                next += Messages.getFixedLength(frame, next)) {
            AccountEventDecoder event = Messages.wrapDecoder(new AccountEventDecoder(), frame, next);
            eventUsers.add(namesByNumber.getOrDefault(event.userNumber(), Short.toString(event.userNumber())));
            eventTimesUs.add(event.timeUs());
            events.add(
                    new Event(event.account(), event.sequence(), event.orderId(), event.eventType(), event.reason()));
        }
        return true;
    }
}
