package io.tidemark.replication;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.microraft.MicroRaftLog;
import io.tidemark.replication.log.raft.RaftLog;

/** The consensus implementations. All replicas of a group must use the same one. */
public enum LogImplementation {
    MICRORAFT,
    RAFT;

    public LogFactory createFactory(LogConfig config) {
        return (node, environment, host) -> switch (this) {
            case MICRORAFT -> new MicroRaftLog(node, config, host, environment);
            case RAFT -> new RaftLog(node, config, environment, host);
        };
    }
}
