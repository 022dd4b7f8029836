package io.tidemark.benchmarks.bulk;

import io.tidemark.replication.entry.StateMachine;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.DirectBuffer;

/** One state machine with its input queue. An entry occupies it for the CPU time that the entry really takes. */
final class TimedGroup {
    static final int CLIENT = -1;
    private static final int MAX_ENTRY_BYTES = 256 << 10;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** {@code source} is a group or {@link #CLIENT}. */
    record Input(int source, DirectBuffer bytes, long arrivalNs) {}

    final StateMachine machine;
    final Queue<Input> inputs = new ArrayDeque<>();
    boolean isPaused;
    long busyUntilNs;
    long longestTaskNs;
    long totalCpuNs;

    TimedGroup(StateMachine machine) {
        this.machine = machine;
    }

    void electLeader() {
        machine.beginEntry(0, 0);
        machine.onLeaderChange();
        machine.endEntry();
    }

    boolean isIdle(long nowNs) {
        return !isPaused && busyUntilNs <= nowNs;
    }

    boolean needsEntry(long nowNs) {
        return isIdle(nowNs) && (hasInput(nowNs) || machine.getNextDeadlineNs() <= nowNs);
    }

    void applyEntry(long nowNs) {
        List<Input> entry = new ArrayList<>();
        for (int length = 0; length < MAX_ENTRY_BYTES && hasInput(nowNs); ) {
            length += inputs.element().bytes().capacity();
            entry.add(inputs.remove());
        }
        runTask(nowNs, () -> {
            machine.beginEntry(nowNs, nowNs / 1_000);
            for (Input input : entry) {
                DirectBuffer buffer = input.bytes();
                if (input.source() == CLIENT) {
                    machine.onCommand(buffer, 0, buffer.capacity());
                } else {
                    machine.onMessage(input.source(), buffer, 0, buffer.capacity());
                }
            }
            machine.endEntry();
        });
    }

    void runTask(long nowNs, Runnable task) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        task.run();
        long cpuNs = THREADS.getCurrentThreadCpuTime() - startNs;
        busyUntilNs = nowNs + cpuNs;
        longestTaskNs = Math.max(longestTaskNs, cpuNs);
        totalCpuNs += cpuNs;
    }

    private boolean hasInput(long nowNs) {
        return !inputs.isEmpty() && inputs.element().arrivalNs() <= nowNs;
    }
}
