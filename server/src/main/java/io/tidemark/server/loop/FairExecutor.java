package io.tidemark.server.loop;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs the tasks of several owners in turn, so that a task waits for at most one of each other owner. Thread-safe. */
public final class FairExecutor {
    private final Executor executor;

    /** The owners with waiting tasks, in the order of their turns. */
    private final Map<Object, Queue<Runnable>> queuesByOwner = new LinkedHashMap<>();

    public FairExecutor(Executor executor) {
        this.executor = executor;
    }

    /** Returns a worker whose tasks belong to {@code owner}, start in the order submitted, and complete on {@code loop}. */
    public Worker createWorker(Object owner, Executor loop) {
        return new Worker(
                task -> {
                    addTask(owner, task);
                    executor.execute(() -> removeNextTask().run());
                },
                loop);
    }

    private synchronized void addTask(Object owner, Runnable task) {
        queuesByOwner.computeIfAbsent(owner, unused -> new ArrayDeque<>()).add(task);
    }

    private synchronized Runnable removeNextTask() {
        Object owner = queuesByOwner.keySet().iterator().next();
        Queue<Runnable> queue = requireNonNull(queuesByOwner.remove(owner));
        Runnable task = queue.remove();
        if (!queue.isEmpty()) {
            queuesByOwner.put(owner, queue);
        }
        return task;
    }
}
