package io.tidemark.server;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.agrona.CloseHelper;
import org.slf4j.LoggerFactory;

/** Closes what was added to it, in reverse order. Thread-safe. */
final class Resources implements AutoCloseable {
    private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();

    <R extends AutoCloseable> R add(R resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public synchronized void close() {
        for (AutoCloseable resource = resources.poll(); resource != null; resource = resources.poll()) {
            CloseHelper.close(
                    error -> LoggerFactory.getLogger(Node.class).warn("cannot release a resource", error), resource);
        }
    }
}
