package io.tidemark.server.archive;

import io.tidemark.replication.io.ReplicaIds;
import java.util.Arrays;

/**
 * Combines the retention settings of a shard's replicas. A deletion is final, so the longest retention applies, and a host with
 * an outdated {@code cluster.toml} deletes nothing.
 */
final class RetentionAgreement {
    private static final int UNKNOWN = -1;

    private final int[] retentionDaysByReplica = new int[ReplicaIds.REPLICA_COUNT];
    private final int localNode;
    private final ArchiveConfig config;

    /** From then on two settings suffice, so that a replica that stays down does not fill the others' disks. */
    private long majorityTimeNs;

    RetentionAgreement(int localNode, ArchiveConfig config, long nowNs) {
        this.localNode = localNode;
        this.config = config;
        clearPeerSettings(nowNs);
    }

    /** Only a leader receives the peers' settings, so those of an earlier term may be outdated. */
    void clearPeerSettings(long nowNs) {
        Arrays.fill(retentionDaysByReplica, UNKNOWN);
        setRetentionDays(localNode, config.retentionDays());
        majorityTimeNs = nowNs + config.deletionDelayNs();
    }

    void setRetentionDays(int node, int retentionDays) {
        retentionDaysByReplica[ReplicaIds.getReplica(node)] = retentionDays;
    }

    /** Returns {@link Integer#MAX_VALUE} while too few settings are known. */
    int computeRetentionDays(long nowNs) {
        int unknownCount = 0;
        int maxDays = 0;
        for (int days : retentionDaysByReplica) {
            unknownCount += days == UNKNOWN ? 1 : 0;
            maxDays = Math.max(maxDays, days);
        }
        return unknownCount <= (nowNs >= majorityTimeNs ? 1 : 0) ? maxDays : Integer.MAX_VALUE;
    }
}
