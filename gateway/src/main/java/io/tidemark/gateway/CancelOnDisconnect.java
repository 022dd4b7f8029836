package io.tidemark.gateway;

import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The clients whose orders are cancelled when their session ends. A leader that dies cannot log the end of its sessions,
 * so at a leader change each client has a grace period in which to connect again. The leader's connection limit bounds
 * the table.
 */
final class CancelOnDisconnect {
    static final long GRACE_PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

    private final Cancellations cancellations;
    private final Set<Long> connectedClients = new TreeSet<>();

    /** Clients that were connected to an earlier leader. */
    private final Set<Long> missingClients = new TreeSet<>();

    private long graceEndNs;

    CancelOnDisconnect(Cancellations cancellations) {
        this.cancellations = cancellations;
    }

    void onConnected(long clientId) {
        missingClients.remove(clientId);
        connectedClients.add(clientId);
    }

    void onDisconnected(long clientId) {
        if (connectedClients.remove(clientId) || missingClients.remove(clientId)) {
            cancellations.cancelDisconnectedClient(clientId);
        }
    }

    void onLeaderChange(long nowNs) {
        missingClients.addAll(connectedClients);
        connectedClients.clear();
        graceEndNs = nowNs + GRACE_PERIOD_NS;
    }

    void endEntry(long nowNs) {
        if (nowNs >= getNextDeadlineNs()) {
            missingClients.forEach(cancellations::cancelDisconnectedClient);
            missingClients.clear();
        }
    }

    long getNextDeadlineNs() {
        return missingClients.isEmpty() ? StateMachine.NO_DEADLINE : graceEndNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(graceEndNs);
        for (Set<Long> clients : List.of(connectedClients, missingClients)) {
            output.writeInt(clients.size());
            for (long clientId : clients) {
                output.writeLong(clientId);
            }
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        graceEndNs = input.readLong();
        for (Set<Long> clients : List.of(connectedClients, missingClients)) {
            for (int remaining = input.readInt(); remaining > 0; remaining--) {
                clients.add(input.readLong());
            }
        }
    }
}
