package io.tidemark.replication;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.raft.RaftLog;

/** Opens a replica's log. The simulator wraps the host in order to observe commits. */
@FunctionalInterface
public interface LogFactory {
    ReplicatedLog openLog(int node, NodeEnvironment environment, ReplicatedLog.Host host);

    static LogFactory fromConfig(LogConfig config) {
        return (node, environment, host) -> new RaftLog(node, config, environment, host);
    }
}
