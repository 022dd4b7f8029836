package io.tidemark.replication.log.raft.state;

import java.util.concurrent.TimeUnit;

/**
 * Extends the election timeout while contacts with live peers keep arriving late. On an overloaded machine a failover gains
 * nothing, because the successor stalls too. The effect of one contact is limited, so that one long pause does not slow the next
 * failover for long (journal/failure-detection.md).
 */
final class DelayHistory {
    private static final long MAX_EXTENSION_NS = TimeUnit.MILLISECONDS.toNanos(1300);

    /** A timeout grows beyond this only up to twice its setting. */
    private static final long MAX_EXTENDED_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1410);

    private static final long HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final int LATENESS_FACTOR = 2;

    private final long maxLatenessNs;
    private final long maxExtensionNs;
    private long nextDecayNs = Long.MIN_VALUE;
    private long extensionNs;

    DelayHistory(long electionTimeoutNs) {
        maxLatenessNs = electionTimeoutNs;
        maxExtensionNs =
                Math.min(MAX_EXTENSION_NS, Math.max(MAX_EXTENDED_TIMEOUT_NS - electionTimeoutNs, electionTimeoutNs));
    }

    /** Records an event that was {@code latenessNs} late, which is negative for one on time. Returns the added extension. */
    long recordLateness(long latenessNs, long nowNs) {
        if (nowNs >= nextDecayNs) {
            nextDecayNs = nowNs + HALF_LIFE_NS;
            extensionNs /= 2;
        }
        long addedNs = LATENESS_FACTOR * Math.max(0, Math.min(latenessNs, maxLatenessNs));
        addedNs = Math.min(addedNs, maxExtensionNs - extensionNs);
        extensionNs += addedNs;
        return addedNs;
    }

    long getExtensionNs() {
        return extensionNs;
    }
}
