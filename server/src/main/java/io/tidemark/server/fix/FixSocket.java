package io.tidemark.server.fix;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.net.Transport;
import io.tidemark.server.connection.PollQueue;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.SocketHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Moves bytes between one socket and its {@link FixConnection}. */
final class FixSocket implements SocketHandler, Poller, AutoCloseable {
    /** Holds a partial message and a whole TLS record. It also bounds one client's share of a loop iteration. */
    private static final int BUFFER_LENGTH = 32 << 10;

    /** How long a closing connection waits for the client to read the last messages and close first. */
    private static final long CLOSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final ByteBuffer input = ByteBuffer.allocate(BUFFER_LENGTH).flip();
    private final ByteBuffer output = ByteBuffer.allocate(BUFFER_LENGTH);
    private final Transport transport;
    private final FixConnection connection;
    private final PollQueue<FixSocket>.Entry entry;
    private InputBudget.@Nullable Reservation reservation;
    private long bufferBytes;
    private boolean isReading = true;
    private boolean isWriteBlocked;
    private long closeTimeNs = NO_DEADLINE;

    private boolean isSelected;
    private boolean isClosed;

    /** {@code connectionFactory} takes the output buffer and the poll requester. */
    FixSocket(
            Transport transport,
            PollQueue<FixSocket> pollQueue,
            BiFunction<ByteBuffer, Runnable, FixConnection> connectionFactory) {
        this.transport = transport;
        entry = pollQueue.addConnection(this);
        connection = connectionFactory.apply(output, entry::requestPoll);
    }

    /** Charges the socket to {@code newReservation}, or closes it. */
    void reserveMemory(InputBudget.Reservation newReservation, boolean hasTls) {
        reservation = newReservation;
        // The third buffer is the connection's command and header.
        bufferBytes = 3L * BUFFER_LENGTH + (hasTls ? InputBudget.TLS_BYTES : 0);
        if (!newReservation.tryResize(bufferBytes)) {
            closeOverBudget();
        }
    }

    void closeOverBudget() {
        if (!isClosed) {
            connection.onRefused(InputBudget.EXHAUSTION_MESSAGE);
            close();
        }
    }

    void releaseReservation() {
        CloseHelper.close(reservation);
    }

    boolean isAwaitingLogon() {
        return !isClosed && !connection.isAuthenticated();
    }

    @Override
    public void onSelected() {
        isSelected = true;
        entry.requestPoll();
    }

    /** Asks for another iteration at once if it has submitted a message, so that the replica appends it. */
    @Override
    public long poll(long nowNs) {
        if (isClosed || nowNs >= closeTimeNs) {
            close();
            return NO_DEADLINE;
        }
        try {
            boolean hasConsumedInput = readInput(nowNs);
            long deadlineNs = connection.poll(nowNs);
            if (reservation != null && !reservation.tryResize(bufferBytes + connection.getQueuedByteCount())) {
                connection.onRefused(InputBudget.EXHAUSTION_MESSAGE);
            }
            boolean hasMoreOutput = writeOutput(nowNs);
            isSelected = false;
            transport.setInterest(isReading, isWriteBlocked);
            if (!isReading || isWriteBlocked) {
                entry.requestPoll();
            }
            if (connection.isClosing() && closeTimeNs == NO_DEADLINE) {
                closeTimeNs = nowNs + CLOSE_TIMEOUT_NS;
                return nowNs;
            }
            boolean hasWork = hasConsumedInput || hasMoreOutput || (isReading && transport.hasBufferedInput());
            return hasWork ? nowNs : Math.min(closeTimeNs, deadlineNs);
        } catch (IOException connectionLost) {
            close();
            return nowNs;
        }
    }

    @Override
    public void close() {
        isClosed = true;
        entry.removeConnection();
        releaseReservation();
        transport.sendClosingAlert();
        transport.close();
        connection.close();
    }

    private boolean readInput(long nowNs) throws IOException {
        if (isReading) {
            if (!isSelected && !transport.hasBufferedInput()) {
                return false;
            }
            transport.read(input.compact());
            input.flip();
        }
        int start = input.position();
        isReading = connection.readMessages(input, nowNs);
        Principal user = connection.findUser();
        if (user != null && reservation != null && !reservation.tryAssignUser(user)) {
            connection.onRefusedWithReject(InputBudget.EXHAUSTION_MESSAGE);
        }
        return input.position() > start;
    }

    private boolean writeOutput(long nowNs) throws IOException {
        boolean hasMoreMessages = connection.writeMessages(nowNs);
        if (isSelected || (output.position() > 0 && !isWriteBlocked)) {
            transport.write(output.flip());
            isWriteBlocked = output.hasRemaining();
            output.compact();
        }
        return hasMoreMessages && !isWriteBlocked;
    }
}
