package io.tidemark.recovery.copy;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link GroupCopy} current on a thread of its own, so that no group delays another. */
public final class GroupFollower {
    private static final Logger LOG = LoggerFactory.getLogger(GroupFollower.class);
    /** The mean of a random interval, so that the groups do not poll together. */
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long SYNC_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long NEVER = Long.MIN_VALUE;

    private final GroupCopy copy;
    /** When the latest poll started that has reached the group's commit index. */
    private volatile long currentTimeNs = NEVER;

    public GroupFollower(GroupCopy copy) {
        this.copy = copy;
    }

    public GroupCopy getCopy() {
        return copy;
    }

    /** Returns infinity until the copy has been current once. */
    public double getLagSeconds() {
        long timeNs = currentTimeNs;
        return timeNs == NEVER ? Double.POSITIVE_INFINITY : (System.nanoTime() - timeNs) / 1e9;
    }

    public void startThread() {
        var thread = new Thread(this::followLog, "standby-follower");
        thread.setDaemon(true);
        thread.start();
    }

    private void followLog() {
        long syncTimeNs = System.nanoTime();
        boolean hasFailed = false;
        while (true) {
            long startNs = System.nanoTime();
            try {
                if (copy.copyCommittedRecords()) {
                    currentTimeNs = startNs;
                }
                if (startNs - syncTimeNs >= 0) {
                    syncTimeNs = startNs + SYNC_INTERVAL_NS;
                    copy.syncRecords();
                }
                hasFailed = false;
            } catch (IOException error) {
                if (!hasFailed) {
                    LOG.warn("{}", error.getMessage());
                }
                hasFailed = true;
            }
            LockSupport.parkNanos(
                    ThreadLocalRandom.current().nextLong(POLL_INTERVAL_NS * 4 / 5, POLL_INTERVAL_NS * 6 / 5));
        }
    }
}
