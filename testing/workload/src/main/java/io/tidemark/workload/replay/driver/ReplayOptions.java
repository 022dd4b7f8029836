package io.tidemark.workload.replay.driver;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.tape.Tape;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How a tape is played.
 *
 * @param speed divides the times of the tape
 * @param threadCount 0 to derive it from the request rate and the number of cores
 * @param sendInterval the least time between two sends of a thread, which trades latency for fewer packets
 * @param responseTimeout how long the replay waits for a further answer after the last row
 * @param startTime when time 0 of the tape is due, or null for as soon as possible
 * @param partitionIndex the replay plays the connections whose number modulo {@code partitionCount} equals this
 */
public record ReplayOptions(
        double speed,
        int threadCount,
        Duration sendInterval,
        Duration responseTimeout,
        @Nullable Instant startTime,
        int partitionIndex,
        int partitionCount) {
    /** Longer than the ledger's timeout for a withdrawal. */
    public static final int DEFAULT_RESPONSE_TIMEOUT_SECONDS = 35;

    public ReplayOptions {
        if (!(speed > 0 && Double.isFinite(speed))) {
            throw new InvalidInputException("speed " + speed + " must be a positive number");
        }
        Bounds.checkRange("thread count", threadCount, 0, 256);
        Bounds.checkRange("send interval in microseconds", TimeUnit.MICROSECONDS.convert(sendInterval), 0, 100_000);
        Bounds.checkRange("answer timeout in seconds", responseTimeout.toSeconds(), 0, 86_400);
        Bounds.checkRange("partition count", partitionCount, 1, 1_024);
        Bounds.checkRange("partition index", partitionIndex, 0, partitionCount - 1L);
    }

    public static ReplayOptions create(double speed, int threadCount) {
        return new ReplayOptions(
                speed, threadCount, Duration.ZERO, Duration.ofSeconds(DEFAULT_RESPONSE_TIMEOUT_SECONDS), null, 0, 1);
    }

    public boolean includesConnection(int connection) {
        return connection != ReplayTarget.NO_CONNECTION && connection % partitionCount == partitionIndex;
    }

    /** Returns when {@code row} is due, counted from the start of the replay. */
    public long getScheduledNs(Tape tape, int row) {
        return (long) (tape.getTimeUs(row) * 1e3 / speed);
    }

    public ReplayOptions withStartTime(Instant time) {
        return new ReplayOptions(
                speed, threadCount, sendInterval, responseTimeout, time, partitionIndex, partitionCount);
    }
}
