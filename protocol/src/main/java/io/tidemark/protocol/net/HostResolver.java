package io.tidemark.protocol.net;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The last known address of one host, for the whole process. Lookups run on threads of their own, and a failed one keeps that
 * address. So an outage of the name service blocks no event loop, and affects no host that was reached before. Thread-safe.
 */
final class HostResolver {
    private static final long MIN_LOOKUP_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final Map<String, HostResolver> RESOLVERS_BY_HOST = new ConcurrentHashMap<>();

    private final String host;
    private CompletableFuture<InetAddress> result = new CompletableFuture<>();
    private boolean isLookupRunning;
    private long nextLookupNs = System.nanoTime();

    private HostResolver(String host) {
        this.host = host;
    }

    /** The future is incomplete only during the first lookup of {@code host}. It fails until a lookup has succeeded. */
    static CompletableFuture<InetAddress> resolveHost(String host) {
        return RESOLVERS_BY_HOST.computeIfAbsent(host, HostResolver::new).getAndRefreshResult();
    }

    private synchronized CompletableFuture<InetAddress> getAndRefreshResult() {
        if (!isLookupRunning && System.nanoTime() - nextLookupNs >= 0) {
            isLookupRunning = true;
            var thread = new Thread(this::runLookup, "name-resolver");
            thread.setDaemon(true);
            thread.start();
        }
        return result;
    }

    private void runLookup() {
        try {
            InetAddress address = InetAddress.getAllByName(host)[0];
            synchronized (this) {
                if (!result.complete(address)) {
                    result = CompletableFuture.completedFuture(address);
                }
            }
        } catch (UnknownHostException error) {
            synchronized (this) {
                result.completeExceptionally(error);
            }
        } finally {
            synchronized (this) {
                isLookupRunning = false;
                nextLookupNs = System.nanoTime() + MIN_LOOKUP_INTERVAL_NS;
            }
        }
    }
}
