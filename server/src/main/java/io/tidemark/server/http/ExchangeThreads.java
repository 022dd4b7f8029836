package io.tidemark.server.http;

import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * The threads of the HTTP server, which reads a request with blocking calls. A slow connection holds a thread before its
 * token is known, so a fixed pool could be occupied by anyone. Instead each exchange gets a thread at once, and the
 * unauthenticated ones are bounded by closing the oldest.
 */
final class ExchangeThreads implements Executor {
    static final int MAX_UNAUTHENTICATED_COUNT = 64;
    /** Exceeds the sum of the API's concurrency limits, so that a kill switch never waits for a permit. */
    private static final int MAX_RUNNING_HANDLER_COUNT = 64;

    private final Set<Thread> unauthenticatedThreads = new LinkedHashSet<>();
    private final Semaphore handlerPermits = new Semaphore(MAX_RUNNING_HANDLER_COUNT, /* fair= */ true);

    /** The server's limit on connections bounds this pool. */
    private final Executor pool = Executors.newCachedThreadPool(Worker.createThreadFactory("http"));

    @Override
    public void execute(Runnable exchange) {
        pool.execute(() -> {
            addCurrentThread();
            try {
                exchange.run();
            } finally {
                removeCurrentThread();
            }
        });
    }

    /** Exempts the current exchange from being closed, and waits for its turn to run {@code handler}. */
    Response runAuthenticated(Router.Handler handler, Request request) throws IOException {
        if (!removeCurrentThread()) {
            throw new InterruptedIOException("the connection was closed before it was authenticated");
        }
        handlerPermits.acquireUninterruptibly();
        try {
            return handler.handleRequest(request);
        } finally {
            handlerPermits.release();
        }
    }

    private synchronized void addCurrentThread() {
        if (unauthenticatedThreads.size() == MAX_UNAUTHENTICATED_COUNT) {
            Thread oldest = unauthenticatedThreads.iterator().next();
            unauthenticatedThreads.remove(oldest);
            // An interrupt closes the socket channel on which the thread blocks.
            oldest.interrupt();
        }
        unauthenticatedThreads.add(Thread.currentThread());
    }

    private synchronized boolean removeCurrentThread() {
        return unauthenticatedThreads.remove(Thread.currentThread());
    }
}
