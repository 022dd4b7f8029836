package io.tidemark.workload.replay.driver;

import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Reason;
import java.io.Closeable;
import java.io.IOException;

/**
 * The system that a tape is played against. Its requests travel in connections, such as the connection to one gateway. A
 * connection keeps the order of its rows and belongs to one thread, and its back pressure delays no other connection.
 */
public interface ReplayTarget {
    /** The connection of a row that is not played. */
    int NO_CONNECTION = -1;

    /** The connections of one replay thread. Only that thread calls. */
    interface Driver extends Closeable {
        /** Queues the request in {@code row}. Returns false for back pressure, and the row is offered again. */
        boolean sendRow(int connection, int row) throws IOException;

        /**
         * Writes the queued requests and passes any answers to the listener. It may wait for answers until {@code
         * deadlineNs}, a value of {@code System.nanoTime}, and may return earlier.
         */
        void poll(long deadlineNs) throws IOException;

        /** Returns whether the events that {@link #awaitQuiescence} has found are delivered. */
        default boolean isDrained() {
            return true;
        }
    }

    /** Receives a driver's responses. */
    interface Listener {
        /** The {@code row} of an event that answers no request of this replay. */
        int NO_ROW = -1;

        void onEvent(int row, AccountEventDecoder event);

        /** Answers {@code row} without an event. {@code reason} is {@code NONE} if it was accepted. */
        void onResult(int row, Reason reason);
    }

    int getConnectionCount();

    /** Returns the rate for which a replay starts a thread. Each takes most of a core, however few requests it has (journal/load-generator.md). */
    default int getRequestsPerSecondPerThread() {
        return 150_000;
    }

    /** Returns the connection of a tape row, or {@link #NO_CONNECTION}. Any thread may call. */
    int getConnection(int row);

    /** Connects {@code connections}, and returns when they are ready. Called on the replay thread. */
    Driver openDriver(int[] connections, Listener listener) throws IOException;

    /** Called once every request is answered, while the drivers still poll. Returns when no more events will follow. */
    default void awaitQuiescence() throws IOException {}
}
