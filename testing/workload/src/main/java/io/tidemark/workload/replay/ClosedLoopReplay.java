package io.tidemark.workload.replay;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.replay.driver.ClusterTarget;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Plays a tape as fast as the cluster answers, ignoring its times and measuring nothing. It never spins and cannot
 * overload the cluster, so it suits a warm-up on a machine of any speed.
 */
public final class ClosedLoopReplay implements ReplayTarget.Listener {
    private static final int MAX_WINDOW_BITS = 9;
    private static final long POLL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private int answeredCount;

    private ClosedLoopReplay() {}

    /** Returns when the last row is sent or {@code shouldStop} is true, without waiting for the remaining answers. */
    public static void playTape(
            Tape tape, ClientConfig operatorConfig, Map<String, String> memberTokens, BooleanSupplier shouldStop)
            throws IOException {
        Directory directory = NodeProbe.fetchDirectory(operatorConfig);
        var target = new ClusterTarget(
                tape, tape.getRowCount(), directory, operatorConfig, memberTokens, /* awaitsFills= */ false);
        playTape(tape, target, directory.getLayout().getGroupCount(), shouldStop);
    }

    /** Plays the rows of the first {@code connectionCount} connections of any target. */
    public static void playTape(Tape tape, ReplayTarget target, int connectionCount, BooleanSupplier shouldStop)
            throws IOException {
        var listener = new ClosedLoopReplay();
        var random = new SplittableRandom(0);
        try (ReplayTarget.Driver driver =
                target.openDriver(IntStream.range(0, connectionCount).toArray(), listener)) {
            int row = 0;
            while (row < tape.getRowCount() && !shouldStop.getAsBoolean()) {
                // Mostly small windows, so that the code that runs once for each log entry becomes hot too.
                int windowBits = random.nextInt(random.nextInt(MAX_WINDOW_BITS + 1) + 1);
                int endRow = Math.min(tape.getRowCount(), listener.answeredCount + (1 << windowBits));
                for (; row < endRow; row++) {
                    if (target.getConnection(row) == ReplayTarget.NO_CONNECTION) {
                        listener.answeredCount++;
                    } else if (!driver.sendRow(target.getConnection(row), row)) {
                        break;
                    }
                }
                driver.poll(System.nanoTime() + POLL_TIMEOUT_NS);
            }
        }
    }

    @Override
    public void onEvent(int row, AccountEventDecoder event) {
        answeredCount += row == NO_ROW ? 0 : 1;
    }

    @Override
    public void onResult(int row, Reason reason) {
        answeredCount++;
    }
}
