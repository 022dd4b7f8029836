package io.tidemark.workload.replay.driver;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Waits as the driver of a Tidemark cluster does, so that the generator adds the same latency to every target. */
public final class Selectors {
    private Selectors() {}

    /** Handles the ready keys. Returns by {@code deadlineNs}, a value of {@code System.nanoTime}, or earlier. */
    public static void selectUntil(Selector selector, Consumer<SelectionKey> keyHandler, long deadlineNs)
            throws IOException {
        long timeoutMs = TimeUnit.NANOSECONDS.toMillis(deadlineNs - System.nanoTime());
        int readyCount = timeoutMs > 0 ? selector.select(keyHandler, timeoutMs) : selector.selectNow(keyHandler);
        if (readyCount == 0 && deadlineNs - System.nanoTime() > 0) {
            LockSupport.parkNanos(1_000);
        }
    }
}
