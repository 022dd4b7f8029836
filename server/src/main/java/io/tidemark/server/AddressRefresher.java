package io.tidemark.server;

import io.tidemark.server.config.address.AddressProbe;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.loop.Worker;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refreshes the announced addresses in the background, so that no request waits for a probe. */
final class AddressRefresher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AddressRefresher.class);
    private static final long REFRESH_INTERVAL_MS = 500;

    /** The probes of a host that is off each last until their timeout. */
    private static final int PROBE_THREAD_COUNT = 16;

    private final ScheduledExecutorService scheduler =
            Executors.newSingleThreadScheduledExecutor(Worker.createThreadFactory("address-refresh"));

    AddressRefresher(CurrentAddresses addresses, AddressProbe probe) {
        Executor probeExecutor = Worker.createExecutor("address-probe", PROBE_THREAD_COUNT);
        Runnable refreshTask = () -> {
            try {
                addresses.refreshAddresses(probe, probeExecutor);
            } catch (RuntimeException error) {
                // The scheduler would cancel all later runs.
                LOG.warn("cannot refresh the addresses of the replicas: {}", error.toString());
            }
        };
        var unused = scheduler.scheduleWithFixedDelay(
                refreshTask, REFRESH_INTERVAL_MS, REFRESH_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        scheduler.shutdown();
    }
}
