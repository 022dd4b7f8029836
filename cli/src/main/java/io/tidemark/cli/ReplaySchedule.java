package io.tidemark.cli;

import io.tidemark.workload.replay.driver.ReplayOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that plays a tape. */
public final class ReplaySchedule {
    @Option(names = "--speed", paramLabel = "X", description = "Play X times as fast.")
    double speed = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Sending threads; 0 derives the number from the rate.")
    int threadCount;

    /** Off by default, because it adds latency. Set it where packets are scarce (journal/load-generator.md). */
    @Option(
            names = "--send-interval-us",
            paramLabel = "N",
            description = "Send at most every N microseconds, for fewer packets. The wait counts as latency.")
    int sendIntervalUs;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for a further answer after the last row.")
    int timeoutSeconds = ReplayOptions.DEFAULT_RESPONSE_TIMEOUT_SECONDS;

    @Option(names = "--partitions", paramLabel = "N", description = "Divide the groups among N replay processes.")
    int partitionCount = 1;

    @Option(names = "--partition", paramLabel = "INDEX", description = "Which of them this process is, from 0.")
    int partitionIndex;

    @Option(
            names = "--start-time",
            paramLabel = "TIME",
            description = "When the tape starts, such as 2030-01-31T14:30:00Z. Default: when ready")
    @Nullable
    Instant startTime;

    public ReplayOptions createOptions() {
        return new ReplayOptions(
                speed,
                threadCount,
                Duration.of(sendIntervalUs, ChronoUnit.MICROS),
                Duration.ofSeconds(timeoutSeconds),
                startTime,
                partitionIndex,
                partitionCount);
    }
}
