package io.tidemark.server.http;

import java.io.Closeable;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.CloseHelper;

/**
 * Bounds a set of connections. At the limit it closes the oldest connection of the owner that has the most, so a new
 * connection is never refused, and an owner with few connections keeps them. Thread-safe.
 */
final class ConnectionQuota {
    private final Map<Object, Set<Closeable>> connectionsByOwner = new LinkedHashMap<>();
    private final Map<Closeable, Object> ownersByConnection = new HashMap<>();
    private final int maxCount;

    ConnectionQuota(int maxCount) {
        this.maxCount = maxCount;
    }

    /** A connection that is already present becomes the newest of {@code owner}. Closing one must not block. */
    synchronized void addConnection(Closeable connection, Object owner) {
        removeConnection(connection);
        if (ownersByConnection.size() == maxCount) {
            Closeable oldest = Collections.max(connectionsByOwner.values(), Comparator.comparingInt(Set::size))
                    .iterator()
                    .next();
            removeConnection(oldest);
            CloseHelper.quietClose(oldest);
        }
        ownersByConnection.put(connection, owner);
        connectionsByOwner
                .computeIfAbsent(owner, unused -> new LinkedHashSet<>())
                .add(connection);
    }

    synchronized void removeConnection(Closeable connection) {
        Object owner = ownersByConnection.remove(connection);
        if (owner != null) {
            connectionsByOwner.computeIfPresent(owner, (unused, connections) -> {
                connections.remove(connection);
                return connections.isEmpty() ? null : connections;
            });
        }
    }
}
