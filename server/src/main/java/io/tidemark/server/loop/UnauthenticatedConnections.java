package io.tidemark.server.loop;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;

/**
 * Bounds the number and the age of a listener's connections that have not authenticated. At the limit the oldest is
 * closed instead of the newest, so idle sockets cannot lock a legitimate user out.
 */
public final class UnauthenticatedConnections implements Poller {
    public static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    static final int MAX_CONNECTION_COUNT = 512;

    private record Entry(AutoCloseable connection, BooleanSupplier isPending, long deadlineNs) {}

    private final Deque<Entry> entries = new ArrayDeque<>();

    /** {@code isPending} returns false once the connection is authenticated or closed. */
    public void addConnection(AutoCloseable connection, BooleanSupplier isPending, long nowNs) {
        entries.removeIf(entry -> !entry.isPending().getAsBoolean());
        if (entries.size() == MAX_CONNECTION_COUNT) {
            expireOldest();
        }
        entries.add(new Entry(connection, isPending, nowNs + TIMEOUT_NS));
    }

    @Override
    public long poll(long nowNs) {
        while (!entries.isEmpty() && entries.element().deadlineNs() <= nowNs) {
            expireOldest();
        }
        return entries.isEmpty() ? NO_DEADLINE : entries.element().deadlineNs();
    }

    private void expireOldest() {
        Entry entry = entries.remove();
        if (entry.isPending().getAsBoolean()) {
            CloseHelper.quietClose(entry.connection());
        }
    }
}
