package io.tidemark.workload.replay.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Reason;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitTargetTest implements ReplayTarget.Listener {
    private final List<String> calls = new ArrayList<>();
    private final SplitTarget target =
            new SplitTarget(List.of(new RecordingTarget("a"), new RecordingTarget("b")), row -> row % 2);

    @Test
    void eachClientGetsItsOwnRowsOnItsOwnConnections() throws IOException {
        try (ReplayTarget.Driver driver = target.openDriver(new int[] {0, 2, 4}, this)) {
            for (int row : new int[] {0, 1, 2}) {
                driver.sendRow(target.getConnection(row), row);
            }
            driver.poll(System.nanoTime());
        }

        assertThat(target.getConnectionCount()).isEqualTo(6);
        assertThat(calls)
                .containsExactly(
                        "a opens [0, 2]",
                        "b opens [1]",
                        "a sends 0 on 0",
                        "b sends 1 on 1",
                        "a sends 2 on 2",
                        "a polls",
                        "b polls",
                        "a closes",
                        "b closes");
    }

    @Override
    public void onEvent(int row, AccountEventDecoder event) {}

    @Override
    public void onResult(int row, Reason reason) {}

    private final class RecordingTarget implements ReplayTarget, ReplayTarget.Driver {
        private final String name;

        RecordingTarget(String name) {
            this.name = name;
        }

        @Override
        public int getConnectionCount() {
            return 3;
        }

        @Override
        public int getConnection(int row) {
            return row % 3;
        }

        @Override
        public Driver openDriver(int[] connections, Listener listener) {
            calls.add(name + " opens " + Arrays.toString(connections));
            return this;
        }

        @Override
        public boolean sendRow(int connection, int row) {
            return calls.add(name + " sends " + row + " on " + connection);
        }

        @Override
        public void poll(long deadlineNs) {
            calls.add(name + " polls");
        }

        @Override
        public void close() {
            calls.add(name + " closes");
        }
    }
}
