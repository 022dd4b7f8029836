package io.tidemark.benchmarks.peer;

import static java.util.stream.Collectors.joining;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.driver.MediaDriver;
import io.aeron.logbuffer.BufferClaim;
import io.tidemark.benchmarks.reference.OrderSource;
import io.tidemark.benchmarks.reference.Placement;
import io.tidemark.benchmarks.reference.Reservation;
import io.tidemark.workload.replay.driver.ReplayTarget;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;

/** One session of Aeron's own cluster client, on an embedded media driver. */
final class PeerDriver implements ReplayTarget.Driver {
    /** Covers the members' start and their first election. */
    private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

    private static final long KEEP_ALIVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final BufferClaim claim = new BufferClaim();
    private final OrderSource orders;
    private final MediaDriver mediaDriver;
    private final AeronCluster cluster;
    private long lastKeepAliveNs = System.nanoTime();

    PeerDriver(Placement placement, PeerSettings settings, OrderSource orders, ReplayTarget.Listener listener) {
        this.orders = orders;
        mediaDriver = MediaDriver.launch(settings.createDriverContext());
        try {
            cluster = AeronCluster.connect(new AeronCluster.Context()
                    .aeronDirectoryName(mediaDriver.aeronDirectoryName())
                    .ingressChannel(settings.formatDataChannel())
                    .ingressEndpoints(placement
                            .getNodes()
                            .mapToObj(node -> node + "=" + PeerEndpoint.INGRESS.getAddress(placement, node))
                            .collect(joining(",")))
                    .egressChannel(settings.formatDataChannel() + "|endpoint=" + settings.clientHost + ":0")
                    .egressListener((session, timestamp, buffer, offset, length, header) ->
                            Reservation.reportResponse(buffer, offset, listener))
                    .messageTimeoutNs(CONNECT_TIMEOUT_NS));
        } catch (RuntimeException e) {
            mediaDriver.close();
            throw e;
        }
    }

    @Override
    public boolean sendRow(int connection, int row) {
        if (cluster.tryClaim(Reservation.REQUEST_LENGTH, claim) < 0) {
            return false;
        }
        orders.writeRequest(row, claim.buffer(), claim.offset() + AeronCluster.SESSION_HEADER_LENGTH);
        claim.commit();
        return true;
    }

    @Override
    public void poll(long deadlineNs) {
        long nowNs = System.nanoTime();
        if (nowNs - lastKeepAliveNs > KEEP_ALIVE_INTERVAL_NS && cluster.sendKeepAlive()) {
            lastKeepAliveNs = nowNs;
        }
        int responseCount = 0;
        for (int count = cluster.pollEgress(); count > 0; count = cluster.pollEgress()) {
            responseCount += count;
        }
        if (responseCount == 0 && deadlineNs - nowNs > 0) {
            LockSupport.parkNanos(1_000);
        }
    }

    @Override
    public void close() {
        CloseHelper.closeAll(cluster, mediaDriver);
    }
}
