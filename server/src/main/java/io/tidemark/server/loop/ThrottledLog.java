package io.tidemark.server.loop;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs warnings that a remote party can cause, at a bounded rate, so that it cannot fill the disk. */
public final class ThrottledLog {
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_WARNINGS_PER_INTERVAL = 5;

    private final Logger log;
    private final NanoClock clock;
    private long intervalEndNs;
    private long warningCount;

    public ThrottledLog(Class<?> source, NanoClock clock) {
        this.log = LoggerFactory.getLogger(source);
        this.clock = clock;
    }

    public void logWarning(String format, @Nullable Object... arguments) {
        if (clock.nanoTime() >= intervalEndNs) {
            if (warningCount > MAX_WARNINGS_PER_INTERVAL) {
                log.warn("{} earlier warnings were not logged", warningCount - MAX_WARNINGS_PER_INTERVAL);
            }
            intervalEndNs = clock.nanoTime() + INTERVAL_NS;
            warningCount = 0;
        }
        if (++warningCount <= MAX_WARNINGS_PER_INTERVAL) {
            log.warn(format, arguments);
        }
    }
}
