package io.tidemark.reference.warning;

import io.tidemark.protocol.admin.LimitUse;
import java.util.concurrent.TimeUnit;

/** The thresholds of warnings. A level rises at once, but falls only with a hysteresis and after a delay, so that an oscillating use causes no flood. */
public final class WarningLevels {
    public static final int LOW_PERCENT = 70;
    public static final int HIGH_PERCENT = 90;

    /** A level falls once the use is this many percentage points below it. */
    public static final int HYSTERESIS_PERCENT = 5;

    /** A level falls no sooner than this after its latest change. */
    public static final long MIN_DURATION_NS = TimeUnit.SECONDS.toNanos(5);

    private WarningLevels() {}

    /** Returns the level that the use has reached. */
    public static int computeReachedLevel(long used, long limit) {
        return computeLevel(used, limit, /* slackPercent= */ 0);
    }

    /** Returns the highest level that may stay at this use. */
    public static int computeRetainedLevel(long used, long limit) {
        return computeLevel(used, limit, HYSTERESIS_PERCENT);
    }

    private static int computeLevel(long used, long limit, int slackPercent) {
        if (used <= 0 || limit == LimitUse.NO_LIMIT) {
            return 0;
        } else if (reachesPercent(used, limit, HIGH_PERCENT - slackPercent)) {
            return HIGH_PERCENT;
        }
        return reachesPercent(used, limit, LOW_PERCENT - slackPercent) ? LOW_PERCENT : 0;
    }

    /** Is exact, and cannot overflow. */
    private static boolean reachesPercent(long used, long limit, int percent) {
        return used >= limit / 100 * percent + (limit % 100 * percent + 99) / 100;
    }
}
