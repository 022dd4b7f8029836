package io.tidemark.workload.replay.driver;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;

/** Several clients of one system, each with its own connections and its own rows of the tape. */
final class SplitTarget implements ReplayTarget {
    private final List<? extends ReplayTarget> clients;
    private final IntUnaryOperator clientOfRow;
    private final int connectionsPerClient;

    /** All {@code clients} have the same number of connections. {@code clientOfRow} returns an index into them. */
    SplitTarget(List<? extends ReplayTarget> clients, IntUnaryOperator clientOfRow) {
        this.clients = clients;
        this.clientOfRow = clientOfRow;
        connectionsPerClient = clients.get(0).getConnectionCount();
    }

    @Override
    public int getConnectionCount() {
        return clients.size() * connectionsPerClient;
    }

    @Override
    public int getConnection(int row) {
        int client = clientOfRow.applyAsInt(row);
        int connection = clients.get(client).getConnection(row);
        return connection == NO_CONNECTION ? NO_CONNECTION : client * connectionsPerClient + connection;
    }

    @Override
    public Driver openDriver(int[] connections, Listener listener) throws IOException {
        List<Driver> drivers = new ArrayList<>();
        try {
            for (int client = 0; client < clients.size(); client++) {
                int firstConnection = client * connectionsPerClient;
                int[] ownConnections = IntStream.of(connections)
                        .map(connection -> connection - firstConnection)
                        .filter(connection -> connection >= 0 && connection < connectionsPerClient)
                        .toArray();
                drivers.add(clients.get(client).openDriver(ownConnections, listener));
            }
        } catch (IOException | RuntimeException error) {
            CloseHelper.quietCloseAll(drivers);
            throw error;
        }
        return new SplitDriver(drivers.toArray(Driver[]::new));
    }

    @Override
    public void awaitQuiescence() throws IOException {
        for (ReplayTarget client : clients) {
            client.awaitQuiescence();
        }
    }

    private final class SplitDriver implements Driver {
        private final Driver[] drivers;

        SplitDriver(Driver[] drivers) {
            this.drivers = drivers;
        }

        @Override
        public boolean sendRow(int connection, int row) throws IOException {
            return drivers[connection / connectionsPerClient].sendRow(connection % connectionsPerClient, row);
        }

        /** No driver may wait, because that would delay the responses of the others. */
        @Override
        public void poll(long deadlineNs) throws IOException {
            long nowNs = System.nanoTime();
            for (Driver driver : drivers) {
                driver.poll(nowNs);
            }
            if (deadlineNs - System.nanoTime() > 0) {
                LockSupport.parkNanos(1_000);
            }
        }

        @Override
        public boolean isDrained() {
            return List.of(drivers).stream().allMatch(Driver::isDrained);
        }

        @Override
        public void close() {
            CloseHelper.closeAll(drivers);
        }
    }
}
