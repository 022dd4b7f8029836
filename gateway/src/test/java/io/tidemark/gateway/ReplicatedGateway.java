package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fix.session.ConnectionListener;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.channel.Outbox;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Applies each entry to a gateway and to a copy that was restored from the snapshot taken just before, and checks that
 * both produce the same output and the same next snapshot. So every test also tests a restore at each of its steps.
 */
public final class ReplicatedGateway {
    record Message(int group, DirectBuffer buffer) {}

    record Output(List<Message> messages, List<Event> events, Map<Long, Reason> results) {
        Output() {
            this(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
        }
    }

    public final BitSet unresponsiveGroups = new BitSet();
    public final Map<Long, ConnectionListener> fixConnections = new HashMap<>();
    final Gateway gateway;

    private final BiFunction<Outbox, GatewayListener, Gateway> factory;
    private Output output = new Output();
    private byte[] snapshot;

    ReplicatedGateway(BiFunction<Outbox, GatewayListener, Gateway> factory) {
        this.factory = factory;
        gateway = createGateway(fixConnections);
        snapshot = writeSnapshot(gateway);
    }

    Output applyEntry(long nowNs, Consumer<Gateway> input) {
        Gateway restored = restoreGateway();
        assertThat(restored.getNextDeadlineNs()).isEqualTo(gateway.getNextDeadlineNs());
        assertThat(restored.isReady()).isEqualTo(gateway.isReady());
        Output expected = applyEntry(gateway, nowNs, input);
        assertThat(applyEntry(restored, nowNs, input))
                .as("output after a restore")
                .isEqualTo(expected);
        snapshot = writeSnapshot(gateway);
        assertThat(Arrays.mismatch(writeSnapshot(restored), snapshot))
                .as("first differing snapshot byte")
                .isEqualTo(-1);
        return expected;
    }

    private Output applyEntry(Gateway replica, long nowNs, Consumer<Gateway> input) {
        output = new Output();
        replica.beginEntry(nowNs, TimeUnit.NANOSECONDS.toMicros(nowNs));
        input.accept(replica);
        replica.endEntry();
        return output;
    }

    static DirectBuffer copyMessage(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return new UnsafeBuffer(bytes);
    }

    private Gateway createGateway(Map<Long, ConnectionListener> localConnections) {
        Recorder recorder = new Recorder(localConnections);
        return factory.apply(recorder, recorder);
    }

    private Gateway restoreGateway() {
        Gateway restored = createGateway(Map.of());
        try (var input = new DataInputStream(new ByteArrayInputStream(snapshot))) {
            restored.readSnapshot(input);
            assertThat(input.available()).as("unread snapshot bytes").isZero();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return restored;
    }

    private static byte[] writeSnapshot(Gateway replica) {
        var bytes = new ByteArrayOutputStream();
        try {
            replica.writeSnapshot(new DataOutputStream(bytes));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return bytes.toByteArray();
    }

    private final class Recorder implements Outbox, GatewayListener {
        private final Map<Long, ConnectionListener> localConnections;

        Recorder(Map<Long, ConnectionListener> localConnections) {
            this.localConnections = localConnections;
        }

        @Override
        public ConnectionListener getFixConnection(long connectionId) {
            return localConnections.getOrDefault(connectionId, ConnectionListener.ABSENT);
        }

        @Override
        public boolean isResponsive(int group) {
            return !unresponsiveGroups.get(group);
        }

        @Override
        public void send(int group, DirectBuffer buffer, int offset, int length) {
            output.messages().add(new Message(group, copyMessage(buffer, offset, length)));
        }

        @Override
        public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
            output.events().add(Event.decode(buffer, offset));
        }

        @Override
        public void onRequestResult(long clientId, long requestId, Reason reason) {
            output.results().put(requestId, reason);
        }
    }
}
