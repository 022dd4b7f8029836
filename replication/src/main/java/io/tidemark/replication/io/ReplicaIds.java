package io.tidemark.replication.io;

/** Numbers the nodes of a cluster from 0, group by group. */
public final class ReplicaIds {
    public static final int REPLICA_COUNT = 3;

    private ReplicaIds() {}

    public static int getNode(int group, int replica) {
        return group * REPLICA_COUNT + replica;
    }

    public static int getGroup(int node) {
        return node / REPLICA_COUNT;
    }

    public static int getReplica(int node) {
        return node % REPLICA_COUNT;
    }
}
