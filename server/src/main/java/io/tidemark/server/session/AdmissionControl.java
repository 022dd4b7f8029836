package io.tidemark.server.session;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.replication.channel.OverloadDetector;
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
 *
 * <p>Further requests wait in a {@link CommandQueue}. Those that arrive while their user has more than the group can apply in time
 * are <em>excess</em>. A gateway rejects the orders among them at little cost, so they count toward no window.
 */
public final class AdmissionControl {
    private static final long SHARING_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** Of all connections. From half of this on, each request that has to wait is excess. */
    private static final int MAX_WAITING_BYTES = 16 << 20;

    /** A user with no more unapplied requests is not the cause of an overload. */
    private static final int MIN_OVERLOAD_REQUEST_COUNT = 256;

    private final int exclusiveWindow;
    private final int sharedWindow;

    /** Has at most one entry for each user of the cluster. */
    private final Map<Principal, Window> windows = new HashMap<>();

    private @Nullable Window lastActiveWindow;
    private long sharedUntilNs = Long.MIN_VALUE;
    private int waitingByteCount;

    public AdmissionControl(Tuning tuning) {
        exclusiveWindow = tuning.getInt(Setting.MAX_REQUESTS_IN_FLIGHT);
        sharedWindow = Math.min(exclusiveWindow, tuning.getInt(Setting.MAX_SHARED_REQUESTS_IN_FLIGHT));
    }

    /** Returns the queue of a new connection of {@code user}. */
    public CommandQueue openQueue(Principal user, CommandQueue.CommandSink sink) {
        return new CommandQueue(this, windows.computeIfAbsent(user, unused -> new Window()), sink);
    }

    void addWaitingBytes(int byteCount) {
        waitingByteCount += byteCount;
    }

    boolean areQueuesFull() {
        return waitingByteCount >= MAX_WAITING_BYTES;
    }

    boolean areQueuesHalfFull() {
        return waitingByteCount >= MAX_WAITING_BYTES / 2;
    }

    /** One user's requests that are not excess. The batch that fills the window may exceed it. */
    final class Window {
        private final OverloadDetector overloadDetector = new OverloadDetector(0, MIN_OVERLOAD_REQUEST_COUNT);
        private boolean isOverloadAssumed;
        private long admittedCount;
        private long submittedCount;
        private long appliedCount;

        /** Notes that the user has a batch, and returns whether it is excess. */
        boolean recordArrival(long nowNs) {
            if (lastActiveWindow != null && lastActiveWindow != this) {
                sharedUntilNs = nowNs + SHARING_TIMEOUT_NS;
            }
            lastActiveWindow = this;
            if (isOverloadAssumed) {
                isOverloadAssumed = false;
                overloadDetector.startOverload(nowNs);
            }
            return overloadDetector.isOverloaded(nowNs);
        }

        void assumeOverload() {
            isOverloadAssumed = true;
        }

        boolean hasCapacity(long nowNs) {
            return submittedCount - appliedCount < (nowNs < sharedUntilNs ? sharedWindow : exclusiveWindow);
        }

        void addAdmitted(long requestCount, long nowNs) {
            admittedCount += requestCount;
            overloadDetector.updatePositions(appliedCount, admittedCount, nowNs);
        }

        void addSubmitted(long requestCount) {
            submittedCount += requestCount;
        }

        void addApplied(long requestCount, long nowNs) {
            appliedCount += requestCount;
            overloadDetector.updatePositions(appliedCount, admittedCount, nowNs);
        }

        /** Forgets the requests of a closed connection. They are no evidence of the group's speed. */
        void removeAbandoned(long unappliedCount, long waitingCount) {
            admittedCount -= unappliedCount;
            submittedCount -= unappliedCount - waitingCount;
            overloadDetector.truncateQueue(admittedCount);
        }
    }
}
