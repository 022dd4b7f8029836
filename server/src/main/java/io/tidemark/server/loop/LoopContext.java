package io.tidemark.server.loop;

import java.nio.channels.Selector;
import java.util.concurrent.Executor;
import org.agrona.concurrent.NanoClock;

/** What a component needs of its thread: a whole {@link EventLoop}, or one {@link Agent} on it. */
public interface LoopContext extends Executor, NanoClock {
    /** Returns the selector. Each key's attachment must be a result of {@link #wrapHandler}. */
    Selector getSelector();

    /** Returns a handler that runs {@code handler} and then has this context's pollers run. */
    SocketHandler wrapHandler(SocketHandler handler);

    void addPoller(Poller poller);
}
