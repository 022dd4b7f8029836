package io.tidemark.server.loop;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs slow work off the event loop, in the order submitted, and delivers each result on the loop. */
public record Worker(Executor background, Executor loop) {
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

    public static Worker create(String threadName, Executor loop) {
        return new Worker(createExecutor(threadName, 1), loop);
    }

    /** Returns daemon threads that exist only while there is work. Their users bound what they queue. */
    public static Executor createExecutor(String threadName, int threadCount) {
        var pool = new ThreadPoolExecutor(
                threadCount, threadCount, IDLE_THREAD_TIMEOUT_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
        pool.setThreadFactory(createThreadFactory(threadName));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    public static ThreadFactory createThreadFactory(String threadName) {
        return task -> {
            Thread thread = new Thread(
                    () -> {
                        CorePinning.unpinCurrentThread();
                        task.run();
                    },
                    threadName);
            thread.setDaemon(true);
            return thread;
        };
    }

    /** An exception that {@code work} throws is a bug. It is thrown again on the loop, where it stops the node. */
    public <T> void submit(Supplier<T> work, Consumer<T> resultHandler) {
        background.execute(() -> {
            try {
                T result = work.get();
                loop.execute(() -> resultHandler.accept(result));
            } catch (RuntimeException | Error e) {
                loop.execute(() -> {
                    throw e;
                });
            }
        });
    }
}
