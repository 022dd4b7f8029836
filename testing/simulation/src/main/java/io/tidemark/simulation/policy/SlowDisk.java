package io.tidemark.simulation.policy;

import java.time.Duration;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** One disk of all groups that becomes slow during a tape, as while a virtual machine's host writes its cache back. */
final class SlowDisk {
    private static final long START_TIME_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_SYNC_TIME_FACTOR = 8;

    private final long meanSyncTimeNs;
    private final SplittableRandom random;

    /** The ends of the syncs, from the start of the tape. */
    private final NavigableSet<Long> syncTimesNs = new TreeSet<>();

    /** The times of the syncs are exponentially distributed. With a mean of 0, the disk stays fast. */
    SlowDisk(Duration meanSyncTime, long seed) {
        meanSyncTimeNs = meanSyncTime.toNanos();
        random = new SplittableRandom(seed);
        syncTimesNs.add(START_TIME_NS);
    }

    /** Returns how long an entry that starts at {@code tapeTimeNs} waits for the running sync and its own. */
    long getDelayNs(long tapeTimeNs) {
        return meanSyncTimeNs == 0 || tapeTimeNs < START_TIME_NS
                ? 0
                : findNextSyncNs(findNextSyncNs(tapeTimeNs)) - tapeTimeNs;
    }

    private long findNextSyncNs(long timeNs) {
        while (syncTimesNs.last() <= timeNs) {
            syncTimesNs.add(syncTimesNs.last()
                    + (long) (meanSyncTimeNs * Math.min(MAX_SYNC_TIME_FACTOR, random.nextExponential())));
        }
        return Objects.requireNonNull(syncTimesNs.higher(timeNs));
    }
}
