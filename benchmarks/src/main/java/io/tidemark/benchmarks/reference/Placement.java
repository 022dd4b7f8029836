package io.tidemark.benchmarks.reference;

import io.tidemark.reference.model.Bounds;
import io.tidemark.replication.io.ReplicaIds;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns the nodes of a reference system to hosts. Node {@code 3 * group + replica} is one process. */
public record Placement(List<String> hosts, int basePort, int groupCount) {
    private static final int MAX_GROUP_COUNT = 1_000;
    private static final int MAX_BASE_PORT = 60_000;

    public Placement {
        Bounds.checkRange("--groups", groupCount, 1, MAX_GROUP_COUNT);
        Bounds.checkRange("--base-port", basePort, 1, MAX_BASE_PORT);
    }

    public int getNodeCount() {
        return groupCount * ReplicaIds.REPLICA_COUNT;
    }

    public IntStream getNodes() {
        return IntStream.range(0, getNodeCount());
    }

    /** A group takes three consecutive hosts, rotated by its number so that fixed leaders spread over the hosts. */
    public int getHostIndex(int node) {
        int group = ReplicaIds.getGroup(node);
        return ReplicaIds.getNode(group, (node + group) % ReplicaIds.REPLICA_COUNT) % hosts.size();
    }

    public String getHost(int node) {
        return hosts.get(getHostIndex(node));
    }
}
