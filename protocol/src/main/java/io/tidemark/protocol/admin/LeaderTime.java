package io.tidemark.protocol.admin;

import java.time.Duration;

/** A time on the monotonic clock of a group's leader in {@code term}. It has no meaning in another term. */
public record LeaderTime(long term, long timeNs) {
    public LeaderTime addDuration(Duration duration) {
        return new LeaderTime(term, timeNs + duration.toNanos());
    }

    /** A deadline also expires with its term. */
    public boolean isExpiredAt(LeaderTime now) {
        return now.term != term || now.timeNs - timeNs > 0;
    }
}
