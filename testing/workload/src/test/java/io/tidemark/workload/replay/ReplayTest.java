package io.tidemark.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.replay.report.LatencyDistribution;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.replay.report.ReplayReport.Count;
import io.tidemark.workload.tape.Tape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class ReplayTest {
    private static final int ROW_COUNT = 200;

    private final Tape tape = new Tape();
    private final List<Integer> sentRows = new CopyOnWriteArrayList<>();
    private IntPredicate canSend = row -> true;
    private IntPredicate canRespond = row -> true;

    /** Even rows are in connection 0 and accepted; odd rows are in connection 1 and rejected. Every answer is given twice. */
    private final ReplayTarget target = new ReplayTarget() {
        @Override
        public int getConnectionCount() {
            return 2;
        }

        @Override
        public int getConnection(int row) {
            return row % 2;
        }

        @Override
        public Driver openDriver(int[] connections, Listener listener) {
            Queue<Integer> pendingRows = new ArrayDeque<>();
            return new Driver() {
                @Override
                public boolean sendRow(int connection, int row) {
                    return canSend.test(row) && sentRows.add(row) && pendingRows.addAll(List.of(row, row));
                }

                @Override
                public void poll(long deadlineNs) {
                    while (!pendingRows.isEmpty() && canRespond.test(pendingRows.peek())) {
                        int row = pendingRows.remove();
                        listener.onResult(row, row % 2 == 0 ? Reason.NONE : Reason.INSUFFICIENT_FUNDS);
                    }
                }

                @Override
                public void close() {}
            };
        }
    };

    @BeforeEach
    void fillTape() {
        for (int row = 0; row < ROW_COUNT; row++) {
            tape.addOrder(row * 1_000L, 0, row + 1L, 0, Side.BUY, Effect.OPEN, 1, Prices.ONE, TimeInForce.DAY);
        }
    }

    @Test
    void rowsAreSentWithoutAnswersAndLatencyCountsFromTheSchedule() throws Exception {
        canRespond = row -> sentRows.size() == ROW_COUNT;

        ReplayReport report = Replay.playTape(tape, target, ReplayOptions.create(1, 2));

        assertThat(report.getCount(Count.ACCEPTED)).isEqualTo(100);
        assertThat(report.getRejectsByReason()).containsExactly(Map.entry("insufficient_funds", 100L));
        assertThat(report.getLatency(LatencyKind.ACCEPT).getPercentileUs(100)).isGreaterThanOrEqualTo(199_000);
    }

    @Test
    void backPressureKeepsAConnectionInOrderAndDoesNotDelayAnother() throws Exception {
        canSend = row -> row % 2 == 1 || sentRows.size() >= ROW_COUNT / 2;

        ReplayReport report = Replay.playTape(tape, target, ReplayOptions.create(1, 1));

        assertThat(sentRows.subList(ROW_COUNT / 2, ROW_COUNT)).isSorted().allMatch(row -> row % 2 == 0);
        assertThat(report.getLatency(LatencyKind.ACCEPT).getPercentileUs(100)).isGreaterThanOrEqualTo(199_000);
    }

    @Test
    void requestsWithoutAnAnswerAreCountedAfterTheTimeout() throws Exception {
        canRespond = row -> row < ROW_COUNT - 3;

        ReplayReport report = Replay.playTape(tape, target, createOptions(0, 1));

        assertThat(report.getCount(Count.UNANSWERED)).isEqualTo(3);
    }

    @Test
    void failureOfOneThreadEndsTheReplay() {
        canRespond = row -> false;
        canSend = row -> Objects.checkIndex(row, ROW_COUNT - 1) >= 0;

        assertThatThrownBy(() -> Replay.playTape(tape, target, ReplayOptions.create(10, 2)))
                .hasRootCauseInstanceOf(IndexOutOfBoundsException.class);
    }

    @Test
    void partitionsPlayEachRowOnceAndTheirReportsAddUp(@TempDir Path directory) throws Exception {
        ReplayReport first = Replay.playTape(tape, target, createOptions(0, 2));
        ReplayReport second = Replay.playTape(tape, target, createOptions(1, 2));

        ReplayReport merged = ReplayReport.mergeFiles(List.of(
                Files.writeString(directory.resolve("0.json"), first.formatJson(true)),
                Files.writeString(directory.resolve("1.json"), second.formatJson(true))));

        assertThat(sentRows).hasSize(ROW_COUNT).doesNotHaveDuplicates();
        assertThat(merged.getCount(Count.ORDERS)).isEqualTo(ROW_COUNT);
        first.addAll(second);
        assertThat(merged.formatJson(false)).isEqualTo(first.formatJson(false));
        Path withoutHistograms = Files.writeString(directory.resolve("all.json"), merged.formatJson(false));
        assertThatThrownBy(() -> ReplayReport.mergeFiles(List.of(withoutHistograms)))
                .isInstanceOf(InvalidInputException.class);
    }

    @Test
    void worstSecondDoesNotExceedTheMaximum() {
        var latency = new LatencyDistribution();
        latency.recordLatency(0, 96_100_000);

        assertThat(latency.getWorstSecondP99Us()).isEqualTo(latency.getPercentileUs(100));
    }

    private static ReplayOptions createOptions(int partitionIndex, int partitionCount) {
        return new ReplayOptions(
                10, 1, Duration.ofMillis(1), Duration.ofMillis(100), null, partitionIndex, partitionCount);
    }
}
