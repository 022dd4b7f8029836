/** The state, clocks and monitors that every Raft role uses. */
package io.tidemark.replication.log.raft.state;
