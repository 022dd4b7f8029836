package io.tidemark.server.loop;

/** Work that the event loop runs in every iteration, after it has served the ready sockets. */
@FunctionalInterface
public interface Poller {
    long NO_DEADLINE = Long.MAX_VALUE;

    /** Does the work that is due, and returns the clock time by which to call again, or {@link #NO_DEADLINE}. */
    long poll(long nowNs);
}
