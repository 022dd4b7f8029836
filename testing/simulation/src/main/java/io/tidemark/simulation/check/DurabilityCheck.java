package io.tidemark.simulation.check;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedDisk;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.CommitListener;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** Requires an entry's bytes to be synced on two disks at the instant at which a replica first acts on it. */
public final class DurabilityCheck implements CommitListener {
    private static final int MAJORITY = 2;

    private final SimulatedCluster<?> cluster;

    public DurabilityCheck(SimulatedCluster<?> cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onCommit(int group, DirectBuffer buffer, int offset, int length) {
        byte[] entry = new byte[length];
        buffer.getBytes(offset, entry);
        // Each search costs more than the one before, so it runs only when that is inconclusive.
        if (countCopies(group, node -> node.listDisks().stream().anyMatch(disk -> disk.hasSyncedRecently(entry)))
                        >= MAJORITY
                || countCopies(
                                group,
                                node -> mayHaveLostCopy(node)
                                        || node.listDisks().stream().anyMatch(disk -> disk.hasSynced(entry)))
                        >= MAJORITY) {
            return;
        }
        // A write-ahead log may hold the entry in several frames.
        long copyCount = countCopies(
                group,
                node -> mayHaveLostCopy(node) || node.recoverSyncedState().hasSynced(entry));
        Invariant.check(copyCount >= MAJORITY, "an entry is synced on a majority before it is applied", copyCount);
    }

    private long countCopies(int group, Predicate<SimulatedNode<?>> hasCopy) {
        return cluster.getGroupNodes(group).stream()
                .filter(hasCopy)
                .limit(MAJORITY)
                .count();
    }

    /** An acknowledgement may still be in flight when its sender's disk is damaged. */
    private static boolean mayHaveLostCopy(SimulatedNode<?> node) {
        return node.listDisks().stream().anyMatch(SimulatedDisk::wasDamaged)
                && (!node.isRunning() || node.getReplica().isRecovering());
    }
}
