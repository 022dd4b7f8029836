/**
 * A pipelined Raft for groups of three that stays safe when a replica returns with an empty, old or damaged disk. {@link
 * io.tidemark.replication.log.raft.RaftLog} is the entry point, and docs/replication.md describes the protocol.
 */
package io.tidemark.replication.log.raft;
