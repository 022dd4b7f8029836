package io.tidemark.server.archive;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** Verifies every file, newest first, after each start and then daily, so that damage is repaired while a peer has a copy. */
final class SegmentScrubber {
    private static final long PASS_INTERVAL_NS = TimeUnit.DAYS.toNanos(1);

    /** 50 MB/s, which leaves the disk to the log. */
    private static final long DELAY_NS_PER_BYTE = 20;

    private final SegmentDirectory directory;
    private final NanoClock clock;
    private int verifiedStart = Integer.MAX_VALUE;
    private long deadlineNs = Long.MIN_VALUE;
    private boolean isFirstPassDone;

    SegmentScrubber(SegmentDirectory directory, NanoClock clock) {
        this.directory = directory;
        this.clock = clock;
    }

    boolean isFirstPassDone() {
        return isFirstPassDone;
    }

    /** Returns the clock time by which to call again. */
    long poll(long nowNs) {
        if (nowNs >= deadlineNs) {
            Integer number = directory.findPreviousSegment(verifiedStart);
            if (number == null) {
                isFirstPassDone = true;
                verifiedStart = Integer.MAX_VALUE;
                deadlineNs = nowNs + PASS_INTERVAL_NS;
            } else {
                verifiedStart = number;
                deadlineNs = Long.MAX_VALUE;
                directory.verifyFile(number, length -> deadlineNs = clock.nanoTime() + length * DELAY_NS_PER_BYTE);
            }
        }
        return deadlineNs;
    }
}
