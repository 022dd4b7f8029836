package io.tidemark.client;

import io.tidemark.client.core.Directory;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reloads the contracts when a node reports a change, and tells the listener what differs. Only the I/O thread may call. */
final class ContractWatcher {
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final DirectoryCache cache;
    private final EventListener listener;
    private Directory reported;
    private volatile boolean isReloading;
    private volatile long earliestReloadNs = System.nanoTime();

    ContractWatcher(DirectoryCache cache, EventListener listener) {
        this.cache = cache;
        this.listener = listener;
        reported = cache.getDirectory();
    }

    void reportChanges(long latestVersion) {
        Directory current = cache.getDirectory();
        if (current != reported) {
            List<Directory.Contract> known = reported.getContracts();
            reported = current;
            for (Directory.Contract contract : current.getContracts()) {
                if (contract.index() >= known.size() || !contract.equals(known.get(contract.index()))) {
                    listener.onContractChange(contract);
                }
            }
        }
        if (latestVersion > current.getContractVersion() && !isReloading && System.nanoTime() - earliestReloadNs >= 0) {
            // The I/O thread must stay free for the cancels that follow a halt.
            isReloading = true;
            var thread = new Thread(() -> reloadContracts(latestVersion), "tidemark-client-contracts");
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void reloadContracts(long minVersion) {
        try {
            cache.reloadContracts(minVersion);
        } catch (IOException error) {
            earliestReloadNs = System.nanoTime() + RETRY_INTERVAL_NS;
        } finally {
            isReloading = false;
        }
    }
}
