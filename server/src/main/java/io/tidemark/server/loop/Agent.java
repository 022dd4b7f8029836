package io.tidemark.server.loop;

import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The sockets, tasks and pollers of one replica on an {@link EventLoop} that others share. Its pollers run only in an
 * iteration in which it has input or a deadline. Its first exception stops it for good, and leaves the loop running.
 */
public final class Agent implements LoopContext, Poller {
    private final EventLoop loop;
    private final Consumer<Throwable> failureHandler;
    private final List<Poller> pollers = new ArrayList<>();
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private BooleanSupplier isSuspended = () -> false;
    private volatile boolean isSignalled;
    private long deadlineNs = Long.MIN_VALUE;
    private boolean hasFailed;
    private Poller urgentPoller = nowNs -> NO_DEADLINE;
    private boolean isPollDue;

    /** {@code failureHandler} runs on the loop before the agent's sockets are closed, and may throw to end the loop. */
    public Agent(EventLoop loop, Consumer<Throwable> failureHandler) {
        this.loop = loop;
        this.failureHandler = failureHandler;
    }

    @Override
    public Selector getSelector() {
        return loop.getSelector();
    }

    @Override
    public SocketHandler wrapHandler(SocketHandler handler) {
        return new OwnedHandler(this, handler::onSelected);
    }

    @Override
    public void addPoller(Poller poller) {
        pollers.add(poller);
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(() -> runTask(task));
    }

    /** Makes the loop run this agent's pollers. Any thread may call. */
    public void wakeUp() {
        isSignalled = true;
        loop.wakeUp();
    }

    /** Sets the work that precedes the pollers, and that {@link #startPoll} does ahead of other agents' pollers. */
    public void setUrgentPoller(Poller poller) {
        urgentPoller = poller;
    }

    /** While {@code condition} holds, only the urgent and the first poller run, and tasks and sockets wait. Only those two may change it. */
    public void suspendWhile(BooleanSupplier condition) {
        isSuspended = condition;
    }

    /** Runs {@code task} now or after a suspension, unless the agent has failed, and its pollers afterwards. */
    public void runTask(Runnable task) {
        if (isSuspended.getAsBoolean()) {
            deferredTasks.add(task);
        } else {
            runNetworkEvent(task);
        }
    }

    /** Like {@link #runTask}, but also during a suspension. */
    void runNetworkEvent(Runnable task) {
        if (beginInput()) {
            try {
                task.run();
            } catch (RuntimeException | AssertionError failure) {
                fail(failure);
            }
        }
    }

    public EventLoop getLoop() {
        return loop;
    }

    public boolean hasFailed() {
        return hasFailed;
    }

    /** Runs the urgent poller if this agent has input or a deadline. {@link #poll} follows in the same iteration. */
    public void startPoll(long nowNs) {
        if (hasFailed || isPollDue) {
            return;
        }
        if (isSignalled) {
            isSignalled = false;
        } else if (nowNs < deadlineNs) {
            return;
        }
        isPollDue = true;
        try {
            deadlineNs = urgentPoller.poll(nowNs);
        } catch (RuntimeException | AssertionError failure) {
            fail(failure);
        }
    }

    @Override
    public long poll(long nowNs) {
        startPoll(nowNs);
        if (hasFailed || !isPollDue) {
            return hasFailed ? NO_DEADLINE : deadlineNs;
        }
        isPollDue = false;
        try {
            for (int i = 0; i < pollers.size(); i++) {
                deadlineNs = Math.min(deadlineNs, pollers.get(i).poll(nowNs));
                if (i == 0 && isSuspended.getAsBoolean()) {
                    break;
                }
                while (!deferredTasks.isEmpty()) {
                    deferredTasks.remove().run();
                    deadlineNs = nowNs;
                }
            }
        } catch (RuntimeException | AssertionError failure) {
            fail(failure);
        }
        return deadlineNs;
    }

    /** Makes the pollers due, and returns false if the agent has failed. */
    public boolean beginInput() {
        deadlineNs = Long.MIN_VALUE;
        return !hasFailed;
    }

    void fail(Throwable failure) {
        hasFailed = true;
        failureHandler.accept(failure);
        loop.closeSockets(handler -> handler instanceof OwnedHandler owned && owned.agent() == this);
    }

    private record OwnedHandler(Agent agent, Runnable task) implements SocketHandler {
        @Override
        public void onSelected() {
            // The selector reports the socket again.
            if (!agent.isSuspended.getAsBoolean()) {
                agent.runNetworkEvent(task);
            }
        }
    }
}
