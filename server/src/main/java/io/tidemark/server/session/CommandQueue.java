package io.tidemark.server.session;

import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Passes the commands of one connection to the log in order, under {@link AdmissionControl}. They wait here and not in the socket,
 * where their number would be unknown. Only a command that has to wait is copied.
 */
public final class CommandQueue {

    @FunctionalInterface
    public interface CommandSink {
        /** Returns false if the log has no room for the command. */
        boolean submitCommand(DirectBuffer buffer, int offset, int length, boolean isExcess);
    }

    /** {@code admittedCount} is the number of its requests, or 0 if they are excess. */
    private record WaitingCommand(DirectBuffer content, int admittedCount) {}

    private final AdmissionControl control;
    private final AdmissionControl.Window window;
    private final CommandSink sink;
    private final Queue<WaitingCommand> waitingCommands = new ArrayDeque<>();

    /** Holds a pair for each unapplied command that is not excess: {@link #offeredCount} after it, and its request count. */
    private final LongArrayQueue admittedCommands = new LongArrayQueue();

    private long offeredCount;
    private long appliedCount;

    CommandQueue(AdmissionControl control, AdmissionControl.Window window, CommandSink sink) {
        this.control = control;
        this.window = window;
        this.sink = sink;
    }

    /** Takes a command of at least one request. Returns false if it must be offered again later. */
    public boolean offerCommand(DirectBuffer buffer, int offset, int length, int requestCount, long nowNs) {
        boolean isBehind = !waitingCommands.isEmpty();
        boolean isExcess = window.recordArrival(nowNs) || (isBehind && control.areQueuesHalfFull());
        int admittedCount = isExcess ? 0 : requestCount;
        if (isBehind || !trySubmitCommand(buffer, offset, length, admittedCount, nowNs)) {
            if (control.areQueuesFull()) {
                return false;
            }
            byte[] content = new byte[length];
            buffer.getBytes(offset, content);
            waitingCommands.add(new WaitingCommand(new UnsafeBuffer(content), admittedCount));
            control.addWaitingBytes(length);
        }
        offeredCount += requestCount;
        if (!isExcess) {
            window.addAdmitted(requestCount, nowNs);
            admittedCommands.addLong(offeredCount);
            admittedCommands.addLong(requestCount);
        }
        return true;
    }

    /** Continues the overload of an earlier leader, whose backlog arrives before any drain rate can be measured. */
    public void assumeOverload() {
        window.assumeOverload();
    }

    /** Returns whether it has submitted any. */
    public boolean submitWaitingCommands(long nowNs) {
        int initialCount = waitingCommands.size();
        while (!waitingCommands.isEmpty()) {
            WaitingCommand command = waitingCommands.element();
            if (!trySubmitCommand(command.content(), 0, command.content().capacity(), command.admittedCount(), nowNs)) {
                break;
            }
            removeWaitingCommand();
        }
        return waitingCommands.size() < initialCount;
    }

    /** Notes that the group has applied the next {@code requestCount} requests. */
    public void onApplied(long requestCount, long nowNs) {
        appliedCount += requestCount;
        window.addApplied(removeAdmittedCommands(appliedCount), nowNs);
    }

    /** Drops the waiting commands, like the unread input of a closed socket. */
    public void close() {
        long waitingCount = 0;
        while (!waitingCommands.isEmpty()) {
            waitingCount += removeWaitingCommand().admittedCount();
        }
        window.removeAbandoned(removeAdmittedCommands(offeredCount), waitingCount);
    }

    private boolean trySubmitCommand(DirectBuffer buffer, int offset, int length, int admittedCount, long nowNs) {
        boolean isExcess = admittedCount == 0;
        boolean isSubmitted =
                (isExcess || window.hasCapacity(nowNs)) && sink.submitCommand(buffer, offset, length, isExcess);
        window.addSubmitted(isSubmitted ? admittedCount : 0);
        return isSubmitted;
    }

    private WaitingCommand removeWaitingCommand() {
        WaitingCommand command = waitingCommands.remove();
        control.addWaitingBytes(-command.content().capacity());
        return command;
    }

    /** Removes those among the first {@code endCount} requests, and returns their request count. */
    private long removeAdmittedCommands(long endCount) {
        long requestCount = 0;
        while (!admittedCommands.isEmpty() && admittedCommands.peekLong() <= endCount) {
            admittedCommands.removeLong();
            requestCount += admittedCommands.removeLong();
        }
        return requestCount;
    }
}
