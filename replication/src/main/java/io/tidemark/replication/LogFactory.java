package io.tidemark.replication;

import io.tidemark.replication.log.ReplicatedLog;

/** Selects and configures the implementation of a replica's log. */
@FunctionalInterface
public interface LogFactory {
    ReplicatedLog openLog(int node, NodeEnvironment environment, ReplicatedLog.Host host);
}
