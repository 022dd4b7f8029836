/** Elections, and the recovery of a replica that lost its disk. */
package io.tidemark.replication.log.raft.election;
