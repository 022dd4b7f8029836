package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.replication.Replica;
import io.tidemark.replication.channel.monitor.DrainRate;
import io.tidemark.replication.log.Outage;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the queues behind a gateway's leader short. A command waits in its socket while its user's window is full, and that of a
 * heavy user also while the gateway, an engine or a shard is congested. If that {@linkplain BackPressureTimer lasts}, the command is
 * logged as excess instead, and the gateway rejects its orders for the congested groups.
 *
 * <p>The log is first in, first out, so the window is the most orders that a flood can put ahead of another user's. A user that is
 * alone gets a larger one, because throughput needs it and nobody waits behind it. {@code journal/overload.md} explains the constants.
 */
public final class AdmissionControl {
    private static final long SHARING_TIMEOUT_NS = SECONDS.toNanos(10);

    /** The gateway is congested when its admitted requests take this long to apply. */
    private static final long MAX_DELAY_NS = MILLISECONDS.toNanos(200);

    /**
     * The delay that is permitted in an overload. It leaves CPU time to busier gateways on the same cores. Exceeding it does not
     * extend the overload, which would otherwise never end where a commit takes longer.
     */
    private static final long OVERLOAD_DELAY_NS = MILLISECONDS.toNanos(60);

    /**
     * After another group's congestion, heavy users get at most this multiple of the recent rate. Otherwise all waiting commands
     * would pass before that group can signal again.
     */
    private static final int PACING_FACTOR = 2;

    private static final long PACING_DURATION_NS = SECONDS.toNanos(1);
    private static final long PACING_SLACK_NS = MILLISECONDS.toNanos(20);

    // The limit on all admitted requests is at least 32, and at least a 64th of the exclusive window.
    private static final int MIN_LIMIT = 32;
    private static final int MIN_LIMIT_DIVISOR = 64;

    /** Excess waits while this many command bytes wait for an entry, which leaves room for the other users. */
    private static final int MAX_PENDING_EXCESS_BYTES = 256 << 10;

    /** Once excess has had to wait, the gateway counts as congested for this long, and so spends its time on rejections. */
    private static final long SATURATION_DURATION_NS = MILLISECONDS.toNanos(50);

    /** No overload starts for this long after a term's first command, while the clients' backlog of the failover arrives. */
    private static final long CATCH_UP_DURATION_NS = SECONDS.toNanos(2);

    /** That period grows by this multiple of the outage, in which a gateway at 80% of its capacity applies the backlog. */
    private static final int CATCH_UP_FACTOR = 4;

    /** A saturated gateway cannot see that the load has risen during a catch-up, so a user's wait ends after this time. */
    private static final long MAX_CATCH_UP_DURATION_NS = SECONDS.toNanos(3);

    /** A rejection costs at least this part of an order. */
    private static final int EXCESS_COST_DIVISOR = 6;

    private static final int MIN_WINDOW_DIVISOR = 4;
    private static final long USAGE_HALF_LIFE_NS = MILLISECONDS.toNanos(100);

    private final Replica<?> replica;
    private final Predicate<Principal> hasShedRecently;
    private final VerdictWriter verdictWriter;
    private final int group;
    private final int exclusiveWindow;
    private final int sharedWindow;
    private final int minLimit;
    private final int maxBurstCount;
    private final DrainRate drainRate = new DrainRate();
    private final LoadBaseline baseline = new LoadBaseline();

    // Both have at most one entry for each user of the cluster.
    private final Map<Principal, User> usersByPrincipal = new HashMap<>();
    private final List<User> users = new ArrayList<>();

    private @Nullable User lastActiveUser;
    private long term;
    private Outage outage = new Outage(0, 0);
    private long catchUpEndNs;

    private long sharedUntilNs = Long.MIN_VALUE;
    private long pacedUntilNs = Long.MIN_VALUE;
    private long nextPacedNs = Long.MIN_VALUE;
    private long saturatedUntilNs = Long.MIN_VALUE;
    private long admittedCount;
    private long inFlightCount;

    // These decay with USAGE_HALF_LIFE_NS.
    private long usagePeriod;
    private long recentAdmittedCount;
    private long recentExcessCount;
    private int recentUserCount;

    /** {@code replica} belongs to the gateway {@code group}, and {@code hasShedRecently} asks its state machine. */
    public AdmissionControl(
            Replica<?> replica, Predicate<Principal> hasShedRecently, int group, int gatewayCount, Tuning tuning) {
        this.replica = replica;
        this.hasShedRecently = hasShedRecently;
        this.group = group;
        verdictWriter = new VerdictWriter(replica);
        exclusiveWindow = tuning.getInt(Setting.MAX_REQUESTS_IN_FLIGHT);
        sharedWindow = Math.min(exclusiveWindow, tuning.getInt(Setting.MAX_SHARED_REQUESTS_IN_FLIGHT));
        minLimit = Math.max(MIN_LIMIT, exclusiveWindow / MIN_LIMIT_DIVISOR);
        maxBurstCount = exclusiveWindow / gatewayCount;
    }

