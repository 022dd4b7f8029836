package io.tidemark.server.session;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.server.config.Setting;
import io.tidemark.server.config.Tuning;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how many requests of one user, over all its connections, are between submission and application. The log is
 * first in, first out, so that is also the most that a flood can put ahead of another user's order. A user that is alone
 * gets a larger window, because throughput needs one and nobody waits behind it.
 */
public final class AdmissionControl {
    private static final long SHARING_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    private final int exclusiveWindow;
    private final int sharedWindow;

    /** Has at most one entry for each user of the cluster. */
    private final Map<Principal, Window> windows = new HashMap<>();

    private @Nullable Window lastActiveWindow;
    private long sharedUntilNs = Long.MIN_VALUE;

    AdmissionControl(Tuning tuning) {
        exclusiveWindow = tuning.getInt(Setting.MAX_REQUESTS_IN_FLIGHT);
        sharedWindow = Math.min(exclusiveWindow, tuning.getInt(Setting.MAX_SHARED_REQUESTS_IN_FLIGHT));
    }

    public Window getWindow(Principal user) {
        return windows.computeIfAbsent(user, unused -> new Window());
    }

    /** One user's requests in flight. The batch that fills the window may exceed it. */
    public final class Window {
        private long requestCount;

        /** Notes that the user has a batch, and returns whether it may be submitted now. */
        public boolean requestAdmission(long nowNs) {
            if (lastActiveWindow != null && lastActiveWindow != this) {
                sharedUntilNs = nowNs + SHARING_TIMEOUT_NS;
            }
            lastActiveWindow = this;
            return requestCount < (nowNs < sharedUntilNs ? sharedWindow : exclusiveWindow);
        }

        /** Adds submitted requests, or with a negative {@code count} removes applied or abandoned ones. */
        public void addRequests(long count) {
            requestCount += count;
        }
    }
}
