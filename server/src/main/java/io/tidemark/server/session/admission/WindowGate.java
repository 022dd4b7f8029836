package io.tidemark.server.session.admission;

import io.tidemark.protocol.flow.DrainRate;
import io.tidemark.protocol.flow.StallTimer;
import io.tidemark.protocol.flow.WaitLimit;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's window at a gateway. The commands beyond it are read ahead and wait here, which shows how long they wait and whether
 * a cancel is among them. At the {@link WaitLimit} they enter the log as excess, and the gateway rejects their orders.
 *
 * <p>A client that is told its window keeps its excess, so its commands never wait for a closed group.
 */
final class WindowGate implements CommandGate {
    /** A member's read-ahead. Beyond it, frames stay in their sockets. */
    private static final int MAX_WAITING_BYTES = 4 << 20;

    private static final int COMMAND_OVERHEAD_BYTES = 96;

    /** A member's excess in the log is half of its largest window, and at least this. */
    private static final int MIN_EXCESS_LIMIT = 1_024;

    /** A backlog below this part of the largest window starts no overload of the gateway, however slow that is. */
    private static final int BURST_DIVISOR = 8;

    /** The client is told each advance by this part of its window. */
    private static final int GRANT_DIVISOR = 8;

    private static final long RETRY_INTERVAL_NS = DrainRate.PERIOD_NS / 10;
    private static final long NEVER = Long.MAX_VALUE;

    private record Command(UnsafeBuffer buffer, int requestCount, int flags, long arrivalNs) {}

    private final AdmissionControl control;
    private final AdmissionControl.Share share;
    private final @Nullable WindowListener listener;
    private final WindowEstimator estimator;
    private final StallTimer stallTimer = new StallTimer();
    private final WaitLimit waitLimit = new WaitLimit();
    private final Queue<Command> waitingCommands = new ArrayDeque<>();

    /** The arrival times of the waiting commands that have {@link #REMOVES_RISK}. */
    private final LongArrayQueue cancelArrivalsNs = new LongArrayQueue();

    /** Holds three values for each admitted command in flight: {@link #submittedCount} after it, its request count and its time. */
    private final LongArrayQueue admittedCommands = new LongArrayQueue();

    private final BitSet overloadedGroups = new BitSet();
    private final BitSet reportedGroups = new BitSet();
    private long receivedCount;
    private long submittedCount;
    private long appliedCount;
    private long admittedInFlightCount;
    private long waitingByteCount;
    private long lastArrivalNs;

    /** Since when a frame has stayed in the socket, where it may hide a cancel. */
    private long unreadSinceNs = NEVER;

    private long grantedCount;

    /** The client may have sent the requests up to here before it learned of {@link #reportedGroups}. */
    private long uninformedEndCount;

    WindowGate(
            AdmissionControl control,
            AdmissionControl.Share share,
            @Nullable WindowListener listener,
            WindowEstimator estimator) {
        this.control = control;
        this.share = share;
        this.listener = listener;
        this.estimator = estimator;
    }

    void continueOverload(long nowNs) {
        waitLimit.continueOverload(nowNs);
    }

    @Override
    public boolean requestAdmission(long nowNs) {
        boolean hasRoom = waitingCommands.isEmpty() || share.waitingByteCount < MAX_WAITING_BYTES;
        if (!hasRoom) {
            unreadSinceNs = Math.min(unreadSinceNs, nowNs);
        } else if (waitingCommands.isEmpty() || share.waitingByteCount < MAX_WAITING_BYTES / 2) {
            unreadSinceNs = NEVER;
        }
        return hasRoom;
    }

    @Override
    public boolean offerCommand(DirectBuffer buffer, int offset, int length, int requestCount, int flags, long nowNs) {
        share.addActiveConnections(receivedCount == appliedCount ? 1 : 0);
        receivedCount += requestCount;
        lastArrivalNs = (flags & ADDS_NO_LOAD) == 0 ? nowNs : lastArrivalNs;
        if (waitingCommands.isEmpty()
                && !selectClosedGroups(flags, nowNs)
                && !isWindowFull(requestCount)
                && submitCommand(buffer, offset, length, requestCount, nowNs)) {
            return true;
        }
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        var command = new Command(new UnsafeBuffer(bytes), requestCount, flags, nowNs);
        waitingCommands.add(command);
        countWaitingCommand(command, 1);
        if ((flags & REMOVES_RISK) != 0) {
            cancelArrivalsNs.addLong(nowNs);
        }
        return true;
    }

    @Override
    public void onApplied(long requestCount, long nowNs) {
        appliedCount += requestCount;
        share.addActiveConnections(requestCount > 0 && receivedCount == appliedCount ? -1 : 0);
        while (!admittedCommands.isEmpty() && admittedCommands.peekLong() <= appliedCount) {
            admittedCommands.removeLong();
            long drainedCount = admittedCommands.removeLong();
            admittedInFlightCount -= drainedCount;
            estimator.recordAppliedRequests(drainedCount, nowNs - admittedCommands.removeLong(), nowNs);
        }
        if (requestCount > 0) {
            stallTimer.stopTimer(nowNs);
        }
        if (submittedCount > appliedCount) {
            stallTimer.startTimer(nowNs);
        }
    }

