package io.tidemark.server.api.call;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.http.Response;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.loop.Worker;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of a process's recent API users. Each logs on with its user's token, so the node that owns the data checks
 * the role and records the user's name. Without users there is no thread and no connection. Thread-safe.
 */
public final class UserSessions implements AutoCloseable {
    private static final int MAX_IDLE_SESSION_COUNT = 16;
    private static final long IDLE_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(1);
    private static final int CONNECTION_BYTES = 16 << 10;

    @FunctionalInterface
    public interface Action {
        Response createResponse(UserSession session) throws IOException;
    }

    private final class Usage {
        final UserSession session;
        final InputBudget.Reservation reservation;
        volatile boolean isEvicted;
        int requestCount;
        long releaseTimeNs;

        Usage(UserSession session) {
            this.session = session;
            reservation = inputBudget.createReservation(this, () -> {
                isEvicted = true;
                closeExecutor.execute(() -> closeIdleSessions(MAX_IDLE_SESSION_COUNT));
            });
        }
    }

    private final Topology topology;
    private final CurrentAddresses currentAddresses;
    private final String apiMarker;
    private final @Nullable SSLContext tlsContext;
    private final InputBudget inputBudget;

    /** Closing a session waits for its thread, which no request may do. */
    private final Executor closeExecutor = Worker.createExecutor("api-close", 1);

    private final Map<String, Usage> usagesByToken = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private boolean isExpiryScheduled;

    public UserSessions(
            Topology topology,
            CurrentAddresses currentAddresses,
            String apiMarker,
            @Nullable SSLContext tlsContext,
            InputBudget inputBudget) {
        this.topology = topology;
        this.currentAddresses = currentAddresses;
        this.apiMarker = apiMarker;
        this.tlsContext = tlsContext;
        this.inputBudget = inputBudget;
    }

    public Topology getTopology() {
        return topology;
    }

    public Response runAction(String token, User user, Action action) throws IOException {
        Usage usage = acquireSession(token, user);
        try {
            return action.createResponse(usage.session);
        } finally {
            releaseSession(usage);
        }
    }

    @Override
    public void close() {
        closeIdleSessions(0);
    }

    private synchronized Usage acquireSession(String token, User user) throws IOException {
        // The nodes close the connections of a user whose role has changed.
        String key = user.role() + " " + token;
        Usage usage = usagesByToken.get(key);
        if (usage == null) {
            usage = createSession(token, Principal.createFor(user));
            usagesByToken.put(key, usage);
        }
        usage.requestCount++;
        usage.reservation.setIdle(false);
        return usage;
    }

    private synchronized void releaseSession(Usage usage) {
        usage.requestCount--;
        usage.reservation.setIdle(usage.requestCount == 0);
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

    /** Closes those that have timed out or are evicted, and the least recently used beyond {@code maxSessionCount}. */
    private synchronized void closeIdleSessions(int maxSessionCount) {
        for (Iterator<Usage> usages = usagesByToken.values().iterator(); usages.hasNext(); ) {
            Usage usage = usages.next();
            boolean hasExpired = usage.isEvicted || System.nanoTime() - usage.releaseTimeNs >= IDLE_TIMEOUT_NS;
            if (usage.requestCount == 0 && (hasExpired || usagesByToken.size() > maxSessionCount)) {
                usages.remove();
                usage.reservation.close();
                closeExecutor.execute(usage.session::close);
            }
        }
    }

    /** A member's session is charged for a connection to every replica. Another user's is not, so that a kill switch needs no room. */
    private Usage createSession(String token, Principal user) throws IOException {
        List<Endpoint> addresses =
                topology.nodes().stream().map(ReplicaDefinition::address).toList();
        var usage = new Usage(new UserSession(
                ClientConfig.create(addresses, List.of(token, apiMarker)).withTls(tlsContext), currentAddresses));
        long byteCount = inputBudget.computeCharge(
                addresses.size(), CONNECTION_BYTES + (tlsContext == null ? 0 : InputBudget.TLS_BYTES));
        if (user.role() == UserRole.MEMBER
                && !(usage.reservation.tryAssignUser(user) && usage.reservation.tryResize(byteCount))) {
            usage.reservation.close();
            throw new IOException(InputBudget.EXHAUSTION_MESSAGE);
        }
        return usage;
    }
}
