package io.tidemark.server.api;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.server.config.CurrentAddresses;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of a node's recent API users. Each logs on with its user's token, so the node that owns the data checks
 * the role and records the user's name. Without users there is no thread and no connection. Thread-safe.
 */
public final class UserSessions implements AutoCloseable {
    private static final int MAX_IDLE_SESSION_COUNT = 16;
    private static final long IDLE_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);

    @FunctionalInterface
    interface Action {
        Response createResponse(UserSession session) throws IOException;
    }

    private static final class Usage {
        final UserSession session;
        int requestCount;
        long releaseTimeNs;

        Usage(UserSession session) {
            this.session = session;
        }
    }

    private final Topology topology;
    private final CurrentAddresses addresses;
    private final ReplicaDefinition localNode;
    private final @Nullable SSLContext tlsContext;
    private final Map<String, Usage> usagesByToken = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private boolean isExpiryScheduled;

    public UserSessions(Topology topology, ReplicaDefinition localNode, @Nullable SSLContext tlsContext) {
        this.topology = topology;
        addresses = new CurrentAddresses(topology);
        this.localNode = localNode;
        this.tlsContext = tlsContext;
    }

    Topology getTopology() {
        return topology;
    }

    Response runAction(String token, Action action) throws IOException {
        Usage usage = acquireSession(token);
        try {
            return action.createResponse(usage.session);
        } finally {
            releaseSession(usage);
        }
    }

    @Override
    public synchronized void close() {
        closeIdleSessions(0);
    }

    private synchronized Usage acquireSession(String token) {
        Usage usage = usagesByToken.computeIfAbsent(token, unused -> new Usage(createSession(token)));
        usage.requestCount++;
        return usage;
    }

    private synchronized void releaseSession(Usage usage) {
        usage.requestCount--;
        usage.releaseTimeNs = System.nanoTime();
        closeIdleSessions(MAX_IDLE_SESSION_COUNT);
        scheduleExpiry();
    }

    private synchronized void expireSessions() {
        isExpiryScheduled = false;
        closeIdleSessions(MAX_IDLE_SESSION_COUNT);
        scheduleExpiry();
    }

    private void scheduleExpiry() {
        if (!isExpiryScheduled && !usagesByToken.isEmpty()) {
            isExpiryScheduled = true;
            CompletableFuture.delayedExecutor(IDLE_TIMEOUT_NS, TimeUnit.NANOSECONDS)
                    .execute(this::expireSessions);
        }
    }

    /** Closes those that have timed out, and the least recently used beyond {@code maxSessionCount}. */
    private void closeIdleSessions(int maxSessionCount) {
        for (Iterator<Usage> usages = usagesByToken.values().iterator(); usages.hasNext(); ) {
            Usage usage = usages.next();
            boolean hasTimedOut = System.nanoTime() - usage.releaseTimeNs >= IDLE_TIMEOUT_NS;
            if (usage.requestCount == 0 && (hasTimedOut || usagesByToken.size() > maxSessionCount)) {
                usages.remove();
                usage.session.close();
            }
        }
    }

    private UserSession createSession(String token) {
        return new UserSession(
                ClientConfig.create(List.of(localNode.address()), List.of(token))
                        .withTls(tlsContext),
                addresses);
    }
}