    @Override
    public long poll(long nowNs) {
        long previousCount = submittedCount;
        while (!waitingCommands.isEmpty() && trySubmitWaitingCommand(waitingCommands.element(), nowNs)) {
            Command command = waitingCommands.remove();
            countWaitingCommand(command, -1);
            if ((command.flags() & REMOVES_RISK) != 0) {
                cancelArrivalsNs.removeLong();
            }
        }
        if (waitingCommands.isEmpty()) {
            stallTimer.clearStalls();
        }
        if (listener != null) {
            reportWindow(listener, nowNs);
        }
        boolean isIdle = waitingCommands.isEmpty() && reportedGroups.isEmpty();
        return submittedCount > previousCount ? nowNs : isIdle ? NEVER : nowNs + RETRY_INTERVAL_NS;
    }

    @Override
    public long getQueuedByteCount() {
        return waitingByteCount;
    }

    @Override
    public void close() {
        share.addActiveConnections(receivedCount > appliedCount ? -1 : 0);
        receivedCount = appliedCount;
        while (!waitingCommands.isEmpty()) {
            countWaitingCommand(waitingCommands.remove(), -1);
        }
    }

    private boolean trySubmitWaitingCommand(Command command, long nowNs) {
        long waitNs = nowNs - command.arrivalNs();
        long excessWaitNs = computeExcessWaitNs(command, nowNs);
        if (selectClosedGroups(command.flags(), nowNs) && !waitLimit.checkClosedGroup(excessWaitNs, nowNs)) {
            return false;
        }
        // While the rejections do not keep up, they get all of the gateway's time.
        if (isWindowFull(command.requestCount())
                || (waitLimit.isGatewayOverloaded(nowNs) && waitNs > 2 * DrainRate.PERIOD_NS)) {
            boolean isBurst = receivedCount - submittedCount < control.maxWindow / BURST_DIVISOR;
            if (!waitLimit.checkFullWindow(waitNs, isBurst ? 0 : excessWaitNs, nowNs) || isExcessFull()) {
                return false;
            }
            overloadedGroups.set(control.group);
        }
        return submitCommand(command.buffer(), 0, command.buffer().capacity(), command.requestCount(), nowNs);
    }

    /** Sets {@link #overloadedGroups} to those that are closed to the next command, and returns whether it has to wait for them. */
    private boolean selectClosedGroups(int flags, long nowNs) {
        overloadedGroups.clear();
        if ((flags & ADDS_RISK) != 0 && (listener == null || submittedCount >= uninformedEndCount)) {
            overloadedGroups.or(listener == null ? share.findClosedGroups(nowNs) : reportedGroups);
        }
        return listener == null && !overloadedGroups.isEmpty();
    }

    private boolean isWindowFull(int requestCount) {
        return admittedInFlightCount > 0 && admittedInFlightCount + requestCount > share.computeWindow(estimator);
    }

    private boolean isExcessFull() {
        return submittedCount - appliedCount - admittedInFlightCount
                >= share.divideAmongConnections(Math.max(MIN_EXCESS_LIMIT, control.maxWindow / 2));
    }

    /** The wait counts until the latest arrival, so that a single burst has none. That of a cancel counts until now. */
    private long computeExcessWaitNs(Command first, long nowNs) {
        long cancelSinceNs = Math.min(unreadSinceNs, cancelArrivalsNs.isEmpty() ? NEVER : cancelArrivalsNs.peekLong());
        long cancelWaitNs = cancelSinceNs == NEVER ? 0 : nowNs - cancelSinceNs;
        long stallNs = Math.max(stallTimer.getLongestStallNs(nowNs), control.getRecentOutageNs(nowNs));
        return Math.max(lastArrivalNs - first.arrivalNs(), cancelWaitNs) - stallNs;
    }

    private boolean submitCommand(DirectBuffer buffer, int offset, int length, int requestCount, long nowNs) {
        if (!control.submitCommand(overloadedGroups, buffer, offset, length)) {
            return false;
        }
        submittedCount += requestCount;
        // An earlier connection of the client may have delivered these requests meanwhile.
        if (submittedCount > appliedCount) {
            stallTimer.startTimer(nowNs);
            if (!overloadedGroups.get(control.group)) {
                admittedCommands.addLong(submittedCount);
                admittedCommands.addLong(requestCount);
                admittedCommands.addLong(nowNs);
                admittedInFlightCount += requestCount;
                share.recordAdmission(requestCount, nowNs);
            }
        }
        return true;
    }

    private void reportWindow(WindowListener client, long nowNs) {
        long window = share.computeWindow(estimator);
        BitSet closedGroups = share.findClosedGroups(nowNs);
        boolean hasChanged = !closedGroups.equals(reportedGroups);
        boolean isDue = hasChanged || appliedCount + window - grantedCount > window / GRANT_DIVISOR;
        if (isDue && client.sendWindow(appliedCount + window, closedGroups)) {
            grantedCount = appliedCount + window;
            uninformedEndCount = hasChanged ? receivedCount + control.maxWindow : uninformedEndCount;
            reportedGroups.clear();
            reportedGroups.or(closedGroups);
        }
    }

    private void countWaitingCommand(Command command, int sign) {
        long byteCount = (long) sign * (command.buffer().capacity() + COMMAND_OVERHEAD_BYTES);
        waitingByteCount += byteCount;
        share.waitingByteCount += byteCount;
        share.waitingRequestCount += (long) sign * command.requestCount();
    }
}
