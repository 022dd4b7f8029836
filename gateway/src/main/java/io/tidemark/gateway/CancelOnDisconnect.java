package io.tidemark.gateway;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The clients whose orders are cancelled when their session ends. A leader that dies cannot log the end of its sessions,
 * so at a leader change each client has a grace period in which to connect again. The leader's connection limit bounds
 * the table.
 */
final class CancelOnDisconnect {
    static final long GRACE_PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

    /** The pause after a scan, for each order in it, so that a client that keeps reconnecting cannot occupy the gateway. */
    static final long SCAN_PAUSE_PER_ORDER_NS = 500;

    private final OrderTable orders;
    private final Cancellations cancellations;
    private final Set<Long> connectedClients = new TreeSet<>();

    /** Clients that were connected to an earlier leader. */
    private final Set<Long> missingClients = new TreeSet<>();

    /** The clients whose orders the next scan cancels, each with {@link OrderTable#getKeyBound} at its disconnect. */
    private final Map<Long, Long> keyBoundsByClient = new TreeMap<>();

    private long graceEndNs;
    private long nextScanTimeNs;

    CancelOnDisconnect(OrderTable orders, Cancellations cancellations) {
        this.orders = orders;
        this.cancellations = cancellations;
    }

    void onConnected(long clientId) {
        missingClients.remove(clientId);
        connectedClients.add(clientId);
    }

    void onDisconnected(long clientId) {
        if (connectedClients.remove(clientId) || missingClients.remove(clientId)) {
            scheduleCancels(clientId);
        }
    }

    void onLeaderChange(long nowNs) {
        missingClients.addAll(connectedClients);
        connectedClients.clear();
        graceEndNs = nowNs + GRACE_PERIOD_NS;
    }

    void endEntry(long nowNs) {
        if (!missingClients.isEmpty() && nowNs >= graceEndNs) {
            missingClients.forEach(this::scheduleCancels);
            missingClients.clear();
        }
        if (!keyBoundsByClient.isEmpty() && nowNs >= nextScanTimeNs) {
            cancellations.cancelDisconnectedClients(keyBoundsByClient);
            keyBoundsByClient.clear();
            nextScanTimeNs = nowNs + orders.getOrderCount() * SCAN_PAUSE_PER_ORDER_NS;
        }
    }

    long getNextDeadlineNs() {
        return Math.min(
                missingClients.isEmpty() ? StateMachine.NO_DEADLINE : graceEndNs,
                keyBoundsByClient.isEmpty() ? StateMachine.NO_DEADLINE : nextScanTimeNs);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(graceEndNs);
        output.writeLong(nextScanTimeNs);
        Snapshots.writeEach(output, keyBoundsByClient.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            output.writeLong(entry.getValue());
        });
        for (Set<Long> clients : List.of(connectedClients, missingClients)) {
            Snapshots.writeEach(output, clients, clientId -> output.writeLong(clientId));
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        graceEndNs = input.readLong();
        nextScanTimeNs = input.readLong();
        Snapshots.readEach(input, () -> keyBoundsByClient.put(input.readLong(), input.readLong()));
        for (Set<Long> clients : List.of(connectedClients, missingClients)) {
            Snapshots.readEach(input, () -> clients.add(input.readLong()));
        }
    }

    private void scheduleCancels(long clientId) {
        cancellations.rejectParkedRequests(clientId);
        keyBoundsByClient.put(clientId, orders.getKeyBound());
    }
}
