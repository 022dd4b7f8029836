package io.tidemark.workload.replay.driver;

import io.tidemark.workload.tape.Tape;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/** Divides the connections of a partition among threads, so that each gets about as many rows. */
public final class ConnectionPlan {
    /** The connections of one thread, and their rows in tape order. */
    public static final class Share {
        public final IntArrayList connections = new IntArrayList();
        public int[] rows = {};
        private int rowCount;
    }

    private final Tape tape;
    private final ReplayTarget target;
    private final ReplayOptions options;
    private final int[] rowCountsByConnection;

    public ConnectionPlan(Tape tape, ReplayTarget target, ReplayOptions options) {
        this.tape = tape;
        this.target = target;
        this.options = options;
        rowCountsByConnection = countRowsByConnection(tape, target);
    }

    static int[] countRowsByConnection(Tape tape, ReplayTarget target) {
        return IntStream.range(0, tape.getRowCount())
                .parallel()
                .map(target::getConnection)
                .filter(connection -> connection != ReplayTarget.NO_CONNECTION)
                .collect(
                        () -> new int[target.getConnectionCount()],
                        (rowCounts, connection) -> rowCounts[connection]++,
                        (sums, rowCounts) ->
                                Arrays.setAll(sums, connection -> sums[connection] + rowCounts[connection]));
    }

    public int getRowCount() {
        return streamConnections()
                .map(connection -> rowCountsByConnection[connection])
                .sum();
    }

    public List<Share> splitConnections(int threadCount) {
        List<Share> shares = Stream.generate(Share::new).limit(threadCount).toList();
        Share[] sharesByConnection = new Share[rowCountsByConnection.length];
        streamConnections()
                .boxed()
                .sorted(Comparator.comparingInt(connection -> -rowCountsByConnection[connection]))
                .forEach(connection -> {
                    Share smallest = Collections.min(shares, Comparator.comparingInt(share -> share.rowCount));
                    smallest.connections.addInt(connection);
                    smallest.rowCount += rowCountsByConnection[connection];
                    sharesByConnection[connection] = smallest;
                });
        shares.forEach(share -> share.rows = new int[share.rowCount]);
        for (int row = tape.getRowCount() - 1; row >= 0; row--) {
            int connection = target.getConnection(row);
            if (options.includesConnection(connection)) {
                Share share = sharesByConnection[connection];
                share.rows[--share.rowCount] = row;
            }
        }
        return shares.stream().filter(share -> !share.connections.isEmpty()).toList();
    }

    private IntStream streamConnections() {
        return IntStream.range(0, rowCountsByConnection.length).filter(options::includesConnection);
    }
}
