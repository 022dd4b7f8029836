package io.tidemark.client;

import io.tidemark.client.core.ClientCore;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;

/** Tells the listener when a gateway's session opens or is lost. Only the I/O thread may call. */
final class GatewayMonitor {
    /** Covers a failover, after which a gateway that has never had a session is reported as disconnected. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

    private final ClientCore core;
    private final EventListener listener;
    private final BitSet reportedGateways = new BitSet();
    private final BitSet connectedGateways = new BitSet();

    GatewayMonitor(ClientCore core, EventListener listener) {
        this.core = core;
        this.listener = listener;
    }

    void updateGateway(int gateway) {
        boolean isConnected = core.isSessionResponsive(gateway);
        boolean hasChanged = reportedGateways.get(gateway)
                ? isConnected != connectedGateways.get(gateway)
                : isConnected || core.isGroupUnavailable(gateway, LEADER_TIMEOUT);
        if (hasChanged) {
            reportedGateways.set(gateway);
            connectedGateways.set(gateway, isConnected);
            listener.onConnectionChange(gateway, isConnected);
        }
    }

    /** Returns whether each of {@code gateways} has been reported as connected or as disconnected. */
    boolean hasReported(Set<Integer> gateways) {
        return gateways.stream().allMatch(reportedGateways::get);
    }
}
