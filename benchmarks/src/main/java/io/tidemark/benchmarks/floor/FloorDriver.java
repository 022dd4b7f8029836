package io.tidemark.benchmarks.floor;

import static io.tidemark.benchmarks.reference.Reservation.REQUEST_LENGTH;
import static io.tidemark.benchmarks.reference.Reservation.RESPONSE_LENGTH;

import io.tidemark.benchmarks.reference.OrderSource;
import io.tidemark.benchmarks.reference.Placement;
import io.tidemark.benchmarks.reference.Reservation;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.replay.driver.Selectors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** One replay thread's connections to the leaders of its groups. */
final class FloorDriver implements ReplayTarget.Driver {
    private static final int BUFFER_LENGTH = 1 << 18;

    private final Selector selector = Selector.open();
    private final Consumer<SelectionKey> keyHandler = this::readResponses;
    private final OrderSource orders;
    private final int[] groups;
    private final ReplayTarget.Listener listener;
    private final Connection[] connectionsByGroup;

    private static final class Connection {
        final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_LENGTH);
        final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_LENGTH);
        final UnsafeBuffer outputView = new UnsafeBuffer(output);
        final UnsafeBuffer inputView = new UnsafeBuffer(input);
        final SocketChannel channel;

        Connection(SocketChannel channel) {
            this.channel = channel;
        }
    }

    FloorDriver(Placement placement, OrderSource orders, int[] groups, ReplayTarget.Listener listener)
            throws IOException {
        this.orders = orders;
        this.groups = groups;
        this.listener = listener;
        connectionsByGroup = new Connection[placement.groupCount()];
        for (int group : groups) {
            var connection = new Connection(Sockets.connectToNode(placement, ReplicaIds.getNode(group, 0)));
            connection.channel.register(selector, SelectionKey.OP_READ, connection);
            connectionsByGroup[group] = connection;
        }
    }

    @Override
    public boolean sendRow(int group, int row) {
        Connection connection = connectionsByGroup[group];
        if (connection.output.remaining() < REQUEST_LENGTH) {
            return false;
        }
        orders.writeRequest(row, connection.outputView, connection.output.position());
        connection.output.position(connection.output.position() + REQUEST_LENGTH);
        return true;
    }

    @Override
    public void poll(long deadlineNs) throws IOException {
        for (int group : groups) {
            Connection connection = connectionsByGroup[group];
            if (connection.output.position() > 0) {
                connection.channel.write(connection.output.flip());
                connection.output.compact();
            }
        }
        Selectors.selectUntil(selector, keyHandler, deadlineNs);
    }

    private void readResponses(SelectionKey key) {
        var connection = (Connection) key.attachment();
        if (!Sockets.tryRead(connection.channel, connection.input)) {
            throw new UncheckedIOException(new IOException("a floor leader has closed " + connection.channel));
        }
        int offset = 0;
        for (; offset + RESPONSE_LENGTH <= connection.input.position(); offset += RESPONSE_LENGTH) {
            Reservation.reportResponse(connection.inputView, offset, listener);
        }
        connection.input.flip().position(offset).compact();
    }

    @Override
    public void close() throws IOException {
        for (int group : groups) {
            connectionsByGroup[group].channel.close();
        }
        selector.close();
    }
}
