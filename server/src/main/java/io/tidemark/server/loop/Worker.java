package io.tidemark.server.loop;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs slow work off the event loop, in the order submitted, and delivers each result on the loop. */
public record Worker(Executor background, Executor loop) {
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

    public static Worker create(String threadName, Executor loop) {
        return new Worker(createThreadPool(threadName, 1), loop);
    }

    /** Returns a pool of daemon threads that exist only while there is work. Its users bound what they queue. */
    public static Executor createThreadPool(String threadName, int threadCount) {
        var pool = new ThreadPoolExecutor(
                threadCount, threadCount, IDLE_THREAD_TIMEOUT_SECONDS, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
        pool.setThreadFactory(task -> {
            Thread thread = new Thread(task, threadName);
            thread.setDaemon(true);
            return thread;
        });
        pool.allowCoreThreadTimeOut(true);
        return pool;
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
