package io.tidemark.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.tidemark.protocol.Role;
import io.tidemark.replication.log.InlineSyncs;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Setting;
import io.tidemark.server.config.Topology;
import java.io.File;

/** The defaults that depend on how many nodes share the cores and the disk of a host ({@code journal/shared-disk.md}). */
record HostSharing(Topology topology, ReplicaDefinition node) {
    private static final long GATEWAY_INTERVAL_US_PER_NODE = 54;
    private static final long ENGINE_INTERVAL_US_PER_NODE = 66;
    private static final long LEDGER_INTERVAL_US_PER_NODE = 35;
    private static final int MAX_UNPACED_NODE_COUNT = 18;
    private static final long MIN_LONG_INTERVAL_NS = 5_000_000;
    private static final int MAX_ZERO_FILLING_NODE_COUNT = 48;

    private static final long CROWDED_ELECTION_TIMEOUT_MS = 350;
    private static final int MIN_LARGE_ACCOUNT_COUNT = 10_000;
    private static final long MAX_NODE_PREALLOCATED_BYTES = 1 << 30;
    private static final long MAX_HOST_PREALLOCATED_BYTES = 12L << 30;
    private static final int FREE_SPACE_DIVISOR = 4;

    /** Returns whether the replica shares its process, whose write-ahead log makes all of the following unnecessary. */
    boolean isShared() {
        return topology.getProcessOf(node.id()).isShared();
    }

    /**
     * An entry costs two syncs and a dozen wake-ups however small it is, so the nodes of a host must share a budget of
     * entries, or all of them queue for the disk and the cores. Engines, which no accept waits for, get the smallest share.
     */
    long getEntryIntervalNs() {
        int nodeCount = isShared() ? 1 : topology.countProcessesOnHost(node);
        return MICROSECONDS.toNanos(
                switch (getRole(node)) {
                    case GATEWAY -> GATEWAY_INTERVAL_US_PER_NODE * Math.max(0, nodeCount - MAX_UNPACED_NODE_COUNT);
                    case ENGINE -> ENGINE_INTERVAL_US_PER_NODE * (nodeCount - 1);
                    case LEDGER -> LEDGER_INTERVAL_US_PER_NODE * (nodeCount - 1);
                });
    }

    /**
     * Heartbeats wake their processes, so a host with too many of those to sync each entry at once keeps a longer timeout. It
     * is the same for all replicas of a group, as long as their hosts are alike.
     */
    long getElectionTimeoutMs() {
        boolean isCrowded = !isShared() && topology.countProcessesOnHost(node) > MAX_ZERO_FILLING_NODE_COUNT;
        return isCrowded && !topology.tuning().overrides().containsKey(Setting.ELECTION_TIMEOUT_MS)
                ? CROWDED_ELECTION_TIMEOUT_MS
                : topology.tuning().getLong(Setting.ELECTION_TIMEOUT_MS);
    }

    /** Returns whether the group is idle for most of the time between two entries. */
    boolean hasLongEntryInterval() {
        return getEntryIntervalNs() >= MIN_LONG_INTERVAL_NS;
    }

    InlineSyncs selectInlineSyncs() {
        if (isShared() || !hostsWholeCluster()) {
            return InlineSyncs.NONE;
        }
        return hasLongEntryInterval() ? InlineSyncs.ALL : InlineSyncs.FOLLOWERS;
    }

    boolean fillsSegments() {
        return !isShared() && topology.countProcessesOnHost(node) <= MAX_ZERO_FILLING_NODE_COUNT;
    }

    /** A small exchange on one host serves development or tests, where a quick start matters more. */
    long computePreallocatedBytes(int accountCount) {
        if (isShared() || (hostsWholeCluster() && accountCount < MIN_LARGE_ACCOUNT_COUNT)) {
            return 0;
        }
        long hostBytes = Math.min(
                MAX_HOST_PREALLOCATED_BYTES, readFreeBytes(node.dataDirectory().toFile()) / FREE_SPACE_DIVISOR);
        long hostWeight = topology.listNodesOnHost(node).stream()
                .mapToInt(this::getLogWeight)
                .sum();
        return Math.min(MAX_NODE_PREALLOCATED_BYTES, hostBytes * getLogWeight(node) / hostWeight);
    }

    /** Returns the relative growth of the node's log at full size. */
    private int getLogWeight(ReplicaDefinition anyNode) {
        return switch (getRole(anyNode)) {
            case GATEWAY -> 2;
            case ENGINE -> 5;
            case LEDGER -> 3;
        };
    }

    private boolean hostsWholeCluster() {
        return topology.countProcessesOnHost(node) == topology.processes().size();
    }

    private Role getRole(ReplicaDefinition anyNode) {
        return topology.layout().getRole(anyNode.getGroup());
    }

    private static long readFreeBytes(File directory) {
        return directory.exists() ? directory.getUsableSpace() : readFreeBytes(directory.getParentFile());
    }
}
