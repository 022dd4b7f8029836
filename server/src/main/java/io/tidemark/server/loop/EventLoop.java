package io.tidemark.server.loop;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.CloseHelper;

/**
 * The thread that owns the state of its replicas. Each iteration waits for a socket, a wake-up or the earliest deadline,
 * serves the ready sockets, runs the submitted tasks and then runs the pollers in order. Only {@link #execute}, {@link
 * #wakeUp} and {@link #nanoTime} may be called from other threads.
 *
 * <p>A selector counts its timeout in whole milliseconds, so a deadline on an otherwise idle loop fires up to 1 ms late.
 */
public final class EventLoop implements LoopContext, AutoCloseable {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long MIN_BUSY_ITERATION_NS = 30_000;
    /** Work adds this multiple of its time to the poll budget, and waiting uses it up. So a loop that is busy for less than a quarter of the time blocks. */
    private static final int POLL_TIME_PER_BUSY_TIME = 3;

    private static final long MAX_POLL_BUDGET_NS = 5_000_000;
    private static final int SPINS_PER_POLL = 32;
    private static final int MAX_TASKS_PER_ITERATION = 64;

    private enum State {
        RUNNING,
        WAITING,
        SIGNALLED
    }

    private final Selector selector;

    private final long originNs = System.nanoTime();
    private final AtomicReference<State> state = new AtomicReference<>(State.RUNNING);
    private final List<Poller> pollers = new ArrayList<>();
    private final List<SelectionKey> selectedKeys = new ArrayList<>();
    private final Consumer<SelectionKey> keyCollector = selectedKeys::add;

    /** Each submitter bounds its own outstanding tasks. */
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    private final LatencyHistogram iterationTimes = new LatencyHistogram();
    private WaitStrategy waitStrategy = WaitStrategy.BLOCKING;
    private long pollBudgetNs;
    private boolean isStopped;
    private long iterationCount;
    private long busyTimeNs;

    public EventLoop() throws IOException {

        selector = Selector.open();
    }

    @Override
    public Selector getSelector() {
        return selector;
    }

    @Override
    public SocketHandler wrapHandler(SocketHandler handler) {
        return handler;
    }

    @Override
    public void addPoller(Poller poller) {
        pollers.add(poller);
    }

    /** Returns the monotonic time since the loop was created. It is never negative, so deadlines compare directly. */
    @Override
    public long nanoTime() {
        return System.nanoTime() - originNs;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        wakeUp();
    }

    /** Makes the loop run its pollers again. Costs a system call only if the loop is waiting. */
    public void wakeUp() {
        if (state.getAndSet(State.SIGNALLED) == State.WAITING) {
            selector.wakeup();
        }
    }

    public void setWaitStrategy(WaitStrategy waitStrategy) {
        this.waitStrategy = waitStrategy;
    }

    /** Runs on the calling thread until {@link #stop}. An exception of a handler, a task or a poller propagates. */
    public void run() throws IOException {
        long timeoutNs = 0;
        long previousEndNs = 0;
        while (!isStopped) {
            if (pollBudgetNs > MAX_POLL_BUDGET_NS / 2 && waitStrategy.pollTimeNs() > 0) {
                pollSockets(nanoTime() + Math.min(timeoutNs, waitStrategy.pollTimeNs()));
            } else {
                selectSockets(timeoutNs);
            }
            long startNs = nanoTime();
            serveSockets();
            // A wake-up from here on may come too late for this iteration, so it must cancel the next wait.
            state.set(State.RUNNING);
            runTasks();
            long deadlineNs = runPollers();
            long endNs = nanoTime();
            timeoutNs = deadlineNs <= endNs || !tasks.isEmpty() ? 0 : deadlineNs - endNs;
            iterationCount++;
            busyTimeNs += endNs - startNs;
            pollBudgetNs = Math.min(
                    MAX_POLL_BUDGET_NS,
                    pollBudgetNs + POLL_TIME_PER_BUSY_TIME * (endNs - startNs) - (startNs - previousEndNs));
            pollBudgetNs = Math.max(0, pollBudgetNs);
            previousEndNs = endNs;
            iterationTimes.recordLatency(endNs - startNs);
            long pauseNs = Math.min(timeoutNs, startNs + waitStrategy.minPeriodNs() - endNs);
            if (pauseNs > 0 && endNs - startNs >= MIN_BUSY_ITERATION_NS) {
                // The state stays RUNNING, so input that arrives meanwhile costs its sender no wake-up.
                LockSupport.parkNanos(pauseNs);
                timeoutNs = Math.max(0, deadlineNs - nanoTime());
            }
        }
    }

    /** Makes {@link #run} return after the current iteration. */
    public void stop() {
        isStopped = true;
    }

    public long getIterationCount() {
        return iterationCount;
    }

    public LatencyHistogram getIterationTimes() {
        return iterationTimes;
    }

    public long getBusyTimeNs() {
        return busyTimeNs;
    }

    /** Closes every registered socket. */
    @Override
    public void close() throws IOException {
        selector.keys().forEach(key -> CloseHelper.quietClose(key.channel()));
        selector.close();
    }

    /** Closes the sockets whose handlers satisfy {@code filter}, and has the selector release them. */
    void closeSockets(Predicate<Object> filter) {
        selector.keys().stream()
                .filter(key -> filter.test(key.attachment()))
                .forEach(key -> CloseHelper.quietClose(key.channel()));
        wakeUp();
    }

    private void selectSockets(long timeoutNs) throws IOException {
        if (timeoutNs > 0 && state.compareAndSet(State.RUNNING, State.WAITING)) {
            selector.select(keyCollector, (timeoutNs - 1) / NANOS_PER_MILLI + 1);
        } else {
            selector.selectNow(keyCollector);
        }
        state.set(State.RUNNING);
    }

    private void pollSockets(long endNs) throws IOException {
        while (selector.selectNow(keyCollector) == 0 && state.get() == State.RUNNING && nanoTime() < endNs) {
            for (int i = 0; i < SPINS_PER_POLL; i++) {
                Thread.onSpinWait();
            }
        }
    }

    private void serveSockets() {
        for (int i = 0; i < selectedKeys.size(); i++) {
            SelectionKey key = selectedKeys.get(i);
            if (key.isValid()) {
                ((SocketHandler) key.attachment()).onSelected();
            }
        }
        selectedKeys.clear();
    }

    private void runTasks() {
        for (int i = 0; i < MAX_TASKS_PER_ITERATION && !tasks.isEmpty(); i++) {
            tasks.remove().run();
        }
    }

    private long runPollers() {
        long deadlineNs = Poller.NO_DEADLINE;
        for (int i = 0; i < pollers.size(); i++) {
            deadlineNs = Math.min(deadlineNs, pollers.get(i).poll(nanoTime()));
        }
        return deadlineNs;
    }
}
