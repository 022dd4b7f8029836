/** Copies snapshots and log history between replicas. */
package io.tidemark.replication.log.raft.history;
