package io.tidemark.gateway.cancel;

import io.tidemark.gateway.credit.ClientSet;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.replication.entry.StateMachine;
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
public final class CancelOnDisconnect {
    static final long GRACE_PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

    /** The pause after a scan, for each order in it, so that a client that keeps reconnecting cannot occupy the gateway. */
    static final long SCAN_PAUSE_PER_ORDER_NS = 500;

    private final OrderTable orders;
    private final Cancellations cancellations;

    private final Set<Long> connectedClients = new TreeSet<>();

    /** The clients that were connected to an earlier leader, each with the end of its grace period relative to {@link #graceEndNs}. */
    private final Map<Long, Long> missingClients = new TreeMap<>();

    /** The clients whose orders the next scan cancels, each with {@link OrderTable#getKeyBound} at its disconnect. */
    private final Map<Long, Long> keyBoundsByClient = new TreeMap<>();

    /** The connected and the missing clients. */
    private final ClientSet enabledClients;

    private long graceEndNs;

    /** The time of the latest entry in which a client was missing. */
    private long lastWaitTimeNs;

    /** No later than the end of the first grace period. */
    private long nextExpiryNs;

    private long nextScanTimeNs;

    public CancelOnDisconnect(ClientSet enabledClients, OrderTable orders, Cancellations cancellations) {
        this.enabledClients = enabledClients;
        this.orders = orders;
        this.cancellations = cancellations;
    }

    public void onConnected(long clientId, boolean mayHaveOrders) {
        if (mayHaveOrders && !enabledClients.contains(clientId) && !keyBoundsByClient.containsKey(clientId)) {
            cancellations.enableCancelOnDisconnect(clientId);
        }
        missingClients.remove(clientId);
        connectedClients.add(clientId);
        enabledClients.add(clientId);
    }

    public void onDisconnected(long clientId) {
        if (connectedClients.remove(clientId) || missingClients.remove(clientId) != null) {
            scheduleCancels(clientId);
        }
    }

    /** The grace period of a client that is still missing continues, without the time in which the group had no leader. */
    public void onLeaderChange(long nowNs) {
        long waitedNs = Math.max(0, lastWaitTimeNs - (graceEndNs - GRACE_PERIOD_NS));
        missingClients.replaceAll((clientId, offsetNs) -> offsetNs - waitedNs);
        connectedClients.forEach(clientId -> missingClients.put(clientId, 0L));
        connectedClients.clear();
        graceEndNs = nowNs + GRACE_PERIOD_NS;
        nextExpiryNs = graceEndNs + missingClients.values().stream().reduce(0L, Math::min);
    }

    public void endEntry(long nowNs) {
        if (!missingClients.isEmpty()) {
            lastWaitTimeNs = nowNs;
            if (nowNs >= nextExpiryNs) {
                expireMissingClients(nowNs);
            }
        }
        if (!keyBoundsByClient.isEmpty() && nowNs >= nextScanTimeNs) {
            cancellations.cancelDisconnectedClients(keyBoundsByClient);
            keyBoundsByClient.clear();
            nextScanTimeNs = nowNs + orders.getOrderCount() * SCAN_PAUSE_PER_ORDER_NS;
        }
    }

    public long getNextDeadlineNs() {
        return Math.min(
                missingClients.isEmpty() ? StateMachine.NO_DEADLINE : nextExpiryNs,
                keyBoundsByClient.isEmpty() ? StateMachine.NO_DEADLINE : nextScanTimeNs);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(graceEndNs);
        output.writeLong(nextScanTimeNs);
        Snapshots.writeEach(output, keyBoundsByClient.entrySet(), entry -> {
            output.writeLong(entry.getKey());
            output.writeLong(entry.getValue());
        });
        Snapshots.writeEach(output, connectedClients, output::writeLong);
        Snapshots.writeEach(
                output,
                missingClients.entrySet(),
                entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
        Snapshots.writeLongs(output, nextExpiryNs, lastWaitTimeNs);
    }

    public void readSnapshot(DataInput input) throws IOException {
        graceEndNs = input.readLong();
        nextScanTimeNs = input.readLong();
        Snapshots.readEach(input, () -> keyBoundsByClient.put(input.readLong(), input.readLong()));
        Snapshots.readEach(input, () -> connectedClients.add(input.readLong()));
        Snapshots.readEach(input, () -> missingClients.put(input.readLong(), input.readLong()));
        for (Set<Long> clients : List.of(connectedClients, missingClients.keySet())) {
            clients.forEach(enabledClients::add);
        }
        nextExpiryNs = input.readLong();
        lastWaitTimeNs = input.readLong();
    }

    private void expireMissingClients(long nowNs) {
        nextExpiryNs = StateMachine.NO_DEADLINE;
        for (var iterator = missingClients.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<Long, Long> client = iterator.next();
            long expiryNs = graceEndNs + client.getValue();
            if (nowNs >= expiryNs) {
                scheduleCancels(client.getKey());
                iterator.remove();
            } else {
                nextExpiryNs = Math.min(nextExpiryNs, expiryNs);
            }
        }
    }

    private void scheduleCancels(long clientId) {
        cancellations.rejectParkedRequests(clientId);
        enabledClients.remove(clientId);
        keyBoundsByClient.put(clientId, orders.getKeyBound());
    }
}
