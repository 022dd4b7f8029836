/** The leader's role: replication, commit, membership and leader placement. */
package io.tidemark.replication.log.raft.leader;
