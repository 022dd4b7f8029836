package io.tidemark.server.loop;

import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The sockets, tasks and pollers of one replica on an {@link EventLoop} that others share. Its pollers run only in an
 * iteration in which it has input or a deadline. Its first exception stops it for good, and leaves the loop running.
 */
public final class Agent implements LoopContext, Poller {
    private final EventLoop loop;
    private final Consumer<Throwable> failureHandler;
    private final List<Poller> pollers = new ArrayList<>();
    private volatile boolean isSignalled;
    private long deadlineNs = Long.MIN_VALUE;
    private boolean hasFailed;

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
        Runnable task = handler::onSelected;
        return new OwnedHandler(this, task);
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

    /** Runs {@code task} now, unless the agent has failed, and its pollers afterwards. */
    public void runTask(Runnable task) {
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

    @Override
    public long poll(long nowNs) {
        if (hasFailed) {
            return NO_DEADLINE;
        }
        if (isSignalled) {
            isSignalled = false;
        } else if (nowNs < deadlineNs) {
            return deadlineNs;
        }
        deadlineNs = NO_DEADLINE;
        try {
            for (int i = 0; i < pollers.size(); i++) {
                deadlineNs = Math.min(deadlineNs, pollers.get(i).poll(nowNs));
            }
        } catch (RuntimeException | AssertionError failure) {
            fail(failure);
        }
        return deadlineNs;
    }

    /** Makes the pollers due, and returns false if the agent has failed. */
    boolean beginInput() {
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
            agent.runTask(task);
        }
    }
}