    /** Returns the gate of a new connection of {@code principal}. */
    public CommandGate openGate(Principal principal) {
        return new Gate(usersByPrincipal.computeIfAbsent(principal, unused -> {
            var user = new User(principal, new BackPressureTimer(maxBurstCount));
            users.add(user);
            return user;
        }));
    }

    /** Sets {@code congestedGroups} to the groups that have no capacity for a command of {@code user}. */
    private void findCongestedGroups(User user, BitSet congestedGroups, long nowNs) {
        congestedGroups.clear();
        boolean isFull = user.inFlightCount >= (nowNs < sharedUntilNs ? computeSharedWindow() : exclusiveWindow);
        if (isHeavy(user)) {
            congestedGroups.or(replica.getCongestedGroups());
            pacedUntilNs = congestedGroups.isEmpty() ? pacedUntilNs : nowNs + PACING_DURATION_NS;
            isFull |= exceedsDelay(MAX_DELAY_NS) || nowNs < saturatedUntilNs;
        }
        congestedGroups.set(group, isFull);
    }

    /** Requests that wait for their commit delay nobody. If they counted, a slow disk or network would cap the rate. */
    private long computeSharedWindow() {
        long committingCount = drainRate.computeQueueLength(2 * replica.getCommitLatencyNs());
        return Math.min(sharedWindow, Math.max(1, sharedWindow / MIN_WINDOW_DIVISOR) + committingCount);
    }

    private boolean exceedsDelay(long delayNs) {
        return inFlightCount > Math.max(drainRate.computeQueueLength(delayNs), minLimit);
    }

    /** The users with at most half of an even share cause at most half of the load, so they need not wait. */
    private boolean isHeavy(User user) {
        return 2 * user.recentCount * recentUserCount > recentAdmittedCount + recentExcessCount / EXCESS_COST_DIVISOR;
    }

    private void chargePacing(int requestCount, long nowNs) {
        if (nowNs < pacedUntilNs) {
            // The drain rate is low after a wait, and 0 at a new leader. Twice that would be less than the users send.
            long minRate = nowNs < catchUpEndNs ? maxBurstCount : baseline.getCatchUpRate();
            long countPerSecond = PACING_FACTOR * Math.max(minRate, drainRate.computeQueueLength(SECONDS.toNanos(1)));
            long intervalNs = SECONDS.toNanos(requestCount) / Math.max(1, countPerSecond);
            nextPacedNs = Math.min(Math.max(nextPacedNs, nowNs - PACING_SLACK_NS) + intervalNs, nowNs + MAX_DELAY_NS);
        }
    }

    private void recordActivity(User user, long nowNs) {
        if (lastActiveUser != null && lastActiveUser != user) {
            sharedUntilNs = nowNs + SHARING_TIMEOUT_NS;
        }
        lastActiveUser = user;
        if (user.term != replica.getTerm()) {
            startTerm(user, nowNs);
        }
        decayUsage(nowNs);
        baseline.recordTotal(admittedCount, nowNs);
    }

    private void startTerm(User user, long nowNs) {
        user.term = replica.getTerm();
        user.termAppliedCount = 0;
        if (term != user.term) {
            term = user.term;

            outage = replica.getOutage(nowNs);
            long extensionNs = CATCH_UP_FACTOR * Math.min(outage.getDurationNs(), CATCH_UP_DURATION_NS);
            catchUpEndNs = Math.max(nowNs, outage.endNs() + extensionNs) + CATCH_UP_DURATION_NS;
        }
        user.isOverloadInherited = nowNs < catchUpEndNs && hasShedRecently.test(user.principal);
        if (user.isOverloadInherited) {
            user.timer.startOverload(nowNs);
        }
    }

    private void decayUsage(long nowNs) {
        long period = Math.floorDiv(nowNs, USAGE_HALF_LIFE_NS);
        if (period == usagePeriod) {
            return;
        }
        long shift = Math.min(Math.abs(period - usagePeriod), Long.SIZE - 1);
        usagePeriod = period;
        recentAdmittedCount >>= shift;
        recentExcessCount >>= shift;
        recentUserCount = 0;
        for (int index = 0; index < users.size(); index++) {
            users.get(index).recentCount >>= shift;
            recentUserCount += Long.signum(users.get(index).recentCount);
        }
    }

    private static final class User {
        final Principal principal;
        final BackPressureTimer timer;
        final ConnectionTurns turns = new ConnectionTurns();
        long term;
        long termAppliedCount;
        boolean isOverloadInherited;

