package io.tidemark.server.api.call;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The permits for one class of requests. Thread-safe. */
public final class ConcurrencyLimit {
    private final String subject;
    private final int maxCount;
    private final boolean isDividedAmongUsers;

    /** Has a user's name once for each of its permits. */
    private final List<String> holders = new ArrayList<>();

    /** With {@code isDividedAmongUsers}, a user gets at most half of the permits that the others leave free, rounded up. */
    ConcurrencyLimit(String subject, int maxCount, boolean isDividedAmongUsers) {
        this.subject = subject;
        this.maxCount = maxCount;
        this.isDividedAmongUsers = isDividedAmongUsers;
    }

    /** Takes a permit and returns null, or returns why there is none. */
    public synchronized @Nullable String tryAcquirePermit(String user) {
        int freeCount = maxCount - holders.size();
        int ownCount = Collections.frequency(holders, user);
        if (freeCount == 0) {
            return "this node is serving " + maxCount + " " + subject + ", which is the maximum";
        }
        if (isDividedAmongUsers && ownCount >= freeCount) {
            return "this node is serving " + ownCount + " queries of " + user + ", and keeps its other " + freeCount
                    + " permits for other members";
        }
        holders.add(user);
        return null;
    }

    public synchronized void releasePermit(String user) {
        holders.remove(user);
    }
}
