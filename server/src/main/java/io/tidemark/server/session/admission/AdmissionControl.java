package io.tidemark.server.session.admission;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.flow.DrainRate;
import io.tidemark.protocol.flow.WaitLimit;
import io.tidemark.replication.Replica;
import io.tidemark.replication.log.Outage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Shares a gateway among its members. A connection's window is a base plus a {@link WindowEstimator}'s size. The bases are
 * equal for all members, so the rates of those that fill their windows become equal.
 */
public final class AdmissionControl {
    /** All members' bases together, and the least base of a connection, as parts of the largest window. */
    private static final int BASE_DIVISOR = 64;

    private static final int MIN_BASE = 2 * CommandGate.MAX_BATCH_REQUEST_COUNT;
    private static final int INITIAL_WINDOW_DIVISOR = 4;
    private static final int CATCH_UP_FACTOR = 4;
    private static final long MAX_OUTAGE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long USAGE_HALF_LIFE_NS = 2 * DrainRate.PERIOD_NS;
    private static final BitSet NO_GROUPS = new BitSet();

    final int group;
    final int maxWindow;

    private final Replica<?> replica;
    private final Predicate<Principal> hasShedRecently;
    private final VerdictWriter verdictWriter;

    // Both have at most one entry for each user of the cluster.
    private final Map<Principal, Share> sharesByUser = new HashMap<>();
    private final List<Share> shares = new ArrayList<>();

    private int activeMemberCount;

    // These decay with USAGE_HALF_LIFE_NS.
    private long usagePeriod;
    private long recentRequestCount;
    private int recentMemberCount;

    /** {@code replica} belongs to the gateway {@code group}, and {@code hasShedRecently} asks its state machine. */
    public AdmissionControl(Replica<?> replica, Predicate<Principal> hasShedRecently, int group, int maxWindow) {
        this.replica = replica;
        this.hasShedRecently = hasShedRecently;
        this.group = group;
        this.maxWindow = maxWindow;
        verdictWriter = new VerdictWriter(replica);
    }

    /** Returns the gate of a new connection of {@code user}. {@code listener} is null for a client that knows no window. */
    public CommandGate openGate(Principal user, @Nullable WindowListener listener, long nowNs) {
        Share share = sharesByUser.computeIfAbsent(user, unused -> {
            shares.add(new Share());
            return shares.get(shares.size() - 1);
        });
        // A large backlog that enters the log at once exhausts the slices. That of a failover does, and so may any that
        // no client paces.
        boolean mayHaveBacklog =
                listener == null || nowNs - replica.getOutage(nowNs).endNs() < WaitLimit.MAX_WAIT_NS;
        var gate = new WindowGate(
                this, share, listener, new WindowEstimator(mayHaveBacklog ? 0 : computeInitialWindow(maxWindow)));
        if (listener == null && hasShedRecently.test(user)) {
            gate.continueOverload(nowNs);
        }
        return gate;
    }

    /** Returns the window of an idle connection, if it is the only one. */
    public static int computeBaseWindow(int maxWindow) {
        return Math.max(MIN_BASE, maxWindow / BASE_DIVISOR);
    }

    /** Returns the first estimate for a new session that keeps to its window. */
    public static int computeInitialWindow(int maxWindow) {
        return maxWindow / INITIAL_WINDOW_DIVISOR;
    }

    /** Returns the number of requests that wait for their windows. */
    public long getWaitingRequestCount() {
        return shares.stream().mapToLong(share -> share.waitingRequestCount).sum();
    }

    /** Submits a command whose orders the gateway rejects if they need one of {@code overloadedGroups}. Returns false if the log has no room. */
    boolean submitCommand(BitSet overloadedGroups, DirectBuffer buffer, int offset, int length) {
        return verdictWriter.submitVerdict(overloadedGroups) && replica.submit(buffer, offset, length);
    }

    /** Returns the duration of the failover to this leader, while a gateway at 80% of its capacity still applies the backlog. Otherwise 0. */
    long getRecentOutageNs(long nowNs) {
        Outage outage = replica.getOutage(nowNs);
        long durationNs = Math.min(outage.getDurationNs(), MAX_OUTAGE_NS);
        return nowNs - outage.endNs() < CATCH_UP_FACTOR * durationNs ? durationNs : 0;
    }

    private void decayUsage(long nowNs) {
        long period = Math.floorDiv(nowNs, USAGE_HALF_LIFE_NS);
        if (period <= usagePeriod && recentMemberCount > 0) {
            return;
        }
        long shift = Math.min(Math.abs(period - usagePeriod), Long.SIZE - 1);
        usagePeriod = period;
        recentRequestCount >>= shift;
        recentMemberCount = 0;
        for (int index = 0; index < shares.size(); index++) {
            shares.get(index).recentCount >>= shift;
            recentMemberCount += Long.signum(shares.get(index).recentCount);
        }
    }

    /** One member's part of the gateway. A connection is active while it has requests that are not applied. */
    final class Share {
        long waitingRequestCount;
        long waitingByteCount;

        private int activeConnectionCount;
        private long recentCount;

        void addActiveConnections(int count) {
            activeMemberCount -= Integer.signum(activeConnectionCount);
            activeConnectionCount += count;
            activeMemberCount += Integer.signum(activeConnectionCount);
        }

        /** Returns one connection's part of the member's {@code requestCount}. */
        int divideAmongConnections(int requestCount) {
            return Math.max(1, requestCount / Math.max(1, activeConnectionCount));
        }

        long computeWindow(WindowEstimator estimator) {
            int base = computeBaseWindow(maxWindow / Math.max(1, activeMemberCount));
            return Math.min(
                    divideAmongConnections(maxWindow),
                    divideAmongConnections(base) + estimator.computeSize(replica.getCommitLatencyNs()));
        }

        void recordAdmission(int requestCount, long nowNs) {
            decayUsage(nowNs);
            recentMemberCount += recentCount == 0 ? 1 : 0;
            recentCount += requestCount;
            recentRequestCount += requestCount;
        }

        /**
         * Returns the engines and shards that take no orders of this member. The members with at most half of an even share cause at
         * most half of the load, so none is closed to them.
         */
        BitSet findClosedGroups(long nowNs) {
            if (replica.getCongestedGroups().isEmpty()) {
                return NO_GROUPS;
            }
            decayUsage(nowNs);
            return 2 * recentCount * recentMemberCount > recentRequestCount ? replica.getCongestedGroups() : NO_GROUPS;
        }
    }
}