        /** Over all connections, without excess. The command that fills the window may exceed it. */
        long inFlightCount;

        /** With excess. */
        long recentCount;

        User(Principal principal, BackPressureTimer timer) {
            this.principal = principal;
            this.timer = timer;
        }
    }

    private final class Gate implements CommandGate {
        private final User user;
        private final ConnectionTurns.Participant participant;
        private final BitSet congestedGroups = new BitSet();

        /** Holds a pair for each admitted command in flight: {@link #submittedCount} after it, and its request count. */
        private final LongArrayQueue admittedCommands = new LongArrayQueue();

        private long submittedCount;
        private long appliedCount;
        private long lastRequestNs;

        Gate(User user) {
            this.user = user;
            participant = user.turns.createParticipant();
        }

        @Override
        public boolean requestAdmission(long nowNs) {
            lastRequestNs = nowNs;
            recordActivity(user, nowNs);
            boolean isAdmitted = participant.requestTurn(nowNs) && checkCapacity(nowNs);
            if (!isAdmitted) {
                participant.startWaiting();
            }
            return isAdmitted;
        }

        private boolean checkCapacity(long nowNs) {
            if (getRequestLimit() <= 0) {
                return false;
            }
            findCongestedGroups(user, congestedGroups, nowNs);
            if (!congestedGroups.isEmpty() || (nowNs < nextPacedNs && isHeavy(user))) {
                boolean isCatchUp = baseline.recordBackPressure(admittedCount, nowNs)
                        && user.timer.getDurationNs(nowNs) < MAX_CATCH_UP_DURATION_NS;
                boolean canStart = !congestedGroups.isEmpty() && !isCatchUp && nowNs >= catchUpEndNs;
                user.timer.recordCongestion(admittedCount, recentAdmittedCount, canStart, nowNs);
                if (!user.timer.isOverloaded(nowNs)) {
                    return false;
                }
            } else if (!user.timer.isOverloaded(nowNs)) {
                return true;
            }
            if (isHeavy(user) && exceedsDelay(OVERLOAD_DELAY_NS)) {
                congestedGroups.set(group);
            }
            // The connections that are polled earlier must not take all of the room from one with little in flight.
            int roomFactor = submittedCount - appliedCount < ConnectionTurns.MAX_OVERTAKING_COUNT ? 2 : 1;
            if (replica.getPendingCommandBytes() >= roomFactor * MAX_PENDING_EXCESS_BYTES) {
                saturatedUntilNs = nowNs + SATURATION_DURATION_NS;
                return false;
            }
            return true;
        }

        @Override
        public long getRequestLimit() {
            boolean isSlowStart = SlowStart.isActive(outage, lastRequestNs) && !user.isOverloadInherited;
            return isSlowStart ? SlowStart.computeWindow(user.termAppliedCount) - user.inFlightCount : Long.MAX_VALUE;
        }

        @Override
        public boolean submitCommand(DirectBuffer buffer, int offset, int length, int requestCount) {
            if (!verdictWriter.submitVerdict(congestedGroups) || !replica.submit(buffer, offset, length)) {
                return false;
            }
            participant.recordSubmission(requestCount);
            user.timer.recordRelease(lastRequestNs);
            recentUserCount += user.recentCount == 0 ? 1 : 0;
            user.recentCount += requestCount;
            submittedCount += requestCount;
            if (!congestedGroups.get(group)) {
                admittedCommands.addLong(submittedCount);
                admittedCommands.addLong(requestCount);
                admittedCount += requestCount;
                recentAdmittedCount += requestCount;
                addInFlight(requestCount);
                chargePacing(requestCount, lastRequestNs);
            } else {
                recentExcessCount += requestCount;
            }
            return true;
        }

        @Override
        public void onApplied(long requestCount, long nowNs) {
            appliedCount += requestCount;
            long drainedCount = removeAdmittedCommands(appliedCount);
            if (drainedCount > 0) {
                drainRate.recordProgress(drainedCount, nowNs);
                user.termAppliedCount += drainedCount;
            }
            if (user.inFlightCount == 0) {
                user.timer.recordIdle();
            }
        }

        @Override
        public void close() {
            participant.stopWaiting();
            removeAdmittedCommands(submittedCount);
            user.timer.recordRelease(lastRequestNs);
        }

        /** Removes those among the first {@code endCount} requests, and returns their request count. */
        private long removeAdmittedCommands(long endCount) {
            long requestCount = 0;
            while (!admittedCommands.isEmpty() && admittedCommands.peekLong() <= endCount) {
                admittedCommands.removeLong();
                requestCount += admittedCommands.removeLong();
            }
            addInFlight(-requestCount);
            return requestCount;
        }

        private void addInFlight(long requestCount) {
            user.inFlightCount += requestCount;
            inFlightCount += requestCount;
        }
    }
}
